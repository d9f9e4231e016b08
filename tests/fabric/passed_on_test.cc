// Packets that a startup forwarder passes on under an id which its monitor has just seen replaced.
#include <gtest/gtest.h>

#include "fabric/transport/transport.h"
#include "membership/membership.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class PassedOnTest : public testing::Test {
 protected:
  PassedOnTest() {
    Membership next = *fabric_.membership();
    next.revision = Revision{20};
    NodeInfo successor = fuzzing::node_info(1);
    successor.id = NodeId{19};
    const std::vector<ForwarderRecord> forwarders{{successor, 0}};
    SiteMembers& site = next.sites[successor.site];
    site.forwarders = std::make_shared<const std::vector<ForwarderRecord>>(forwarders);
    site.seating = std::make_shared<const Seating>(
        reseat(*site.seating, forwarders, fabric_.settings.shards, next.revision));
    fabric_.frozen = {1};
    fabric_.forwarder(2).on_membership(std::make_shared<const Membership>(std::move(next)), fabric_.now);
  }

  template <typename Message>
  void deliver(const Message& message, uint64_t sequence) {
    const NodeInfo sender = fuzzing::node_info(1);
    Writer writer;
    begin_datagram(writer, sender.wan_address);
    msg::write(writer, message);
    fabric_.deliver(2, Sealer(fabric_.settings.keys.cluster)
                           .seal(writer, {Channel::kTable, sender.site, NodeId{2}, sequence, sender.id}));
  }

  uint64_t dropped() const { return fabric_.count(Counter::kDatagramRetiredSender); }

  WiredFabric fabric_;
  const Owned packet_ = udp_packet(flow_from(1, Protocol::kUdp));
};

TEST_F(PassedOnTest, TheyAreTakenAndNothingElseOfThatId) {
  const uint64_t before = fabric_.count(Counter::kPlayerPackets);
  deliver(msg::Passed{{}, packet_}, Transport::sequence_at(1s));
  EXPECT_EQ(dropped(), 0U);
  EXPECT_EQ(fabric_.count(Counter::kPlayerPackets), before + 1);
  deliver(msg::Passed{{}, packet_}, 1000);
  deliver(msg::Who{NodeId{2}}, Transport::sequence_at(2s));
  EXPECT_EQ(dropped(), 2U);
}

// They meet no replay window, so only the datagram's name stops a copy.
TEST_F(PassedOnTest, AReplayedOneReachesItsServerOnce) {
  const Ballot present = Ballot{} + 1min + (fabric_.now - fuzzing::kStart);
  const msg::Passed passed{present, packet_, {.id = 1, .at_ms = static_cast<uint64_t>(present)}};
  for (int copies = 0; copies < 8; ++copies, fabric_.run_for(100ms))
    deliver(passed, Transport::sequence_at(1s));
  EXPECT_EQ(fabric_.count(Counter::kPlayerPackets), 8U);
  EXPECT_EQ(fabric_.to_servers.size(), 1U);
}

}  // namespace
}  // namespace ff
