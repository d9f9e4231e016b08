#include "fabric/cluster/left_behind.h"

namespace ff {
namespace {

constexpr Duration kLagsAfter = 1s;  // A watch that works has caught up by then.
constexpr Duration kBetweenQuestionsForSteps = 5 * kBeat;

}  // namespace

void LeftBehind::ask() {
  const Revision revision = node_.peers.membership()->revision;
  const auto is_further = [&](SiteId site) { return node_.peers.site(site).view.covers > revision; };
  if (std::exchange(revision_, revision) != revision || !node_.settings.any_site(is_further))
    ask_at_ = node_.now() + kLagsAfter;
  if (node_.now() < ask_at_) return;
  ask_at_ = node_.now() + kBetweenQuestionsForSteps;
  const auto shard = static_cast<ShardId>(++turn_ % node_.settings.shards);
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (is_further(site) && seats_.alive(shard, site))
      transport_.send(seats_.holder(shard, site), msg::GetStep{});
  }
}

// An answer to its steward may merely have overtaken the watch.
void LeftBehind::on_ready(const Peer& from, MapStep step) {
  const bool has_asked = turn_ > 0 && ask_at_ <= node_.now() + kBetweenQuestionsForSteps;
  if (!has_asked || from.is_host || !is_outrun_by(step)) return;
  const Peer* known = stand_in();
  if (known != nullptr && step <= newest_step_ &&
      (step < newest_step_ || node_.peers.round_trip(*known) <= node_.peers.round_trip(from) + kBeat / 10))
    return;
  newest_step_ = step;
  stand_in_ = from.info.id;
}

bool LeftBehind::is_outrun_by(MapStep step) const {
  const ShardMapping gates{.step = step};
  const MapStep own = node_.hasher.mapping().step;
  return !gates.admits_round_of(own) || !gates.confirms_lookup_of(own);
}

Peer* LeftBehind::stand_in() const {
  Peer* peer = is_so() ? node_.peers.find(stand_in_) : nullptr;
  return peer != nullptr && node_.peers.alive(*peer) ? peer : nullptr;
}

}  // namespace ff
