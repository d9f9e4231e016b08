// A Fast Open request that its client has sent once reaches its server once.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using namespace tcp;

constexpr uint32_t kIsn = 1000;
constexpr uint32_t kServerIsn = 900'000;

TEST(FastOpen, ARequestIsNotDeliveredAgainAfterItsConnectionHasClosed) {
  const Owned request(40, 7);
  const uint32_t next = kIsn + 1 + request.size();
  WiredFabric fabric;
  for (uint16_t port = 1; port <= 12; ++port) {
    const Flow flow = flow_from(port, Protocol::kTcp);
    const auto send = [&](Direction direction, const Segment& segment) {
      Owned room(kMaxHeaderBytes + request.size());
      room.resize(build_tcp(room, flow, direction, segment).size());
      direction == Direction::kToClient ? fabric.from_server(flow, room)
                                        : fabric.from_player(segment.flags == kSyn ? 1 : 2, room);
    };
    fabric.to_servers.clear();
    send(Direction::kToServer, {.seq = kIsn, .flags = kSyn, .payload = request});
    for (int step = 0; step < 100 && fabric.to_servers.empty(); ++step) fabric.run_for(1ms);
    fabric.frozen = {1};  // The ingress misses the gate's answer, and the router moves the client.
    send(Direction::kToClient, {.seq = kServerIsn, .ack = next, .flags = kSyn | kAck});
    send(Direction::kToClient, {.seq = kServerIsn + 1, .ack = next, .flags = kFin | kAck});
    send(Direction::kToServer, {.seq = next, .ack = kServerIsn + 2, .flags = kFin | kAck});
    fabric.run_for(40ms);
    send(Direction::kToClient, {.seq = kServerIsn + 2, .ack = next + 1, .flags = kAck});
    fabric.frozen.clear();
    fabric.run_for(2s);
    const auto is_syn = [](const WiredFabric::Sent& sent) {
      return parse_packet(sent.bytes, Direction::kToServer).is_syn();
    };
    EXPECT_EQ(std::ranges::count_if(fabric.to_servers, is_syn), 1) << port;
  }
}

}  // namespace
}  // namespace ff
