#include "lab/sim/players.h"

#include "fabric/base/server_ids.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kLongestPath = 200ms;
constexpr Duration kLongestDeafness = 70s;

IpAddress random_address(Random& random) {
  const auto low = static_cast<uint8_t>(random.between(1, 254));
  return random.chance(0.6) ? IpAddress::v4(0xcb007100 | low)
                            : *IpAddress::parse(fmt::format("2001:db8:1::{:x}", low));
}

}  // namespace

Players::Players(World& world, Router& router)
    : world_(world), router_(router), traffic_(world.plan.traffic) {
  world.safety.locate_with([this](const Connection& connection) -> std::optional<Arrival> {
    const ForwarderProcess* forwarder = router_.route(connection.flow, connection.nearest_site);
    if (forwarder == nullptr) return std::nullopt;
    return router_.arrival(connection.nearest_site, *forwarder, world_.now());
  });
  world.send_to_player = [this](SiteId from, Bytes packet) { send_back(from, packet); };
}

void Players::start() {
  for (size_t index = 0; index < traffic_.players; ++index) {
    players_.push_back(new_player());
    world_.timeline.after(world_.random(Chance::kPlayers).up_to(1s), [this, index] { play(index); });
  }
}

void Players::close_all() {
  for (Client& client : clients_) client.leave(End::kClosed);
}

std::vector<Client*> Players::connect_again() {
  std::vector<Client*> made;
  for (Player& player : players_) {
    if (player.server_id != 0) player.server_id = find_a_match().value_or(0);
    made.push_back(&connect(player, [] {}));
    made.back()->start(1s);
  }
  return made;
}

std::vector<Client*> Players::connect_newcomers(size_t count, std::optional<Duration> write_gap,
                                                uint64_t server_id) {
  std::vector<Client*> made;
  while (made.size() < count) {
    Player player = new_player();
    player.server_id = server_id;
    made.push_back(&connect(player, [] {}));
    made.back()->start(write_gap);
  }
  return made;
}

void Players::reconnect(const Connection& ended, uint64_t server_id) {
  connect({ended.flow, ended.nearest_site, ended.access_delay, server_id}, [] {}).start(1s);
}

void Players::send_forged(SiteId site, uint8_t flags) {
  Flow flow = new_flow(IpAddress::v4(0xc0000200 | world_.random(Chance::kPlayers).below(256)));
  flow.protocol = flags != 0 ? Protocol::kTcp : Protocol::kUdp;
  const auto number = static_cast<uint32_t>(world_.random(Chance::kPlayers).bits());
  PacketSpace space;
  const Bytes packet = flow.is_tcp() ? build_tcp(space, flow, Direction::kToServer,
                                                 {.seq = number, .ack = ~number, .flags = flags})
                                     : build_udp(space, flow, Direction::kToServer, {});
  world_.history.note_sent(packet, nullptr);
  if (ForwarderProcess* forwarder = router_.route(flow, site))
    forwarder->receive_from_player(copy_of(packet));
}

Players::Player Players::new_player() {
  Random& random = world_.random(Chance::kPlayers);
  Player player{.flow = new_flow(random_address(random)),
                .site = static_cast<SiteId>(random.below(world_.plan.sites.size())),
                .access_delay = random.between(2ms, 25ms)};
  if (!world_.plan.settings.mapping.map && world_.plan.later_maps.empty()) return player;
  IpAddress& address = player.flow.client.address;
  const uint8_t low = address.bytes.back();
  address = network_of(player.site, low % kNetworksOfASite, address.is_v4()).address;
  address.bytes.back() = low;
  return player;
}

Flow Players::new_flow(const IpAddress& client) {
  const std::vector<IpAddress>& service = world_.plan.settings.services.front().addresses;
  return {.client = {client, ++last_port_},
          .service = {service[client.is_v4() ? 0 : 1], kGamePort},
          .protocol = world_.random(Chance::kPlayers).chance(traffic_.udp) ? Protocol::kUdp : Protocol::kTcp};
}

// As a matchmaker would, from the hosts that etcd lists.
std::optional<uint64_t> Players::find_a_match() {
  Random& random = world_.random(Chance::kPlayers);
  std::vector<NodeId> hosts;
  for (const SiteMembers& site : world_.etcd.latest().sites) {
    for (const HostRecord& host : *site.hosts) hosts.push_back(host.node.id);
  }
  if (hosts.empty()) return std::nullopt;
  const Settings& settings = world_.plan.settings;
  return server_id(settings, settings.services.front().id_place, random.pick(hosts),
                   random.below(world_.plan.backends_per_host));
}

void Players::play(size_t index) {
  if (settled_) return;
  Random& random = world_.random(Chance::kPlayers);
  Player& player = players_[index];
  if (!random.chance(traffic_.reuse)) player.flow = new_flow(player.flow.client.address);
  // A client that changes servers needs a new socket.
  if (world_.plan.has_ids() && !ports_.contains(player.flow))
    player.server_id = !player.flow.is_tcp() && random.chance(0.6) ? find_a_match().value_or(0) : 0;
  Client& client = connect(player, [this, index] {
    world_.timeline.after(world_.random(Chance::kPlayers).any_scale(20ms, traffic_.longest_rest),
                          [this, index] { play(index); });
  });
  if (random.chance(traffic_.deaf)) {
    ports_[player.flow].deaf_until = world_.now() + random.any_scale(1s, kLongestDeafness);
  }
  const Duration write_gap = random.any_scale(traffic_.longest_write_gap / 8, traffic_.longest_write_gap);
  client.start(random.chance(traffic_.silent) ? std::nullopt : std::optional(write_gap));

  const End how =
      random.chance(traffic_.rude) ? random.one_of({End::kAborted, End::kVanished}) : End::kClosed;
  world_.timeline.after(random.any_scale(traffic_.longest_life / 64, traffic_.longest_life),
                        [this, &client, how] {
                          if (!settled_) client.leave(how);
                        });
  for (Action& action : std::exchange(on_next_connection_, {})) action();
}

Client& Players::connect(const Player& player, Action ended) {
  Connection& connection = world_.history.add({.flow = player.flow,
                                               .nearest_site = player.site,
                                               .access_delay = player.access_delay,
                                               .first_sent = world_.now()});
  connection.server_id = player.server_id;
  if (const auto port = ports_.find(player.flow); port != ports_.end()) {
    connection.previous = &port->second.client->connection();
  }
  Client::Hooks hooks{.send = [this, &connection](Bytes packet) { send(connection, packet); },
                      .ended = std::move(ended)};
  Client& client = clients_.emplace_back(world_, connection, std::move(hooks));
  ports_[player.flow] = {&client};
  return client;
}

void Players::send(const Connection& connection, Bytes packet) {
  Random& random = world_.random(Chance::kPlayers);
  if (settled_) return carry(connection, packet, connection.nearest_site);
  if (!random.chance(traffic_.loss)) carry(connection, packet, connection.nearest_site);
  while (random.chance(connection.established ? traffic_.copy : traffic_.syn_copy)) {
    const auto site = static_cast<SiteId>(random.below(world_.plan.sites.size()));
    const Duration latest = kClientLinger - kLongestPath;
    carry(connection, packet, site,
          random.chance(0.3) ? random.up_to(latest) : random.any_scale(10ms, latest));
  }
}

void Players::carry(const Connection& connection, Bytes packet, SiteId site, Duration lateness) {
  world_.timeline.after(lateness, [this, &connection, site, is_copy = lateness > Duration{},
                                   bytes = copy_of(packet)]() mutable {
    ForwarderProcess* forwarder = router_.route(connection.flow, site);
    if (forwarder == nullptr) return;
    const Duration delay = path_delay(world_.plan, connection, forwarder->node().site);
    Connection* sender = world_.history.connection_of(bytes);
    if (sender != nullptr) {
      Arrival& arrival =
          sender->arrivals.emplace_back(router_.arrival(site, *forwarder, world_.now() + delay));
      arrival.is_copy = is_copy;
      arrival.is_reset = parse_packet(bytes, Direction::kToServer).has(tcp::kRst);
      if (connection.flow.is_tcp() && !(world_.plan.traffic.marks && connection.flow.is_v4()))
        arrival.unmarked_ack = parse_packet(bytes, Direction::kToServer).ack;
    }
    world_.timeline.after(delay, [this, forwarder, arrived = std::move(bytes)]() mutable {
      if (world_.timeline.tracing()) {
        world_.timeline.trace("{} gets {}", forwarder->name(),
                              describe(parse_packet(arrived, Direction::kToServer), world_.history));
      }
      forwarder->receive_from_player(std::move(arrived));
    });
  });
}

void Players::send_back(SiteId from, Bytes packet) {
  world_.timeline.absorb(packet);
  const Packet parsed = parse_packet(packet, Direction::kToClient);
  if (world_.network.carry_if_probe(from, parsed)) return;
  if (world_.network.checks_sources_at(from) && !world_.history.made_by_fabric(packet)) return;
  if (world_.timeline.tracing())
    world_.timeline.trace("s{} sends {}", from, describe(parsed, world_.history));
  world_.safety.check_packet(parsed);
  const auto port = ports_.find(parsed.flow);
  if (port == ports_.end() || (!settled_ && world_.random(Chance::kPlayers).chance(traffic_.loss))) return;
  world_.timeline.after(path_delay(world_.plan, port->second.client->connection(), from),
                        [this, bytes = copy_of(packet)] { receive(bytes); });
}

void Players::receive(Bytes bytes) {
  const Packet packet = parse_packet(bytes, Direction::kToClient);
  const Port& port = ports_.at(packet.flow);
  if (settled_ || world_.now() >= port.deaf_until) port.client->receive(packet);
}

}  // namespace ff::lab::sim
