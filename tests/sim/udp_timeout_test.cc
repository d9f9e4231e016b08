// When a dead host's UDP tuples open again: after the service's time-out, or once their clients have paused.
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// Every client has a flow to a host in the first site.
struct FixedPorts : Stage {
  static Plan plan_of(std::optional<Duration> timeout, size_t forwarders) {
    Plan plan = plan_with({forwarders, forwarders, forwarders});
    plan.traffic.udp = 1;
    plan.settings.services.front().udp_timeout = timeout;
    return plan;
  }

  explicit FixedPorts(std::optional<Duration> timeout = kUdpClientTimeout, size_t forwarders = 1)
      : FixedPorts(plan_of(timeout, forwarders)) {}
  explicit FixedPorts(Plan plan) : Stage(std::move(plan)) {
    connect();
    for (const Connection& connection : world.history.connections()) {
      const auto names_host = [&](const ForwarderProcess& process) {
        const std::vector<VoteStatus> votes = process.forwarder()->votes(connection.flow);
        return !votes.empty() && votes.front().host == host.node().id;
      };
      if (std::ranges::any_of(fleet.forwarders, names_host)) lost.push_back(&connection);
    }
  }

  size_t let_back_in() {
    const size_t first = world.history.connections().size();
    for (const Connection* connection : lost) players.reconnect(*connection);
    run_for(2s);
    const auto& all = world.history.connections();
    return std::count_if(all.begin() + static_cast<ptrdiff_t>(first), all.end(),
                         [](const Connection& one) { return one.established.has_value(); });
  }

  // The host reboots and lapses, while its clients go on trying.
  void outlast_host() {
    EXPECT_GT(lost.size(), 3U);
    host.power_off();
    host.power_on();
    for (int tries = 0; tries < 4; ++tries) {
      run_for(45s);
      EXPECT_EQ(let_back_in(), 0U);
    }
    EXPECT_TRUE(has_only_lapsed());
  }
  bool has_only_lapsed() const {
    const std::vector<Retirement>& retired = world.etcd.latest().retired;
    return retired.size() == 1 && retired.front().has_lapsed;
  }
  size_t tcp_newcomers_turned_away() {
    world.plan.traffic.udp = 0;
    const size_t turned_away = newcomers_turned_away();
    world.plan.traffic.udp = 1;
    return turned_away;
  }
  // The rebuild began at most 13 s ago.
  void expect_a_vigil() {
    EXPECT_EQ(tcp_newcomers_turned_away(), 0U);
    EXPECT_GT(newcomers_refused(), 0U);
    run_for(130s);
    EXPECT_EQ(let_back_in(), 0U) << "a second server";
    run_for(26s);
    EXPECT_EQ(newcomers_turned_away(), 0U);
    EXPECT_EQ(let_back_in(), 0U) << "a second server";
    run_for(170s);
    EXPECT_TRUE(world.etcd.latest().retired.empty());
    EXPECT_EQ(let_back_in(), lost.size());
  }
  void lose_all_memory() {
    for (Process& process : fleet.forwarders) process.power_off();
    for (Process& process : fleet.hosts) {
      process.crash();
      process.restart();
    }
    for (Process& process : fleet.forwarders) process.power_on();
    run_for(13s);
  }

  Process& host = *hosts_of(0).front();
  std::vector<const Connection*> lost;
};

TEST(UdpTimeout, ARebootedHostsTuplesOpenOnceNoPacketOfTheOldFlowsCanCome) {
  for (const bool stated : {true, false}) {
    FixedPorts stage(stated ? std::optional(kUdpClientTimeout) : std::nullopt);
    ASSERT_GT(stage.lost.size(), 3U);
    stage.host.power_off();
    stage.host.power_on();
    stage.run_for(kUdpClientTimeout + kClientLinger);
    EXPECT_EQ(stage.let_back_in(), 0U);
    stage.run_for(10s);
    EXPECT_EQ(stage.let_back_in(), stated ? stage.lost.size() : 0U);
  }
}

TEST(UdpTimeout, TuplesThatHaveOpenedStayOpenThoughEveryForwarderCrashes) {
  FixedPorts stage;
  ASSERT_GT(stage.lost.size(), 3U);
  stage.host.power_off();
  stage.host.power_on();
  stage.run_for(kUdpClientTimeout + kClientLinger + 12s);
  stage.kill_every_forwarder(100ms);
  stage.run_for(5s);
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
}

// A try on such a tuple may be the old flow's. The deposits that have the host's votes come late, or
// are gone.
TEST(Ledgers, KeepALapsedHostsTuplesClosedWhileTheirClientsSend) {
  for (const bool agents_restart : {false, true}) {
    SCOPED_TRACE(agents_restart);
    FixedPorts stage(std::nullopt);
    stage.outlast_host();
    for (Process& host : stage.fleet.hosts) {
      agents_restart ? host.crash() : host.pause();
      if (agents_restart) host.restart();
    }
    stage.kill_every_forwarder(100ms);
    stage.run_for(3s);
    for (Process& host : stage.fleet.hosts) {
      if (!agents_restart) host.resume();
    }
    stage.run_for(5s);
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.run_for(170s);
    EXPECT_EQ(stage.let_back_in(), stage.lost.size());
  }
}

// A host lapses while its clients send. Then every agent and forwarder crashes, and each site's second
// forwarder stays away, so its sibling has its seats with neither a deposit nor its ledger.
struct LateLedgers : FixedPorts {
  explicit LateLedgers(bool agents_restart = true) : FixedPorts(std::nullopt, /*forwarders=*/2) {
    outlast_host();
    for (Process& process : fleet.forwarders) process.crash();
    for (Process& process : fleet.hosts) {
      if (agents_restart) process.crash();
      if (agents_restart) process.restart();
    }
    bring_back(0);
  }

  void bring_back(size_t number) {
    for (SiteId site = 0; site < 3; ++site) forwarder(site, number).restart();
    run_for(3s);
  }
  void crash(size_t number) {
    for (SiteId site = 0; site < 3; ++site) forwarder(site, number).crash();
  }
};

TEST(Ledgers, KeepALapsedHostsTuplesClosedThoughAgentsRestartAndSiblingsComeFirst) {
  LateLedgers stage;
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.bring_back(1);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.run_for(15s);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.run_for(170s);
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
}

// A holder in between has voted on TCP, and has set its own ledger aside. So no ledger speaks for the seat.
TEST(Ledgers, ThatAnEarlyVoterHasOutdatedLeaveTheTuplesClosed) {
  for (const size_t first_back : {0, 1}) {
    LateLedgers stage;
    stage.crash(0);
    stage.bring_back(first_back);
    stage.bring_back(1 - first_back);
    stage.expect_a_vigil();
  }
}

TEST(Ledgers, ThatNeverComeBackHoldUpOnlyUdpAndOnlyForAVigil) { LateLedgers().expect_a_vigil(); }

TEST(Ledgers, HoldUpNobodyOnceTheyAreAllBack) {
  Stage stage(FixedPorts::plan_of(std::nullopt, /*forwarders=*/2));
  stage.world.plan.traffic.udp = 1;
  const auto start = [&](size_t number) {
    for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, number).restart();
    stage.run_for(3s);
  };
  for (Process& process : stage.fleet.forwarders) process.crash();
  for (Process& process : stage.fleet.hosts) {
    process.crash();
    process.restart();
  }
  start(0);
  for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, 0).crash();
  start(1);
  start(0);
  const size_t refused = stage.newcomers_refused();
  stage.run_for(10s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_EQ(refused, 0U) << "newcomers were refused";
}

TEST(Ledgers, AreNotAwaitedWithoutADeadHost) {
  Stage stage(FixedPorts::plan_of(std::nullopt, /*forwarders=*/2));
  for (Process& process : stage.fleet.hosts) stage.restart(process);
  for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, 1).crash();
  stage.run_for(3s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Ledgers, AreNotAwaitedUnlessAnAgentHasRestarted) {
  EXPECT_EQ(LateLedgers(/*agents_restart=*/false).newcomers_turned_away(), 0U);
  FixedPorts with_no_deposits(std::nullopt, /*forwarders=*/2);
  for (SiteId site = 0; site < 3; ++site) with_no_deposits.forwarder(site, 1).power_off();
  with_no_deposits.run_for(3s);
  EXPECT_EQ(with_no_deposits.newcomers_turned_away(), 0U);
}

TEST(ALapsedHost, KeepsItsTuplesClosedThoughAgentsRestartAndLedgersAreLate) {
  LateLedgers stage;
  stage.run_for(12s);
  stage.bring_back(1);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(ALapsedHost, KeepsItsTuplesClosedThoughEveryNodeLosesItsMemoryAndOpensThemAfterAPause) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.lose_all_memory();
  stage.run_for(130s);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.lose_all_memory();
  stage.expect_a_vigil();
  stage.lose_all_memory();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The stewards run on, and their wait ends while the clients pause.
TEST(ALapsedHost, IsNotForgottenWhileARebuildListens) {
  Plan plan = FixedPorts::plan_of(std::nullopt, /*forwarders=*/1);
  plan.ledgers = false;
  FixedPorts stage(plan);
  stage.host.power_off();
  stage.host.power_on();
  stage.run_for(120s);
  EXPECT_EQ(stage.let_back_in(), 0U);
  for (Process& process : stage.fleet.hosts) process.crash();
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).crash();
  for (Process& process : stage.fleet.hosts) process.restart();
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).restart();
  stage.run_for(25s);
  stage.restart(stage.forwarder(0, 0));
  stage.run_for(100s);
  EXPECT_TRUE(stage.has_only_lapsed());
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
}

TEST(ALapsedHost, HasAVigilThatOutlastsTheOtherHomesRestarts) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.lose_all_memory();
  for (int restarts = 0; restarts < 3; ++restarts) {
    stage.run_for(40s);
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
    stage.restart(stage.forwarder(2, 0));
  }
  stage.run_for(16s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
}

TEST(ALapsedHost, HoldsUpNoRebuildForAServiceWithATimeout) {
  Plan plan = FixedPorts::plan_of(kUdpClientTimeout, /*forwarders=*/1);
  Service endless = plan.settings.services.front();
  endless.name = "endless";
  endless.ports = {{1, 1}};
  endless.udp_timeout.reset();
  plan.settings.services.push_back(endless);
  FixedPorts stage(plan);
  stage.host.power_off();
  stage.host.power_on();
  stage.run_for(5s);
  stage.lose_all_memory();
  stage.run_for(100s);
  stage.restart(stage.forwarder(1, 0));
  stage.restart(stage.forwarder(2, 0));
  stage.run_for(60s);
  ASSERT_TRUE(stage.has_only_lapsed());
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(ALapsedHost, OpensEachTupleWhoseClientHasPausedAndCostsNoWrite) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  const Revision before = stage.world.etcd.latest().revision;
  const std::vector paused(stage.lost.begin() + 1, stage.lost.end());
  stage.lost.resize(1);
  for (int tries = 0; tries < 3; ++tries) {
    stage.run_for(100s);
    EXPECT_EQ(stage.let_back_in(), 0U);
  }
  EXPECT_EQ(stage.world.etcd.latest().revision, before);
  stage.lost = paused;
  EXPECT_EQ(stage.let_back_in(), paused.size());
}

TEST(ALapsedHost, KeepsNoOtherHostFromBeingForgotten) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.players.close_all();
  stage.hosts_of(1).front()->power_off();
  stage.hosts_of(1).front()->power_on();
  for (int tries = 0; tries < 4; ++tries) {
    stage.run_for(45s);
    EXPECT_EQ(stage.let_back_in(), 0U);
  }
  EXPECT_TRUE(stage.has_only_lapsed());
}

// The ledgers of 0.4.0 may have the tuples of a host that its etcd had no room to name.
TEST(ALapsedHost, AnswersForTheLedgersVotesOfAHostThatWasForgottenTooSoon) {
  FixedPorts stage(std::nullopt);
  Process& named = *stage.hosts_of(1).front();
  const std::array ids{stage.host.node().id, named.node().id};
  named.power_off();
  named.power_on();
  stage.host.power_off();
  stage.host.power_on();
  stage.run_for(5s);
  for (Process& process : stage.fleet.forwarders) process.crash();
  for (Process& process : stage.fleet.hosts) stage.restart(process);
  stage.world.etcd.request(0, ForgetHost{ids[0]});
  stage.world.etcd.request(0, ForgetHost{ids[1], /*only_lapses=*/true});
  stage.run_for(1s);
  for (Process& process : stage.fleet.forwarders) process.restart();
  for (int tries = 0; tries < 3; ++tries) {
    stage.run_for(100s);
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  }
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// One forwarder is away from before a host's death until that is forgotten, and comes back beside a dark
// site.
struct OldLedger : FixedPorts {
  explicit OldLedger(bool is_kept) : FixedPorts(std::nullopt) {
    EXPECT_GT(lost.size(), 3U);
    is_kept ? forwarder(1, 0).crash() : forwarder(1, 0).power_off();
    run_for(5s);
    host.power_off();
    host.power_on();
  }

  // No tuple lapses while its client may be at a silent site.
  void let_its_tuples_lapse() {
    world.etcd.remove_forwarders(1);
    run_for(180s);
  }

  size_t served_after_its_return() {
    forwarder(1, 0).restart();
    darken(2);
    run_for(10s);
    EXPECT_EQ(newcomers_turned_away(), 0U);
    return let_back_in();
  }
};

TEST(Ledgers, CloseNoTupleThatHadLapsed) {
  for (const bool is_kept : {false, true}) {
    OldLedger stage(is_kept);
    stage.let_its_tuples_lapse();
    EXPECT_EQ(stage.served_after_its_return(), stage.lost.size()) << is_kept;
  }
}

TEST(Ledgers, ThatAreOldOpenNoTupleWhoseClientStillSends) {
  OldLedger stage(/*is_kept=*/true);
  for (int tries = 0; tries < 4; ++tries) {
    stage.run_for(45s);
    EXPECT_EQ(stage.let_back_in(), 0U);
  }
  EXPECT_EQ(stage.served_after_its_return(), 0U) << "a second server";
  stage.restart(stage.forwarder(0, 0));
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
}

// The ledger does not show whether their clients have gone on sending, but the host has been forgotten.
TEST(Ledgers, CloseNoTupleThatHadLapsedThoughTheOtherHomeRestartsToo) {
  OldLedger stage(/*is_kept=*/true);
  stage.let_its_tuples_lapse();
  stage.forwarder(0, 0).crash();
  stage.forwarder(0, 0).restart();
  EXPECT_EQ(stage.served_after_its_return(), stage.lost.size());
}

// Until it is retired, it may only be cut off.
TEST(UdpTimeout, ADarkHostsTuplesWaitForItsRetirement) {
  FixedPorts stage;
  stage.host.power_off();
  stage.run_for(120s);
  EXPECT_EQ(stage.let_back_in(), 0U);
  stage.run_for(36s);
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
}

TEST(UdpTimeout, AnAgentThatIsStartedLateEndsNoFlowOfAnotherHost) {
  FixedPorts stage;
  stage.host.crash();
  stage.run_for(158s);
  ASSERT_EQ(stage.let_back_in(), stage.lost.size());
  const ptrdiff_t reset = stage.reset();
  stage.host.restart();
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), reset);
}

}  // namespace
}  // namespace ff::lab::sim
