#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

constexpr uint16_t kForwarderPort = 1;
constexpr uint16_t kAgentPort = 2;

Endpoint endpoint_of(int site, uint16_t port) { return {IpAddress::v4(site), port}; }

// Swaps the last two 16-bit words, which no checksum notices.
void change_payload(std::vector<uint8_t>& packet) {
  std::swap_ranges(packet.end() - 4, packet.end() - 2, packet.end() - 2);
}

}  // namespace

Scenario small_scenario() {
  Scenario scenario{.duration_ms = 6000};
  scenario.topology = {.sites = 3,
                       .forwarders_per_site = {1, 1, 1},
                       .site_rtt_ms = {{0, 40, 40}, {40, 0, 40}, {40, 40, 0}},
                       .site_share = {1.0 / 3, 1.0 / 3, 1.0 / 3},
                       .convergence_ms = Distribution::constant(400)};
  scenario.traffic.push_back({.connections = 300,
                              .new_per_s = 50,
                              .stop_ms = scenario.duration_ms,
                              .lifetime_ms = Distribution::exponential(6000),
                              .packets_per_s = Distribution::constant(10),
                              .server_packets_per_s = Distribution::constant(5)});
  return scenario;
}

StandIn::StandIn(const Scenario& scenario, bool takes_quick_paths)
    : plan_([&] {
        Plan plan(scenario, 1);
        plan.keep_history = true;
        plan.takes_quick_paths = takes_quick_paths;
        return plan;
      }()),
      world_(scenario),
      clients_(plan_, 0, world_, *this, now_),
      servers_(plan_, 1, world_, *this, now_),
      buffer_(kMaxPacketBytes) {
  for (int site = 0; site < scenario.topology.sites; ++site) {
    world_.add_forwarder(site, 0, endpoint_of(site, kForwarderPort));
    world_.add_host(site, 0, 1, endpoint_of(site, kAgentPort), endpoint_of(site, kAgentPort));
    world_.routes.announce(site, 0, Announcement::kPreferred, now_);
  }
}

Figures StandIn::run() {
  world_.open(now_);
  while (clients_.progress().standing_open < plan_.standing()) step();
  world_.zero = now_;
  clients_.set_world(world_);
  schedule_events();
  while (time() < from_ms(plan_.scenario.duration_ms)) step();
  world_.stop = now_;
  while (!clients_.is_settled(now_)) step();
  servers_.finish(UINT32_MAX);
  clients_.observe(mail_, now_);
  clients_.finish(now_);
  Figures figures = clients_.judge().figures();
  figures.merge(servers_.figures());
  return figures;
}

void StandIn::announce(int site, Announcement announced) {
  if (world_.routes.is_news(site, 0, announced)) world_.routes.announce(site, 0, announced, now_);
}

void StandIn::write_history(const std::filesystem::path& directory) {
  clients_.judge().history().write(directory, plan_.scenario, world_.record, world_.zero);
}

void StandIn::schedule_events() {
  for (const auto& [time, deed] : deeds_) agenda_.emplace(now_ + time, deed);
  for (const Event& event : plan_.scenario.events) {
    agenda_.emplace(now_ + from_ms(event.at_ms), [this, event] {
      const size_t id = world_.begin(event, now_);
      if (event.for_ms) agenda_.emplace(now_ + from_ms(*event.for_ms), [this, id] { world_.end(id, now_); });
    });
  }
}

void StandIn::step() {
  now_ += kTick;
  while (!agenda_.empty() && agenda_.begin()->first <= now_) agenda_.extract(agenda_.begin()).mapped()();
  servers_.advance(now_);
  clients_.observe(std::exchange(mail_, {}), now_);
  clients_.advance(now_);
  if (now_.time_since_epoch() % 50ms == 0s) reset_the_doomed();
}

bool StandIn::is_stopped(int site, ServerId server) const {
  const int home = world_.record.server(server).site;
  return std::ranges::any_of(world_.record.faults(), [&](const Happening& fault) {
    return now_ < fault.end && (fault.cuts(site, home) || fault.stalls(world_.record.server(server)));
  });
}

void StandIn::send(const Endpoint& to, uint16_t /*channel*/, Bytes packet) {
  on_sent(packet);
  const auto site = static_cast<int>(to.address.low32());
  if (to.port == kAgentPort) {
    if (!is_stopped(site, world_.record.host(site).servers[0])) clients_.receive(site, packet, now_);
  } else if (!world_.routes.forwarder(site).is_silent()) {
    if (const auto message = decode(packet, Direction::kToServer, now_)) forward(site, *message);
  }
}

void StandIn::forward(int site, const Message& message) {
  const Record& record = world_.record;
  Entry& entry = table_[message.tuple.key()];
  if (message.is_opening() && message.tag.conn > entry.last.tag.conn) {
    for (uint64_t i = 0; entry.server == kNoServer || record.server(entry.server).died <= now_; ++i) {
      entry = {
          .server =
              record.host(static_cast<int>(hash_of(i, message.tuple.key()) % record.sites())).servers[0]};
    }
  }
  if (entry.server == kNoServer) return;
  if (message.tag.conn >= entry.last.tag.conn && !message.has(tcp::kRst)) {
    entry.last = message;
    entry.is_reset = false;
  }
  if (record.server(entry.server).died <= now_) {
    if (message.is_opening()) refuse(message);
    return;
  }
  if (is_stopped(site, entry.server)) return on_stopped(message);

  Passage passage{.message = message, .host = record.server(entry.server).host};
  spoil(passage);
  if (passage.is_dropped) return;
  const Bytes encoded = encode(passage.message, Direction::kToServer, buffer_);
  std::vector<uint8_t> packet(encoded.begin(), encoded.end());
  if (passage.is_changed) change_payload(packet);
  const auto arrive = [this, packet, host = passage.host] { servers_.receive(host, 0, packet, now_); };
  const Time due = now_ + record.one_way(site, passage.host) + passage.delay;
  agenda_.emplace(due, arrive);
  if (passage.again_after) agenda_.emplace(due + *passage.again_after, arrive);
}

// Probes, and resets whoever answers.
void StandIn::reset_the_doomed() {
  for (auto& [key, entry] : table_) {
    if (entry.server == kNoServer || entry.is_reset) continue;
    const Time died = world_.record.server(entry.server).died;
    if (died > now_ - reset_after) continue;
    refuse(entry.last);
    to_player({.tuple = entry.last.tuple, .flags = tcp::kSyn | tcp::kAck, .ack = entry.last.seq + 2},
              entry.last.tag.site);
    entry.is_reset = now_ > died + reset_after + 2s;
  }
}

void StandIn::refuse(const Message& message) {
  if (std::optional<Message> answer = answer_unknown(message, now_)) {
    answer->tag = {};
    to_player(*answer, message.tag.site);
  }
}

void StandIn::to_player(const Message& message, int site) {
  if (message.tuple.is_udp && message.kind == Message::Kind::kData) return;
  clients_.receive(site, encode(message, Direction::kToClient, buffer_), now_);
}

}  // namespace ff::lab
