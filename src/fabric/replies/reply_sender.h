// Most clouds drop what a machine sends from any address but its own. A host there sends all that is for its
// players to forwarders, its exits, which send it on. ReplySender stands between the agent and its ports for
// that. It uses tunnels where the exit hears them, and otherwise sealed datagrams, which can carry any packet
// and can go round a broken path.
#pragma once

#include "fabric/offload/lent_holds.h"
#include "fabric/replies/exit_choice.h"
#include "fabric/transport/transport.h"
#include "table/pacing.h"

namespace ff {

// Memory that programs in the kernel read, and the host's routes.
struct ExitMemory {
  struct Way {
    uint32_t device = 0;  // 0 if there is none.
    uint32_t mtu = 0;
  };

  ExitTable* table = nullptr;
  std::function<Way(const Endpoint& to)> find_way;
  // Whether the operator's IPsec covers that exit. Tunnels would go round it.
  std::function<bool(const Endpoint& exit)> needs_socket = [](const Endpoint& /*exit*/) { return false; };
};

class ReplySender final : public Ports {
 public:
  // The node's parts are not used before the first tick, so that the node can be given these ports.
  ReplySender(const Knowledge& node, Transport& transport, Counters& counters, AgentPorts& outside)
      : node_(node), transport_(transport), counters_(counters), outside_(outside), choice_(node) {}

  void send_datagram(const Endpoint& to, Bytes datagram) override { outside_.send_datagram(to, datagram); }
  void knock(const Endpoint& to, Bytes datagram) override { outside_.knock(to, datagram); }
  void send_to_player(const IpAddress& player, Bytes packet) override;

  void on_pass(const Peer& from, const msg::Pass& pass) { has_news_ |= choice_.on_pass(from.info.id, pass); }
  Time tick();
  // Those that it uses, or that stand by.
  std::vector<NodeId> exits() const;
  // Whether an exit has been left or silent since the last call.
  bool take_trouble() { return choice_.take_trouble(); }
  void avoid(const std::vector<NodeId>& failed) { choice_.avoid(failed); }
  void note_proven(NodeId exit) { choice_.note_proven(exit); }

  void serialize(Archive& archive) { archive(choice_); }

 private:
  struct Lane {
    Time sealed_until{};
    Time warned_until{};
  };

  void review();
  uint32_t fresh_pass(const ExitChoice::Candidate& candidate) const;
  LentExit describe(const ExitChoice::Candidate& candidate, Peer& peer);
  void publish();
  void ask_for_passes();
  void warn(LentExit exit, const IpAddress& player);
  void tunnel(const LentExit& exit, const Packet& packet, uint8_t port);

  const Knowledge& node_;
  Transport& transport_;
  Counters& counters_;
  AgentPorts& outside_;
  const ExitMemory* memory_ = outside_.kernel_holds() != nullptr ? outside_.kernel_holds()->exits : nullptr;
  ExitChoice choice_;
  Periodic beats_{kBeat};
  Periodic route_checks_{kOutageAllowed / 2};
  bool has_news_ = true;
  absl::flat_hash_map<NodeId, ExitMemory::Way> ways_;
  std::vector<Lane> lanes_;  // Empty until the first reply.
  std::vector<uint8_t> wrapped_;
  uint16_t tunnels_ = 0;
};

}  // namespace ff
