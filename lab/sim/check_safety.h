// The promises that hold under any faults.
#pragma once

#include "lab/sim/check_reset.h"

namespace ff::lab::sim {

// Resets of connections whose game server lived, by the ground that allowed them.
// After those of the rule come two more: one of them came true only after the reset; and the server's
// keepalives went unanswered for minutes, because no site was announced.
inline constexpr std::array<std::string_view, 4> kGroundNames{"path out", "host lost", "outage went on",
                                                              "no route"};
using Grounds = std::array<uint64_t, kGroundNames.size()>;

class Safety {
 public:
  // Where the router would take a packet of the connection now.
  using Locator = absl::AnyInvocable<std::optional<Arrival>(const Connection&)>;

  Safety(Timeline& timeline, const Plan& plan, const History& history, const Outages& outages,
         Findings& findings)
      : timeline_(timeline), plan_(plan), history_(history), outages_(outages), findings_(findings) {}

  void locate_with(Locator locator) { locate_ = std::move(locator); }

  // Every packet that leaves the fabric. It may make up its own, but none that carries a stream's bytes.
  void check_packet(const Packet& packet) const;
  void check_one_backend(const Packet& packet, const ServerLife& server);
  static void check_message(const Connection& connection, Direction direction, size_t index, Bytes message);
  // The client, or else the game server, has accepted `reset`. The judgement may take a second.
  void check_reset(const Connection& connection, const Packet& reset);
  void check_server_reset(const Connection& connection, const Packet& reset);
  // An open client has got a SYN that some TCPs would not survive.
  void check_harmful_syn(const Connection& connection, const Packet& syn, uint32_t server_isn);
  // These packets have come to the host's gate, which may itself have counted one as a stray.
  void check_gate(size_t host, const std::string& name, const std::vector<Buffer>& packets, bool has_counted);
  // The host's agent has given up its connections for good.
  void check_fencing(size_t host, const std::string& name) const;

  const Grounds& grounds() const { return grounds_; }
  // Packets that reached a wrong host's gate after their client had ended the connection, or their server
  // died.
  uint64_t stragglers() const { return stragglers_; }

 private:
  struct Heard {
    const ServerLife* server;
    Time at;
  };

  void check_flow_has_ended(const Packet& packet, const ServerLife& server);
  void follow(Connection connection, Time reset_at);
  void condemn(const Connection& connection, Time reset_at, std::optional<Ground> ground);
  void allow(size_t ground) { ++grounds_.at(ground); }

  Timeline& timeline_;
  const Plan& plan_;
  const History& history_;
  const Outages& outages_;
  Findings& findings_;
  Locator locate_ = [](const Connection&) { return std::nullopt; };
  absl::flat_hash_map<Flow, Heard> last_heard_;  // By UDP tuple.
  Grounds grounds_{};
  uint64_t stragglers_ = 0;
};

}  // namespace ff::lab::sim
