#include "fabric/gate/residents.h"

#include "fabric/cluster/affinity.h"
#include "fabric/peers/epochs.h"

namespace ff {

// The rest of this lap, and a whole one: the home may read of its seat later than we do.
void Residents::on_new_seats(Revision before) {
  if (sweeper_.laps() >= tell_until_lap_ || before < told_seats_) told_seats_ = before;
  tell_until_lap_ = sweeper_.laps() + 2;
}

// A home that was out of reach has missed the addresses that came meanwhile.
void Residents::notice_returns() {
  const Peers& peers = node_.peers;
  if (std::exchange(changes_seen_, peers.changes()) == peers.changes() || !has_affinity(node_.settings))
    return;
  if (std::ranges::any_of(missed_forwarders_, [&](NodeId id) { return peers.alive(id); }))
    on_new_seats(Revision::kNone);
  missed_forwarders_.clear();
  peers.each([&](const Peer& peer) {
    if (!peer.is_host && !peers.alive(peer)) missed_forwarders_.push_back(peer.info.id);
  });
}

void Residents::note_newest(uint32_t hold_id) {
  if (noted_lap_ == sweeper_.laps()) return;
  newest_ = {noted_lap_ ? newest_[1] : hold_id, hold_id};
  noted_lap_ = sweeper_.laps();
}

// It was made in the last lap. The numbers wrap round.
bool Residents::is_young(const Hold& hold) const {
  return static_cast<uint32_t>(hold.id) - newest_[0] - 1 < newest_[1] - newest_[0];
}

bool Residents::has_new_home(const Hold& hold) const {
  if (sweeper_.laps() >= tell_until_lap_ || node_.peers.membership() == nullptr) return false;
  const std::optional<Key> address = address_key(node_, hold.flow);
  return address && epoch_of(seats_of(*node_.peers.membership(), address->shard)) > told_seats_;
}

bool Residents::is_due(const Hold& hold) const {
  const bool its_turn =
      (sweeper_.laps() + hold.flow.client.address.low32()) % kSweepsBetweenResidentNotices == 0;
  return (its_turn || is_young(hold) || has_new_home(hold)) && !(hold.flow.is_tcp() && hold.connecting());
}

void Residents::serialize(Archive& archive) {
  bool tells_new_homes = sweeper_.laps() < tell_until_lap_;
  archive(told_seats_, tells_new_homes);
  if (archive.loading() && tells_new_homes) on_new_seats(told_seats_);
}

}  // namespace ff
