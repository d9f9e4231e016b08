// A forwarder's work as an exit: it sends a host's replies on to their players. It keeps no flows, so any
// forwarder can take over from any other at any moment.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/replies/lent_exit.h"
#include "fabric/transport/transport.h"

namespace ff {

class ReplyRelay {
 public:
  ReplyRelay(const Knowledge& node, Transport& transport, Counters& counters, Ports& ports)
      : node_(node), transport_(transport), counters_(counters), ports_(ports) {}

  void set_fit(bool is_fit) { is_fit_ = is_fit; }

  void on_get_pass(Peer& host, const msg::GetPass& question);
  void on_reply(NodeId host, const msg::Reply& reply);
  // For one that the kernel has not taken.
  void on_tunnel(Bytes datagram);

  // Nothing until a host that can send tunnels has asked for a pass.
  std::optional<ExitKeys> keys_for_kernel() const;
  void count_for_kernel(uint64_t packets);

 private:
  ExitKeys keys() const;
  void give_pass(Peer& host, uint8_t heard_ports);
  void send_on(const Packet& packet);

  const Knowledge& node_;
  Transport& transport_;
  Counters& counters_;
  Ports& ports_;
  bool is_fit_ = true;
  bool wants_kernel_ = false;
  absl::flat_hash_map<NodeId, Time> late_at_;  // When each host's last reply that was too old has come.
  std::vector<uint8_t> room_;
};

}  // namespace ff
