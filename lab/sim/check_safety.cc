#include "lab/sim/check_safety.h"

#include <algorithm>

#include "lab/rules/known_issues.h"
#include "lab/rules/udp_flows.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kFollowUp = 1s;

// Positions in kGroundNames.
constexpr size_t kOutageWentOn = 2;
constexpr size_t kNoRoute = 3;

// A gate asks a silent client for 3 minutes before it takes it for gone. With no way into the fabric for half
// of that time, a few lost packets do the rest.
constexpr Duration kKeepaliveSpan = 180s;

// An agent may fence itself only after an outage of an altogether different size.
constexpr Duration kFencingOutage = 30s;
constexpr Duration kFencingMemory = 600s;

}  // namespace

void Safety::check_packet(const Packet& packet) const {
  if (!history_.made_by_fabric(packet.bytes)) return;
  const bool control = packet.kind == PacketKind::kIcmpError ||
                       (packet.kind == PacketKind::kTcp && packet.payload.empty() && !packet.has(tcp::kFin));
  const std::vector<uint8_t>& goodbye = plan_.settings.services.front().udp_goodbye;
  const bool is_goodbye =
      packet.kind == PacketKind::kUdp && !goodbye.empty() && std::ranges::equal(packet.payload, goodbye);
  if (!(control || is_goodbye) || !checksums_hold(packet)) {
    throw Violation(Breach::kWrongBytes, fmt::format("nobody sent {}", describe(packet, history_)));
  }
}

// A datagram does not show which of its tuple's connections it is of. So the tuple keeps its server until
// that has not heard it for a flow's idle time, or its clients must have given up.
void Safety::check_flow_has_ended(const Packet& packet, const ServerLife& server) {
  const Heard now{&server, timeline_.now()};
  const Heard last = std::exchange(last_heard_.try_emplace(packet.flow, now).first->second, now);
  const std::optional<Duration> timeout = plan_.settings.services.front().udp_timeout;
  const Duration wait = timeout ? *timeout + kClientLinger : kUdpFlowLasts;
  const Duration by_the_fastest_clock = wait * 1'000'000 / (1'000'000 + plan_.clock_error_ppm);
  if (last.server == &server || now.at - last.at >= by_the_fastest_clock) return;
  throw Violation(
      Breach::kSecondBackend,
      fmt::format("{} was handed {}, whose tuple {} heard {:.3f} s before", server.name,
                  describe(packet, history_), last.server->name, in_seconds(now.at) - in_seconds(last.at)));
}

void Safety::check_one_backend(const Packet& packet, const ServerLife& server) {
  if (packet.kind == PacketKind::kUdp) check_flow_has_ended(packet, server);
  Connection* connection = history_.connection_of(packet.bytes);
  if (connection == nullptr) return;
  if (connection->server_id != 0 && connection->server_id != server.id) {
    throw Violation(Breach::kSecondBackend, fmt::format("{} was handed {}, which names another server",
                                                        server.name, describe(packet, history_)));
  }
  if (connection->server == nullptr) connection->server = &server;
  if (connection->server != &server) {
    throw Violation(Breach::kSecondBackend,
                    fmt::format("{} belongs to {}, but {} was handed {}", connection->name(),
                                connection->server->name, server.name, describe(packet, history_)));
  }
}

void Safety::check_message(const Connection& connection, Direction direction, size_t index, Bytes message) {
  if (!std::ranges::equal(message, connection.message(direction, index))) {
    throw Violation(Breach::kWrongBytes, fmt::format("message {} of {} is wrong", index, connection.name()));
  }
}

void Safety::check_reset(const Connection& connection, const Packet& reset) {
  if (!connection.established || connection.ended || !history_.made_by_fabric(reset.bytes)) return;
  const ServerLife& server = *connection.server;
  if (server.died || connection.server_gave_up || connection.has_lost_hold) return;
  const Time now = timeline_.now();
  if (outages_.has_only_stalled(server.host)) {
    return findings_.report(wrong_reset(connection),
                            fmt::format("{} was reset at {:.3f} s, though the agent of {} had only stalled",
                                        connection.name(), in_seconds(now), server.name));
  }
  const std::optional<Ground> ground = ground_for_reset(plan_, outages_, connection, now, now);
  if (ground && allows_reset(ground)) return allow(static_cast<size_t>(*ground));
  const bool has_long_outages = !plan_.timed() || plan_.kind == Kind::kCut;
  has_long_outages ? follow(connection, now) : condemn(connection, now, ground);
}

// The reset is right after all if the outage goes on, wherever the router would have taken the connection.
void Safety::follow(Connection connection, Time reset_at) {
  const Time now = timeline_.now();
  if (const std::optional<Arrival> arrival = locate_(connection)) connection.arrivals.push_back(*arrival);
  if (now < reset_at + kFollowUp) {
    return timeline_.after(Outages::kSamplePeriod,
                           [this, followed = std::move(connection), reset_at]() mutable {
                             follow(std::move(followed), reset_at);
                           });
  }
  const std::optional<Ground> ground = ground_for_reset(plan_, outages_, connection, reset_at, now);
  allows_reset(ground) ? allow(kOutageWentOn) : condemn(connection, reset_at, ground);
}

void Safety::condemn(const Connection& connection, Time reset_at, std::optional<Ground> ground) {
  findings_.report(
      wrong_reset(connection),
      fmt::format("{} was reset at {:.3f} s, though {} lives and its path was not out for a second",
                  connection.name(), in_seconds(reset_at), connection.server->name),
      known_issue_of(ground));
}

// A probe that repeats an earlier connection's ISN is an old duplicate, which no sender can rule out: the
// tuple may be used again while the probe is on its way.
void Safety::check_harmful_syn(const Connection& connection, const Packet& syn, uint32_t server_isn) {
  if (!history_.made_by_fabric(syn.bytes)) return;
  if (syn.seq != server_isn && history_.was_server_isn(syn.flow, syn.seq)) return;
  timeline_.trace("{} gets a harmful SYN, which counts as a reset", connection.name());
  check_reset(connection, syn);
}

void Safety::check_server_reset(const Connection& connection, const Packet& reset) {
  const bool is_old = connection.established && timeline_.now() - *connection.established >= kKeepaliveSpan;
  if (!is_old || outages_.without_route(kKeepaliveSpan) < kKeepaliveSpan / 2)
    return check_reset(connection, reset);
  if (history_.made_by_fabric(reset.bytes)) allow(kNoRoute);
}

// The packet of a connection that has ended, or lost its server, may follow its tuple's new route. Nobody
// waits for it, and the gate must stop it like any forgery, so it is only counted, unless its client is open
// and the gate calls it a stray. Where datagrams straggle, one may also outlive its own hold.
void Safety::check_gate(size_t host, const std::string& name, const std::vector<Buffer>& packets,
                        bool has_counted) {
  const auto report = [&](const std::string& what) {
    findings_.report(Breach::kStray,
                     fmt::format("at {:.3f} s, {} was sent {}", in_seconds(timeline_.now()), name, what));
  };
  bool found = false;
  for (const Buffer& packet : packets) {
    const Connection* connection = history_.connection_of(packet);
    if (connection == nullptr) continue;
    // A UDP flow's first packet may come by its tuple's old route, and that server is then its own.
    if (connection->server == nullptr ? !has_counted : connection->server->host == host) continue;
    if (connection->ended || (!has_counted && connection->server->died)) {
      stragglers_ += connection->server != nullptr ? 1 : 0;
      continue;
    }
    found = true;
    report(describe(parse_packet(packet, Direction::kToServer), history_));
  }
  if (has_counted && !found && !plan_.rough()) report("a packet for which it has no hold");
}

void Safety::check_fencing(size_t host, const std::string& name) const {
  if (outages_.out_of_touch(host, kFencingMemory) < kFencingOutage) {
    throw Violation(Breach::kWrongTcpReset,
                    fmt::format("{} gave up its connections with no long outage", name));
  }
}

}  // namespace ff::lab::sim
