// The checkers must object to made-up histories that break a promise, and only to those.
#include <gtest/gtest.h>

#include "lab/sim/campaign.h"
#include "lab/sim/check_crowd.h"
#include "lab/sim/check_timing.h"
#include "lab/sim/client.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

class Checkers : public testing::Test {
 protected:
  explicit Checkers(Kind kind = Kind::kStall) : world_(1, kind, nullptr) {
    world_.timeline.every(Outages::kSamplePeriod,
                          [this] { world_.outages.sample(staffed_, {{0, host_runs_}}); });
  }

  Packet packet(Direction direction, const Segment& segment) {
    return parse_packet(build_tcp(space_, connection_.flow, direction, segment), direction);
  }
  void reset() { world_.safety.check_reset(connection_, packet(Direction::kToClient, {.flags = tcp::kRst})); }
  void stop_agent_for(Duration duration) {
    host_runs_ = false;
    world_.timeline.run_for(duration);
    host_runs_ = true;
  }

  World world_;
  std::vector<bool> staffed_ = std::vector<bool>(world_.plan.sites.size(), true);
  bool host_runs_ = true;
  ServerLife server_{.name = "first"};
  Connection& connection_ =
      world_.history.add({.flow = {*Endpoint::parse("203.0.113.1:1"), *Endpoint::parse("198.51.100.1:2")},
                          .established = Time{},
                          .server = &server_,
                          .arrivals = {{.site = 1}}});
  PacketSpace space_{};
};

TEST_F(Checkers, ASecondServerMayNotSeeEvenAResentSyn) {
  const Packet syn = packet(Direction::kToServer, {.seq = 7, .flags = tcp::kSyn});
  world_.history.note_sent(syn.bytes, &connection_);
  EXPECT_NO_THROW(world_.safety.check_one_backend(syn, server_));
  server_.died = Time{};
  EXPECT_THROW(world_.safety.check_one_backend(syn, {.name = "second"}), Violation);
}

TEST_F(Checkers, AStrayCountsThoughTheGateCountsNone) {
  const Packet data = packet(Direction::kToServer, {.seq = 7, .flags = tcp::kAck});
  world_.history.note_sent(data.bytes, &connection_);
  const auto reach = [&](size_t host) {
    world_.safety.check_gate(host, "host", {copy_of(data.bytes)}, false);
  };
  EXPECT_NO_THROW(reach(server_.host));
  EXPECT_THROW(reach(server_.host + 1), Violation);
  connection_.ended = Time{};
  EXPECT_NO_THROW(reach(server_.host + 1));
  EXPECT_EQ(world_.safety.stragglers(), 1);
}

TEST_F(Checkers, AClosedClientsResetIsThatOfTheConnectionThatDrewIt) {
  Connection& next = world_.history.add({.flow = connection_.flow, .previous = &connection_});
  Buffer sent;
  Client client(world_, next, {.send = [&](Bytes bytes) { sent = copy_of(bytes); }, .ended = [] {}});
  client.start(std::nullopt);
  const Packet old = packet(Direction::kToClient, {.seq = 7, .ack = 8, .flags = tcp::kAck});
  world_.history.note_sent(old.bytes, &connection_);
  for (const bool is_connecting : {true, false}) {
    if (!is_connecting) client.leave(End::kAborted);
    sent.clear();
    client.receive(old);
    const Packet reset = parse_packet(sent, Direction::kToServer);
    ASSERT_TRUE(reset.has(tcp::kRst));
    EXPECT_NO_THROW(world_.safety.check_one_backend(reset, server_));
    EXPECT_THROW(world_.safety.check_one_backend(reset, {.name = "second"}), Violation);
  }
}

TEST_F(Checkers, TheFabricMayNotMakeUpData) {
  const Message message = connection_.message(Direction::kToServer, 0);
  EXPECT_NO_THROW(world_.safety.check_packet(packet(Direction::kToClient, {.flags = tcp::kRst})));
  EXPECT_THROW(world_.safety.check_packet(packet(Direction::kToServer, {.payload = message})), Violation);
  EXPECT_THROW(Safety::check_message(connection_, Direction::kToServer, 1, message), Violation);
}

TEST_F(Checkers, AResetNeedsADeadServerOrALongOutage) {
  stop_agent_for(800ms);
  EXPECT_THROW(reset(), Violation);
  stop_agent_for(300ms);
  EXPECT_NO_THROW(reset());
  world_.timeline.run_for(10s);
  EXPECT_THROW(reset(), Violation);
  server_.died = world_.now();
  EXPECT_NO_THROW(reset());
}

TEST_F(Checkers, ACutLinkExcusesNothingWhileItCanBeBypassed) {
  world_.network.link(1, 0).cuts = 1;
  world_.timeline.run_for(3s);
  EXPECT_THROW(reset(), Violation);
  for (SiteId site = 2; site < staffed_.size(); ++site) staffed_[site] = false;
  world_.timeline.run_for(3s);
  EXPECT_NO_THROW(reset());
}

TEST_F(Checkers, AResetBetweenTwoShortVisitsIsWrong) {
  for (SiteId site = 0; site < staffed_.size(); ++site) world_.network.link(1, site).cuts = site == 1 ? 0 : 1;
  connection_.arrivals = {{Time{100ms}, 1}, {Time{200ms}, 0}, {Time{1200ms}, 1}, {Time{1300ms}, 0}};
  connection_.arrivals.insert(connection_.arrivals.begin(), Arrival{});
  world_.timeline.run_for(1400ms);
  EXPECT_THROW(reset(), Violation);
  world_.findings.allow(known_issue::kUnheardFlow);
  EXPECT_THROW(reset(), Violation);
  world_.findings.allow(known_issue::kResetBetweenVisits);
  EXPECT_NO_THROW(reset());
  EXPECT_EQ(world_.findings.all().size(), 1);
}

TEST_F(Checkers, MinutesWithNoRouteExcuseOnlyTheResetOfAServer) {
  const auto reset_server = [this] {
    world_.safety.check_server_reset(connection_, packet(Direction::kToServer, {.flags = tcp::kRst}));
  };
  world_.timeline.run_for(180s);
  world_.timeline.every(Outages::kSamplePeriod, [this] { world_.outages.note_no_route(); });
  world_.timeline.run_for(89s);
  EXPECT_THROW(reset_server(), Violation);
  world_.timeline.run_for(2s);
  EXPECT_NO_THROW(reset_server());
  EXPECT_THROW(reset(), Violation);
  connection_.established = world_.now() - 100s;
  EXPECT_THROW(reset_server(), Violation);
}

class TimedCheckers : public Checkers {
 protected:
  TimedCheckers() : Checkers(Kind::kSiteLoss) { world_.timeline.run_for(10s); }
  void judge() { check_timing(world_, {.at = Time{5s}}, world_.now()); }
};

TEST_F(TimedCheckers, AResetMustComeWithinTwoSeconds) {
  server_.died = Time{5s};
  EXPECT_THROW(judge(), Violation);
  connection_.ended = Time{7001ms};
  EXPECT_THROW(judge(), Violation);
  connection_.ended = Time{7s};
  EXPECT_NO_THROW(judge());
}

TEST_F(TimedCheckers, ASurvivorMayBeOneSecondLate) {
  connection_.stream(Direction::kToClient).worst_delay = 1000ms;
  EXPECT_NO_THROW(judge());
  connection_.stream(Direction::kToClient).worst_delay = 1001ms;
  EXPECT_THROW(judge(), Violation);
}

TEST_F(TimedCheckers, AnAttemptNeedsAnAnswerAndARefusalNeedsAFault) {
  connection_.established.reset();
  EXPECT_THROW(judge(), Violation);
  connection_.end = End::kRefused;
  connection_.ended = Time{1s};
  EXPECT_THROW(judge(), Violation);
  connection_.first_sent = Time{5s};
  connection_.ended = Time{6s};
  EXPECT_NO_THROW(judge());
}

class CrowdCheckers : public Checkers {
 protected:
  CrowdCheckers() : Checkers(Kind::kOneFault) { world_.timeline.run_for(10s); }
  void judge() { check_crowd(world_, incident_, world_.now()); }

  Incident incident_{.at = Time{1s}, .began = Time{1s}, .over = Time{1s}};
};

TEST_F(CrowdCheckers, AnAnswerIsTimedFromTheFirstTryThoughThatWasLost) {
  connection_.first_sent = Time{1100ms};
  connection_.arrivals = {{.at = Time{1110ms}, .is_lost = true}, {.at = Time{2110ms}, .site = 1}};
  connection_.established = Time{3100ms};
  EXPECT_NO_THROW(judge());
  connection_.established = Time{3101ms};
  EXPECT_THROW(judge(), Violation);
}

TEST_F(CrowdCheckers, LostVotesExcuseNoRefusal) {
  connection_.established.reset();
  connection_.end = End::kRefused;
  connection_.ended = connection_.first_sent = Time{5s};
  incident_.has_lost_votes = true;
  EXPECT_THROW(judge(), Violation);
}

TEST(Campaign, FailsIfAnExpectedFindingDoesNotShow) {
  const std::vector<ExpectedFinding> expected{{1, Breach::kSecondBackend}};
  EXPECT_EQ(run_campaign({.kind = Kind::kHostLoss, .expected = expected}).missing, expected);
}

TEST(Campaign, AllowsAKnownIssueOnlyByItsNameAndInSoManyRuns) {
  const auto passes = [](std::string_view issue, int runs) {
    const Campaign campaign{.allowed = {{"KnownIssueA.B", 2}}};
    CampaignResult result;
    for (int run = 0; run < runs; ++run)
      result.add({.kind = Kind::kCut, .findings = {{Breach::kLateReset, "", issue}}}, campaign);
    return result.passed();
  };
  EXPECT_TRUE(passes("KnownIssueA.B", 2));
  EXPECT_FALSE(passes("KnownIssueA.B", 3));
  EXPECT_FALSE(passes("KnownIssueA.C", 1));
  EXPECT_FALSE(passes("", 1));
}

// A client's TCP whose packets all get lost, unless the test answers them.
class Resends : public Checkers, public TcpEnd::Owner {
 protected:
  void transmit(const Segment& segment, bool /*is_own*/) override {
    if (!segment.payload.empty()) sent_.push_back(world_.now());
  }
  void on_open() override {}
  void on_message(size_t /*index*/, Bytes /*message*/) override {}
  void on_end(End /*end*/, const Packet* /*cause*/) override {}

  // From the second resend of what is outstanding to the third.
  Duration third_wait() {
    sent_.clear();
    world_.timeline.run_until([this] { return sent_.size() == 3; }, 1min);
    return sent_.at(2) - sent_.at(1);
  }

  std::vector<Time> sent_;
};

TEST_F(Resends, BeginWithNoProbeUntilALossIsRepaired) {
  TcpEnd client(world_.timeline, *this, connection_, {.direction = Direction::kToServer});
  client.connect();
  world_.timeline.run_for(300ms);
  client.receive(packet(Direction::kToClient, {.ack = 1, .flags = tcp::kSyn | tcp::kAck}));
  client.write();
  client.write();
  const Duration after_a_probe = third_wait();
  client.receive(packet(Direction::kToClient, {.seq = 1, .ack = 1 + kMessageBytes, .flags = tcp::kAck}));
  EXPECT_GT(third_wait(), after_a_probe);
}

}  // namespace
}  // namespace ff::lab::sim
