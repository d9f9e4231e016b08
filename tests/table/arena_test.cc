#include "table/arena.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "table/item_pool.h"

namespace ff {
namespace {

constexpr size_t kPage = Pager::kPageBytes;

// Fills pages only when it is told to work.
class SlowPager final : public Pager {
 public:
  std::span<uint8_t> space() const override { return {memory_.data(), memory_.size()}; }
  void fill(size_t offset) override { ordered_.push_back(offset); }
  void empty(size_t offset) override { EXPECT_EQ(resident.erase(offset), 1); }
  std::optional<size_t> take_filled() override {
    if (filled_.empty()) return std::nullopt;
    const size_t offset = filled_.front();
    filled_.pop_front();
    return offset;
  }

  void work() {
    for (const size_t offset : std::exchange(ordered_, {})) {
      EXPECT_TRUE(resident.insert(offset).second);
      filled_.push_back(offset);
    }
  }
  bool has_filled(const uint8_t* byte) const {
    return resident.contains(static_cast<size_t>(byte - memory_.data()) / kPage * kPage);
  }

  std::set<size_t> resident;

 private:
  TableArray<uint8_t> memory_{32 * kPage};
  std::deque<size_t> ordered_;
  std::deque<size_t> filled_;
};

class ArenaTest : public testing::Test {
 protected:
  ~ArenaTest() override { ArraySource::of_process = nullptr; }

  SlowPager pager_;
  Arena arena_{pager_};
};

TEST_F(ArenaTest, AFewLongArraysCostNoPage) {
  Arena patient(pager_, kPage);
  for (int turn = 0; turn < 3; ++turn) {
    patient.tidy();
    EXPECT_EQ(patient.take(kPage), nullptr);
    pager_.work();
    EXPECT_TRUE(pager_.resident.empty());
  }
  EXPECT_EQ(patient.take(Arena::kLeastBytes), nullptr);
  pager_.work();
  EXPECT_NE(patient.take(Arena::kLeastBytes), nullptr);
}

TEST_F(ArenaTest, SmallArraysCostNoPage) {
  EXPECT_EQ(arena_.take(Arena::kLeastBytes - 1), nullptr);
  pager_.work();
  EXPECT_TRUE(pager_.resident.empty());
}

TEST_F(ArenaTest, AnArrayWaitsInTheHeapUntilAPageIsFilled) {
  ArraySource::of_process = &arena_;
  TableArray<uint8_t> array(5000);
  array[4999] = 7;
  array.settle();
  EXPECT_FALSE(arena_.owns(array.data()));
  pager_.work();
  array.settle();
  EXPECT_TRUE(arena_.owns(array.data()));
  EXPECT_EQ(array[4999], 7);
}

TEST_F(ArenaTest, ArraysLieApartOnFilledPagesWhichAllGoBack) {
  std::mt19937 random(1);
  std::map<uint8_t*, size_t> arrays;
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 20 == 0) pager_.work();
    // It grows until the space is used up, and shrinks, twice.
    if (!arrays.empty() && random() % 10 < (step / 5000 % 2 == 0 ? 3U : 8U)) {
      const auto leaving = std::next(arrays.begin(), static_cast<ptrdiff_t>(random() % arrays.size()));
      ASSERT_TRUE(pager_.has_filled(leaving->first));
      arena_.give_back(leaving->first, leaving->second);
      arrays.erase(leaving);
      continue;
    }
    const size_t bytes = Arena::kLeastBytes + random() % 100'000;
    auto* start = static_cast<uint8_t*>(arena_.take(bytes));
    if (start == nullptr) continue;
    ASSERT_TRUE(pager_.has_filled(start) && pager_.has_filled(start + bytes - 1));
    const auto after = arrays.lower_bound(start);
    ASSERT_TRUE(after == arrays.end() || start + bytes <= after->first);
    ASSERT_TRUE(after == arrays.begin() || std::prev(after)->first + std::prev(after)->second <= start);
    arrays.emplace(start, bytes);
  }
  pager_.work();
  ASSERT_FALSE(pager_.resident.empty());
  for (const auto& [start, bytes] : arrays) arena_.give_back(start, bytes);
  arena_.tidy();
  EXPECT_TRUE(pager_.resident.empty());
}

TEST_F(ArenaTest, ScatteredSurvivorsGatherAndFreeTheirPages) {
  ArraySource::of_process = &arena_;
  std::vector<TableArray<uint8_t>> arrays;
  while (pager_.resident.size() < 30) {
    const auto mark = static_cast<uint8_t>(arrays.size());
    arrays.emplace_back(50'000)[49'999] = mark;
    pager_.work();
  }
  for (size_t index = 0; index < arrays.size(); ++index) {
    if (index % 20 != 0) arrays[index] = {};
  }
  ASSERT_GT(pager_.resident.size(), 25);
  for (size_t index = 0; index < arrays.size(); index += 20) {
    arrays[index].settle();
    EXPECT_EQ(arrays[index][49'999], static_cast<uint8_t>(index));
  }
  EXPECT_LE(pager_.resident.size(), 8);
}

TEST_F(ArenaTest, PagesThatCameTooLateGoBack) {
  EXPECT_EQ(arena_.take(5000), nullptr);
  pager_.work();
  ASSERT_FALSE(pager_.resident.empty());
  arena_.tidy();
  EXPECT_TRUE(pager_.resident.empty());
}

TEST(ItemPool, KeepsItsBlocksOnlyWhileOneIsInUse) {
  using Pool = ItemPool<std::vector<int>>;
  Pool pool;
  const Pool::Pointer among_few = pool.make(Pool::kMostInHeap - 1);
  EXPECT_EQ(pool.bytes(), 0);
  Pool::Pointer in_crowd = pool.make(Pool::kMostInHeap);
  in_crowd->push_back(1);
  pool.trim();
  EXPECT_GT(pool.bytes(), 0);
  in_crowd.reset();
  EXPECT_TRUE(pool.make(Pool::kMostInHeap)->empty());
  pool.trim();
  EXPECT_EQ(pool.bytes(), 0);
}

}  // namespace
}  // namespace ff
