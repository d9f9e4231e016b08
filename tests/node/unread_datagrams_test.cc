#include "node/unread_datagrams.h"

#include <gtest/gtest.h>

#include <numeric>

namespace ff {
namespace {

class UnreadDatagramsTest : public testing::Test {
 protected:
  UnreadDatagramsTest() {
    std::iota(sizes_.begin(), sizes_.end(), 0);
    for (const size_t size : sizes_) unread_.add(Bytes(memory_).first(size));
  }
  size_t read_some(Duration each_takes) {
    return unread_.read_some([&] { return now_; },
                             [&](std::span<const Bytes> slice, Time /*now*/) {
                               for (const Bytes datagram : slice) read_.push_back(datagram.size());
                               now_ += each_takes * std::ssize(slice);
                             });
  }

  std::array<uint8_t, 4000> memory_{};
  std::vector<size_t> sizes_ = std::vector<size_t>(memory_.size());
  std::vector<size_t> read_;
  UnreadDatagrams unread_;
  Time now_{};
};

TEST_F(UnreadDatagramsTest, AQuickBatchIsReadWhole) {
  EXPECT_EQ(read_some(1us), sizes_.size());
  EXPECT_TRUE(unread_.empty());
  EXPECT_EQ(read_some(1us), 0);
  EXPECT_EQ(read_, sizes_);
}

TEST_F(UnreadDatagramsTest, ASlowOneLeavesTimeForHeartbeatsAndKeepsItsOrder) {
  while (!unread_.empty()) {
    const Time began = now_;
    ASSERT_GT(read_some(100us), 0);
    EXPECT_LT(now_ - began, 2 * UnreadDatagrams::kLongestReading);
  }
  EXPECT_EQ(read_, sizes_);
}

}  // namespace
}  // namespace ff
