// What `wire` puts on the rig. Each sets itself up, finds its highest rate, and is taken down again.
#pragma once

#include "bench/rig.h"
#include "bench/senders.h"

namespace ff::bench {

struct Score {
  double pps = 0;
  double packets_per_datagram = 1;  // On the way out.
  std::optional<double> longest_wait_ms;
  std::optional<double> pps_in_time;   // With under 0.1% lost or late.
  std::optional<double> kernel_share;  // Of the packets of all trials.
  double process_cores = 0;            // Beside the one that runs the kernel's programs.
};

// kSpread is kSingle with a source port for each flow, so that the kernel can spread them over cores.
// From kTun on the players' packets come as they are. Only kTun keeps them out of the kernel's programs.
enum class Way : uint8_t { kBundled, kSingle, kSpread, kTun, kTc, kXdp };
std::unique_ptr<Sender> make_sender(Way way, size_t lane);

// With `off_lane`, the forwarder has the flows of one of Kestrel's 200 in a site, and that share of them
// have hosts outside its lane. Otherwise its flows are spread over all hosts.
Score measure_forwarder(Rig& rig, uint64_t seed, Way way, uint32_t hosts, std::optional<double> off_lane);
Score measure_agent(Rig& rig, uint64_t seed, bool bundle);

Score measure_bare_relay(Rig& rig, uint64_t seed, Way way, uint32_t hosts);
Score measure_bare_xdp_relay(Rig& rig, uint64_t seed);
Score measure_router(Rig& rig, uint64_t seed, uint32_t hosts);
Score measure_nginx(Rig& rig, uint64_t seed);
Score measure_conntrack(Rig& rig, uint64_t seed);

}  // namespace ff::bench
