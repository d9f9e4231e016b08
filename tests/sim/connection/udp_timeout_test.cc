// When a dead host's UDP tuples open again: after the service's time-out, or else a flow's idle time.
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
    reboot_host();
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
  // A rebuild has no record of the host's flows. Its stewards began at most 13 s ago, and know only that the
  // host has lapsed.
  void expect_it_to_be_waited_out() {
    const Time began = world.now();
    EXPECT_EQ(tcp_newcomers_turned_away(), 0U);
    EXPECT_GT(newcomers_refused(), 0U);
    expect_to_open(began + kUdpIdle - kRetirementWait);
    EXPECT_TRUE(world.etcd.latest().retired.empty());
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }
  // Not before the flows have ended, and to clients that keep trying.
  void expect_to_open(std::optional<Time> by = std::nullopt) {
    const Time ended = stopped_at + kUdpIdle;
    EXPECT_EQ(let_back_in(), 0U) << "a second server";
    run_for(ended - 3s - world.now());
    EXPECT_EQ(let_back_in(), 0U) << "a second server";
    run_for(by.value_or(ended) + 2s - world.now());
    EXPECT_EQ(let_back_in(), lost.size());
  }
  void reboot_host() {
    host.power_off();
    host.power_on();
    stopped_at = world.now();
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
  Time stopped_at;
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

TEST(UdpTimeout, WithNoneTheyOpenJustAFlowsIdleTimeAfterTheHostIsKnownToHaveStopped) {
  FixedPorts stage(std::nullopt);
  stage.reboot_host();
  ASSERT_TRUE(stage.world.timeline.run_until([&] { return !stage.world.etcd.latest().retired.empty(); }, 2s));
  const Time known_at = stage.world.now();
  stage.run_for(100s);
  for (Process& process : stage.fleet.forwarders) static_cast<ForwarderProcess&>(process).hand_over();
  stage.run_for(known_at + kUdpIdle - 2200ms - stage.world.now());
  EXPECT_EQ(stage.let_back_in(), 0U);
  stage.run_for(400ms);
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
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
TEST(Ledgers, KeepALapsedHostsTuplesClosedUntilTheirFlowsHaveEnded) {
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
    const Time restarted_by = stage.world.now();
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.expect_to_open(restarted_by + kUdpIdle - kRetirementWait);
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
  const Time restarted_by = stage.world.now();
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.bring_back(1);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.run_for(15s);
  stage.expect_to_open(restarted_by + kUdpIdle - kRetirementWait);
}

// A holder in between has voted on TCP, and has set its own ledger aside. So no ledger speaks for the seat.
TEST(Ledgers, ThatAnEarlyVoterHasOutdatedLeaveTheTuplesClosed) {
  for (const size_t first_back : {0, 1}) {
    LateLedgers stage;
    stage.crash(0);
    stage.bring_back(first_back);
    stage.bring_back(1 - first_back);
    stage.expect_it_to_be_waited_out();
  }
}

TEST(Ledgers, ThatNeverComeBackHoldUpOnlyUdpAndOnlyUntilItsFlowsHaveEnded) {
  LateLedgers().expect_it_to_be_waited_out();
}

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

TEST(ALapsedHost, KeepsItsTuplesClosedThoughEveryNodeLosesItsMemory) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.lose_all_memory();
  stage.run_for(60s);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.lose_all_memory();
  stage.expect_it_to_be_waited_out();
  stage.lose_all_memory();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The stewards hand their wait on.
TEST(ALapsedHost, IsForgottenOnTimeWhileARebuildWaitsForIt) {
  Plan plan = FixedPorts::plan_of(std::nullopt, /*forwarders=*/1);
  plan.ledgers = false;
  FixedPorts stage(plan);
  stage.reboot_host();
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
  stage.expect_to_open();
}

TEST(ALapsedHost, HoldsUpARebuildNoLongerForTheOtherHomesRestarts) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.lose_all_memory();
  const Time restarted_by = stage.world.now();
  for (int restarts = 0; restarts < 3; ++restarts) {
    stage.run_for(20s);
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
    stage.restart(stage.forwarder(2, 0));
  }
  stage.expect_to_open(restarted_by - 12s + kUdpIdle - kRetirementWait);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(ALapsedHost, HoldsUpNoRebuildForAServiceWithATimeout) {
  Plan plan = FixedPorts::plan_of(kUdpClientTimeout, /*forwarders=*/1);
  Service untimed = plan.settings.services.front();
  untimed.name = "untimed";
  untimed.ports = {{1, 1}};
  untimed.udp_timeout.reset();
  plan.settings.services.push_back(untimed);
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

TEST(ALapsedHost, CostsOneMoreWrite) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  const auto before = static_cast<uint32_t>(stage.world.etcd.latest().revision);
  stage.expect_to_open();
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
  EXPECT_EQ(stage.world.etcd.latest().revision, Revision{before + 1});
}

TEST(ALapsedHost, HasAWaitOfItsOwn) {
  FixedPorts stage(std::nullopt);
  stage.outlast_host();
  stage.players.close_all();
  const NodeId second = stage.hosts_of(1).front()->node().id;
  stage.hosts_of(1).front()->power_off();
  stage.hosts_of(1).front()->power_on();
  stage.expect_to_open();
  ASSERT_EQ(stage.world.etcd.latest().retired.size(), 1U);
  EXPECT_EQ(stage.world.etcd.latest().retired.front().host, second);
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

  void let_its_tuples_lapse() { run_for(kUdpIdle + 5s); }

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

TEST(Ledgers, ThatAreOldOpenNoTupleWhoseFlowHasNotEnded) {
  OldLedger stage(/*is_kept=*/true);
  for (int tries = 0; tries < 4; ++tries) {
    stage.run_for(45s);
    EXPECT_EQ(stage.let_back_in(), 0U);
  }
  EXPECT_EQ(stage.served_after_its_return(), 0U) << "a second server";
  stage.restart(stage.forwarder(0, 0));
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
}

// The ledger does not show that their flows have ended, but the host has been forgotten.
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
