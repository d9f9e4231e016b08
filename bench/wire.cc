// `wire`: the most packets a second that one core forwards, for flowfabric and for its peers in turn.
#include "bench/benchmarks.h"
#include "bench/contestants.h"
#include "bench/measure.h"
#include "lab/fleet/machine.h"

namespace ff::bench {
namespace {

struct Contestant {
  std::string name;
  std::function<Score(Rig&, uint64_t)> measure;
  uint16_t cores = 1;
};

// Each of ours runs next to what it is compared with.
std::vector<Contestant> contestants(uint16_t threads) {
  const auto forwarder = [](Way way, uint32_t hosts, std::optional<double> off_lane = {}) {
    return [=](Rig& rig, uint64_t seed) { return measure_forwarder(rig, seed, way, hosts, off_lane); };
  };
  const auto relay = [](Way way, uint32_t hosts) {
    return [=](Rig& rig, uint64_t seed) { return measure_bare_relay(rig, seed, way, hosts); };
  };
  const auto agent = [](bool bundle) {
    return [=](Rig& rig, uint64_t seed) { return measure_agent(rig, seed, bundle); };
  };
  return {{"pps_bundled", forwarder(Way::kBundled, 64)},
          {"conntrack_pps", measure_conntrack},
          {"pps_bundled_lane", forwarder(Way::kBundled, 2000, 0.01)},
          {"pps_bundled_lane_after_loss", forwarder(Way::kBundled, 2000, 1.0 / 6)},
          {"pps_bundled_2000_hosts", forwarder(Way::kBundled, 2000)},
          {"nginx_pps", measure_nginx},
          {"pps_single", forwarder(Way::kSingle, 64)},
          {"bare_single_pps", relay(Way::kSingle, 64)},
          {"pps_single_2000_hosts", forwarder(Way::kSingle, 2000)},
          {"bare_single_pps_2000_hosts", relay(Way::kSingle, 2000)},
          {"pps_threads", forwarder(Way::kSpread, 64), threads},
          {"bare_threads_pps", relay(Way::kSpread, 64), threads},
          {"pps_xdp", forwarder(Way::kXdp, 64)},
          {"pps_xdp_2000_hosts", forwarder(Way::kXdp, 2000)},
          {"bare_xdp_pps", measure_bare_xdp_relay},
          {"pps_tc_2000_hosts", forwarder(Way::kTc, 2000)},
          {"router_pps_2000_hosts", [](Rig& rig, uint64_t seed) { return measure_router(rig, seed, 2000); }},
          {"pps_tun_2000_hosts", forwarder(Way::kTun, 2000)},
          {"agent_pps_bundled", agent(true)},
          {"agent_pps_single", agent(false)}};
}

}  // namespace

std::unique_ptr<Sender> make_sender(Way way, size_t lane) {
  const Endpoint players{kInside, kPlayersPort};
  if (way >= Way::kTun) return make_ethernet_sender();
  return way == Way::kSpread ? make_spreading_sender(players, lane)
                             : make_frame_sender(players, way == Way::kBundled);
}

// A figure is the median of the rounds, or the lower of the middle two.
Figures run_wire(const WireOptions& options) {
  std::vector<Contestant> chosen = contestants(options.threads);
  for (const std::string& name : options.only) {
    require(std::ranges::count(chosen, name, &Contestant::name) > 0, "there is no figure named {}", name);
  }
  std::erase_if(chosen, [&](const Contestant& one) {
    return !options.only.empty() && std::ranges::count(options.only, one.name) == 0;
  });
  lab::isolate_process();
  const std::vector<int> cores = lab::reserve_cores(options.threads);

  std::map<std::string, std::vector<Score>> scores;
  for (uint32_t round = 0; round < options.rounds; ++round) {
    for (const Contestant& contestant : chosen) {
      fmt::print(stderr, "{}\n", contestant.name);
      Rig rig({cores.begin(), cores.begin() + contestant.cores});
      scores[contestant.name].push_back(contestant.measure(rig, options.seed + round));
    }
  }

  Figures figures;
  Figures bundles = Figures::object();
  Figures waits = Figures::object();
  Figures shares = Figures::object();
  for (const Contestant& contestant : chosen) {
    std::vector<Score>& rounds = scores[contestant.name];
    std::ranges::sort(rounds, {}, &Score::pps);
    const Score& median = rounds[(rounds.size() - 1) / 2];
    figures[contestant.name] = static_cast<uint64_t>(median.pps);
    if (median.packets_per_datagram > 1) bundles[contestant.name] = median.packets_per_datagram;
    if (median.longest_wait_ms) waits[contestant.name] = *median.longest_wait_ms;
    if (median.kernel_share)
      shares[contestant.name] = {{"kernel_share", *median.kernel_share},
                                 {"process_cores", median.process_cores}};
    if (median.pps_in_time)
      figures[contestant.name + "_in_2_ms"] = static_cast<uint64_t>(*median.pps_in_time);
  }
  figures["packets_per_datagram"] = bundles;
  figures["longest_wait_ms"] = waits;
  figures["in_kernel"] = shares;
  return figures;
}

}  // namespace ff::bench
