// The ingresses that asked this home about a tuple before its route came. Each is told when it does, unless
// that takes over a second or two.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/node.h"
#include "table/pacing.h"

namespace ff {

class RouteWaiters {
 public:
  explicit RouteWaiters(Node& node) : node_(node) {}

  void add(const Peer& ingress, const Flow& flow) {
    if (newer_.size() < kMostWaiting && node_.settings.takes(Shortcut::kRouteWaiters))
      newer_[flow] = ingress.info.id;
  }
  void tell(const Flow& flow, Route route) {
    for (Generation* generation : {&newer_, &older_}) {
      if (generation->empty()) continue;
      if (const auto waiting = generation->extract(flow))
        node_.transport.send(waiting.mapped(), msg::Found{flow, route});
    }
  }
  void tick() {
    if (timer_.due(node_.now())) older_ = std::exchange(newer_, {});
  }
  void serialize(Archive& archive) { archive(newer_, older_); }

 private:
  static constexpr size_t kMostWaiting = 65536;
  using Generation = absl::flat_hash_map<Flow, NodeId>;

  Node& node_;
  Generation newer_;
  Generation older_;
  Periodic timer_{1s};
};

}  // namespace ff
