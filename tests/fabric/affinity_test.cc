// Any UDP flow keeps its address at its host, whichever way its datagrams go.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

constexpr size_t kAddresses = 40;

void send_from_each_address(WiredFabric& fabric, uint16_t port) {
  for (uint32_t address = 1; address <= kAddresses; ++address) {
    Flow flow = flow_from(port, Protocol::kUdp);
    flow.client.address = IpAddress::v4((10U << 24) + address);
    fabric.from_player(1 + address % 3, udp_packet(flow));
  }
  fabric.run_for(200ms);
}

TEST(AddressAffinity, CountsAUdpFlowThatGoesOneWay) {
  for (const Duration later : {1s, 200s}) {
    WiredFabric fabric;
    fabric.settings.services.front().affinity = Affinity::kAddress;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    fabric.frozen = {4, 5};
    fabric.run_for(500ms);
    send_from_each_address(fabric, 1);
    ASSERT_EQ(fabric.holds(6), kAddresses);
    fabric.frozen = {};
    fabric.run_for(later);
    send_from_each_address(fabric, 2);
    EXPECT_EQ(fabric.holds(6), 2 * kAddresses) << later / 1s;
  }
}

struct NearestWithAffinity : testing::Test {
  explicit NearestWithAffinity(Shape shape = {}) : fabric(50'000, std::nullopt, std::move(shape)) {
    fabric.settings.services.front().affinity = Affinity::kAddress;
    fabric.settings.services.front().placement = Placement::kNearest;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    fabric.run_for(6s);
  }

  // Returns how many addresses have reached two hosts.
  size_t split_addresses(size_t flows) {
    fabric.run_for(500ms);
    std::set<std::pair<uint32_t, uint32_t>> hosts;
    std::set<std::pair<uint32_t, uint16_t>> served;
    for (const WiredFabric::Sent& sent : fabric.to_servers) {
      const Endpoint client = parse_packet(sent.bytes, Direction::kToServer).flow.client;
      hosts.emplace(client.address.low32(), sent.host);
      served.emplace(client.address.low32(), client.port);
    }
    EXPECT_EQ(served.size(), flows);
    return hosts.size() - kAddresses;
  }

  void open_at(uint32_t forwarder, uint16_t port, Protocol protocol) {
    for (uint32_t address = 1; address <= kAddresses; ++address) {
      Flow flow = flow_from(port, protocol);
      flow.client.address = IpAddress::v4((10U << 24) + address);
      fabric.from_player(forwarder,
                         flow.is_tcp() ? tcp_packet(flow, {.flags = tcp::kSyn}) : udp_packet(flow));
    }
  }

  WiredFabric fabric;
};

TEST_F(NearestWithAffinity, FirstFlowsThatEnterAtThreeSitesShareAHost) {
  open_at(1, 1, Protocol::kUdp);
  open_at(2, 2, Protocol::kTcp);
  open_at(3, 3, Protocol::kUdp);
  EXPECT_EQ(split_addresses(3 * kAddresses), 0);
}

// A host speaks of a TCP client only once its handshake is over.
TEST_F(NearestWithAffinity, AFlowFollowsAnUnfinishedHandshakeThroughHandovers) {
  open_at(1, 1, Protocol::kTcp);
  fabric.run_for(2ms);
  for (const uint32_t id : {1, 2, 3}) fabric.hand_over(id);
  fabric.run_for(300ms);
  for (const uint32_t id : {1, 2, 3}) fabric.hand_over(id);
  open_at(2, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
  EXPECT_EQ(fabric.holds(4), 2 * kAddresses);
}

// A SYN that a failure has held up is left for its repeat.
TEST_F(NearestWithAffinity, FirstFlowsOpenThoughTheirArbiterHasJustDied) {
  fabric.frozen = {3, 6};
  open_at(1, 1, Protocol::kUdp);
  open_at(1, 2, Protocol::kTcp);
  fabric.run_for(1s);
  open_at(1, 2, Protocol::kTcp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
  EXPECT_EQ(fabric.holds(4), 2 * kAddresses);
}

// NOLINTNEXTLINE(misc-multiple-inheritance)
struct FarSitesWithAffinity : NearestWithAffinity, testing::WithParamInterface<int> {
  static Shape shape_of(int ms) { return {.round_trips_ms = {{2, ms, ms}, {ms, 2, ms}, {ms, ms, 2}}}; }
  FarSitesWithAffinity() : NearestWithAffinity(shape_of(GetParam())) {}
};

TEST_P(FarSitesWithAffinity, FirstFlowsShareAHostAndNoneIsRefused) {
  open_at(1, 1, Protocol::kUdp);
  open_at(2, 2, Protocol::kUdp);
  open_at(3, 3, Protocol::kTcp);
  fabric.run_for(500ms);
  EXPECT_EQ(split_addresses(3 * kAddresses), 0);
  EXPECT_EQ(fabric.count("refused_connections"), 0U);
}

TEST_P(FarSitesWithAffinity, ASiteThatWasCutOffAsksAnother) {
  fabric.frozen = {2, 5};
  fabric.run_for(500ms);
  open_at(1, 1, Protocol::kUdp);
  fabric.run_for(1500ms);
  fabric.frozen.clear();
  fabric.run_for(700ms);
  for (int tries = 0; tries < 3; ++tries, fabric.run_for(1s)) open_at(2, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, FarSitesWithAffinity, testing::Values(200, 260, 300, 340));

struct LostNotices : NearestWithAffinity {
  // The hosts' first notices of these addresses reach no other site.
  LostNotices() {
    size_t lost = 0;
    Sealer sealer(fabric.settings.keys.cluster);
    open_at(1, 1, Protocol::kUdp);
    for (int step = 0; step < 100; ++step) {
      const size_t before = fabric.tapped.size();
      fabric.run_for(1ms);
      for (WiredFabric::Sent& sent : std::span(fabric.tapped).subspan(before)) {
        msg::read_all(std::get<Opened>(sealer.open(sent.bytes)).body, [&]<typename Message>(const Message&) {
          if (!std::is_same_v<Message, msg::Resident> || sent.to == 1) return;
          sent.takes = 1h;
          ++lost;
        });
      }
    }
    EXPECT_GE(lost, 2 * kAddresses);
  }
};

TEST_F(LostNotices, AreMadeGoodBeforeTheFirstChoiceLapses) {
  fabric.run_for(6s);
  open_at(2, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
}

TEST_F(LostNotices, SplitNoAddressThoughItsArbiterDies) {
  fabric.frozen = {2};
  open_at(3, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
}

// The parameters are the forwarder that dies, and the one at which the second connections enter.
// NOLINTNEXTLINE(misc-multiple-inheritance)
struct DyingArbiter : NearestWithAffinity, testing::WithParamInterface<std::pair<uint32_t, uint32_t>> {};

// The handshakes are unfinished, so no host has spoken.
TEST_P(DyingArbiter, TakesNoChoiceWithIt) {
  const auto [victim, entry] = GetParam();
  open_at(1, 1, Protocol::kTcp);
  fabric.run_for(100ms);
  fabric.frozen = {victim};
  fabric.run_for(500ms);
  open_at(entry, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
}

INSTANTIATE_TEST_SUITE_P(Pairs, DyingArbiter,
                         testing::Values(std::pair(1U, 2U), std::pair(1U, 3U), std::pair(2U, 3U),
                                         std::pair(3U, 2U)));

// Whatever is sent to the third forwarder is lost while the first flows open.
TEST_F(NearestWithAffinity, AHomeThatHasMissedAChoiceIsToldAgain) {
  fabric.frozen = {3};
  open_at(1, 1, Protocol::kTcp);
  fabric.run_for(80ms);
  fabric.frozen.clear();
  fabric.run_for(200ms);
  fabric.frozen = {2};
  open_at(3, 2, Protocol::kUdp);
  EXPECT_EQ(split_addresses(2 * kAddresses), 0);
}

// Only some sites have read of the third host's new weight.
struct ChangingHosts : NearestWithAffinity {
  ChangingHosts() {
    fabric.settings.services.front().placement = Placement::kAnywhere;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    fabric.run_for(6s);
  }

  void read_of_the_change(std::initializer_list<uint32_t> forwarders) {
    const auto next = std::make_shared<Membership>(*fabric.membership());
    auto hosts = std::make_shared<std::vector<HostRecord>>(*next->sites[2].hosts);
    for (BackendRecord& backend : hosts->front().backends) backend.weight = 1;
    next->sites[2].hosts = hosts;
    next->revision = Revision{static_cast<uint32_t>(next->revision) + 1};
    build_steering(*next, nullptr);
    for (const uint32_t id : forwarders) fabric.forwarder(id).on_membership(next, fabric.now);
  }
  size_t split_with_a_gap_of(Duration gap) {
    open_at(1, 1, Protocol::kTcp);
    fabric.run_for(gap);
    open_at(2, 2, Protocol::kUdp);
    return split_addresses(2 * kAddresses);
  }
};

TEST_F(ChangingHosts, SplitNoAddressWhoseConnectionsAreATripApart) {
  read_of_the_change({1, 3});
  fabric.run_for(6s);
  EXPECT_EQ(split_with_a_gap_of(20ms), 0);
}

TEST_F(ChangingHosts, SplitNoAddressThoughTwoSitesChooseAtOnce) {
  read_of_the_change({1, 3});
  fabric.run_for(6s);
  EXPECT_EQ(split_with_a_gap_of(0ms), 0);
}

TEST_F(ChangingHosts, SplitNoAddressThoughOneSiteAloneHasJustReadOfThem) {
  read_of_the_change({2});
  EXPECT_EQ(split_with_a_gap_of(0ms), 0);
}

TEST_F(ChangingHosts, DelayNobodyOnceAllSitesHaveReadOfThem) {
  read_of_the_change({1, 2, 3});
  fabric.run_for(1s);
  fabric.frozen = {3};
  open_at(1, 1, Protocol::kUdp);
  fabric.run_for(50ms);
  EXPECT_EQ(fabric.to_servers.size(), kAddresses);
}

using KnownIssueAffinity = ChangingHosts;

// The first site hears its host again, and the second has yet to learn of that.
TEST_F(KnownIssueAffinity, OutlastsAHostsReturnThoughTwoSitesChooseAtOnce) {
  fabric.frozen = {4};
  fabric.run_for(500ms);
  fabric.frozen.clear();
  std::map<uint32_t, std::set<uint32_t>> hosts;
  for (uint32_t address = 1; address <= 200; ++address, fabric.run_for(1ms)) {
    for (const uint16_t site : {1, 2}) {
      Flow flow = flow_from(site, Protocol::kUdp);
      flow.client.address = IpAddress::v4((10U << 24) + address);
      fabric.from_player(site, udp_packet(flow));
    }
  }
  fabric.run_for(500ms);
  for (const WiredFabric::Sent& sent : fabric.to_servers)
    hosts[parse_packet(sent.bytes, Direction::kToServer).flow.client.address.low32()].insert(sent.host);
  const auto split = std::ranges::count_if(hosts, [](const auto& one) { return one.second.size() > 1; });
  expect_known_issue("two hosts", [&] { EXPECT_EQ(split, 0) << "addresses have two hosts"; });
}

}  // namespace
}  // namespace ff
