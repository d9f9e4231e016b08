// What `wire` puts on the rig. Each sets itself up, finds its highest rate, and is taken down again.
#pragma once

#include "bench/rig.h"
#include "bench/senders.h"

namespace ff::bench {

struct Score {
  double pps = 0;
  double packets_per_datagram = 1;  // On the way out.
};

// kSpread is kSingle with a source port for each flow, so that the kernel can spread them over cores.
enum class Way : uint8_t { kBundled, kSingle, kSpread, kXdp, kXdpBundled };
std::unique_ptr<Sender> make_sender(Way way, size_t lane);

Score measure_forwarder(Rig& rig, uint64_t seed, Way way, uint32_t hosts);
Score measure_agent(Rig& rig, uint64_t seed, bool bundle);

Score measure_bare_relay(Rig& rig, uint64_t seed, Way way, uint32_t hosts);
Score measure_bare_xdp_relay(Rig& rig, uint64_t seed);
Score measure_nginx(Rig& rig, uint64_t seed);
Score measure_conntrack(Rig& rig, uint64_t seed);

}  // namespace ff::bench
