// flowfabric's own processes on the rig.
#include "bench/contestants.h"
#include "bench/measure.h"
#include "bench/trials.h"
#include "fabric/base/timing.h"
#include "io/clock.h"

namespace ff::bench {
namespace {

constexpr SiteId kSites = 3;
constexpr uint32_t kForwarderFlows = 1'000'000;
constexpr uint32_t kForwardersInASite = 200;
constexpr uint32_t kAgentFlows = 250'000;
constexpr uint16_t kFabricPort = 5000;
const Endpoint kGateway{kOutside, 9};  // Nothing should be sent to a player.

Endpoint outside_port(uint16_t first, size_t number) {
  return {kOutside, static_cast<uint16_t>(first + number)};
}

void start_outside_forwarder(Cluster& cluster, SiteId site, bool bundle) {
  cluster.start({.site = site,
                 .address = outside_port(kFabricPort, site),
                 .players = udp_players(outside_port(kPlayersPort, site), {kGateway}),
                 .bundle = bundle});
}

toml::table players_for(Way way) {
  if (way < Way::kTun) return udp_players({kInside, kPlayersPort}, {kGateway});
  // Only generic XDP runs after the packet has been steered to the subject's core.
  if (way == Way::kXdp) return toml::table{{"kind", "xdp"}, {"interface", "inside"}, {"generic", true}};
  return toml::table{{"kind", "tun"}, {"interface", "players"}, {"in_kernel", way == Way::kTc}};
}

// They are in the other two sites, so the subject, like most forwarders, is not their monitor.
std::vector<NodeInfo> place_hosts(uint32_t count) {
  std::vector<NodeInfo> hosts;
  for (uint32_t host = 0; host < count; ++host) {
    hosts.push_back(
        {NodeId::kNone, static_cast<SiteId>(1 + host % 2), host_address(host), host_address(host)});
  }
  return hosts;
}

void keep_beating(const std::stop_token& stop, Hosts hosts, const std::vector<NodeInfo>& monitors) {
  UdpSocket socket({kOutside, 0});
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kBeat)) {
    hosts.beat(monitors, clock_now(), [&](const Endpoint& to, Bytes beat) { socket.send(to, beat); });
    socket.flush();
  }
}

// Each thread is told every route, and keeps those of its own seats.
void give_routes(Cluster& cluster, size_t threads, Hosts hosts, uint32_t flows) {
  constexpr uint32_t kAtOnce =
      20'000;  // They fit in the forwarder's socket, and none goes stale in its inbox.
  UdpSocket socket({kOutside, 0});
  const auto votes = [&] {
    uint64_t sum = 0;
    for (size_t thread = 0; thread < threads; ++thread)
      sum += cluster.status(0, thread)["votes"].get<uint64_t>();
    return sum;
  };

  for (uint32_t end = kAtOnce; end <= flows; end += kAtOnce) {
    for (size_t thread = 0; thread < threads; ++thread) {
      hosts.announce(cluster.forwarder(0, thread), end - kAtOnce, end,
                     [&](const Endpoint& to, Bytes routes) { socket.send(to, routes); });
    }
    socket.flush();
    wait_for("the routes", [&] { return votes() == end; });
  }
}

}  // namespace

Score measure_forwarder(Rig& rig, uint64_t seed, Way way, uint32_t hosts, std::optional<double> off_lane) {
  const bool bundle = way == Way::kBundled || way >= Way::kTun;
  const size_t threads = rig.cores().size();

  Cluster cluster(kSites, kOutside);
  rig.space().run("sysctl -q net.ipv4.ip_forward=1");
  cluster.start({.address = {kInside, kFabricPort},
                 .players = players_for(way),
                 .bundle = bundle,
                 .space = &rig.space(),
                 // The kernel's programs would starve it. So it runs elsewhere, and its time is reported.
                 .cores = way >= Way::kTc ? std::vector<int>{} : rig.cores()});
  for (SiteId site = 1; site < kSites; ++site) start_outside_forwarder(cluster, site, bundle);
  cluster.wait_until_ready(0);

  const Population population(seed, kForwarderFlows, Protocol::kTcp);
  std::vector<NodeInfo> nodes = place_hosts(hosts);
  cluster.register_hosts(nodes);
  const HostChoices choices =
      off_lane ? choices_of_lane(nodes, kForwardersInASite, *off_lane) : HostChoices{};
  const auto stand_ins = [&] { return Hosts(nodes, population, cluster.keys(), choices); };
  const std::jthread beats(keep_beating, stand_ins(), cluster.forwarders());
  Trials trials(
      population, [&](size_t thread) { return make_sender(way, thread % threads); },
      [&] { return std::bind_front(&Hosts::check, std::make_shared<Hosts>(stand_ins())); }, threads);
  cluster.wait_until_ready(hosts);
  give_routes(cluster, threads, stand_ins(), population.flows());
  way >= Way::kTun ? trials.open_flows_slowly() : trials.open_flows();
  if (way >= Way::kTc) trials.keep_flows_open();
  const nlohmann::json before = cluster.status(0)["counters"];
  const double first_pps =
      way == Way::kBundled && (hosts < 1000 || off_lane) ? 1e6 : 2e5 * static_cast<double>(threads);
  Score score{trials.highest_pps(first_pps, [&] { cluster.wait_until_ready(hosts); }),
              trials.packets_per_datagram(), ratio(trials.longest_wait().count(), 1000)};
  const nlohmann::json after = cluster.status(0)["counters"];
  const auto growth = [&](const char* name) {
    return after[name].get<uint64_t>() - before[name].get<uint64_t>();
  };
  if (way >= Way::kTc) {
    score.kernel_share = ratio(growth("kernel_packets"), growth("player_packets"));
    score.process_cores = trials.cores_used_at(score.pps, [&] { return cluster.cpu_s(0); });
  }
  if (off_lane) score.pps_in_time = trials.highest_pps_in_time();
  return score;
}

// Three forwarders feed one agent, so that it is the agent that runs out of time.
Score measure_agent(Rig& rig, uint64_t seed, bool bundle) {
  static_assert(kSenderThreads == kSites);
  Cluster cluster(kSites, kOutside);
  for (SiteId site = 0; site < kSites; ++site) start_outside_forwarder(cluster, site, bundle);
  cluster.start({.address = {kInside, kFabricPort},
                 .players = udp_players({kInside, kPlayersPort}, {kGateway}),
                 .servers = udp_servers({kInside, kPlayersPort + 1}, host_address(0)),
                 .bundle = bundle,
                 .space = &rig.space(),
                 .cores = rig.cores()});
  cluster.wait_until_ready(1);

  const Population population(seed, kAgentFlows, Protocol::kUdp);
  Trials trials(
      population, [&](size_t site) { return make_frame_sender(outside_port(kPlayersPort, site), bundle); },
      [&] { return std::bind_front(check_frames, population); });
  trials.open_flows();
  return {trials.highest_pps(bundle ? 1e6 : 2e5, [&] { cluster.wait_until_ready(1); }),
          trials.packets_per_datagram()};
}

}  // namespace ff::bench
