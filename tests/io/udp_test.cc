// UDP sockets and frames, over the loopback interface.
#include <gtest/gtest.h>

#include "io/clock.h"
#include "io/frames.h"
#include "io/poller.h"

namespace ff {
namespace {

using Buffer = std::vector<uint8_t>;

Endpoint loopback(std::string_view address = "127.0.0.1") { return {IpAddress::parse(address).value(), 0}; }

std::vector<Buffer> receive(UdpSocket& socket, size_t count) {
  Poller poller;
  poller.watch(socket.fd(), 0);
  std::vector<Buffer> received;
  for (const Time end = clock_now() + 10s; received.size() < count && clock_now() < end;) {
    poller.wait_until(end);
    for (const Datagram& one : socket.receive()) received.emplace_back(one.bytes.begin(), one.bytes.end());
  }
  return received;
}

class UdpTest : public testing::TestWithParam<std::tuple<const char*, bool, bool>> {};

TEST_P(UdpTest, KeepsBoundariesAndOrderForEachDestination) {
  const auto [address, sender_offloads, receiver_offloads] = GetParam();
  UdpSocket sender(loopback(address), {.offload = sender_offloads});
  std::array receivers{UdpSocket(loopback(address), {.offload = receiver_offloads}),
                       UdpSocket(loopback(address), {.offload = receiver_offloads})};
  std::vector<size_t> sizes(70, 100);
  sizes.insert(sizes.end(), {40, 100, 100, 1452, 1452, 1453, 1453, kMaxDatagramBytes, 1, 1});
  std::vector<Buffer> sent;
  for (const size_t size : sizes) {
    sent.emplace_back(size, static_cast<uint8_t>(sent.size()));
    for (const UdpSocket& receiver : receivers) sender.send(receiver.local(), sent.back());
  }
  sender.flush();

  for (UdpSocket& receiver : receivers) EXPECT_EQ(receive(receiver, sent.size()), sent);
  EXPECT_EQ(sender.send_drops(), 0);
}

INSTANTIATE_TEST_SUITE_P(Io, UdpTest,
                         testing::Combine(testing::Values("127.0.0.1", "::1"), testing::Bool(),
                                          testing::Bool()));

TEST(UdpSocketTest, PadsWithZerosOnlyAsFarAsItMay) {
  UdpSocket sender(loopback());
  UdpSocket receiver(loopback());
  sender.allow_padding(30);
  // A run's last needs none. The fourth would need too much, and the sixth may be a knock.
  const std::vector<std::pair<size_t, size_t>> given_and_sent{{100, 120}, {120, 120}, {110, 110}, {400, 400},
                                                              {390, 390}, {4, 4},     {6, 6}};
  std::vector<Buffer> expected;
  for (const auto& [given, sent] : given_and_sent) {
    Buffer& datagram = expected.emplace_back(given, static_cast<uint8_t>(expected.size() + 1));
    sender.send(receiver.local(), datagram);
    datagram.resize(sent);
  }
  sender.flush();

  EXPECT_EQ(receive(receiver, expected.size()), expected);
}

TEST(UdpSocketTest, JumboDatagramsFormRunsOnlyIfThePathsCarryThem) {
  for (const size_t jumbo_bytes : {1452, 8900}) {
    UdpSocket sender(loopback(), {.jumbo_bytes = jumbo_bytes});
    UdpSocket receiver(loopback());
    // The third ends its run, and the last two are too long for any.
    const std::vector<std::pair<size_t, size_t>> given_and_padded{
        {8700, 8900}, {8900, 8900}, {3000, 3000}, {8950, 8950}, {9000, 9000}};
    std::vector<Buffer> expected;
    for (const auto& [given, padded] : given_and_padded) {
      Buffer& datagram = expected.emplace_back(given, static_cast<uint8_t>(expected.size() + 1));
      sender.send(receiver.local(), datagram);
      if (given <= jumbo_bytes) datagram.resize(padded);
    }
    sender.flush();

    EXPECT_EQ(receive(receiver, expected.size()), expected);
  }
}

TEST(UdpSocketTest, AnUnsendableDatagramIsCountedAndHoldsUpNoOther) {
  UdpSocket sender(loopback());
  UdpSocket receiver(loopback());
  sender.send(loopback(), Buffer{1});  // Port 0.
  sender.send(receiver.local(), Buffer(kMaxDatagramBytes + 1));
  sender.send(receiver.local(), Buffer{2});
  sender.flush();

  EXPECT_EQ(receive(receiver, 1), std::vector<Buffer>{{2}});
  EXPECT_EQ(sender.send_drops(), 2);
}

TEST(UdpSocketTest, PaddingIsNotCountedAsDropped) {
  UdpSocket sender(loopback());
  sender.allow_padding(30);
  for (const size_t size : {100, 120, 110}) sender.send(loopback(), Buffer(size));  // Port 0.
  sender.flush();

  EXPECT_EQ(sender.send_drops(), 3);
}

TEST(UdpSocketTest, CountsWhatAFullQueueDropped) {
  UdpSocket sender(loopback(), {.offload = false});
  UdpSocket receiver(loopback(), {.buffer_bytes = 8192});
  for (int i = 0; i < 50; ++i) sender.send(receiver.local(), Buffer(1000));
  sender.flush();

  const size_t kept = receiver.receive().size();
  EXPECT_LT(kept, 50);
  EXPECT_EQ(receiver.receive_drops(), 50 - kept);
  EXPECT_TRUE(receiver.drained());
}

TEST(UdpSocketTest, ATakenAddressIsRefused) {
  const UdpSocket first(loopback());
  EXPECT_THROW(UdpSocket{first.local()}, std::system_error);
}

TEST(FramesTest, BundlesUpToTheLimit) {
  UdpSocket sender(loopback());
  UdpSocket receiver(loopback());
  FrameWriter writer(sender, 11);
  writer.send(receiver.local(), 1, Buffer{7});
  writer.send(receiver.local(), 258, Buffer{8, 9});
  writer.send(receiver.local(), 0, Buffer(8, 5));
  writer.flush();

  const std::vector<Buffer> expected{{0, 1, 0, 1, 7, 0, 2, 1, 2, 8, 9}, {0, 8, 0, 0, 5, 5, 5, 5, 5, 5, 5, 5}};
  EXPECT_EQ(receive(receiver, 2), expected);
}

TEST(FramesTest, ATruncatedFrameIsReportedAfterTheWholeOnes) {
  const Buffer datagram{0, 1, 0, 3, 7, 0, 2, 0, 0, 8};
  std::vector<uint16_t> channels;
  EXPECT_FALSE(
      for_each_frame(Bytes(datagram), [&](uint16_t channel, Bytes) { channels.push_back(channel); }));
  EXPECT_EQ(channels, std::vector<uint16_t>{3});
}

TEST(FramesTest, ZerosAfterTheLastFrameArePadding) {
  for (Buffer datagram{0, 1, 0, 3, 7}; datagram.size() < 16; datagram.push_back(0)) {
    std::vector<uint16_t> channels;
    EXPECT_TRUE(
        for_each_frame(Bytes(datagram), [&](uint16_t channel, Bytes) { channels.push_back(channel); }));
    EXPECT_EQ(channels, std::vector<uint16_t>{3});
  }
}

}  // namespace
}  // namespace ff
