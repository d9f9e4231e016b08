#include "fabric/tables/hold_index.h"

#include <gtest/gtest.h>

#include <ctime>
#include <map>
#include <random>
#include <set>

namespace ff {
namespace {

// Hashes are drawn from `mask`, with `ones` set, so that they can be made to collide and to crowd one end.
void check_against_a_map(uint32_t shards, uint64_t mask, uint64_t ones) {
  constexpr uint32_t kRecords = 2000;
  std::mt19937_64 random(shards);
  HoldIndex index(shards);
  std::map<uint32_t, uint64_t> hashes;
  for (int step = 0; step < 10'000; ++step) {
    const uint32_t record = random() % kRecords;
    const auto [entry, is_new] = hashes.try_emplace(record, (random() & mask) | ones);
    ASSERT_EQ(index.find(entry->second, [&](uint32_t found) { return found == record; }),
              is_new ? HoldIndex::kNone : record);
    is_new ? index.add(entry->second, record) : index.erase(entry->second, record);
    if (!is_new) hashes.erase(entry);
    if (step == 5000) index.reserve(kRecords);
  }
  EXPECT_EQ(index.size(), hashes.size());
  std::vector<std::multiset<uint32_t>> expected(shards);
  for (const auto& [record, hash] : hashes) expected[(hash >> 32) % shards].insert(record);
  for (uint32_t shard = 0; shard < shards; ++shard) {
    std::multiset<uint32_t> listed;
    index.find_in(static_cast<ShardId>(shard), [&](uint32_t record) {
      listed.insert(record);
      return false;
    });
    ASSERT_EQ(listed, expected[shard]) << shard;
  }
}

TEST(HoldIndex, FindsAndListsWhatAMapDoes) {
  for (const uint32_t shards : {1, 4, 4096}) check_against_a_map(shards, UINT64_MAX, 0);
}

TEST(HoldIndex, EvenIfTheHashesCollideAtEitherEnd) {
  for (const uint32_t shards : {1, 4096}) {
    check_against_a_map(shards, 0xff, 0);
    check_against_a_map(shards, 0xff, ~uint64_t{0xff});
    check_against_a_map(shards, 0x3'0000'00ff, 0xffff'ff00);
  }
}

// The least CPU time of three tries.
std::clock_t time_to_fill(uint64_t every_nth_shard) {
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int tries = 0; tries < 3; ++tries) {
    std::mt19937_64 random(every_nth_shard);
    HoldIndex index(4096);
    const std::clock_t began = std::clock();
    for (uint32_t record = 0; record < 300'000; ++record)
      index.add(random() & ~((every_nth_shard - 1) << 32), record);
    least = std::min(least, std::clock() - began);
  }
  return least;
}

TEST(HoldIndex, IsNoSlowerAtAHostWithOnlySomeShards) { EXPECT_LT(time_to_fill(64), 5 * time_to_fill(1)); }

}  // namespace
}  // namespace ff
