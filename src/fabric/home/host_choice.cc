#include "fabric/home/host_choice.h"

namespace ff {

NodeId choose_host(const Node& node, const Key& key, NodeId ingress,
                   absl::FunctionRef<bool(NodeId)> doubtful) {
  const std::optional<ServiceId> service = find_service(node.settings.services, key.flow);
  if (!service) return NodeId::kNone;
  const auto pick = [&](absl::FunctionRef<bool(NodeId)> usable) {
    return node.peers.membership()->pick_host(*service, key.hash, usable, node.lanes.lane_of(ingress));
  };
  const auto accepts = [&](NodeId host) { return node.peers.accepts(host, *service); };
  const NodeId sure = pick([&](NodeId host) { return accepts(host) && !doubtful(host); });
  return sure != NodeId::kNone ? sure : pick(accepts);
}

}  // namespace ff
