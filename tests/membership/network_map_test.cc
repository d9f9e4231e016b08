#include "membership/network_map.h"

#include <gtest/gtest.h>

#include <random>

#include "table/key.h"

namespace ff {
namespace {

const IpAddress kAnycast = IpAddress::v4(0xc6336401);

std::vector<Service> game_on_port_7000() {
  return {{.name = "game", .addresses = {kAnycast}, .protocols = {Protocol::kUdp}, .ports = {{7000, 7000}}}};
}

// They differ only in a few bits, at both ends, so that networks nest and touch.
IpAddress crowded_address(std::mt19937& random, bool v4) {
  IpAddress address = v4 ? IpAddress::v4(0) : IpAddress{};
  const uint8_t filler = random() % 2 == 0 ? 0 : 0xff;
  std::fill(address.bytes.begin() + (v4 ? 12 : 0), address.bytes.end(), filler);
  address.bytes[v4 ? 12 : 0] ^= random() & 0xc1;
  address.bytes[15] ^= random() & 0x83;
  return address;
}

Prefix network_around(IpAddress address, uint8_t bits) {
  const IpAddress host_bits = Prefix{address.is_v4() ? IpAddress::v4(0) : IpAddress{}, bits}.last();
  for (size_t byte = address.is_v4() ? 12 : 0; byte < 16; ++byte)
    address.bytes[byte] &= ~host_bits.bytes[byte];
  return {address, bits};
}

TEST(NetworkMap, FindsTheLongestPrefixAsASearchOfTheListDoes) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<MappedNetwork> networks;
    for (int left = trial; left > 0; --left) {
      const bool v4 = random() % 2 == 0;
      const Prefix prefix = network_around(crowded_address(random, v4), random() % (v4 ? 33 : 129));
      if (std::ranges::count(networks, prefix, &MappedNetwork::prefix) == 0)
        networks.push_back({prefix, static_cast<SiteId>(random() % 5)});
    }
    const NetworkMap map(NetworkMap::lay_out(networks, {}));
    for (int probe = 0; probe < 200; ++probe) {
      const IpAddress address = crowded_address(random, probe % 2 == 0);
      const MappedNetwork* longest = nullptr;
      for (const MappedNetwork& one : networks) {
        const bool holds = one.prefix.address.is_v4() == address.is_v4() &&
                           network_around(address, one.prefix.bits) == one.prefix;
        if (holds && (longest == nullptr || one.prefix.bits > longest->prefix.bits)) longest = &one;
      }
      ASSERT_EQ(map.site_of(address), longest != nullptr ? std::optional(longest->site) : std::nullopt)
          << address.to_string();
    }
  }
}

TEST(NetworkMap, AMappedTupleFallsEvenlyIntoItsSitesShardsAndEachShardNamesItsBuckets) {
  for (const size_t sites : {size_t{1}, size_t{5}, size_t{24}, kMaxSites}) {
    std::vector<MappedNetwork> networks;
    for (uint32_t site = 0; site < sites; ++site)
      networks.push_back({{IpAddress::v4((site + 1) << 24), 8}, static_cast<SiteId>(site)});
    const NetworkMap map(NetworkMap::lay_out(networks, game_on_port_7000()));
    for (const auto& [prefix, site] : networks) {
      std::map<ShardId, size_t> buckets;
      for (ShardId bucket = 0; bucket < kShards; ++bucket) {
        const ShardId shard = shard_by(map, {{prefix.address, 1}, {kAnycast, 7000}, Protocol::kUdp}, bucket);
        ASSERT_EQ(map.owner_of(shard), site);
        ASSERT_EQ(std::ranges::count(map.buckets_of(shard), bucket), 1);
        ++buckets[shard];
      }
      EXPECT_EQ(buckets.size(), kShards * 3 / 4 / sites);
      for (const auto& [shard, count] : buckets) ASSERT_LE(count - kShards / buckets.size(), 1U);
    }
  }
}

TEST(NetworkMap, ALaterOneKeepsEachShardWhereItsPanelIs) {
  Panels panels{.table = PanelTable(kShards), .are_partial = true};
  for (size_t shard = 0; shard < kShards; ++shard)
    panels.table[shard].anchor = static_cast<SiteId>(shard / 7 % 3);
  std::vector<MappedNetwork> networks;
  for (SiteId site = 0; site < 3; ++site) networks.push_back({Prefix::host(IpAddress::v4(site)), site});
  const NetworkMap first(NetworkMap::lay_out(networks, {}, kShards, places_of_shards(nullptr, panels)));
  for (SiteId site = 0; site < 3; ++site) {
    EXPECT_EQ(first.contents().pools[site].size(), kShards / 4);
    for (const ShardId shard : first.contents().pools[site]) ASSERT_EQ(panels.anchor(shard), site);
  }
  for (ShardPanel& panel : panels.table) panel.anchor = 1;
  EXPECT_EQ(NetworkMap::lay_out(networks, {}, kShards, places_of_shards(&first, panels)).pools,
            first.contents().pools);
}

TEST(NetworkMap, AnyOtherTupleKeepsTheShardThatItHasWithNoMap) {
  const std::vector<MappedNetwork> networks{{*Prefix::parse("10.0.0.0/8"), 2}};
  const Hasher mapped(7, kShards,
                      ShardMapping::founded_with(
                          std::make_shared<NetworkMap>(NetworkMap::lay_out(networks, game_on_port_7000()))));
  const Hasher plain(7, kShards);
  const IpAddress known = networks[0].prefix.address;
  size_t moved = 0;
  for (uint16_t port = 1; port <= 100; ++port) {
    for (const Flow& flow : {Flow{{IpAddress::v4(1), port}, {kAnycast, 7000}, Protocol::kUdp},
                             Flow{{known, port}, {kAnycast, 7001}, Protocol::kUdp},
                             Flow{{known, port}, {kAnycast, 7000}, Protocol::kTcp},
                             Flow{{known, port}, {known, 7000}, Protocol::kUdp}})
      ASSERT_EQ(mapped.key(flow).shard, plain.key(flow).shard);
    const Flow flow{{known, port}, {kAnycast, 7000}, Protocol::kUdp};
    ASSERT_EQ(mapped.key(flow).hash, plain.key(flow).hash);
    moved += mapped.key(flow).shard != plain.key(flow).shard ? 1 : 0;
  }
  EXPECT_GT(moved, 50U);
}

}  // namespace
}  // namespace ff
