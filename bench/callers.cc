#include "bench/callers.h"

#include "fabric/base/settings.h"
#include "io/clock.h"

namespace ff::bench {
namespace {

constexpr Duration kPlayerRoundTrip = 20ms;
constexpr Direction kUp = Direction::kToServer;
constexpr Direction kDown = Direction::kToClient;

}  // namespace

Callers::Callers(const CallerPlan& plan, const Population& population)
    : plan_(plan),
      population_(population),
      players_(plan.gateway),
      server_(plan.server),
      from_players_(players_, Settings().max_datagram),
      from_server_(server_, Settings().max_datagram),
      thread_(std::bind_front(&Callers::run, this)) {}

bool Callers::is(const Packet& packet, Direction direction, uint8_t flags, uint32_t seq, uint32_t ack) const {
  std::pair isns{client_isn(packet.flow), server_isn(packet.flow)};
  if (direction == kDown) std::swap(isns.first, isns.second);
  return packet.flags == flags && packet.seq == isns.first + seq &&
         (!packet.has(tcp::kAck) || packet.ack == isns.second + ack) && checksums_hold(packet);
}

void Callers::send(const Flow& flow, Direction direction, uint8_t flags, uint32_t seq, uint32_t ack) {
  std::pair isns{client_isn(flow), server_isn(flow)};
  if (direction == kDown) std::swap(isns.first, isns.second);
  PacketBuffer buffer;  // NOLINT(*-member-init)
  const Segment segment{
      .seq = isns.first + seq, .ack = flags == tcp::kSyn ? 0 : isns.second + ack, .flags = flags};
  const Bytes packet = build_tcp(buffer.bytes, flow, direction, segment);
  direction == kUp ? from_players_.send(plan_.forwarder, 0, packet)
                   : from_server_.send(plan_.agent, 0, packet);
}

// The fabric picks a player's gateway by address, so each site has the players whose answers come to it.
void Callers::open_more() {
  while (opening_ && connecting_.size() < plan_.window) {
    const Flow flow = population_.flow(next_flow_++);
    if (flow.client.address.low32() % plan_.sites != plan_.site) continue;
    send(flow, kUp, tcp::kSyn, 0, 0);
    connecting_.insert(flow);
    ++counts_.started;
  }
}

void Callers::hear_as_player(const Packet& packet, Time now) {
  if (is(packet, kDown, tcp::kSyn | tcp::kAck, 0, 1)) {
    if (connecting_.erase(packet.flow) == 0) return;  // The ingress sent the SYN twice.
    ++counts_.accepted;
    answering_.emplace_back(now + kPlayerRoundTrip, packet.flow);
  } else if (is(packet, kDown, tcp::kFin | tcp::kAck, 1, 2)) {
    send(packet.flow, kUp, tcp::kAck, 2, 2);
  } else if (packet.has(tcp::kRst)) {
    connecting_.erase(packet.flow);  // It will count as never closed.
  } else {
    ++counts_.wrong;
  }
}

void Callers::hear_as_server(const Packet& packet) {
  if (is(packet, kUp, tcp::kSyn, 0, 0)) {
    send(packet.flow, kDown, tcp::kSyn | tcp::kAck, 0, 1);
  } else if (is(packet, kUp, tcp::kFin | tcp::kAck, 1, 1)) {
    send(packet.flow, kDown, tcp::kFin | tcp::kAck, 1, 2);
  } else if (is(packet, kUp, tcp::kAck, 2, 2)) {
    ++counts_.closed;
  } else if (!is(packet, kUp, tcp::kAck, 1, 1)) {
    ++counts_.wrong;
  }
}

void Callers::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Time now = clock_now();
    for (const Datagram& datagram : players_.receive()) {
      for_each_frame(datagram.bytes,
                     [&](uint16_t, Bytes bytes) { hear_as_player(parse_packet(bytes, kDown), now); });
    }
    for (const Datagram& datagram : server_.receive()) {
      for_each_frame(datagram.bytes,
                     [&](uint16_t, Bytes bytes) { hear_as_server(parse_packet(bytes, kUp)); });
    }
    for (; !answering_.empty() && answering_.front().first <= now; answering_.pop_front()) {
      send(answering_.front().second, kUp, tcp::kAck, 1, 1);
      send(answering_.front().second, kUp, tcp::kFin | tcp::kAck, 1, 1);
    }
    open_more();
    from_players_.flush();
    from_server_.flush();
    if (players_.drained() && server_.drained()) std::this_thread::sleep_for(100us);
  }
}

}  // namespace ff::bench
