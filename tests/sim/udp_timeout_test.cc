// When a dead host's UDP tuples open again, if the service states its clients' time-out.
#include "tests/known_issue.h"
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
      : Stage(plan_of(timeout, forwarders)) {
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

  // The host reboots and is forgotten, while its clients go on trying. If other clients have `filled` etcd's
  // list of closed tuples, only the nodes have a record of these.
  void forget_host(bool filled) {
    EXPECT_GT(lost.size(), 3U);
    host.power_off();
    host.power_on();
    for (int tries = 0; tries < 4; ++tries) {
      run_for(45s);
      EXPECT_EQ(let_back_in(), 0U);
    }
    EXPECT_TRUE(world.etcd.latest().retired.empty());
    if (filled) crowd_out();
    EXPECT_EQ(listed(), filled ? 0U : lost.size());
  }
  void crowd_out() {
    EditClosedTuples edit;
    for (const Connection* connection : lost) edit.removed.push_back(connection->flow);
    ClosedTuple other = world.etcd.latest().closed->tuples.at(0);
    other.flow.service.port = 1;
    for (; edit.added.size() < kMostClosedTuples; ++other.flow.client.port) edit.added.push_back(other);
    world.etcd.request(0, edit);
    run_for(100ms);
  }
  size_t listed() {
    return std::ranges::count_if(lost, [&](const Connection* connection) {
      return std::ranges::count(world.etcd.latest().closed->tuples, connection->flow, &ClosedTuple::flow) > 0;
    });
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

// A try on such a tuple may be the old flow's. The host is forgotten, so no rebuild waits for it, and the
// deposits that have its votes come late, or are gone.
TEST(Ledgers, KeepAForgottenHostsTuplesClosedWhileTheirClientsSend) {
  for (const bool agents_restart : {false, true}) {
    SCOPED_TRACE(agents_restart);
    FixedPorts stage(std::nullopt);
    stage.forget_host(/*filled=*/true);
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

// A host is forgotten while its clients send. Then every agent and forwarder crashes, and each site's second
// forwarder stays away, so its sibling has its seats with neither a deposit nor its ledger.
struct LateLedgers : FixedPorts {
  explicit LateLedgers(bool agents_restart = true, bool list_is_full = true)
      : FixedPorts(std::nullopt, /*forwarders=*/2) {
    forget_host(list_is_full);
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
  void expect_only_the_lost_to_be_refused() {
    EXPECT_EQ(newcomers_turned_away(), 0U);
    run_for(15s);
    EXPECT_EQ(let_back_in(), 0U) << "a second server";
    run_for(170s);
    EXPECT_EQ(let_back_in(), lost.size());
  }
};

TEST(Ledgers, KeepAForgottenHostsTuplesClosedThoughAgentsRestartAndSiblingsComeFirst) {
  LateLedgers stage;
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.bring_back(1);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.run_for(15s);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  stage.run_for(170s);
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
}

// The seats come back to the ledger that has the only record. Its holder must wait for the one in between.
TEST(Ledgers, KeepAForgottenHostsTuplesClosedThoughTheirOwnHolderVotesEarly) {
  LateLedgers stage;
  stage.crash(0);
  stage.bring_back(1);
  stage.bring_back(0);
  stage.expect_only_the_lost_to_be_refused();
}

TEST(Ledgers, KeepAForgottenHostsTuplesClosedThoughAWaitingSiblingRestarts) {
  LateLedgers stage;
  stage.crash(0);
  stage.bring_back(0);
  stage.bring_back(1);
  stage.expect_only_the_lost_to_be_refused();
}

TEST(Ledgers, ThatNeverComeBackHoldUpOnlyUdpAndForSeconds) {
  LateLedgers stage;
  stage.world.plan.traffic.udp = 0;
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.world.plan.traffic.udp = 1;
  EXPECT_GT(stage.newcomers_refused(), 0U);
  stage.run_for(6s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// A holder that waits votes on TCP, so its ledger cannot stand in for the seat.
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

// An agent answers for an empty shard by a shorter way.
TEST(Ledgers, AreAwaitedThoughTheRestartedAgentsHoldNothing) {
  Stage stage(FixedPorts::plan_of(std::nullopt, /*forwarders=*/2));
  for (Process& process : stage.fleet.hosts) stage.restart(process);
  for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, 1).crash();
  stage.run_for(3s);
  EXPECT_GT(stage.newcomers_refused(), 0U);
  stage.run_for(8s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Ledgers, AreNotAwaitedUnlessAnAgentHasRestarted) {
  EXPECT_EQ(LateLedgers(/*agents_restart=*/false).newcomers_turned_away(), 0U);
  FixedPorts with_no_deposits(std::nullopt, /*forwarders=*/2);
  for (SiteId site = 0; site < 3; ++site) with_no_deposits.forwarder(site, 1).power_off();
  with_no_deposits.run_for(3s);
  EXPECT_EQ(with_no_deposits.newcomers_turned_away(), 0U);
}

TEST(ListedTuples, StayClosedThoughAgentsRestartAndLedgersAreLate) {
  LateLedgers stage(/*agents_restart=*/true, /*list_is_full=*/false);
  stage.run_for(12s);
  stage.bring_back(1);
  EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
}

TEST(ListedTuples, StayClosedThoughEveryNodeLosesItsMemoryAndOpenAfterAPause) {
  FixedPorts stage(std::nullopt);
  stage.forget_host(/*filled=*/false);
  for (int loss = 0; loss < 2; ++loss) {
    stage.lose_all_memory();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.run_for(130s);
    EXPECT_EQ(stage.let_back_in(), 0U) << "a second server";
  }
  stage.run_for(170s);
  EXPECT_EQ(stage.listed(), 0U);
  stage.lose_all_memory();
  EXPECT_EQ(stage.let_back_in(), stage.lost.size());
}

TEST(ListedTuples, AreWrittenOnlyWhenTheyChange) {
  FixedPorts stage(std::nullopt);
  stage.forget_host(/*filled=*/false);
  const Revision before = stage.world.etcd.latest().revision;
  for (int tries = 0; tries < 3; ++tries) {
    stage.run_for(100s);
    EXPECT_EQ(stage.let_back_in(), 0U);
  }
  EXPECT_EQ(stage.world.etcd.latest().revision, before);
}

TEST(ListedTuples, TakeTheRoomThatOthersLeave) {
  FixedPorts stage(std::nullopt);
  stage.forget_host(/*filled=*/true);
  stage.run_for(100s);
  EXPECT_EQ(stage.let_back_in(), 0U);
  EXPECT_EQ(stage.listed(), 0U);
  stage.run_for(75s);
  EXPECT_EQ(stage.listed(), stage.lost.size());
  EXPECT_EQ(stage.world.etcd.latest().closed->tuples.size(), stage.lost.size());
}

// Nothing tells a late machine from one that is lost for good.
TEST(KnownIssueLateLedgers, KeepATupleClosedThatEtcdsListHasNoRoomFor) {
  LateLedgers stage;
  stage.run_for(12s);
  stage.bring_back(1);
  const size_t served = stage.let_back_in();
  expect_known_issue("a second server", [&] { EXPECT_EQ(served, 0U) << "a second server"; });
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
    stage.run_for(180s);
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

// The ledger does not show whether their clients have gone on sending, and no home that runs was there.
TEST(KnownIssueOldLedgers, CloseNoTupleThatHadLapsedThoughTheOtherHomeRestartsToo) {
  OldLedger stage(/*is_kept=*/true);
  stage.run_for(180s);
  stage.forwarder(0, 0).crash();
  stage.forwarder(0, 0).restart();
  const size_t served = stage.served_after_its_return();
  expect_known_issue("refused", [&] { EXPECT_EQ(served, stage.lost.size()) << "refused"; });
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
