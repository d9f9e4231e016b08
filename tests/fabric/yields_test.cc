// A host that has yielded a tuple has released its votes, so no round that they granted may open it.
#include <gtest/gtest.h>

#include "fabric/base/clocks.h"
#include "packet/build.h"
#include "tests/fuzz/small_fabric.h"

namespace ff {
namespace {

constexpr NodeId kForwarder{1};
constexpr NodeId kHost{4};

Flow flow_from(uint16_t port) {
  return {{IpAddress::parse("203.0.113.9").value(), port},
          Endpoint::parse("198.51.100.1:80").value(),
          Protocol::kUdp};
}

class YieldsTest : public testing::Test {
 protected:
  template <typename Message>
  void tell_host(const Message& message) {
    Writer writer;
    msg::write(writer, message);
    fabric_.in_flight().push_back({{.channel = msg::kChannelOf<Message>, .to = kHost, .from = kForwarder},
                                   {writer.bytes().begin(), writer.bytes().end()}});
    fabric_.run_for({});
  }
  // The tuple's new floor, or kNone if the host has not yielded.
  Ballot yield(const Flow& flow) {
    tell_host(msg::Yield{0, flow});
    Ballot floor = Ballot::kNone;
    for (const auto& letter : fabric_.in_flight()) {
      msg::read_all(letter.body, [&]<typename Message>([[maybe_unused]] const Message& message) {
        if constexpr (std::is_same_v<Message, msg::Yielded>) floor = message.floor;
      });
    }
    fabric_.run_for(100ms);
    return floor;
  }
  bool admits(const Flow& flow, Ballot ballot) {
    std::array<uint8_t, kMaxHeaderBytes> room;
    tell_host(
        msg::Admit{kForwarder, 0, ballot, Revision{1000}, build_udp(room, flow, Direction::kToServer, {})});
    return fabric_.agent(0).backend_of(flow).has_value();
  }

  void hand_over() {
    Archive saving;
    fabric_.agent(0).serialize(saving);
    fabric_.restart_agent(0);
    Archive loading(saving.saved());
    fabric_.agent(0).serialize(loading);
    fabric_.set_accepting(0, true);
    fabric_.run_for(200ms);
  }

  fuzzing::SmallFabric fabric_;
};

TEST_F(YieldsTest, RaiseTheFloorOfThatTupleAloneAndOfNoneThatIsHeld) {
  const Ballot floor = yield(flow_from(1));
  ASSERT_NE(floor, Ballot::kNone);
  EXPECT_FALSE(admits(flow_from(1), floor));
  EXPECT_TRUE(admits(flow_from(2), floor));
  EXPECT_EQ(yield(flow_from(2)), Ballot::kNone);
  EXPECT_TRUE(admits(flow_from(1), floor + 1ms));
}

TEST_F(YieldsTest, OutlastTheAgentsRestart) {
  const Ballot floor = yield(flow_from(1));
  ASSERT_NE(floor, Ballot::kNone);
  fabric_.restart_agent(0);
  fabric_.run_for(200ms);
  EXPECT_FALSE(admits(flow_from(1), floor));
  EXPECT_TRUE(admits(flow_from(1), floor + 1ms));
}

TEST_F(YieldsTest, StayEachTuplesOwnInAHandover) {
  const Ballot floor = yield(flow_from(1));
  ASSERT_NE(floor, Ballot::kNone);
  hand_over();
  EXPECT_FALSE(admits(flow_from(1), floor));
  EXPECT_TRUE(admits(flow_from(2), floor));
}

TEST_F(YieldsTest, OutlastAHandoverAfterARestart) {
  const Ballot floor = yield(flow_from(1));
  ASSERT_NE(floor, Ballot::kNone);
  fabric_.restart_agent(0);
  fabric_.run_for(200ms);
  hand_over();
  EXPECT_FALSE(admits(flow_from(1), floor));
  EXPECT_TRUE(admits(flow_from(1), floor + 1ms));
}

}  // namespace
}  // namespace ff
