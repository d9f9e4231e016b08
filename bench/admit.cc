// `admit`: how fast six forwarders of one core each record new connections, and what one costs between sites.
#include "bench/benchmarks.h"
#include "bench/callers.h"
#include "bench/cluster.h"
#include "bench/measure.h"
#include "fabric/base/timing.h"
#include "io/clock.h"
#include "lab/fleet/machine.h"
#include "wire/channel.h"

namespace ff::bench {
namespace {

constexpr SiteId kSites = 6;
constexpr uint64_t kFlowsPerFailure = 1000;  // At least, as for conntrackd.

// Site N is 127.1.N.0/24.
enum Port : uint16_t { kForwarder = 5000, kAgent, kPlayersIn, kPlayersOut, kGateway, kServersIn, kServer };
Endpoint at(size_t site, Port port) {
  return {IpAddress::v4(0x7f010001 + (static_cast<uint32_t>(site) << 8)), port};
}

// The kernel counts the IP bytes that leave one site for another: of flow-table messages, and of all.
void start_meter() {
  std::string rules;
  for (size_t site = 0; site < kSites; ++site) {
    rules += fmt::format("ip saddr 127.1.{0}.0/24 ip daddr != 127.1.{0}.0/24 goto crossing;", site);
  }
  constexpr size_t kUdpHeaderBytes = 8;
  lab::run_script(fmt::format(
      "nft 'table ip wan {{ counter all_bytes {{}}; counter table_bytes {{}};"
      " chain crossing {{ counter name all_bytes; @th,{},8 {} counter name table_bytes; }};"
      " chain leaving {{ type filter hook output priority 0; udp dport != {{ {}, {} }} accept; {} }}; }}'",
      8 * (kUdpHeaderBytes + kChannelOffset), fmt::underlying(Channel::kTable), fmt::underlying(kForwarder),
      fmt::underlying(kAgent), rules));
}

uint64_t metered(std::string_view counter) {
  const auto listing =
      nlohmann::json::parse(output_of(fmt::format("nft -j list counter ip wan {}", counter)));
  return listing["nftables"].back()["counter"]["bytes"];
}

// The forwarders are the cluster's first nodes.
void start_fabric(Cluster& cluster, const std::vector<int>& cores) {
  std::vector<Endpoint> gateways;
  for (size_t site = 0; site < kSites; ++site) gateways.push_back(at(site, kGateway));
  for (SiteId site = 0; site < kSites; ++site) {
    cluster.start({.site = site,
                   .address = at(site, kForwarder),
                   .players = udp_players(at(site, kPlayersIn), gateways),
                   .cores = {cores[site]}});
  }
  for (SiteId site = 0; site < kSites; ++site) {
    cluster.start({.site = site,
                   .address = at(site, kAgent),
                   .players = udp_players(at(site, kPlayersOut), gateways),
                   .servers = udp_servers(at(site, kServersIn), at(site, kServer))});
  }
  cluster.wait_until_ready(kSites);
}

uint64_t total(const std::deque<Callers>& callers, std::atomic<uint64_t> Callers::Counts::* count) {
  uint64_t sum = 0;
  for (const Callers& site : callers) sum += site.counts().*count;
  return sum;
}

double forwarders_cpu_s(const Cluster& cluster) {
  double sum = 0;
  for (size_t site = 0; site < kSites; ++site) sum += cluster.cpu_s(site);
  return sum;
}

// A home counts a release only if it had the vote, so this shows that each one recorded every connection.
// Returns the most votes that one still has: a SYN that was sent twice, or a lost release, keeps one for
// minutes.
uint64_t check_homes(const Cluster& cluster, uint64_t accepted) {
  std::this_thread::sleep_for(kLinger + kMargin + 5s);
  uint64_t most_kept = 0;
  for (size_t site = 0; site < kSites; ++site) {
    nlohmann::json status = cluster.status(site);
    const uint64_t kept = status["votes"];
    const uint64_t released = status["counters"]["freed_votes"]["released"];
    require(kept + released >= accepted, "home {} recorded {} of {} connections", site, kept + released,
            accepted);
    most_kept = std::max(most_kept, kept);
  }
  return most_kept;
}

uint64_t holds_left(const Cluster& cluster) {
  uint64_t sum = 0;
  for (size_t site = 0; site < kSites; ++site) sum += cluster.status(kSites + site)["holds"].get<uint64_t>();
  return sum;
}

Figures measure_fabric(const AdmitOptions& options, const std::vector<int>& cores) {
  Cluster cluster(kSites, IpAddress::v4(0x7f000001));
  start_fabric(cluster, cores);
  start_meter();
  const double cpu_before_s = forwarders_cpu_s(cluster);
  std::deque<Callers> callers;
  for (size_t site = 0; site < kSites; ++site) {
    callers.emplace_back(CallerPlan{site, kSites, at(site, kGateway), at(site, kPlayersIn), at(site, kServer),
                                    at(site, kServersIn), options.window},
                         Population(options.seed, 0, Protocol::kTcp));
  }

  const Time start = clock_now();
  uint64_t accepted = 0;
  uint64_t in_worst_second = UINT64_MAX;
  for (uint32_t second = 1; second <= options.seconds; ++second) {
    std::this_thread::sleep_for(start + second * 1s - clock_now());
    const uint64_t before = std::exchange(accepted, total(callers, &Callers::Counts::accepted));
    in_worst_second = std::min(in_worst_second, accepted - before);
    if (second % 5 == 0) fmt::print(stderr, "  second {}: {} connections\n", second, accepted - before);
  }
  const double elapsed_s = in_seconds(clock_now() - start);
  for (Callers& site : callers) site.stop_opening();

  std::this_thread::sleep_for(2s);
  const uint64_t started = total(callers, &Callers::Counts::started);
  const uint64_t closed = total(callers, &Callers::Counts::closed);
  const uint64_t wrong = total(callers, &Callers::Counts::wrong);
  require(closed + started / kFlowsPerFailure >= started && wrong == 0,
          "of {} connections, {} were accepted and {} closed in order; {} packets were wrong\n"
          "the first forwarder counted {}\nthe first agent counted {}",
          started, total(callers, &Callers::Counts::accepted), closed, wrong,
          cluster.status(0)["counters"].dump(), cluster.status(kSites)["counters"].dump());
  const uint64_t votes_left = check_homes(cluster, total(callers, &Callers::Counts::accepted));
  const uint64_t still_held = holds_left(cluster);
  require(votes_left <= still_held + started / kFlowsPerFailure, "a home still has {} votes, for {} holds",
          votes_left, still_held);
  const uint64_t ended = started - votes_left;  // These alone bear all the bytes.
  return {{"flows_per_s", std::lround(static_cast<double>(accepted) / elapsed_s)},
          {"flows_in_worst_second", in_worst_second},
          {"flows_not_closed", started - std::min(started, closed)},
          {"votes_left", votes_left},
          {"holds_left", still_held},
          {"wan_bytes_per_flow", ratio(metered("table_bytes"), ended)},
          {"wan_bytes_per_flow_with_packets", ratio(metered("all_bytes"), ended)},
          {"cpu_ns_per_flow_per_home",
           ratio(1e9 * (forwarders_cpu_s(cluster) - cpu_before_s), started * kSites)}};
}

}  // namespace

Figures run_admit(const AdmitOptions& options) {
  lab::isolate_process();
  const std::vector<int> cores = lab::reserve_cores(kSites);
  Figures figures = measure_fabric(options, cores);
  if (!options.alone)
    figures["conntrackd_flows_per_s"] = std::lround(measure_conntrackd(options.seed, cores));
  return figures;
}

}  // namespace ff::bench
