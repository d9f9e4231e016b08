// A host's kernel limits its port-unreachables, so a flow whose port is closed may draw few. One is enough,
// if the port goes on turning others down for as long as a closed connection lingers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/gate/hold.h"

namespace ff {

class ClosedPorts {
 public:
  struct TurnedDown {
    Flow flow;
    HoldId hold;
    Seconds at;
  };

  // Returns the flows since whose own error the port has been closed for that long.
  std::vector<TurnedDown> on_error(const Hold& hold, Seconds now) {
    Port& port = ports_[Flow{{{}, hold.backend}, hold.flow.service, hold.flow.protocol}];
    if (now > std::exchange(port.error_at, now) + kBetweenErrors) port.flows.clear();
    std::vector<TurnedDown> due;
    for (; !port.flows.empty() && now > port.flows.front().at + kAfterLastPacket; port.flows.pop_front())
      due.push_back(port.flows.front());
    if (port.flows.size() < kMostFlows) port.flows.push_back({hold.flow, hold.id, now});
    return due;
  }

  void forget_old(Seconds now) {
    absl::erase_if(ports_, [&](const auto& port) { return now > port.second.error_at + kBetweenErrors; });
  }

 private:
  static constexpr size_t kMostFlows = 32768;  // Linux sends 1,000 errors a second.

  struct Port {
    Seconds error_at{};
    std::deque<TurnedDown> flows;
  };

  absl::flat_hash_map<Flow, Port> ports_;
};

}  // namespace ff
