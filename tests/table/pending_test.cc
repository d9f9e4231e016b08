#include "table/pending.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "table/pacing.h"

namespace ff {
namespace {

struct Item : PendingItem {};

const Hasher kHasher(1, 8);
Key key_from(uint16_t port) { return kHasher.key({{IpAddress::v4(1), port}, {IpAddress::v4(3), 4}}); }
const Key kKey = key_from(2);

TEST(Pending, ARenewedItemIsDeafToItsOldId) {
  Pending<Item, true> pending(kHasher);
  Item& item = pending.add(kKey);
  const uint64_t old_id = item.id;
  pending.renew(item);
  EXPECT_EQ(pending.find(old_id), nullptr);
  EXPECT_EQ(pending.find(item.id), &item);
  EXPECT_EQ(pending.find(kKey.flow), &item);
}

TEST(Pending, AnErasedItemsIdIsNotUsedAgain) {
  Pending<Item, true> pending(kHasher);
  const uint64_t old_id = pending.add(kKey).id;
  pending.erase(*pending.find(old_id));
  EXPECT_EQ(pending.find(kKey.flow), nullptr);
  pending.add(kKey);
  EXPECT_EQ(pending.find(old_id), nullptr);
}

TEST(Pending, IdsAndTimersGoOnAfterABurstsRoomIsGivenBack) {
  Pending<Item, true> pending(kHasher);
  uint64_t last_id = 0;
  for (uint16_t port = 0; port < 5000; ++port) {
    Item& item = pending.add(key_from(port));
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
  Pending<Item, false> pending(kHasher);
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

// Does everything to a Pending and to plain containers, and compares them.
struct Modelled {
  void schedule(Item& item, Time due) {
    timers.erase({item.due, item.id});
    if (due != Time::max()) timers.emplace(due, item.id);
    pending->schedule(item, due);
  }
  void change_one(Time now) {
    const auto port = static_cast<uint16_t>(random() % 20'000);
    Item* item = pending->find(key_from(port));
    ASSERT_EQ(item != nullptr ? item->id : 0, ids[port]);
    if (item == nullptr) item = &pending->add(key_from(port));
    const uint64_t choice = random() % 4;
    if (choice < 2) timers.erase({item->due, item->id});
    if (choice == 1) pending->renew(*item);
    ids[port] = choice == 0 ? 0 : item->id;
    choice == 0 ? pending->erase(*item) : schedule(*item, now + static_cast<int>(random() % 300) * 1ms);
  }
  void run(Time now) {
    const auto fire = [&](Item& item) {
      ASSERT_TRUE(!timers.empty() && timers.begin()->first <= now && timers.begin()->second == item.id);
      timers.erase(timers.begin());
      ids.erase(item.key.flow.client.port);
      pending->erase(item);
    };
    Time next = now;
    while (next == now) next = pending->run(now, fire);
    ASSERT_EQ(next, timers.empty() ? Time::max() : timers.begin()->first);
    ASSERT_EQ(pending->size(), timers.size());
  }
  void hand_over() {
    Archive saving;
    pending->serialize(saving, [](Item&) {});
    Archive loading(saving.saved());
    pending = std::make_unique<Pending<Item, true>>(kHasher);
    pending->serialize(loading, [](Item&) {});
  }

  std::unique_ptr<Pending<Item, true>> pending = std::make_unique<Pending<Item, true>>(kHasher);
  std::map<uint16_t, uint64_t> ids;
  std::set<std::pair<Time, uint64_t>> timers;
  std::mt19937_64 random{1};
};

TEST(Pending, AgreesWithAPlainModelThroughBurstsAndHandovers) {
  Modelled both;
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const Time now{step * 1ms};
    for (int changes = step % 1000 < 50 ? 1000 : 1; changes > 0; --changes) both.change_one(now);
    both.run(now);
    if (step % 700 == 30) both.hand_over();
  }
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
