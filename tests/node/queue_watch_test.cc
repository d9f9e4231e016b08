#include "node/queue_watch.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class QueueWatchTest : public testing::Test {
 protected:
  QueueWatchTest() { pass(/*drained=*/true); }

  bool pass(bool drained, Duration takes = kBeat) {
    return watch_.is_overloaded(socket_, drained, now_ += takes);
  }

  UdpSocket socket_{{IpAddress::parse("127.0.0.1").value(), 0}, {.buffer_bytes = 8192}};
  QueueWatch watch_;
  Time now_ = Time{} + 1h;
};

TEST_F(QueueWatchTest, AQueueThatStandsIsAnOverload) {
  for (int passes = 0; passes < 4; ++passes) EXPECT_FALSE(pass(/*drained=*/false));
  EXPECT_TRUE(pass(/*drained=*/false));
  EXPECT_TRUE(pass(/*drained=*/true));
  EXPECT_FALSE(pass(/*drained=*/true));
}

TEST_F(QueueWatchTest, AQueueMayHaveOverflowedInAPause) { EXPECT_TRUE(pass(/*drained=*/true, 300ms)); }

TEST_F(QueueWatchTest, ADropIsToldOnce) {
  const std::vector<uint8_t> datagram(1000);
  for (int sent = 0; sent < 100; ++sent) {
    socket_.send(socket_.local(), datagram);
    socket_.flush();
  }
  EXPECT_TRUE(pass(/*drained=*/true));
  EXPECT_FALSE(pass(/*drained=*/true));
}

}  // namespace
}  // namespace ff
