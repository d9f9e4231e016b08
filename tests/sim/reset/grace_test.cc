// A service's `reset_after_ms`: a shorter outage resets nobody, and a dead host's clients hear within a
// second of it.
#include "tests/sim/stage.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kResetAfter = 10s;

// It has TCP and UDP clients that talk, and TCP clients that are silent.
struct Patient : Stage {
  static Plan plan_of(const std::vector<size_t>& forwarders, Duration reset_after, Duration one_way = 20ms) {
    Plan plan = plan_with(forwarders, one_way);
    plan.settings.services.front().grace = reset_after - kOutageAllowed;
    plan.traffic.udp_patience = 60s;
    return plan;
  }

  explicit Patient(const std::vector<size_t>& forwarders = {1, 1, 1}, Duration reset_after = kResetAfter)
      : Patient(plan_of(forwarders, reset_after)) {}
  explicit Patient(Plan plan) : Stage(std::move(plan)) {
    run_for(3s);
    players.connect_newcomers(48, std::nullopt);
    connect();
    run_for(1s);
  }

  void isolate(SiteId site, bool is_cut) {
    for (SiteId other = 0; other < world.plan.sites.size(); ++other) {
      if (other != site)
        world.network.link(site, other).cuts = world.network.link(other, site).cuts = is_cut ? 1 : 0;
    }
  }
  void unplug_host_for(Duration duration) {
    hosts_of(0).front()->set_unplugged(true);
    run_for(duration);
    hosts_of(0).front()->set_unplugged(false);
  }
  void expect_told_between(Duration least, Duration most) {
    size_t told = 0;
    for (const Connection& one : world.history.connections()) {
      if (!one.established || (one.ended && one.end == End::kClosed)) continue;
      if (!one.server->died) {
        EXPECT_FALSE(one.ended) << one.name();
        continue;
      }
      const Duration wait = one.ended.value_or(world.now()) - *one.server->died;
      EXPECT_TRUE(one.reset_by_fabric && wait >= least && wait <= most)
          << one.name() << ": " << wait / 1ms << " ms";
      ++told;
    }
    EXPECT_GT(told, 10U);
  }
  void expect_told_in_time() {
    const Duration reset_after = kOutageAllowed + world.plan.grace();
    expect_told_between(reset_after, reset_after + 1s);
  }
  void expect_nobody_reset() {
    run_for(3s);
    EXPECT_EQ(reset(), 0);
    EXPECT_EQ(fleet.counters()[Counter::kResetDead], 0U);
    progress.require_open_connections_work();
  }
};

TEST(Grace, AHostsCutOfEightSecondsResetsNobody) {
  Patient stage;
  stage.unplug_host_for(8s);
  stage.expect_nobody_reset();
}

// The rebuilt homes know only the living hosts' tuples.
TEST(Grace, OutlastsTheLossOfEveryVote) {
  for (const bool returns : {true, false}) {
    Plan plan = Patient::plan_of({1, 1, 1}, kResetAfter);
    plan.ledgers = false;
    Patient stage(std::move(plan));
    Process& host = *stage.hosts_of(0).front();
    returns ? host.set_unplugged(true) : host.power_off();
    stage.kill_every_forwarder(0ms);
    stage.run_for(6s);
    EXPECT_EQ(stage.reset(), 0);
    if (returns) {
      host.set_unplugged(false);
      stage.expect_nobody_reset();
    } else {
      stage.run_for(kResetAfter - 6s);
      EXPECT_EQ(unanswered(stage), 0);
      EXPECT_GT(stage.reset(), 10);
    }
  }
}

TEST(Grace, IsThenNotProlongedByOtherHostsOutages) {
  Plan plan = Patient::plan_of({1, 1, 1}, kResetAfter);
  plan.ledgers = false;
  Patient stage(std::move(plan));
  stage.hosts_of(0).front()->power_off();
  stage.kill_every_forwarder(0ms);
  stage.run_for(5s);
  stage.hosts_of(1).front()->set_unplugged(true);
  stage.run_for(kResetAfter - 4s);
  const ptrdiff_t reset_in_time = stage.reset();
  EXPECT_GT(reset_in_time, 10);
  stage.hosts_of(1).front()->set_unplugged(false);
  stage.run_for(5s);
  EXPECT_EQ(stage.reset(), reset_in_time);
}

TEST(Grace, TcpGoesOnSoonAfterItThoughItHasBackedOff) {
  Plan plan = Patient::plan_of({1, 1, 1}, kResetAfter);
  plan.traffic.retransmit.reset();
  Patient stage(std::move(plan));
  stage.unplug_host_for(8s);
  stage.run_for(10s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_LT(one.streams[0].worst_delay, 9s) << one.name();
}

TEST(Grace, NorDoesOneThatEndsJustInTime) {
  for (const Duration reset_after : {1500ms, 10'000ms, 30'000ms}) {
    Patient stage({2, 1, 1}, reset_after);
    stage.unplug_host_for(reset_after - kBeat);
    stage.expect_nobody_reset();
  }
}

TEST(Grace, NorDoesASitesCut) {
  for (const std::vector<size_t>& forwarders : {std::vector<size_t>{1, 1, 1}, {2, 1, 1, 2, 1, 1}}) {
    Patient stage(forwarders);
    // Some are opening as it begins.
    for (Duration at{}; at < 600ms; at += 5ms)
      stage.world.timeline.after(at, [&stage] { stage.players.connect_newcomers(1); });
    stage.run_for(300ms);
    stage.isolate(0, true);
    stage.run_for(8s);
    stage.isolate(0, false);
    stage.expect_nobody_reset();
  }
}

TEST(Grace, NorDoesAnEvenSplit) {
  Patient stage({1, 1, 1, 1});
  for (const SiteId a : {0, 1}) {
    for (const SiteId b : {2, 3}) stage.cut(a, b);
  }
  stage.run_for(8s);
  for (const SiteId site : {0, 1}) stage.isolate(site, false);
  stage.expect_nobody_reset();
}

TEST(Grace, NorDoesAnAgentThatStaysAway) {
  Patient stage;
  stage.hosts_of(0).front()->crash();
  stage.run_for(8s);
  stage.hosts_of(0).front()->restart();
  stage.expect_nobody_reset();
}

TEST(Grace, BeginsAnewWithEachSilence) {
  Patient stage;
  for (int cuts = 0; cuts < 3; ++cuts) {
    stage.unplug_host_for(9500ms);
    stage.run_for(500ms);
  }
  stage.expect_nobody_reset();
  stage.hosts_of(0).front()->power_off();
  stage.run_for(12s);
  stage.expect_told_in_time();
}

TEST(Grace, NewPlayersAvoidASilentHostAtOnce) {
  Patient stage;
  stage.hosts_of(0).front()->power_off();
  stage.run_for(400ms);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Grace, ThoseWhoComeJustAfterASitesLossAreAnsweredAsUsual) {
  Patient stage;
  stage.darken(0);
  stage.run_for(100ms);
  stage.newcomers_refused();
}

TEST(Grace, ADeadHostsClientsHearWithinASecondOfIt) {
  for (const Duration reset_after : {1200ms, 10'000ms, 30'000ms}) {
    for (const Duration one_way : {1ms, 100ms}) {
      Patient stage(Patient::plan_of({2, 1, 1}, reset_after, one_way));
      stage.hosts_of(0).front()->power_off();
      stage.run_for(reset_after + 2s);
      stage.expect_told_in_time();
      EXPECT_EQ(stage.fleet.counters()[Counter::kResetDead], stage.reset());
    }
  }
}

TEST(Grace, SoDoALostSitesThoughTheForwardersRestartMeanwhile) {
  for (const Duration at : {1s, 5s, 8s}) {
    Patient stage;
    stage.darken(0);
    stage.run_for(at - 1s);
    stage.restart(stage.forwarder(1, 0));
    stage.forwarder(2, 0).crash();
    stage.forwarder(2, 0).restart();
    stage.run_for(10s);
    if (at < 8s) stage.expect_told_in_time();
    stage.expect_told_between(kResetAfter, kResetAfter + 2s);
  }
}

TEST(Grace, ASiteThatWasCutOffLearnsWhenTheHostWasLastHeard) {
  Patient stage;
  stage.isolate(2, true);
  stage.run_for(7s);
  stage.hosts_of(0).front()->power_off();
  stage.run_for(1s);
  stage.isolate(2, false);
  stage.run_for(12s);
  stage.expect_told_in_time();
}

TEST(Grace, AHostThatHasRebootedHasNone) {
  Patient stage;
  stage.hosts_of(0).front()->power_off();
  stage.run_for(3s);
  stage.hosts_of(0).front()->power_on();
  stage.run_for(3s);
  stage.expect_told_between(3s, 5s);
}

TEST(Grace, IsEachServicesOwn) {
  for (const Duration reset_after : {1s, 4s}) {
    Plan plan = Patient::plan_of({1, 1, 1}, reset_after);
    for (const uint32_t seconds : {1, 9}) {
      Service other = plan.settings.services.front();
      other.addresses = {IpAddress::v4(0xc6336410 + seconds)};
      other.name = fmt::format("other{}", seconds);
      other.grace = seconds * 1s;
      plan.settings.services.push_back(other);
    }
    Patient stage(std::move(plan));
    stage.darken(0);
    stage.run_for(12s);
    stage.expect_told_in_time();
  }
}

// That datagram's case would run out just after the grace, when the homes have begun to count on it.
TEST(Grace, AUdpClientThatSendsOnceInItIsToldInTime) {
  for (Duration sends_after = 1000ms; sends_after <= 1800ms; sends_after += 200ms) {
    Plan plan = Patient::plan_of({1, 1, 1}, 5s);
    plan.traffic.udp = 1;
    plan.traffic.punctual = true;
    plan.traffic.retransmit = plan.traffic.udp_patience = 200s;
    Stage stage(std::move(plan));
    stage.run_for(3s);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48, std::nullopt);
    stage.run_for(2s);
    stage.darken(0);
    stage.run_for(sends_after);
    for (Client* client : clients) client->begin_exchange();
    stage.run_for(6s - sends_after);
    for (const Connection& one : stage.world.history.connections())
      EXPECT_TRUE(!one.server->died || one.ended) << one.name() << " after " << sends_after / 1ms << " ms";
  }
}

}  // namespace
}  // namespace ff::lab::sim
