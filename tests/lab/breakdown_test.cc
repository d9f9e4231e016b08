// The hosts' shares, and the way between the gateways of several machines.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "lab/traffic/crosslink.h"
#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

constexpr Time kZero{1h};

TEST(HostShares, FollowWeightsAndLeaveOutADarkSite) {
  Record record(small_scenario().topology);
  for (int site = 0; site < 3; ++site) record.add_host(site, 0, 1);
  record.begin({.action = Action::kBackendWeight, .site = 1, .backend = 0, .weight = 300}, kZero + 1s);
  record.begin({.action = Action::kSiteDown, .site = 2}, kZero + 2s);
  Breakdown breakdown;
  breakdown.add_host(0, {100, 100, 200}, record, kZero, kZero + 3s);
  breakdown.add_host(1, {100, 300, 200}, record, kZero, kZero + 3s);
  breakdown.add_host(2, {100, 100}, record, kZero, kZero + 3s);
  nlohmann::ordered_json report;
  breakdown.add_to(report);
  EXPECT_DOUBLE_EQ(report["host_shares"]["max"], 400.0 / 300);
  EXPECT_DOUBLE_EQ(report["host_shares"]["min"], 600.0 / 700);
  EXPECT_DOUBLE_EQ(report["host_shares"]["since_last_fault"]["max"], 2);
}

class TwoGateways : public testing::Test {
 protected:
  // Sends one datagram with these packets, each due 10 ms after time 0.
  Datagram send(int packets) {
    for (int i = 0; i < packets; ++i) {
      EXPECT_TRUE(sender.carry(world, {{.tuple = {.address = 1}}, kZero + 10ms}, kZero));
    }
    sender.send_due(kZero + 2ms);
    near.flush();
    const std::span<const Datagram> datagrams = far.receive();
    EXPECT_EQ(datagrams.size(), 1);
    return datagrams.empty() ? Datagram{} : datagrams.front();
  }
  std::string void_reason() const { return Breakdown{.crosslink = receiver.figures()}.void_reason(); }

  World world{small_scenario()};
  UdpSocket near{Endpoint{IpAddress::v4(0x7f000001)}};
  UdpSocket far{Endpoint{IpAddress::v4(0x7f000001)}};
  Crosslink sender{{near.local(), far.local()}, 0, near, 9000};
  Crosslink receiver{{near.local(), far.local()}, 1, far, 9000};
};

TEST_F(TwoGateways, ShareADatagramAndKeepTheirOwnPlayers) {
  EXPECT_FALSE(sender.carry(world, {{.tuple = {.address = 2}}, kZero}, kZero));
  EXPECT_EQ(receiver.unpack(send(50), kZero + 9ms).size(), 50);
  EXPECT_EQ(receiver.figures().lateness.max(), 0ms);
  EXPECT_EQ(void_reason(), "");
}

TEST_F(TwoGateways, LossMakesTheRunVoid) {
  send(3);
  receiver.unpack(send(50), kZero);
  EXPECT_EQ(receiver.figures().lost, 3);
  EXPECT_NE(void_reason(), "");
}

TEST_F(TwoGateways, LatenessMakesTheRunVoid) {
  receiver.unpack(send(50), kZero + 70ms);
  EXPECT_EQ(receiver.figures().lateness.max(), 60ms);
  EXPECT_NE(void_reason(), "");
}

}  // namespace
}  // namespace ff::lab
