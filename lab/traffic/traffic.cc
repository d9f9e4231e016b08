#include "lab/traffic/traffic.h"

#include "lab/traffic/announcements.h"
#include "lab/traffic/cores.h"
#include "lab/traffic/courier.h"
#include "lab/traffic/lab_clock.h"
#include "wire/channel.h"

namespace ff::lab {
namespace {

// A worker that is about half busy.
constexpr double kPacketsPerSForEachWorker = 1.5e6;
constexpr double kUnbundledCost = 30;
constexpr double kUnsmoothCost = 2;  // Of UDP and of a game's own transport, whose ends have no quick path.
constexpr double kFloodCost = 4;
constexpr double kConnectionsForEachWorker = 4e6;
constexpr double kHandshakePackets = 12;  // Seven packets, and the tables' work.
// A packet waits for the beat at each end of its player's link, and that wait is charged to the fabric.
constexpr Duration kLongestBeat = 3ms;

// Packets a second, both ways, that each of the two kinds of worker has to handle.
double estimate_load(const Scenario& scenario) {
  double load = 0;
  for (const TrafficGroup& traffic : scenario.traffic) {
    const double life_s = std::min(traffic.lifetime_ms.mean(), scenario.duration_ms) / 1000;
    const double open = std::max(static_cast<double>(traffic.connections), traffic.new_per_s * life_s);
    const double rate = std::min(traffic.packets_per_s.mean() + traffic.server_packets_per_s.mean(), 1e4);
    const bool is_smooth = traffic.protocol == TrafficGroup::Protocol::kTcp && traffic.retransmit_ms == 0;
    load += (open * std::min(2 * rate, rate + 10) * (is_smooth ? 1 : kUnsmoothCost)) +
            (traffic.new_per_s * kHandshakePackets);
  }
  double flood = 0;
  for (const Event& event : scenario.events) {
    flood = std::max(flood, event.per_s * (event.site == kAll ? scenario.topology.sites : 1));
  }
  return (load + (flood * kFloodCost)) * (scenario.topology.bundle ? 1 : kUnbundledCost);
}

int choose_workers(const Scenario& scenario, int asked, double share = 1) {
  if (asked > 0) return asked;
  double needed = estimate_load(scenario) / kPacketsPerSForEachWorker;
  for (const TrafficGroup& traffic : scenario.traffic) {
    needed += static_cast<double>(traffic.connections) / kConnectionsForEachWorker;
  }
  return threads_for_job(needed * share);
}

Plan make_plan(const Scenario& scenario, const TrafficOptions& options) {
  Plan plan(scenario, options.share ? static_cast<int>(options.share->gateways.size())
                                    : choose_workers(scenario, options.client_workers));
  if (options.opening_per_s > 0) plan.opening_per_s = options.opening_per_s;
  plan.keep_history = options.keep_history;
  plan.is_spread = options.share.has_value();
  return plan;
}

template <typename Workers>
void stop_all(Workers& workers, bool abandon) {
  for (Worker& worker : workers) worker.ask_to_stop(abandon);
  for (Worker& worker : workers) worker.join();
}

}  // namespace

nlohmann::ordered_json blank_figures() { return outcome_of({.timed_part = 1s}, 0).figures; }

void Tally::merge(const Tally& other) {
  figures.merge(other.figures);
  breakdown.merge(other.breakdown);
  timed_part = std::max(timed_part, other.timed_part);
  client_workers += other.client_workers;
  server_workers += other.server_workers;
}

Outcome outcome_of(const Tally& tally, int sites) {
  Outcome outcome{.figures = tally.figures.to_json(tally.timed_part),
                  .violations = tally.figures.violations(),
                  .void_reason = tally.figures.void_reason(),
                  .series = tally.figures.series,
                  .tally = tally};
  if (outcome.void_reason.empty()) outcome.void_reason = tally.breakdown.void_reason();
  tally.breakdown.add_to(outcome.figures);
  outcome.series.by_site.resize(sites);
  outcome.figures["lab"]["client_workers"] = tally.client_workers;
  outcome.figures["lab"]["server_workers"] = tally.server_workers;
  for (const std::vector<std::string>& examples : tally.figures.examples) {
    outcome.examples.insert(outcome.examples.end(), examples.begin(), examples.end());
  }
  return outcome;
}

std::vector<Observation> lost_between_sites(Bytes datagram, uint8_t to_site, Time now) {
  std::vector<Observation> losses;
  for_each_tag(datagram, now, [&](const Tag& tag) {
    Observation& seen = losses.emplace_back(lost(tag.conn, tag.lost(Reason::kWideAreaLoss)));
    seen.site = datagram[kSiteOffset];
    seen.to_site = to_site;
  });
  return losses;
}

struct Traffic::Engine {
  Engine(const Scenario& scenario, const TrafficOptions& options)
      : address(options.address),
        plan(make_plan(scenario, options)),
        share(options.share.value_or(
            TrafficShare{.gateways = std::vector(plan.client_workers, Endpoint{address}),
                         .router = {address},
                         .game_servers = 1})),
        bulletin(scenario,
                 options.share ? Bands{static_cast<uint32_t>(plan.client_workers), share.layout} : Bands{}),
        mailboxes(plan.client_workers),
        listener(share.router, bulletin) {
    const size_t bundle_bytes = scenario.topology.bundle ? options.bundle_bytes : 0;
    const auto commons = [&](const Endpoint& bind, Duration beat = kTick) {
      return Commons{plan, bulletin, mailboxes, bind, bundle_bytes, share.gateways, options.bundle_bytes,
                     beat};
    };
    // Forwarders that rest for long gain nothing from many small datagrams.
    const Duration clients_beat =
        options.share ? kTick : std::clamp(from_ms(scenario.topology.batch_ms), kTick, kLongestBeat);
    for (int i = 0; i < plan.client_workers; ++i) {
      if (share.gateways[i].address != address) continue;
      share.gateways[i] = clients.emplace_back(commons(share.gateways[i], clients_beat), i).address();
      for (size_t group = 0; group < plan.groups.size(); ++group) standing += plan.standing_of(group, i);
    }
    int workers = choose_workers(scenario, options.server_workers, share.game_servers);
    if (options.share) workers = std::min(workers, static_cast<int>(share.hosts));
    for (int i = 0; i < workers; ++i) servers.emplace_back(commons({address}), share.game_servers / workers);
    if (options.share) courier.emplace(share.courier, share.gateways, mailboxes);
  }
  ~Engine() {
    stop_all(servers, true);
    stop_all(clients, true);
  }

  IpAddress address;
  Plan plan;
  TrafficShare share;
  Bulletin bulletin;
  std::deque<Mailbox> mailboxes;
  AnnouncementListener listener;
  std::deque<ClientWorker> clients;
  std::deque<ServerWorker> servers;
  std::optional<Courier> courier;
  uint64_t standing = 0;       // Of this machine's client workers.
  std::vector<int> own_hosts;  // They are dealt out to the server workers in turn.
};

Traffic::Traffic(const Scenario& scenario, const TrafficOptions& options)
    : engine_(std::make_unique<Engine>(scenario, options)) {}

Traffic::~Traffic() = default;

std::vector<Endpoint> Traffic::gateways() const {
  std::vector<Endpoint> own;
  for (const Worker& worker : engine_->clients) own.push_back(worker.address());
  return own.empty() ? engine_->share.gateways : own;
}

Endpoint Traffic::router() const { return engine_->listener.address(); }

bool Traffic::router_hears_all() const {
  return engine_->clients.empty() || engine_->bulletin.read()->routes.hears_all();
}

void Traffic::add_forwarder(int site, int number, const Endpoint& players) {
  engine_->bulletin.change([&](World& world) { world.add_forwarder(site, number, players); });
}

Endpoint Traffic::add_host(int site, int first_backend, int backends, const Endpoint& players,
                           const Endpoint& servers) {
  int host = 0;
  engine_->bulletin.change(
      [&](World& world) { host = world.add_host(site, first_backend, backends, players, servers); });
  if (engine_->courier && servers.address != engine_->address) return {};
  engine_->own_hosts.push_back(host);
  return engine_->servers[(engine_->own_hosts.size() - 1) % engine_->servers.size()].address();
}

Time Traffic::open_standing() {
  engine_->listener.catch_up();
  if (engine_->courier) engine_->courier->start();
  for (Worker& worker : engine_->servers) worker.start();
  for (Worker& worker : engine_->clients) worker.start();
  const Time now = lab_now();
  engine_->bulletin.change([&](World& world) { world.open(now); });
  return now;
}

Time Traffic::start_clock(Time zero) {
  engine_->bulletin.change([&](World& world) { world.zero = zero; });
  return zero;
}

Traffic::EventId Traffic::begin(const Event& event, Time at) {
  EventId id = 0;
  engine_->bulletin.change([&](World& world) { id = world.begin(event, at); });
  return id;
}

void Traffic::end(EventId event, Time at) {
  engine_->bulletin.change([&](World& world) { world.end(event, at); });
}

void Traffic::note_lost(Bytes datagram, uint8_t to_site) {
  std::deque<Mailbox>& mailboxes = engine_->mailboxes;
  for (const Observation& seen : lost_between_sites(datagram, to_site, lab_now()))
    mailboxes[Clients::owner_of(seen.conn, mailboxes.size())].post({&seen, 1});
}

Progress Traffic::progress() const {
  Progress sum{.standing_wanted = engine_->standing};
  for (const Worker& worker : engine_->clients) sum.add(worker.progress());
  for (const Worker& worker : engine_->servers) sum.add(worker.progress());
  return sum;
}

void Traffic::stop_clock() {
  engine_->bulletin.change([](World& world) { world.stop = lab_now(); });
}

bool Traffic::settled() const { return std::ranges::all_of(engine_->clients, &Worker::is_settled); }

void Traffic::stop_servers() {
  engine_->bulletin.change([](World& world) { world.settled = std::min(world.settled, lab_now()); });
  stop_all(engine_->servers, false);
  if (engine_->courier) engine_->courier->finish();
}

Outcome Traffic::finish() {
  stop_servers();
  stop_all(engine_->clients, false);
  const std::shared_ptr<const World> world = engine_->bulletin.read();
  Tally tally{.timed_part = world->stop - world->zero,
              .client_workers = engine_->clients.size(),
              .server_workers = engine_->servers.size()};
  for (Worker& worker : engine_->clients) tally.figures.merge(worker.figures());
  for (Worker& worker : engine_->servers) tally.figures.merge(worker.figures());
  for (const ClientWorker& worker : engine_->clients) tally.breakdown.merge(worker.breakdown());
  for (size_t turn = 0; const int host : engine_->own_hosts) {
    const ServerWorker& worker = engine_->servers[turn++ % engine_->servers.size()];
    tally.breakdown.add_host(host, worker.accepted(host), world->record, world->zero, world->stop);
  }
  return outcome_of(tally, world->record.sites());
}

void Traffic::write_history(const std::filesystem::path& directory) const {
  History history;
  for (ClientWorker& worker : engine_->clients) history.merge(worker.history());
  const std::shared_ptr<const World> world = engine_->bulletin.read();
  history.write(directory, engine_->plan.scenario, world->record, world->zero);
}

}  // namespace ff::lab
