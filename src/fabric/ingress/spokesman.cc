#include "fabric/ingress/spokesman.h"

namespace ff {
namespace {

constexpr uint8_t kMostAsks = 4;  // They outlast the time that it takes to suspect a host.

// The host that a round would propose if it began now.
NodeId first_choice(const Node& node, const Key& key) {
  const std::optional<ServiceId> service = find_service(node.settings.services, key.flow);
  if (!service || !node.peers.has_quorum()) return NodeId::kNone;
  return node.peers.pick_host(*service, key.hash);
}

}  // namespace

Peer* Spokesman::choose(Node& node, const Lookup& lookup) const {
  if (lookup.names_host_in_trouble(node)) return nullptr;
  // Its answer may have been that it holds the flow, and been lost.
  if (was_asked() && node.peers.alive(asked_)) return node.peers.find(asked_);
  NodeId voted = NodeId::kNone;
  size_t votes = 0;
  for (const Lookup::Named& named : lookup.named()) {
    if (named.by.size() < votes || !node.peers.alive(named.route.host)) continue;
    voted = named.route.host;
    votes = named.by.size();
  }
  // A host whose votes have been released is no likelier than any other.
  const NodeId fresh = votes > 0 ? NodeId::kNone : first_choice(node, lookup.key);
  return node.peers.find(fresh != NodeId::kNone ? fresh : voted);
}

std::optional<Time> Spokesman::ask(Node& node, Peer& host, const Flow& flow) {
  if (node.now() < overdue_at_) return overdue_at_;
  if (asks_ == kMostAsks) return std::nullopt;
  const Duration patience = patience_for(node.peers.round_trip(host)) + kBeat;
  asked_ = host.info.id;
  ++asks_;
  overdue_at_ = node.now() + patience;
  node.post.send(host, msg::Refuse{flow, node.clocks.ballot() + patience});
  return overdue_at_;
}

}  // namespace ff
