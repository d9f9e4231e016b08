#include "fabric/gate/route_push.h"

#include "fabric/peers/epochs.h"

namespace ff {

void RoutePush::on_membership(const Membership& membership) {
  if (!node_.settings.takes(Shortcut::kPushedRoutes)) return;
  note_restarts(membership);
  const auto is_recent = [&](const Restart& restart) {
    return node_.now() - restart.noticed_at <= kRestartsTogetherWithin;
  };
  for (auto& [successor, restart] : restarts_) {
    if (restart.pushed || !is_recent(restart)) continue;
    restart.pushed = std::ranges::any_of(restarts_, [&, site = restart.site](const auto& other) {
      return other.second.site != site && is_recent(other.second);
    });
    if (restart.pushed) push(successor, restart.predecessor, *membership.sites[restart.site].seating);
  }
  std::erase_if(restarts_, [&](const auto& entry) {
    return !is_recent(entry.second) && node_.peers.retired(entry.second.predecessor);
  });
}

void RoutePush::note_restarts(const Membership& membership) {
  for (const SiteMembers& site : membership.sites) {
    for (const ForwarderRecord& seated : site.seating->forwarders) {
      if (!node_.peers.find(seated.node.id)->replaced) continue;
      if (const NodeId successor = successor_of(site, seated.node.id); successor != NodeId::kNone)
        restarts_.try_emplace(successor, Restart{seated.node.id, seated.node.site, node_.now()});
    }
  }
}

void RoutePush::push(NodeId successor, NodeId predecessor, const Seating& seating) {
  Peer* forwarder = node_.peers.find(successor);
  for (size_t shard = 0; forwarder != nullptr && shard < seating.seats.size(); ++shard) {
    const NodeId holder = seating.seats[shard].holder;
    if (holder == predecessor || holder == successor)
      listing_.on_copy(*forwarder, route_fetch_of(static_cast<ShardId>(shard)));
  }
}

}  // namespace ff
