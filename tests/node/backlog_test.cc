#include "node/backlog.h"

#include <gtest/gtest.h>

#include "io/clock.h"

namespace ff {
namespace {

class BacklogTest : public testing::Test {
 protected:
  void send(Channel channel, size_t count) {
    std::array<uint8_t, 100> datagram{kWireVersion, static_cast<uint8_t>(channel)};
    store_be(&datagram[kTimeAt], static_cast<uint64_t>(now_.time_since_epoch().count()));
    for (size_t sent = 0; sent < count; ++sent) {
      const size_t before = socket_.waiting_queue_bytes();
      socket_.send(socket_.local(), datagram);
      socket_.flush();
      for (const Time end = clock_now() + 10s; socket_.waiting_queue_bytes() == before;)
        ASSERT_LT(clock_now(), end);
    }
  }
  void read_batch(Duration takes = {}) {
    UnreadDatagrams unread;
    for (const Datagram& datagram : socket_.receive()) unread.add(datagram.bytes);
    backlog_.note_batch(socket_, now_);
    backlog_.drop_stale(unread, now_ += takes);
    const auto take = [&](std::span<const Bytes> datagrams, Time now) {
      taken_ += datagrams.size();
      const Time sent{Duration{static_cast<int64_t>(load_be<uint64_t>(&datagrams.front()[kTimeAt]))}};
      oldest_ = std::max(oldest_, now - sent);
    };
    unread.read_some([&] { return now_; }, take);
  }
  // Three times as much comes as is read.
  void starve(Channel channel) {
    for (int turn = 0; turn < 20; ++turn, now_ += 300ms) {
      send(channel, 3 * kBatch);
      read_batch();
    }
  }

  static constexpr size_t kBatch = 2;
  static constexpr size_t kTimeAt = 8;
  UdpSocket socket_{{IpAddress::parse("127.0.0.1").value(), 0}, {.batch = kBatch, .offload = false}};
  Backlog backlog_;
  Time now_ = Time{} + 1h;
  size_t taken_ = 0;
  Duration oldest_{};
};

TEST_F(BacklogTest, NoPacketThatIsSecondsOldIsDelivered) {
  starve(Channel::kTunnel);
  EXPECT_GT(taken_, 0);
  EXPECT_LE(oldest_, kDeadAfter);
}

TEST_F(BacklogTest, ABatchGoesOnAgingOutsideTheSocket) {
  send(Channel::kTunnel, 1);
  read_batch(2s);
  EXPECT_EQ(taken_, 0);
  send(Channel::kTunnel, 1);
  read_batch(kOutageAllowed);
  EXPECT_EQ(taken_, 1);
}

TEST_F(BacklogTest, HeartbeatsAreReadHoweverOld) {
  starve(Channel::kLiveness);
  EXPECT_GT(oldest_, 3s);
  EXPECT_GT(backlog_.wait(now_), 3s);
  EXPECT_EQ(backlog_.drops(), 0);
}

TEST_F(BacklogTest, FreshPacketsPassOnceItHasCaughtUp) {
  starve(Channel::kTunnel);
  while (!socket_.drained()) read_batch();
  taken_ = 0;
  send(Channel::kTunnel, 1);
  read_batch();
  EXPECT_EQ(taken_, 1);
}

TEST_F(BacklogTest, WhatComesDuringAPauseIsDelivered) {
  read_batch();
  send(Channel::kTunnel, 20);
  now_ += 4s;
  read_batch();
  while (!socket_.drained()) read_batch();
  EXPECT_EQ(taken_, 20);
}

TEST_F(BacklogTest, AShortQueueThatNeverEmptiesLosesNothing) {
  send(Channel::kTunnel, kBatch);
  for (int turn = 0; turn < 2000; ++turn, now_ += 10ms) {
    send(Channel::kTunnel, kBatch);
    read_batch();
    ASSERT_LT(backlog_.wait(now_), kSuspectAfter);
  }
  EXPECT_EQ(backlog_.drops(), 0);
}

}  // namespace
}  // namespace ff
