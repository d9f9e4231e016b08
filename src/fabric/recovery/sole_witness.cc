#include "fabric/recovery/sole_witness.h"

namespace ff {

void SoleWitness::on_unseated(ShardId shard, Revision since) {
  forget(shard);
  sat_since_[shard] = since;
}

void SoleWitness::forget(ShardId shard) {
  whole_in_[shard] = {};
  stop_keeping(shard);
}

void SoleWitness::note_empty_seat(ShardId shard) {
  const Seat& seat = seats_.config(shard).seats[node_.self.site];
  if (seat.holder == NodeId::kNone && suffices(shard, node_.self.site)) sat_since_[shard] = seat.since;
}

bool SoleWitness::suffices(ShardId shard, SiteId site) const {
  if (site != node_.self.site) return whole_before(shard, seats_.config(shard).seats[site].since);
  return keeps_votes(shard) && seats_.follows(shard, site, sat_since_[shard]);
}

bool SoleWitness::bare(const ShardConfig& config) {
  const auto filled = [](const Seat& seat) { return seat.votes() && seat.holder != NodeId::kNone; };
  return std::cmp_less_equal(std::ranges::count_if(config.seats, filled), config.panel.majority());
}

// No round wins without this home while the empty seats of a bare configuration stay empty, and no vote
// moves.
bool SoleWitness::whole_before(ShardId shard, Revision epoch) const {
  const ShardConfig& whole = whole_in_[shard];
  if (epoch <= whole.epoch) return true;
  if (whole.epoch == Revision::kNone || !bare(whole)) return false;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const Seat& then = whole.seats[site];
    const Seat& now = seats_.config(shard).seats[site];
    if (now.kind != then.kind) return false;
    if (!then.votes() || then.holder != NodeId::kNone || now == then) continue;
    if (now.since < epoch || !seats_.follows(shard, site, then.since)) return false;
  }
  return true;
}

bool SoleWitness::must_grow_whole(ShardId shard) const {
  const auto next_epoch = Revision{std::numeric_limits<uint32_t>::max()};
  return holds_up_strike(shard) || (bare(seats_.config(shard)) && !whole_before(shard, next_epoch));
}

void SoleWitness::serialize(Archive& archive) {
  for (ShardConfig& config : whole_in_) config.serialize(archive, node_.settings.sites);
  archive(sat_since_);
}

}  // namespace ff
