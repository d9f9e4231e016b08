#include "fabric/gate/host_view.h"

namespace ff {

void HostView::tick(bool fresh_view) {
  has_fresh_view_ = fresh_view;
  quorum_in_sight_ = fresh_view ? node_.peers.has_quorum() : far_sites_.are_a_quorum();
  const Duration step = node_.now() - std::exchange(ticked_at_, node_.now());
  if (quorum_in_sight_) quorum_seen_at_ = node_.clocks.awake();
  if (!quorum_in_sight_ || step > kSuspectAfter) missed_ += step;
  if (std::exchange(near_version_, node_.peers.version()) == node_.peers.version()) return;
  const std::shared_ptr<const Seating>& seating = node_.peers.membership()->sites[node_.self.site].seating;
  if (std::exchange(near_seating_, seating) == seating) return;
  near_homes_.clear();
  for (const Seat& seat : seating->seats) near_homes_.push_back(seat.holder);
}

// A view that has grown old still has the dead monitor for alive.
Peer* HostView::spreader(ShardId shard) const {
  const Peers& peers = node_.peers;
  if (has_fresh_view_ && peers.version() == near_version_ && !near_homes_.empty()) {
    if (Peer* near = peers.find(near_homes_[shard]); near != nullptr && peers.alive(*near)) return near;
  }
  const auto is_heard = [&](const Peer& home) { return peers.alive(home) && peers.hears_directly(home); };
  const auto is_far = [&](const Peer& home) {
    return peers.alive(home) && far_sites_.answers(home.info.site);
  };
  Peer* home = has_fresh_view_ ? nullptr : holder_of(shard, is_heard);
  if (home == nullptr && !has_fresh_view_) home = holder_of(shard, is_far);
  return home != nullptr ? home : holder_of(shard, [&](const Peer& any) { return peers.alive(any); });
}

Peer* HostView::holder_of(ShardId shard, absl::FunctionRef<bool(const Peer&)> is_fit) const {
  const Membership* membership = node_.peers.membership();
  for (size_t step = 0; membership != nullptr && step < node_.settings.sites; ++step) {
    const std::vector<Seat>& seats =
        membership->sites[(node_.self.site + step) % node_.settings.sites].seating->seats;
    Peer* home = seats.empty() ? nullptr : node_.peers.find(seats[shard].holder);
    if (home != nullptr && is_fit(*home)) return home;
  }
  return nullptr;
}

}  // namespace ff
