#include "table/long_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "table/packet_queue.h"

namespace ff {
namespace {

constexpr uint64_t kFirstId = (uint64_t{3} << 40) + 1;

TEST(LongQueue, KeepsEachEntryInItsPlaceThroughBurstsAndLulls) {
  std::mt19937 random(1);
  LongQueue<uint64_t> queue(kFirstId);
  std::deque<const uint64_t*> places;
  for (int turn = 0; turn < 2000; ++turn) {
    for (size_t more = random() % 200; more > 0; --more) places.push_back(&queue.push_back(queue.end_id()));
    for (size_t fewer = random() % 220; fewer > 0 && !places.empty(); --fewer, places.pop_front()) {
      ASSERT_EQ(queue.front(), queue.first_id());
      ASSERT_EQ(queue.find(queue.first_id()), places.front());
      queue.pop_front();
    }
    ASSERT_EQ(queue.size(), places.size());
    ASSERT_EQ(queue.find(queue.first_id() - 1), nullptr);
    ASSERT_EQ(queue.find(queue.end_id()), nullptr);
  }
}

TEST(LongQueue, KeepsItsIdsThroughAHandover) {
  LongQueue<uint64_t> queue(kFirstId);
  for (int count = 0; count < 300; ++count) queue.push_back(queue.end_id());
  for (int count = 0; count < 70; ++count) queue.pop_front();
  Archive saving;
  saving(queue);
  LongQueue<uint64_t> loaded;
  Archive loading(saving.saved());
  loading(loaded);
  EXPECT_EQ(loaded.first_id(), kFirstId + 70);
  ASSERT_EQ(loaded.end_id(), kFirstId + 300);
  for (uint64_t id = loaded.first_id(); id < loaded.end_id(); ++id) EXPECT_EQ(*loaded.find(id), id);
}

TEST(PacketQueue, KeepsPacketsOfAnySizeAndHasRoomAgainWhenTheyHaveGone) {
  struct About {
    size_t size;
  };
  PacketQueue<About> queue(1000, 1 << 20);
  for (int lap = 0; lap < 2; ++lap) {
    size_t count = 0;
    for (; !queue.full(); ++count) {
      const size_t size = count * count * 7 % 40'000;
      queue.push({size}, std::vector<uint8_t>(size, static_cast<uint8_t>(size)));
    }
    EXPECT_GT(count, 20);
    for (; !queue.empty(); queue.pop()) {
      const auto& entry = queue.front();
      ASSERT_TRUE(std::ranges::equal(entry.packet,
                                     std::vector<uint8_t>(entry.size, static_cast<uint8_t>(entry.size))));
    }
  }
}

}  // namespace
}  // namespace ff
