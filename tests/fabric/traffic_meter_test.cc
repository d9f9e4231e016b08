// A host's traffic by service, and its samples of clients, from the agent and the kernel together.
#include "fabric/offload/traffic_meter.h"

#include <gtest/gtest.h>

#include "fabric/node.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct TrafficMeterTest : testing::Test {
  void pass_in_kernel(uint32_t core, uint32_t client, Volume volume) const {
    Flow flow = flow_from(1, Protocol::kUdp);
    flow.client.address = IpAddress::v4(client);
    kernel->count<Direction::kToServer>(core, 1, flow, volume, [&] { return SlotTime::ns_of(node.now()); });
  }

  double rate_of(uint32_t client) const {
    double rate = 0;
    for (const SampledFlow& one : meter.recent_packets())
      rate += one.client.low32() == client ? one.stands_for : 0;
    return rate;
  }

  fuzzing::Unplugged ports;
  Node node{fuzzing::small_settings(), fuzzing::node_info(4), 1, static_cast<AgentPorts&>(ports),
            fuzzing::kStart};
  std::unique_ptr<TrafficCounts> kernel = std::make_unique<TrafficCounts>();
  TrafficMeter meter{node, kernel.get()};
};

TEST_F(TrafficMeterTest, EachPacketCountsOnceThroughAHandover) {
  meter.set_backends({{.service = 1}});
  const Owned bytes = udp_packet(flow_from(1, Protocol::kUdp), 7);
  meter.count<Direction::kToServer>(0, parse_packet(bytes, Direction::kToServer));
  pass_in_kernel(3, 1, {2, 100});
  Archive saving;
  meter.serialize(saving);
  TrafficMeter successor(node, kernel.get());
  Archive loading(saving.saved());
  successor.serialize(loading);
  pass_in_kernel(200, 1, {1, 1000});
  for (int look = 0; look < 2; ++look) {
    const std::vector<ServiceTraffic> totals = successor.totals();
    EXPECT_EQ(totals.at(1).delivered.packets, 4);
    EXPECT_EQ(totals.at(1).delivered.bytes, 1107);
    EXPECT_EQ(totals.at(0).delivered.packets + totals.at(1).replies.packets, 0);
  }
}

TEST_F(TrafficMeterTest, SamplesGiveEachClientsRateOnAQuietHostAndOnABusyOne) {
  for (const uint32_t per_second : {1000, 100'000}) {
    for (uint32_t sent = 0; sent < 6 * per_second; ++sent) {
      node.clocks.advance(node.now() + Duration{1s} / per_second);
      pass_in_kernel(0, sent % 4 == 0 ? 1 : 2, {1, 50});
    }
    EXPECT_NEAR(rate_of(1), 0.25 * per_second, 0.03 * per_second);
    EXPECT_NEAR(rate_of(2), 0.75 * per_second, 0.03 * per_second);
  }
  node.clocks.advance(node.now() + 6s);
  EXPECT_TRUE(meter.recent_packets().empty());
}

}  // namespace
}  // namespace ff
