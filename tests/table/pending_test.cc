#include "table/pending.h"

#include <gtest/gtest.h>

#include "table/pacing.h"

namespace ff {
namespace {

struct Item : PendingItem {};

const Key kKey{{{IpAddress::v4(1), 2}, {IpAddress::v4(3), 4}}};

TEST(Pending, ARenewedItemIsDeafToItsOldId) {
  Pending<Item, true> pending;
  Item& item = pending.add(kKey);
  const uint64_t old_id = item.id;
  pending.renew(item);
  EXPECT_EQ(pending.find(old_id), nullptr);
  EXPECT_EQ(pending.find(item.id), &item);
  EXPECT_EQ(pending.find(kKey.flow), &item);
}

TEST(Pending, AnErasedItemsIdIsNotUsedAgain) {
  Pending<Item, true> pending;
  const uint64_t old_id = pending.add(kKey).id;
  pending.erase(*pending.find(old_id));
  EXPECT_EQ(pending.find(kKey.flow), nullptr);
  pending.add(kKey);
  EXPECT_EQ(pending.find(old_id), nullptr);
}

TEST(Pending, IdsAndTimersGoOnAfterABurstsRoomIsGivenBack) {
  Pending<Item, true> pending;
  uint64_t last_id = 0;
  for (uint16_t port = 0; port < 5000; ++port) {
    Key key = kKey;
    key.flow.client.port = port;
    Item& item = pending.add(key);
    pending.schedule(item, Time{10ms});
    last_id = item.id;
  }
  const auto erase = [&](Item& item) { pending.erase(item); };
  while (pending.run(Time{10ms}, erase) != Time::max()) continue;
  Item& item = pending.add(kKey);
  EXPECT_GT(item.id, last_id);
  EXPECT_EQ(pending.find(kKey.flow), &item);
  pending.schedule(item, Time{20ms});
  pending.run(Time{20ms}, erase);
  EXPECT_EQ(pending.size(), 0);
}

TEST(Pending, OnlyTheLastTimerFires) {
  Pending<Item, false> pending;
  Item& item = pending.add(kKey);
  pending.schedule(item, Time{10ms});
  pending.schedule(item, Time{30ms});
  int fired = 0;
  const auto count = [&](Item&) { ++fired; };
  EXPECT_LE(pending.run(Time{20ms}, count), Time{30ms});
  EXPECT_EQ(fired, 0);
  pending.run(Time{30ms}, count);
  pending.run(Time{90ms}, count);
  EXPECT_EQ(fired, 1);
}

TEST(TokenBucket, AllowsTheBurstAndThenTheRate) {
  TokenBucket allowance(1000, 10);
  const auto taken_at = [&](Time now) {
    int taken = 0;
    while (allowance.take(now)) ++taken;
    return taken;
  };
  EXPECT_EQ(taken_at(Time{1s}), 11);
  EXPECT_EQ(taken_at(Time{1s + 5ms}), 5);
  EXPECT_EQ(taken_at(Time{1h}), 11);
}

TEST(Sweeper, SlowsDownForALargeTable) {
  const auto laps_in_a_minute = [](size_t entries_per_shard) {
    Sweeper sweeper(16, 1s, 16'000);
    for (Time now{1s}; now < Time{61s};) now = sweeper.run(now, [&](ShardId) { return entries_per_shard; });
    return sweeper.laps();
  };
  EXPECT_NEAR(laps_in_a_minute(10), 60, 1);
  EXPECT_NEAR(laps_in_a_minute(10'000), 6, 1);
}

}  // namespace
}  // namespace ff
