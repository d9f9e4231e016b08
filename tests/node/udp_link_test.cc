// A forwarder's UDP link, over the loopback interface.
#include <gtest/gtest.h>

#include "io/clock.h"
#include "io/frames.h"
#include "node/links.h"

namespace ff {
namespace {

// Each batch leaves one datagram behind.
TEST(UdpLinkTest, ThePacketsOfAShortQueueThatNeverEmptiesAreYoung) {
  const Endpoint any{IpAddress::parse("127.0.0.1").value(), 0};
  UdpSocket router(any, {.offload = false});
  const Endpoint listen = UdpSocket(any).local();
  Config config;
  config.players = LinkConfig{.kind = LinkKind::kUdp, .listen = listen, .peers = {router.local()}};
  Inheritance inheritance;
  const std::unique_ptr<Link> link = make_udp_forwarder_link(config, inheritance);
  FrameWriter writer(router, 0);
  const auto send = [&](size_t count) {
    while (count-- > 0) writer.send(listen, 0, std::array<uint8_t, 128>{});
    writer.flush();
  };

  send(1);
  // The link dates its first packets by its creation, on the real clock. Only the time of the steps counts.
  const Time began = clock_now();
  Time now = began;
  for (int step = 0; step < 100; ++step) {
    send(UdpOptions().batch);
    now += 10ms;
    const Link::Batch batch = link->receive(now);
    ASSERT_FALSE(batch.drained);
    ASSERT_LE(now - std::max(batch.received, began), 100ms);
  }
}

TEST(UdpLinkTest, OnlyAGatewayIsHeard) {
  const Endpoint any{IpAddress::parse("127.0.0.1").value(), 0};
  UdpSocket gateway(any);
  UdpSocket stranger({IpAddress::parse("127.0.0.2").value(), gateway.local().port});
  const Endpoint listen = UdpSocket(any).local();
  Config config;
  config.players = LinkConfig{.kind = LinkKind::kUdp, .listen = listen, .peers = {gateway.local()}};
  Inheritance inheritance;
  const std::unique_ptr<Link> link = make_udp_forwarder_link(config, inheritance);
  const auto packets_heard = [&](UdpSocket& from) {
    FrameWriter writer(from, 0);
    writer.send(listen, 0, std::array<uint8_t, 128>{});
    writer.flush();
    return link->receive(clock_now()).packets.size();
  };
  EXPECT_EQ(packets_heard(stranger), 0);
  EXPECT_EQ(link->drops(), 1);
  EXPECT_EQ(packets_heard(gateway), 1);
}

}  // namespace
}  // namespace ff
