// The card's program drops what the rules say, and counts it. It needs root.
#include <bpf/bpf.h>
#include <gtest/gtest.h>
#include <linux/if_ether.h>

#include "io/clock.h"
#include "node/forwarder_programs.h"
#include "packet/build.h"

namespace ff {
namespace {

class PolicingTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "BPF needs root";
    memory_ = programs_.memory_of(0);
    memory_.routes.lease_until(clock_now() + 1h);
  }

  void publish(const Blocks& blocks) {
    rules_.follow(std::make_shared<Blocks>(blocks), clock_now());
    memory_.rules.follow(rules_);
  }

  // Returns what has been counted.
  Counters run(const Flow& flow, int packets, uint8_t flags = tcp::kAck) {
    std::array<uint8_t, ETH_HLEN + kMaxHeaderBytes> frame{};
    store_be<uint16_t>(&frame[offsetof(ethhdr, h_proto)], flow.is_v4() ? ETH_P_IP : ETH_P_IPV6);
    const MutableBytes room = MutableBytes(frame).subspan(ETH_HLEN);
    const Bytes packet = flow.is_tcp() ? build_tcp(room, flow, Direction::kToServer, {.flags = flags})
                                       : build_udp(room, flow, Direction::kToServer, {});
    bpf_test_run_opts options{.sz = sizeof(options),
                              .data_in = frame.data(),
                              .data_size_in = static_cast<uint32_t>(ETH_HLEN + packet.size()),
                              .repeat = packets};
    EXPECT_EQ(bpf_prog_test_run_opts(programs_.object().program("tunnelling_at_card"), &options), 0);
    Counters counted;
    memory_.rules.count_drops(counted, [](const Flow&) {});
    last_verdict_ = options.retval;
    return counted;
  }

  static IpAddress either(const char* v4, const char* v6) {
    return IpAddress::parse(GetParam() ? v4 : v6).value();
  }

  Flow flow_{{either("192.0.2.9", "2001:db8:1::9"), 4000},
             {either("198.51.100.1", "2001:db8::1"), 7},
             Protocol::kTcp};
  Settings settings_{
      .services = {{"game", {flow_.service.address}, {Protocol::kTcp, Protocol::kUdp}, {{7, 7}}},
                   {.name = "slow",
                    .addresses = {flow_.service.address},
                    .protocols = {Protocol::kTcp},
                    .ports = {{8, 8}},
                    .limits = {.packets_per_second = 20}}}};
  Clocks clocks_{clock_now()};
  LiveServices services_{settings_, clocks_};
  Rules rules_{settings_, services_};
  ForwarderPrograms programs_;
  RouteMemory memory_;
  uint32_t last_verdict_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Families, PolicingTest, testing::Bool());

TEST_P(PolicingTest, AFullListIsSearchedAndOnlyServicesAreBlocked) {
  Blocks blocks;
  const auto from = [&](uint16_t number) {
    Flow flow = flow_;
    store_be(&flow.client.address.bytes[14], number);
    return flow;
  };
  for (uint16_t number = 0; blocks.size() < kMaxBlocks; number += 2)
    blocks.push_back({Prefix::host(from(number).client.address)});
  publish(blocks);
  for (const uint16_t number : {0, 1, 2, 4097, 4098, 8189, 8190, 8191})
    EXPECT_EQ(run(from(number), 10)[Counter::kDropBlocked], number % 2 == 0 ? 10 : 0) << number;
  Flow login = from(2);
  login.service.port = 22;
  EXPECT_EQ(run(login, 10)[Counter::kDropBlocked], 0);
  run(from(2), 1);
  EXPECT_EQ(last_verdict_, XDP_DROP);
  publish({});
  EXPECT_EQ(run(from(2), 10)[Counter::kDropBlocked], 0);
}

TEST_P(PolicingTest, ABlockedClientsFirstPacketGoesOnToBeRefused) {
  publish({{Prefix::host(flow_.client.address), "game"}});
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    flow_.protocol = protocol;
    EXPECT_EQ(run(flow_, 1, tcp::kSyn)[Counter::kDropBlocked], 0);
    EXPECT_GT(run(flow_, 1000, tcp::kSyn)[Counter::kDropBlocked], 900);
  }
}

TEST_P(PolicingTest, AFlowGetsASecondsWorthAndThenItsRate) {
  publish({});
  EXPECT_EQ(run(flow_, 1000)[Counter::kDropLimited], 0);
  flow_.service.port = 8;
  const Time began = clock_now() - 50ms;  // The program's clock lags by a jiffy.
  EXPECT_EQ(run(flow_, 20)[Counter::kDropLimited], 0);
  const uint64_t passed = 1000 - run(flow_, 1000)[Counter::kDropLimited];
  EXPECT_LE(passed, 1 + (clock_now() - began) / 50ms);
}

TEST_P(PolicingTest, TheRulesEndWithTheProcesssLease) {
  publish({{Prefix::host(flow_.client.address)}});
  memory_.routes.lease_until(Time{});
  EXPECT_EQ(run(flow_, 10)[Counter::kDropBlocked], 0);
}

}  // namespace
}  // namespace ff
