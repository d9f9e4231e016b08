#include "lab/traffic/gateway.h"

#include "lab/traffic/tuples.h"

namespace ff::lab {
namespace {

// What the system takes to load a restarted forwarder. From then on, the time to its route is the fabric's.
constexpr Duration kProgramLoad = 30ms;

}  // namespace

Gateway::Gateway(const Plan& plan, Players& players, Outlet& outlet, uint64_t seed, Time now)
    : plan_(plan),
      players_(players),
      outlet_(outlet),
      dice_(seed),
      outbound_(now),
      inbound_(now),
      buffer_(kMaxPacketBytes) {}

void Gateway::from_player(const Message& message, Time now) {
  cross(outbound_, message, now + plan_.client_rtt(message.tuple) / 2, now);
}

void Gateway::from_fabric(const World& world, int site, Bytes packet, Time now) {
  std::optional<Message> message = decode(packet, Direction::kToClient, now);
  if (!message || message->tuple.address - kFirstPlayer >= kPlayerAddresses) return;
  message->from_site = static_cast<uint8_t>(site);
  const int ingress = world.routes.site_for(message->tuple.address, now).value_or(site);
  const Duration way = world.record.one_way(ingress, site) + plan_.client_rtt(message->tuple) / 2;
  cross(inbound_, *message, now + way, now);
}

void Gateway::cross(Wheel<Message>& link, const Message& message, Time arrival, Time now) {
  const Topology& topology = plan_.scenario.topology;
  if (dice_.chance(topology.loss)) {
    // What the fabric made itself, it could make again after a round trip.
    const Loss own{now, now, now + plan_.client_rtt(message.tuple), Reason::kPlayerLinkLoss};
    return players_.note_loss(message, message.tag.conn == kNoConn ? own : message.tag.lost(own.reason));
  }
  for (int copies = dice_.chance(topology.duplicate) ? 2 : 1; copies > 0; --copies) {
    link.add(topology.jitter_ms > 0 ? arrival + from_ms(dice_.share() * topology.jitter_ms) : arrival,
             message);
  }
}

void Gateway::advance(const World& world, Time now) {
  inbound_.advance(now, [&](Time, const std::vector<Message>& messages) { players_.deliver(messages, now); });
  outbound_.advance(now, [&](Time, std::vector<Message>& messages) {
    for (Message& message : messages) route(world, message, now);
  });
}

void Gateway::route(const World& world, Message& message, Time now) {
  const std::optional<RouteChoice> choice =
      world.routes.choose(message.tuple.address, message.tuple.key(), now);
  if (!choice) {
    const auto all_stopped = [&](Time at) {
      return world.routes.sees_all_stopped(message.tuple.address, at);
    };
    if (message.tag.conn != kNoConn && (all_stopped(now) || all_stopped(now - kProgramLoad)))
      players_.note_loss(message, message.tag.lost(Reason::kRouterConvergence));
    return;
  }
  if (choice->site != message.tag.site || world.record.has_obstacles(now)) {
    players_.note_route(message, choice->site, now);
  }
  const Routes::Forwarder& forwarder = world.routes.forwarder(choice->forwarder);
  if (forwarder.is_silent() && message.tag.conn != kNoConn) {
    players_.note_loss(message, message.tag.lost(Reason::kRouterConvergence, forwarder.holds_until));
  }
  message.tag.site = choice->site;
  outlet_.send(forwarder.players, 0, encode(message, Direction::kToServer, buffer_));
}

}  // namespace ff::lab
