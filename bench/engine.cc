// `engine`: what a forwarder spends on a packet of an established flow, and on keeping a flow, with no I/O.
#include <malloc.h>

#include "bench/benchmarks.h"
#include "bench/measure.h"
#include "bench/memory_fabric.h"
#include "io/huge_pages.h"
#include "lab/fleet/usage.h"
#include "lab/traffic/cores.h"

namespace ff::bench {
namespace {

// As a busy forwarder takes them: several calls, then a tick that sends the unfilled datagrams.
constexpr size_t kPacketsPerCall = 256;
constexpr size_t kPacketsPerTick = 1024;
// The forwarder's clock shows ten million packets a second, and the ticks do their share of sweeps and
// audits. On real time, a slow machine would let routes expire before the timed part, and so measure
// something else.
constexpr Duration kTickGap = 100us;
constexpr uint32_t kMillion = 1'000'000;
constexpr uint32_t kFlowsPerSample = 10'000;

struct Cost {
  Nanoseconds total{};
  Nanoseconds mac{};
  Tally tally;
};

// Sends `count` packets, the nth from flow `flow_at(n)`, and checks that each reached its host.
Cost forward(MemoryFabric& fabric, const Population& population, uint64_t count,
             absl::FunctionRef<uint32_t(uint64_t)> flow_at) {
  std::vector<PacketBuffer> buffers(kPacketsPerCall);
  std::vector<Bytes> packets;
  Cost cost;
  for (uint64_t sent = 0; sent < count;) {
    const Time now = fabric.now();
    Nanoseconds spent{};
    for (const uint64_t end = std::min(count, sent + kPacketsPerTick); sent < end;) {
      packets.clear();
      while (packets.size() < kPacketsPerCall && sent < end) {
        packets.push_back(population.packet(flow_at(sent++), buffers[packets.size()]));
      }
      spent += time_of([&] { fabric.subject().on_player_packets(packets, now, now); });
    }
    spent += time_of([&] { fabric.subject().tick(now); });
    cost.total += spent;
    cost.mac += time_of([&] { fabric.authenticate_queued(); });
    fabric.pass(kTickGap);
  }
  // A flow's first packet goes by a forwarder that asks its host.
  for (int hop = 0; hop < 4; ++hop) fabric.pass(kTickGap);
  cost.tally = fabric.take_tally();
  require(cost.tally.wrong == 0 && cost.tally.packets == count, "of {} packets, {} arrived and {} were wrong",
          count, cost.tally.packets, cost.tally.wrong);
  return cost;
}

// A table's cost for each flow swings as it grows, so it is the mean over many sizes.
void fill_home(MemoryFabric& fabric, uint32_t flows, Figures& figures) {
  malloc_trim(0);  // Or the table would seem to get an earlier one's memory for nothing.
  const size_t resident_before = lab::resident_bytes(getpid());
  double resident = 0;
  double allocated = 0;
  size_t samples = 0;
  for (uint32_t filled = kFlowsPerSample; filled <= flows; filled += kFlowsPerSample) {
    fabric.give_routes(filled - kFlowsPerSample, filled);
    if (filled < flows / 4) continue;
    resident += ratio(lab::resident_bytes(getpid()) - resident_before, filled);
    allocated += ratio(fabric.subject().status().table_bytes, filled);
    ++samples;
  }
  require(fabric.subject().status().votes == flows, "the home did not keep every flow");
  figures["bytes_per_flow"] = ratio(resident, samples);
  figures["table_bytes_per_flow"] = ratio(allocated, samples);
}

void measure_size(const EngineOptions& options, uint32_t millions, Figures& figures) {
  const Population population(options.seed + millions, millions * kMillion, Protocol::kTcp);
  MemoryFabric fabric(options.hosts, population);
  fill_home(fabric, population.flows(), figures);
  const size_t home_bytes = fabric.subject().status().table_bytes;
  forward(fabric, population, population.flows(), [](uint64_t n) { return static_cast<uint32_t>(n); });
  const ForwarderStatus warm = fabric.subject().status();
  figures["bytes_per_cached_route"] = ratio(warm.table_bytes - home_bytes, warm.cached_routes);

  const Cost cost =
      forward(fabric, population, options.packets, [&](uint64_t n) { return population.draw(n); });
  const auto per_packet = [&](Nanoseconds time) { return ratio(time.count(), options.packets); };
  figures[fmt::format("ns_per_packet_{}m", millions)] = per_packet(cost.total - cost.mac);
  figures[fmt::format("ns_per_packet_with_mac_{}m", millions)] = per_packet(cost.total);
  figures["mac_ns_per_packet"] = per_packet(cost.mac);
  figures["mac_ns_per_datagram"] = ratio(cost.mac.count(), cost.tally.datagrams);
  figures["packets_per_datagram"] = ratio(options.packets, cost.tally.datagrams);
}

}  // namespace

// Figures that do not name a size are those of the largest.
Figures run_engine(const EngineOptions& options) {
  use_huge_pages_for_tables();
  lab::confine_this_thread({sched_getcpu()});
  Figures figures{{"hosts", options.hosts}};
  for (const uint32_t millions : options.millions) measure_size(options, millions, figures);
  return figures;
}

}  // namespace ff::bench
