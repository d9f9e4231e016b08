// What a TCP client's own packets show of its stay across an even split, and what they do not.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 0, and the clients at `site`.
void connect_at(Steered& stage, SiteId site, std::optional<Duration> write_gap = std::nullopt) {
  stage.place_in(0);
  stage.stay_at(site, {});
  stage.players.connect_newcomers(48, write_gap);
  stage.run_for(2s);
}

void everybody_writes(Steered& stage) {
  for (Client& client : stage.players.clients()) client.begin_exchange();
}

// They would go on resending at site 2.
void everybody_writes_and_leaves(Steered& stage) {
  stage.stay_at(2, {});
  everybody_writes(stage);
  stage.run_for(1ms);
  stage.stay_at(0, {});
}

class Stays : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, Stays, ten_seeds());

TEST_P(Stays, BytesThatWentElsewhereEndATcpClientsStay) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0), GetParam());
  connect_at(stage, 2, 100ms);
  stage.set_split(2, true);
  stage.stay_at(2, 600ms);
  stage.stay_at(0, 400ms);
  stage.stay_at(2, 700ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 2 gets one message of each, and then sees them again 900 ms later.
TEST_P(Stays, SoDoesAProbeWhoseAnswerWentElsewhere) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0), GetParam());
  connect_at(stage, 2);
  stage.set_split(2, true);
  stage.run_for(400ms);
  everybody_writes_and_leaves(stage);
  stage.run_for(900ms);
  stage.stay_at(2, {});
  everybody_writes(stage);
  stage.run_for(500ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Its own resends are too far apart to help, and it answers only one probe in 500 ms.
TEST_P(Stays, AQuietNewcomerIsProbedWhenItsLongerStayIsOver) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0, 3s, Kind::kCut), GetParam());
  connect_at(stage, 0);
  stage.set_split(2, true);
  stage.run_for(700ms);
  stage.stay_at(2, {});
  everybody_writes(stage);
  stage.run_for(1520ms);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
  EXPECT_GT(stage.reset(), 24);  // Game servers close some connections themselves.
}

// Each sends a message on its own side just before the router takes it across, resends it there, and gets the
// answer 200 ms late. Those that are `away` are served again just before their next message, and leave before
// they have been cut off for another second. Returns how many of one family are open 2 s after they came.
ptrdiff_t open_after_a_late_answer(bool v4, bool away, uint64_t seed, bool marks = true) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0, 50ms, Kind::kCut), seed);
  stage.world.plan.traffic.marks = marks;
  connect_at(stage, 0);
  stage.set_split(2, true);
  stage.run_for(400ms);
  std::vector<Buffer> echoes;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId /*from*/, Bytes bytes) { echoes.push_back(copy_of(bytes)); };
  everybody_writes(stage);
  stage.run_for(1ms);
  stage.stay_at(2, 200ms);
  if (!away) std::ranges::for_each(echoes, [&](const Buffer& echo) { send(0, echo); });
  stage.world.send_to_player = std::move(send);
  stage.run_for(500ms);
  stage.stay_at(away ? 0 : 2, 150ms);
  stage.stay_at(2, {});
  everybody_writes(stage);
  stage.run_for(900ms);
  stage.stay_at(away ? 0 : 2, 250ms);
  return std::ranges::count_if(stage.world.history.connections(), [&](const Connection& connection) {
    return connection.flow.is_v4() == v4 && !connection.ended;
  });
}

TEST_P(Stays, AnAnswerToBytesFromBeforeTheStayDoesNotEndIt) {
  EXPECT_EQ(open_after_a_late_answer(/*v4=*/true, /*away=*/false, GetParam()), 0);
  for (const bool v4 : {false, true}) EXPECT_GT(open_after_a_late_answer(v4, /*away=*/true, GetParam()), 0);
}

// With no ids to count, the answer may as well have been to a resend that went elsewhere just now.
TEST(KnownIssueDeadlines, AnIpv6TcpClientWithALateAnswerInASplitIsResetInTime) {
  expect_known_issue("reset late", [] {
    EXPECT_EQ(open_after_a_late_answer(/*v4=*/false, /*away=*/false, 1), 0) << "reset late";
  });
}

// The drill partition-after-lag meets this in most runs if its TCP clients write no ids.
TEST(KnownIssueDeadlines, AnIpv4TcpClientWithNoIdsAndALateAnswerInASplitIsResetInTime) {
  EXPECT_GT(open_after_a_late_answer(/*v4=*/true, /*away=*/true, 1, /*marks=*/false), 0) << "its twin";
  const ptrdiff_t open = open_after_a_late_answer(/*v4=*/true, /*away=*/false, 1, /*marks=*/false);
  expect_known_issue("reset late", [&] { EXPECT_EQ(open, 0) << "reset late"; });
}

// Site 3 is cut off and sends its clients away. They are back for 700 ms, as when the other
// sites lower their routes too.
ptrdiff_t reset_after_being_sent_away(double udp, Duration gap, Duration leave_after, uint64_t seed) {
  Plan plan = punctual_plan({1, 1, 1, 1}, udp, gap, Kind::kCut);
  plan.traffic.marks = false;
  Steered stage(std::move(plan), seed);
  stage.world.findings.collect();
  connect_at(stage, 3, 1s);
  stage.set_split(3, true);
  stage.stay_at(3, leave_after);
  everybody_writes(stage);
  stage.run_for(1ms);
  stage.stay_at(0, 400ms);
  if (udp > 0) everybody_writes(stage);
  stage.run_for(500ms);
  stage.stay_at(3, {});
  everybody_writes(stage);
  stage.run_for(700ms);
  stage.stay_at(0, 2s);
  return stage.reset();
}

TEST_P(Stays, APauseEndsOneWhileTheRouterFollowsALoweredRoute) {
  for (const double udp : {0, 1})
    EXPECT_EQ(reset_after_being_sent_away(udp, udp > 0 ? 1s : 200ms, 600ms, GetParam()), 0) << udp;
}

// Site 2 tunnels one bare ACK of each client before it suspects the split, and sees nothing more until they
// write, 1 s into it. Those that are `away` meanwhile leave again before they have been cut off for a second.
// Returns how many have been reset after `waited`.
ptrdiff_t reset_after_an_early_ack(bool away, Duration waited, uint64_t seed) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0, 200ms, Kind::kCut), seed);
  connect_at(stage, 2);
  std::vector<Buffer> echoes;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    from == 0 ? echoes.push_back(copy_of(bytes)) : send(from, bytes);
  };
  everybody_writes(stage);
  stage.run_for(100ms);
  stage.set_split(2, true);
  stage.run_for(90ms);
  for (const Buffer& echo : echoes) send(0, echo);
  stage.run_for(110ms);
  stage.stay_at(away ? 0 : 2, 800ms);
  stage.stay_at(2, {});
  everybody_writes(stage);
  stage.run_for(900ms);
  stage.stay_at(away ? 0 : 2, waited - 1900ms);
  return stage.reset();
}

// Site 2 sees the same in both runs, so it waits in both.
TEST_P(Stays, ABareAckBeforeTheSuspicionBeginsNone) {
  EXPECT_EQ(reset_after_an_early_ack(/*away=*/true, 4s, GetParam()), 0);
  const ptrdiff_t in_the_end = reset_after_an_early_ack(/*away=*/false, 4s, GetParam());
  EXPECT_GT(in_the_end, 24);  // Game servers close some connections themselves.
  EXPECT_EQ(reset_after_an_early_ack(/*away=*/false, 2450ms, GetParam()), in_the_end);
}

TEST(KnownIssueDeadlines, ATcpClientThatIsQuietAfterAnEarlyAckInASplitIsResetInTime) {
  const ptrdiff_t in_time = reset_after_an_early_ack(/*away=*/false, 2s, 1);
  const ptrdiff_t in_the_end = reset_after_an_early_ack(/*away=*/false, 4s, 1);
  expect_known_issue("reset late", [&] { EXPECT_EQ(in_time, in_the_end) << "reset late"; });
}

struct Tally {
  ptrdiff_t reset = 0;
  ptrdiff_t open = 0;
};

// They are quiet at site 2, and acknowledge their servers' bytes 340 ms into the split. They get more at
// 780 ms, and write from then on. Those that are `away` get them earlier, at their hosts, and leave again
// before they have been cut off for a second. Counts, after `waited`, those over IPv4 whose servers have not
// closed.
Tally after_reading_in_a_pause(bool away, bool marks, Duration waited, uint64_t seed = 1) {
  Plan plan = punctual_plan({1, 1, 1, 1}, 0, 1h, Kind::kCut);
  plan.traffic.marks = marks;
  Steered stage(std::move(plan), seed);
  stage.world.findings.collect();
  connect_at(stage, 2);
  std::array<std::vector<Buffer>, 2> echoes;
  auto send = std::move(stage.world.send_to_player);
  for (std::vector<Buffer>& kept : echoes) {
    stage.world.send_to_player = [&](SiteId /*from*/, Bytes bytes) { kept.push_back(copy_of(bytes)); };
    everybody_writes(stage);
    stage.run_for(100ms);
  }
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) { send(from, bytes); };
  stage.set_split(2, true);
  stage.run_for(340ms);
  for (const Buffer& echo : echoes[0]) send(0, echo);
  stage.run_for(100ms);
  stage.stay_at(away ? 0 : 2, away ? 200ms : 340ms);
  for (const Buffer& echo : echoes[1]) send(0, echo);
  if (away) stage.run_for(140ms);
  for (Duration at = 780ms; at < waited; at += 100ms) {
    stage.stay_at(away && at > 1600ms ? 0 : 2, {});
    everybody_writes(stage);
    stage.run_for(std::min<Duration>(100ms, waited - at));
  }
  Tally tally;
  for (const Connection& one : stage.world.history.connections()) {
    if (one.flow.is_v4() && !one.server_closed) ++(one.ended ? tally.reset : tally.open);
  }
  return tally;
}

TEST_P(Stays, APauseThatSkipsAnIdEndsThatOfATcpClientThatHasReadMore) {
  EXPECT_EQ(after_reading_in_a_pause(/*away=*/true, /*marks=*/true, 4s, GetParam()).reset, 0);
  const Tally stayed = after_reading_in_a_pause(/*away=*/false, /*marks=*/true, 2s, GetParam());
  EXPECT_EQ(stayed.open, 0);
  EXPECT_GT(stayed.reset, 12);
}

// With no ids the two runs look the same, so the stay begins anew in both.
TEST_P(Stays, ATcpClientWithNoIdsThatIsServedInAShortPauseGoesOn) {
  EXPECT_EQ(after_reading_in_a_pause(/*away=*/true, /*marks=*/false, 4s, GetParam()).reset, 0);
}

TEST(KnownIssueDeadlines, AQuietTcpClientWithNoIdsWhoseServerSpeaksInASplitIsResetInTime) {
  EXPECT_EQ(after_reading_in_a_pause(/*away=*/false, /*marks=*/false, 2300ms).open, 0);
  const ptrdiff_t open = after_reading_in_a_pause(/*away=*/false, /*marks=*/false, 2s).open;
  expect_known_issue("reset late", [&] { EXPECT_EQ(open, 0) << "reset late"; });
}

// They have no ids, and were at site 2 before the split. They acknowledge their servers' bytes 300 ms into
// it, and more from 700 ms on. That pause begins their stays anew, but does not show that their 2 s began
// later.
TEST_P(Stays, AClientThatHasOnlyPausedIsNoNewcomer) {
  Plan plan = punctual_plan({1, 1, 1, 1}, 0, 1h, Kind::kCut);
  plan.traffic.marks = false;
  Steered stage(std::move(plan), GetParam());
  connect_at(stage, 2);
  std::array<std::vector<Buffer>, 5> echoes;
  auto send = std::move(stage.world.send_to_player);
  for (std::vector<Buffer>& kept : echoes) {
    stage.world.send_to_player = [&](SiteId /*from*/, Bytes bytes) { kept.push_back(copy_of(bytes)); };
    everybody_writes(stage);
    stage.run_for(100ms);
  }
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) { send(from, bytes); };
  stage.set_split(2, true);
  const Time due = stage.world.now() + 2s;
  stage.run_for(300ms);
  for (const std::vector<Buffer>& kept : echoes) {
    for (const Buffer& echo : kept) send(0, echo);
    stage.run_for(&kept == &echoes.front() ? 400ms : 60ms);
  }
  stage.run_for(due - stage.world.now());
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.ended || one.server_closed) << one.name();
  EXPECT_GT(stage.reset(), 24);
}

// They write steadily at site 2. One message of each may go astray 900 ms into the split, and never reach a
// host. Returns how many connections are open 2 s into it.
ptrdiff_t late_of_steady_clients(bool loses_a_message) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0, 100ms, Kind::kCut));
  connect_at(stage, 2, 100ms);
  stage.set_split(2, true);
  stage.run_for(900ms);
  stage.stay_at(loses_a_message ? 3 : 2, 100ms);
  stage.stay_at(2, 1s);
  return std::ranges::count_if(stage.world.history.connections(),
                               [](const Connection& connection) { return !connection.ended; });
}

// Bytes that were lost on the client's way look like bytes that went to the other side.
TEST(KnownIssueDeadlines, ATcpClientThatLosesASegmentInASplitIsResetInTime) {
  EXPECT_EQ(late_of_steady_clients(/*loses_a_message=*/false), 0);
  const ptrdiff_t late = late_of_steady_clients(/*loses_a_message=*/true);
  expect_known_issue("reset late", [&] { EXPECT_EQ(late, 0) << "reset late"; });
}

// One of site 2's forwarders may be drained in the split, so that the router gives its clients to the other.
// Returns how many connections are open 2 s into the split.
ptrdiff_t late_at_a_site_of_two(bool drains) {
  Routed stage(punctual_plan({1, 1, 2, 1}, /*udp=*/0, 100ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  stage.players.connect_newcomers(48, 100ms);
  stage.run_for(2s);
  stage.set_split(2, true);
  stage.run_for(800ms);
  if (drains) static_cast<ForwarderProcess&>(stage.forwarder(2, 1)).drain();
  stage.run_for(1200ms);
  return std::ranges::count_if(stage.world.history.connections(),
                               [](const Connection& connection) { return !connection.ended; });
}

// Each forwarder counts a stay for itself.
TEST(KnownIssueDeadlines, AClientThatChangesForwarderInASplitIsResetInTime) {
  EXPECT_EQ(late_at_a_site_of_two(/*drains=*/false), 0);
  const ptrdiff_t late = late_at_a_site_of_two(/*drains=*/true);
  expect_known_issue("reset late", [&] { EXPECT_EQ(late, 0) << "reset late"; });
}

// No probe reaches them, and their resends back off.
TEST_P(Stays, AClientThatAnswersNoProbeIsResetByItsResends) {
  Plan plan = punctual_plan({1, 1, 1, 1}, 0, 100ms, Kind::kCut);
  plan.traffic.retransmit.reset();
  Steered stage(std::move(plan), GetParam());
  connect_at(stage, 2);
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    if (parse_packet(bytes, Direction::kToClient).has(tcp::kRst)) send(from, bytes);
  };
  stage.set_split(2, true);
  stage.run_for(300ms);
  everybody_writes(stage);
  stage.run_for(5s);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
  EXPECT_GT(stage.reset(), 24);
}

// The router has them across for as long as a stall on their own side lowers its routes.
TEST_P(Stays, ASparseUdpNewcomerIsGivenTimeToBeTakenBack) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 1, 1s, Kind::kCut), GetParam());
  connect_at(stage, 0);
  stage.set_split(2, true);
  stage.stay_at(0, 900ms);
  stage.stay_at(2, 1200ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// The split takes the news that they have opened. After their second tries they reach their hosts.
TEST_P(Stays, NoErrorFollowsASecondTryUnasked) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 1, 1s, Kind::kCut), GetParam());
  connect_at(stage, 2);
  stage.players.close_all();
  stage.players.connect_newcomers(48);
  stage.run_for(55ms);
  stage.set_split(2, true);
  stage.run_for(950ms);
  for (int packet = 0; packet < 10; ++packet) {
    stage.stay_at(0, {});
    everybody_writes(stage);
    stage.run_for(100ms);
  }
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
