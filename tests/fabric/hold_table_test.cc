// A table that is taken up from a preview is the one that the last agent left, whatever changed in between.
#include "fabric/tables/hold_table.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

TEST(HoldTableTest, ChangesAfterThePreviewAreTakenUp) {
  constexpr uint16_t kPorts = 600;
  Settings settings = fuzzing::small_settings();
  settings.max_flows = kPorts;
  const Hasher hasher(settings.keys.hash_seed, settings.shards);
  std::vector<fuzzing::TableMemory> memory(HoldTable::bytes_for(settings) / sizeof(fuzzing::TableMemory) + 1);
  const MutableBytes bytes(reinterpret_cast<uint8_t*>(memory.data()), HoldTable::bytes_for(settings));
  const auto key_of = [&](uint16_t port) {
    return hasher.key(flow_from(port, Protocol::kTcp, port % 2 == 0));
  };
  HoldTable old(bytes, settings, {.owner = NodeId{4}});
  std::mt19937 random(settings.shards);
  const auto churn = [&](uint16_t ports) {
    for (int step = 0; step < kPorts; ++step) {
      const auto port = static_cast<uint16_t>(random() % ports);
      if (Hold* hold = old.find(key_of(port))) {
        old.erase(key_of(port), *hold);
      } else {
        old.add(key_of(port), port % 3, Seconds{})->awaited = true;
      }
    }
  };
  churn(kPorts / 2);
  HoldPreview preview = HoldTable::preview(bytes, settings);
  churn(kPorts);

  HoldTable taken(bytes, settings, {.owner = NodeId{4}}, std::move(preview));
  EXPECT_EQ(taken.size(), old.size());
  EXPECT_TRUE(std::ranges::equal(taken.sizes_by_backend(), old.sizes_by_backend()));
  for (uint16_t port = 0; port < kPorts; ++port) {
    const Hold* hold = taken.find(key_of(port));
    ASSERT_EQ(hold, old.find(key_of(port)));
    if (hold != nullptr) {
      EXPECT_FALSE(hold->awaited);
    } else {
      ASSERT_NE(taken.add(key_of(port), 0, Seconds{}), nullptr) << "a free record was lost";
    }
  }
}

TEST(HoldTableTest, ListsEachShardByItsMapAndOpensWithNoOther) {
  constexpr uint16_t kPorts = 600;
  const Settings plain = [] {
    Settings small = fuzzing::small_settings();
    small.max_flows = kPorts;
    small.shards = 16;
    return small;
  }();
  const Flow mapped = flow_from(1, Protocol::kTcp, true);
  const std::vector<MappedNetwork> networks{{Prefix::host(mapped.client.address), 1},
                                            {Prefix::host(IpAddress::v4(1)), 2}};
  const Service covered{
      .addresses = {mapped.service.address}, .protocols = {Protocol::kTcp}, .ports = {{1, 65535}}};
  Settings settings = plain;
  settings.mapping = ShardMapping::founded_with(
      std::make_shared<NetworkMap>(NetworkMap::lay_out(networks, {covered}, plain.shards)));
  const Hasher hasher(settings.keys.hash_seed, settings.shards, settings.mapping);
  std::vector<fuzzing::TableMemory> memory(HoldTable::bytes_for(settings) / sizeof(fuzzing::TableMemory) + 1);
  const MutableBytes bytes(reinterpret_cast<uint8_t*>(memory.data()), HoldTable::bytes_for(settings));
  const auto expect_whole_lists = [&](HoldTable&& table) {
    size_t listed = 0;
    for (ShardId shard = 0; shard < settings.shards; ++shard)
      table.scan(shard,
                 [&](const Hold& hold) { listed += hasher.key(hold.flow).shard == shard ? 1 : kPorts; });
    EXPECT_EQ(listed, kPorts);
  };
  HoldTable first(bytes, settings, {.owner = NodeId{4}});
  HoldPreview preview(settings);
  for (uint16_t port = 0; port < kPorts; ++port) {
    first.add(hasher.key(flow_from(port, Protocol::kTcp, port % 2 == 0)), 0, Seconds{1});
    if (port == kPorts / 2) preview = HoldTable::preview(bytes, settings);
  }
  expect_whole_lists(std::move(first));
  expect_whole_lists(HoldTable(bytes, settings, {.owner = NodeId{4}}, std::move(preview)));
  expect_whole_lists(HoldTable(bytes, settings, {.owner = NodeId{4}}));
  HoldTable with_no_copy(bytes, plain, {.owner = NodeId{4}});
  EXPECT_FALSE(with_no_copy.has_its_maps());
  with_no_copy.follow(settings.mapping);
  EXPECT_TRUE(with_no_copy.has_its_maps());
  expect_whole_lists(std::move(with_no_copy));
}

}  // namespace
}  // namespace ff
