// A forwarder that etcd has yet to register.
#include "fabric/waiting_room.h"

#include <gmock/gmock.h>

#include "fabric/constants.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

class WaitingRoomTest : public testing::Test {
 protected:
  std::vector<Owned> expire_at(Duration age) {
    std::vector<Owned> sent;
    room_.expire(start_ + age,
                 [&](const IpAddress&, Bytes packet) { sent.emplace_back(packet.begin(), packet.end()); });
    return sent;
  }
  std::vector<std::pair<Owned, Time>> empty_into() {
    std::vector<std::pair<Owned, Time>> taken;
    room_.empty_into([&](Bytes packet, Time received) {
      taken.emplace_back(Owned(packet.begin(), packet.end()), received);
    });
    return taken;
  }

  const Time start_ = fuzzing::kStart;
  const Flow flow_ = flow_from(1, Protocol::kTcp);
  const Owned syn_ = tcp_packet(flow_, {.seq = 77, .flags = tcp::kSyn});
  const Owned ack_ = tcp_packet(flow_, {.seq = 78, .ack = 5, .flags = tcp::kAck});
  WaitingRoom room_{fuzzing::small_settings().services, start_};
};

TEST_F(WaitingRoomTest, HandsPacketsOverOnceAndWithTheirAge) {
  room_.keep(syn_, start_);
  room_.keep(ack_, start_ + 100ms);
  EXPECT_THAT(expire_at(kDeadline - 1ms), IsEmpty());
  EXPECT_THAT(empty_into(), ElementsAre(Pair(syn_, start_), Pair(ack_, start_ + 100ms)));
  EXPECT_THAT(empty_into(), IsEmpty());
}

TEST_F(WaitingRoomTest, RefusesASynAtItsDeadline) {
  room_.keep(syn_, start_);
  const std::vector<Owned> sent = expire_at(kDeadline);
  ASSERT_THAT(sent, SizeIs(1));
  const Packet refusal = parse_packet(sent[0], Direction::kToClient);
  EXPECT_EQ(refusal.flow, flow_);
  EXPECT_EQ(refusal.flags, tcp::kRst | tcp::kAck);
  EXPECT_EQ(refusal.ack, 78U);
  EXPECT_THAT(empty_into(), IsEmpty());
}

// It cannot tell a new UDP flow from an open one.
TEST_F(WaitingRoomTest, AnswersNothingElse) {
  Owned damaged = syn_;
  damaged.back() ^= 1;
  for (const Owned& packet : {ack_, damaged, udp_packet(flow_from(2, Protocol::kUdp)), Owned{1, 2, 3}})
    room_.keep(packet, start_);
  EXPECT_THAT(expire_at(kDeadline), IsEmpty());
}

TEST_F(WaitingRoomTest, IsALastResortOnlyWhileEtcdMayStillAnswer) {
  EXPECT_EQ(room_.announcement(start_), Announcement::kLastResort);
  EXPECT_EQ(room_.announcement(start_ + 3s), Announcement::kLastResort);
  EXPECT_EQ(room_.announcement(start_ + 5s), Announcement::kWithdrawn);
}

}  // namespace
}  // namespace ff
