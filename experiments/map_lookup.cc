// Measures what a map of networks adds to each key, what it takes to store, and how long it takes to load.
#include <malloc.h>

#include <random>

#include "bench/measure.h"
#include "control/registry/network_record.h"
#include "table/key.h"

namespace ff {
namespace {

constexpr size_t kFlows = 1 << 22;

// A /24 of the unicast space, or a /48 in one of five /12s.
Prefix draw_network(std::mt19937_64& random, bool v4) {
  if (v4) return {IpAddress::v4(static_cast<uint32_t>(random() % (224 << 16)) << 8), 24};
  Prefix network{{}, 48};
  store_be(network.address.bytes.data(), ((0x240 + random() % 5 * 0x20) << 36 | random() >> 28) << 16);
  return network;
}

size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

void measure(size_t count, bool v4) {
  std::mt19937_64 random(count);
  const IpAddress anycast = v4 ? IpAddress::v4(1) : IpAddress{};
  std::vector<MappedNetwork> networks(count);
  for (MappedNetwork& network : networks)
    network = {draw_network(random, v4), static_cast<SiteId>(random() % 24)};
  const Service game{.addresses = {anycast}, .protocols = {Protocol::kUdp}, .ports = {{7000, 7000}}};
  const std::string bytes = StoredMap::encode(NetworkMap::lay_out(networks, {game}));
  std::shared_ptr<const StoredMap> stored;
  const size_t before = heap_bytes();
  const auto load = bench::time_of([&] { stored = StoredMap::of(bytes); });
  const size_t memory = heap_bytes() - before;

  std::vector<Flow> flows(kFlows);
  for (Flow& flow : flows)
    flow = {{networks[random() % count].prefix.address, 1}, {anycast, 7000}, Protocol::kUdp};
  const auto ns_for_a_key = [&](const Hasher& hasher) {
    volatile ShardId last = 0;
    return bench::ratio(bench::time_of([&] {
                          for (const Flow& flow : flows) last = hasher.key(flow).shard;
                        }).count(),
                        kFlows);
  };
  fmt::print(
      "{} IPv{} networks: {} kB stored, {} kB in memory, {} ms to load; a key takes {} ns, and {} with no "
      "map\n",
      count, v4 ? 4 : 6, bytes.size() / 1000, memory / 1000, bench::ratio(load.count(), 1e6),
      ns_for_a_key({1, kShards, ShardMapping::founded_with({stored, &stored->map})}),
      ns_for_a_key({1, kShards}));
}

}  // namespace
}  // namespace ff

int main() try {
  for (const bool v4 : {true, false}) {
    for (const size_t count : {size_t{10'000}, size_t{100'000}, ff::kMostNetworks}) ff::measure(count, v4);
  }
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
