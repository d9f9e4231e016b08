// A forwarder that has registered in a restored etcd, beside nodes that follow the history which that lost.
#include <gtest/gtest.h>

#include "fabric/base/clocks.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint32_t kJoiner = 1;
constexpr uint32_t kNewerHost = 6;
constexpr uint32_t kServersIsn = 5000;

class RestoredEtcd : public testing::TestWithParam<std::tuple<Protocol, bool, bool>> {
 protected:
  static bool is_seated() { return std::get<1>(GetParam()); }

  // Or else the others take its reports for old ones, and it has no quorum in sight.
  static bool has_the_clock() { return std::get<2>(GetParam()); }

  // Each flow has the newer host.
  void SetUp() override {
    for (uint16_t port = 1; port <= 60; ++port) {
      const Flow flow = flow_from(port, std::get<0>(GetParam()));
      const Owned first = flow.is_tcp() ? tcp_packet(flow, {.seq = 1, .flags = tcp::kSyn}) : udp_packet(flow);
      fabric_.from_player(2, first);
      fabric_.run_for(40ms);
      fabric_.answer_as_server(parse_packet(first, Direction::kToServer), kServersIsn);
      fabric_.from_player(2, next_packet(flow));
      if (fabric_.agent(kNewerHost)->backend_of(flow)) flows_.push_back(flow);
    }
    fabric_.run_for(1s);
    ASSERT_GT(flows_.size(), 5U);
  }

  static Owned next_packet(const Flow& flow) {
    return flow.is_tcp() ? tcp_packet(flow, {.seq = 2, .ack = kServersIsn + 1, .flags = tcp::kAck})
                         : udp_packet(flow);
  }

  // It lacks the newer host, and has no tombstone of it.
  std::shared_ptr<const Membership> without_the_host(const std::vector<uint32_t>& joiners = {kJoiner}) const {
    Membership next = *fabric_.membership();
    next.revision = Revision{21};
    for (const uint32_t number : joiners) {
      NodeInfo joiner = fuzzing::node_info(number);
      joiner.id = NodeId{21 - number};
      SiteMembers& site = next.sites[joiner.site];
      site.forwarders = std::make_shared<std::vector<ForwarderRecord>>(1, ForwarderRecord{joiner, 0});
      if (!is_seated()) continue;
      site.seating = std::make_shared<Seating>(
          reseat(*site.seating, *site.forwarders, fabric_.settings.shards, next.revision));
    }
    next.sites[fuzzing::node_info(kNewerHost).site].hosts = std::make_shared<std::vector<HostRecord>>();
    build_steering(next, nullptr);
    return std::make_shared<Membership>(std::move(next));
  }

  void start_joiner(std::shared_ptr<const Membership> membership, uint32_t id = kJoiner) {
    fabric_.restart_forwarder_apart(id, std::move(membership));
    if (has_the_clock()) fabric_.forwarder(id).inherit({.clock = Clocks(fabric_.now).ballot() + 10s});
  }

  // Returns how many of the flows any forwarder has reset or refused.
  size_t play_through_the_joiner(Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(100ms)) {
      for (const Flow& flow : flows_) fabric_.from_player(kJoiner, next_packet(flow));
    }
    return std::ranges::count_if(flows_, [&](const Flow& flow) {
      const auto has_it = [&](const EndingLog& log) {
        return std::ranges::count(log.entries(), flow, &Ending::flow) > 0;
      };
      return std::ranges::any_of(std::array{1U, 2U, 3U}, [&](uint32_t id) {
        return has_it(fabric_.forwarder(id).resets()) || has_it(fabric_.forwarder(id).refusals());
      });
    });
  }

  WiredFabric fabric_;
  std::vector<Flow> flows_;
};

TEST_P(RestoredEtcd, AForwarderThatJoinedItResetsNoPlayerOfAHostThatItLacks) {
  fabric_.frozen = {4};  // Its site's own host would have marked that etcd.
  start_joiner(without_the_host());
  fabric_.run_for(500ms);
  EXPECT_EQ(play_through_the_joiner(8s), 0U);
  for (const Flow& flow : flows_) EXPECT_FALSE(fabric_.agent(5)->backend_of(flow));
}

// The twin: the host is really gone, and the others are only late to read so.
TEST_P(RestoredEtcd, ItResetsThemOnceMostSitesHaveReadItsRegistration) {
  fabric_.frozen = {kNewerHost};
  const std::shared_ptr<const Membership> membership = without_the_host();
  start_joiner(membership);
  fabric_.run_for(300ms);
  fabric_.forwarder(2).on_membership(membership, fabric_.now);
  EXPECT_EQ(play_through_the_joiner(1900ms), flows_.size());
}

// To those two forwarders it looks like the twin, but the third still hears the host.
TEST_P(RestoredEtcd, ResetsNobodyThoughMostSitesHaveJoinedIt) {
  const std::shared_ptr<const Membership> membership = without_the_host();
  start_joiner(membership);
  fabric_.forwarder(2).on_membership(membership, fabric_.now);
  EXPECT_EQ(play_through_the_joiner(20s), 0U);
  for (const Flow& flow : flows_) {
    for (const uint32_t other : {4, 5}) EXPECT_FALSE(fabric_.agent(other)->backend_of(flow));
  }
}

// Both are new processes, so no home that counts for them has ever had the host's votes.
TEST_P(RestoredEtcd, NorIfTheyRebuildWithoutTheHost) {
  const std::shared_ptr<const Membership> membership = without_the_host({kJoiner, 2});
  start_joiner(membership);
  start_joiner(membership, 2);
  fabric_.run_for(500ms);
  EXPECT_EQ(play_through_the_joiner(20s), 0U);
  for (const Flow& flow : flows_) {
    for (const uint32_t other : {4, 5}) EXPECT_FALSE(fabric_.agent(other)->backend_of(flow));
  }
}

INSTANTIATE_TEST_SUITE_P(, RestoredEtcd,
                         testing::Combine(testing::Values(Protocol::kTcp, Protocol::kUdp), testing::Bool(),
                                          testing::Bool()));

}  // namespace
}  // namespace ff
