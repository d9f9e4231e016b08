#include "lab/sim/check_safety.h"

#include <algorithm>

namespace ff::lab::sim {
namespace {

// An outage of over a second allows a reset. Short ones that follow each other closely add up, and the
// heartbeats around one may be lost too, so the bar is a little lower. Stall runs hold the exact line.
constexpr Duration kLongOutage = 900ms;
constexpr Duration kOutageMemory = 5s;

// A gate asks a silent client for 3 minutes before it takes it for gone. With no way into the fabric for half
// of that time, a few lost packets do the rest.
constexpr Duration kKeepaliveSpan = 180s;

// An agent may fence itself only after an outage of an altogether different size.
constexpr Duration kFencingOutage = 30s;
constexpr Duration kFencingMemory = 600s;

}  // namespace

void Safety::check_packet(const Packet& packet) const {
  if (!history_.made_by_fabric(packet.bytes)) return;
  const bool control =
      packet.kind == PacketKind::kIcmpError || (packet.kind == PacketKind::kTcp && packet.payload.empty());
  if (!control || !checksums_hold(packet)) {
    throw Violation("intact bytes", fmt::format("nobody sent {}", describe(packet, history_)));
  }
}

void Safety::check_one_backend(const Packet& packet, const ServerLife& server) const {
  Connection* connection = history_.connection_of(packet.bytes);
  if (connection == nullptr) return;
  if (connection->server == nullptr) {
    connection->server = &server;
    connection->served = timeline_.now();
  }
  if (connection->server != &server) {
    throw Violation("one backend",
                    fmt::format("{} belongs to {}, but {} was handed {}", connection->name(),
                                connection->server->name, server.name, describe(packet, history_)));
  }
}

void Safety::check_message(const Connection& connection, Direction direction, size_t index, Bytes message) {
  if (!std::ranges::equal(message, connection.message(direction, index))) {
    throw Violation("intact bytes", fmt::format("message {} of {} is wrong", index, connection.name()));
  }
}

void Safety::check_reset(const Connection& connection, const Packet& reset) {
  if (!connection.established || connection.ended || !history_.made_by_fabric(reset.bytes)) return;
  const ServerLife& server = *connection.server;
  if (server.died || connection.server_gave_up) return;
  if (plan_.kind == Kind::kCut) return;  // check_split() judges it.
  const Duration outage = outages_.out_of_reach(server.host, kOutageMemory);
  if (!plan_.timed() && outage >= kLongOutage) {
    ++excuses_.long_outage;
    return;
  }
  // No server had the flow when it was refused, and the first reply then took a shorter way to the client.
  if (!plan_.timed() && connection.error_left && connection.error_left < connection.served) {
    ++excuses_.late_refusal;
    return;
  }
  throw Violation("survival",
                  fmt::format("{} was reset, though {} lives and was lately out of reach for only {} ms",
                              connection.name(), server.name, outage / 1ms));
}

void Safety::check_server_reset(const Connection& connection, const Packet& reset) {
  const bool is_old = connection.established && timeline_.now() - *connection.established >= kKeepaliveSpan;
  if (!is_old || outages_.without_route(kKeepaliveSpan) < kKeepaliveSpan / 2)
    return check_reset(connection, reset);
  excuses_.long_outage += history_.made_by_fabric(reset.bytes) ? 1 : 0;
}

void Safety::check_fencing(size_t host, const std::string& name) const {
  if (outages_.out_of_touch(host, kFencingMemory) < kFencingOutage) {
    throw Violation("survival", fmt::format("{} gave up its connections with no long outage", name));
  }
}

}  // namespace ff::lab::sim
