#include "lab/traffic/gateway.h"

#include "lab/traffic/doubles.h"
#include "lab/traffic/flood.h"
#include "lab/traffic/plain_packets.h"
#include "lab/traffic/tuples.h"

namespace ff::lab {

Gateway::Gateway(const Plan& plan, Players& players, Outlet& outlet, uint64_t seed, Time now)
    : plan_(plan),
      players_(players),
      outlet_(outlet),
      dice_(seed),
      outbound_(now),
      routed_(now),
      inbound_(now),
      buffer_(kMaxPacketBytes) {}

void Gateway::from_player(const World& world, const Message& message, Time now) {
  const Duration way = plan_.client_rtt(message.tuple) / 2;
  cross(message, now + way, now, [&](Time arrival) {
    if (plan_.is_spread && way <= kMostForesight) return route_ahead(world, {message, arrival}, now);
    outbound_.add(arrival, message);
  });
}

void Gateway::from_fabric(const World& world, int site, Bytes packet, Time now) {
  Transit& transit = decoded_[decoded_count_];
  const bool was_plain =
      plan_.takes_quick_paths && decode_plain(packet, Direction::kToClient, now, transit.message);
  if (!was_plain && !decode_unusual(packet, now, transit.message)) return;
  transit.message.from_site = static_cast<uint8_t>(site);
  transit.due = now;
  if (++decoded_count_ == decoded_.size()) pass_on_decoded(world);
}

bool Gateway::decode_unusual(Bytes packet, Time now, Message& message) const {
  const std::optional<Message> decoded = decode(packet, Direction::kToClient, now);
  if (!decoded || decoded->tuple.address - kFirstPlayer >= kPlayerAddresses) return false;
  message = *decoded;
  const std::string& goodbye = plan_.scenario.topology.udp_goodbye;
  // These clients go by the ICMP error that comes with it.
  return !message.is_damaged || goodbye.empty() ||
         !std::ranges::equal(parse_packet(packet, Direction::kToClient).payload, goodbye, {}, {},
                             [](char c) { return static_cast<uint8_t>(c); });
}

[[gnu::flatten]] void Gateway::pass_on_decoded(const World& world) {
  const std::span transits = std::span(decoded_).first(std::exchange(decoded_count_, 0));
  std::array<Time, std::tuple_size_v<decltype(decoded_)>> came;
  for (size_t i = 0; Transit & transit : transits) {
    const Message& message = transit.message;
    came[i++] = transit.due;
    const int ingress = world.routes.site_for(message.tuple.address, transit.due).value_or(message.from_site);
    transit.due += world.record.one_way(ingress, message.from_site) + plan_.client_rtt(message.tuple) / 2;
  }
  for (size_t i = 0; i < transits.size(); ++i) {
    if (!plan_.is_spread || !outlet_.carry(transits[i], came[i])) take(transits[i], came[i]);
  }
}

void Gateway::take(const Transit& transit, Time now) {
  if (transit.forwarder != Transit::kToPlayer) return routed_.add(transit.due, transit);
  cross(transit.message, transit.due, now, [&](Time arrival) { inbound_.add(arrival, transit.message); });
}

template <typename Arrive>
void Gateway::cross(const Message& message, Time arrival, Time now, Arrive&& arrive) {
  const Topology& topology = plan_.scenario.topology;
  if (dice_.chance(topology.loss)) {
    // What the fabric made itself, it could make again after a round trip.
    const Loss own{now, now, now + plan_.client_rtt(message.tuple), Reason::kPlayerLinkLoss};
    return players_.note_loss(message, message.tag.conn == kNoConn ? own : message.tag.lost(own.reason));
  }
  const bool is_datagram = message.tuple.is_udp && message.tag.conn != kNoConn;
  const bool twice = is_datagram ? is_copied(message, plan_.scenario) : dice_.chance(topology.duplicate);
  for (int copies = twice ? 2 : 1; copies > 0; --copies) {
    arrive(topology.jitter_ms > 0 ? arrival + from_ms(dice_.share() * topology.jitter_ms) : arrival);
  }
}

[[gnu::flatten]] void Gateway::advance(const World& world, Time now) {
  pass_on_decoded(world);
  inbound_.advance(now, [&](Time, const std::vector<Message>& messages) { players_.deliver(messages, now); });
  outbound_.advance(now, [&](Time, std::vector<Message>& messages) {
    for (Message& message : messages) {
      const std::optional<uint32_t> forwarder = route(world, message, now);
      if (!forwarder) continue;
      if (!plan_.is_spread || !outlet_.carry({message, now, *forwarder}, now))
        hand_over(world, message, *forwarder);
    }
  });
  routed_.advance(now, [&](Time, const std::vector<Transit>& transits) {
    for (const Transit& transit : transits) hand_over(world, transit.message, transit.forwarder);
  });
}

void Gateway::route_ahead(const World& world, Transit transit, Time now) {
  const std::optional<uint32_t> forwarder = route(world, transit.message, transit.due);
  if (!forwarder) return;
  transit.forwarder = *forwarder;
  if (!outlet_.carry(transit, now)) take(transit, now);
}

void Gateway::hand_over(const World& world, const Message& message, uint32_t forwarder) {
  const Endpoint& to = world.routes.forwarder(forwarder).players;
  if (plan_.takes_quick_paths && is_plain(message))
    return outlet_.send_plain({forwarder, 0, &to}, message, Direction::kToServer);
  outlet_.send(to, 0, encode_for_forwarder(message, dice_, buffer_));
}

std::optional<uint32_t> Gateway::route(const World& world, Message& message, Time arrival) {
  const std::optional<RouteChoice> choice =
      world.routes.choose(message.tuple.address, message.tuple.key(), arrival);
  if (!choice) {
    const auto all_stopped = [&](Time at) {
      return world.routes.sees_all_stopped(message.tuple.address, at);
    };
    if (message.tag.conn != kNoConn && (all_stopped(arrival) || all_stopped(arrival - kProgramLoad))) {
      Loss loss = message.tag.lost(Reason::kRouterConvergence);
      loss.had_no_route = true;
      players_.note_loss(message, loss);
    }
    return std::nullopt;
  }
  if (choice->site != message.tag.site || world.record.has_obstacles(arrival)) {
    players_.note_route(message, choice->site, arrival);
  }
  const Routes::Forwarder& forwarder = world.routes.forwarder(choice->forwarder);
  if (forwarder.is_silent() && message.tag.conn != kNoConn) {
    players_.note_loss(message, message.tag.lost(Reason::kRouterConvergence, forwarder.holds_until));
  }
  message.tag.site = choice->site;
  return choice->forwarder;
}

}  // namespace ff::lab
