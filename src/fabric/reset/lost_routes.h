// Ends the connections of players whom the host cannot answer, as when one address family loses its route, or
// the network drops the replies. Its own notice could not reach them, so a forwarder sends it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/gate/gate_expiry.h"
#include "fabric/tcp/reply_test.h"

namespace ff {

class LostRoutes {
 public:
  LostRoutes(Node& node, AgentPorts& ports, HoldTable& table, const HostView& view, GateExpiry& expiry,
             ReplyTest& replies)
      : node_(node), ports_(ports), table_(table), view_(view), expiry_(expiry), replies_(replies) {}

  // If not, the round gets no answer, and its ingress refuses the player.
  bool can_answer(const Flow& flow) {
    replies_.on_newcomer(flow);
    return ports_.reply_route(flow) != ReplyRoute::kNone && !replies_.refuses(flow);
  }
  // It looks only while the host's network has a fault, or its routes leave some networks out.
  Time tick(bool has_fault);

 private:
  struct Outage {
    Time since;
    std::optional<Time> first_told_at;
    Time repeat_at{};
  };
  using Outages = absl::flat_hash_map<HoldId, Outage>;

  void look_at(Hold& hold);
  bool has_route(const Hold& hold);
  // False if no forwarder could be asked.
  bool end(Hold& hold);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  const HostView& view_;
  GateExpiry& expiry_;
  ReplyTest& replies_;
  Time due_{};
  size_t next_ = 0;
  Outages last_lap_;
  Outages this_lap_;
};

}  // namespace ff
