#include "table/flow_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace ff {
namespace {

struct [[gnu::packed]] Number {
  uint32_t value;
};

struct [[gnu::packed]] BucketedNumber {
  [[maybe_unused]] static constexpr bool kInBuckets = true;
  uint32_t value;
};

template <typename Value>
class EitherFlowTable : public testing::Test {};
using BothValues = testing::Types<Number, BucketedNumber>;
TYPED_TEST_SUITE(EitherFlowTable, BothValues);

Flow flow_number(uint32_t number) {
  if (number % 3 != 0) return {{IpAddress::v4(number), 1000}, {IpAddress::v4(1), 80}};
  Flow flow{{*IpAddress::parse("2001:db8::"), 1000}, {*IpAddress::parse("2001:db8::1"), 80}, Protocol::kUdp};
  store_be(&flow.client.address.bytes[12], number);
  return flow;
}

template <typename Value>
std::multiset<uint32_t> values_of(const FlowTable<Value>& table, const Key& key) {
  std::multiset<uint32_t> values;
  table.each(key, [&](const Value& number) { values.insert(uint32_t{number.value}); });
  return values;
}

TYPED_TEST(EitherFlowTable, AgreesWithAMapThroughGrowthErasureAndSweeps) {
  const Hasher hasher(7, 2);
  FlowTable<TypeParam> table(hasher);
  std::map<uint32_t, std::multiset<uint32_t>> model;
  size_t entries = 0;
  std::mt19937 random(1);
  for (uint32_t step = 1; step <= 100'000; ++step) {
    const uint32_t number = random() % 3000;
    const uint32_t value = random() % 4;
    const Key key = hasher.key(flow_number(number));
    std::multiset<uint32_t>& expected = model[number];
    if (random() % 2 == 0) {
      table.add(key, {value});
      expected.insert(value);
      ++entries;
    } else {
      table.erase(key, [&](const TypeParam& stored) { return stored.value == value; });
      if (expected.contains(value)) {
        expected.erase(expected.find(value));
        --entries;
      }
    }
    if (step % 10'000 == 0) {
      size_t visited = 0;
      for (ShardId shard = 0; shard < 2; ++shard) {
        table.sweep(shard, [&](const auto&, const TypeParam& stored) {
          ++visited;
          return stored.value == value;
        });
      }
      ASSERT_EQ(visited, entries);
      for (auto& [swept, values] : model) {
        entries -= std::erase_if(values, [&](uint32_t stored) { return stored != value; });
        ASSERT_EQ(values_of(table, hasher.key(flow_number(swept))), values);
      }
    }
    ASSERT_EQ(values_of(table, key), expected);
    ASSERT_EQ(table.size(), entries);
  }
}

TYPED_TEST(EitherFlowTable, GivesItsMemoryBackWhenEmptied) {
  const Hasher hasher(7, 1);
  FlowTable<TypeParam> table(hasher);
  for (uint32_t number = 0; number < 5000; ++number) table.add(hasher.key(flow_number(number)), {number});
  const size_t full_bytes = table.bytes();
  table.sweep(0, [](const auto&, const TypeParam& number) { return number.value < 100; });
  EXPECT_LT(table.bytes(), full_bytes / 20);
  table.sweep(0, [](const auto&, const TypeParam&) { return false; });
  EXPECT_EQ(table.bytes(), 0);
}

TYPED_TEST(EitherFlowTable, KeepsAnyNumberOfEntriesForATuple) {
  const Hasher hasher(7, 1);
  FlowTable<TypeParam> table(hasher);
  for (uint32_t number = 0; number < 5000; ++number)
    table.add(hasher.key(flow_number(number % 25 == 0 ? 25 : number)), {number});
  EXPECT_EQ(values_of(table, hasher.key(flow_number(25))).size(), 200U);
  EXPECT_EQ(values_of(table, hasher.key(flow_number(26))), std::multiset<uint32_t>{26});
}

TEST(FlowTable, DoesNotGrowWhileItFillsTheRoomReserved) {
  const Hasher hasher(7, 1);
  FlowTable<Number> table(hasher);
  table.add(hasher.key(flow_number(1)), {1});
  table.reserve(hasher.key(flow_number(1)), 1000);
  const size_t reserved_bytes = table.bytes();
  for (uint32_t number = 1; number <= 1000; ++number) table.add(hasher.key(flow_number(3 * number + 1)), {0});
  EXPECT_EQ(table.bytes(), reserved_bytes);
  EXPECT_EQ(values_of(table, hasher.key(flow_number(1))), std::multiset<uint32_t>{1});
}

TEST(FlowTable, ShardsThatFillOrRefillInStepDoNotGrowAtOnce) {
  const Hasher hasher(7, 64);
  FlowTable<Number> table(hasher);
  uint32_t number = 1;
  const auto fill_to = [&](size_t size) {
    for (; table.size() < size; number += 3) table.add(hasher.key(flow_number(number)), {number});
  };
  for (const char* turn : {"fill", "refill"}) {
    fill_to(400'000);
    while (table.size() < 600'000) {
      const size_t bytes_before = table.bytes();
      fill_to(table.size() * 101 / 100);
      ASSERT_LT(table.bytes(), bytes_before * 102 / 100) << turn << " to " << table.size();
    }
    for (ShardId shard = 0; shard < 64; ++shard)
      table.sweep(shard, [](const auto&, const Number&) { return false; });
  }
}

// Nodes of every release must agree on a tuple's shard.
TEST(Hasher, HashesThePackedBytesOfAnIpv4Tuple) {
  const Flow flow{{IpAddress::v4(0x818283f4), 0xa1b2}, {IpAddress::v4(0xc5c6c7c8), 0xd3e4}, Protocol::kUdp};
  const std::array<uint8_t, 13> packed{0x81, 0x82, 0x83, 0xf4, 0xc5, 0xc6, 0xc7,
                                       0xc8, 0xb2, 0xa1, 0xe4, 0xd3, 17};
  EXPECT_EQ(Hasher(7, 4096).key(flow).hash, XXH3_64bits_withSeed(packed.data(), packed.size(), 7));
}

TEST(FlowTable, ASweepGivesBackTheTuple) {
  const Hasher hasher(7, 1);
  FlowTable<Number> table(hasher);
  for (uint32_t number = 0; number < 6; ++number) table.add(hasher.key(flow_number(number)), {number});
  size_t right = 0;
  table.scan(0, [&](const auto& flow, const Number& number) {
    right += flow.unpack() == flow_number(number.value);
  });
  EXPECT_EQ(right, 6);
}

}  // namespace
}  // namespace ff
