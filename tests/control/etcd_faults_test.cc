// Nodes while etcd's members die, freeze, lag, compact and lose their disks.
#include <fmt/format.h>

#include <csignal>

#include "control/block_list.h"
#include "control/claim_book.h"
#include "control/config/key_file.h"
#include "control/etcd/member_revisions.h"
#include "control/operate/etcd_files.h"
#include "control/registry/identity_file.h"
#include "control/registry/rebuild.h"
#include "control/services/apply.h"
#include "io/clock.h"
#include "tests/control/registry_fixture.h"
#include "tests/control/slow_link.h"

namespace ff::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using OneMemberTest = WithEtcd;

class ThreeMembersTest : public WithEtcd {
 protected:
  ThreeMembersTest() : WithEtcd(3) {}
};

TEST_F(ThreeMembersTest, AWatchLeavesAMemberThatFreezes) {
  run(etcd::Txn().read("ready"));
  Node watcher(forwarder());
  watcher.join();
  cluster.freeze(0);
  Node host(agent());
  ASSERT_TRUE(watcher.reaches(host.id()));
  EXPECT_THAT(hosts_of(*watcher.now()), ElementsAre(host.id()));
}

TEST_F(ThreeMembersTest, TheLossOfAnyMemberRetiresNobody) {
  Node watcher(forwarder());
  std::vector<NodeId> hosts;
  for (size_t member = 0; member < 3; ++member) {
    cluster.crash(member);
    hosts.push_back(Node(agent(0, fmt::format("h{}", member))).id());
    ASSERT_TRUE(watcher.reaches(hosts.back()));
    cluster.start(member);
  }
  EXPECT_EQ(hosts_of(*watcher.now()), hosts);
  EXPECT_TRUE(watcher.now()->retired.empty());
  EXPECT_TRUE(std::ranges::is_sorted(watcher.history(), {}, [](const auto& one) { return one->revision; }));
}

TEST_F(ThreeMembersTest, ANodeSaysWhenEtcdHasNoLeaderAndRecovers) {
  Node watcher(forwarder());
  watcher.join();
  cluster.crash(1);
  cluster.crash(2);
  EXPECT_TRUE(eventually([&] { return !watcher->view().trouble.empty(); }));
  cluster.start(1);
  EXPECT_TRUE(watcher.reaches(Node(agent()).id()));
  EXPECT_TRUE(eventually([&] { return watcher->view().trouble.empty(); }));
}

TEST_F(ThreeMembersTest, AForwarderGetsAGlimpseFromAMemberWithNoLeader) {
  Node watcher(forwarder());
  const NodeId host = Node(agent()).id();
  ASSERT_TRUE(watcher.reaches(host));
  // The other two may have done all that while this one was still starting.
  etcd::Client({{cluster.urls()[0]}}, 60s).run(etcd::Txn().read("ready"));
  cluster.crash(1);
  cluster.crash(2);
  ASSERT_TRUE(eventually([&] { return !watcher->view().trouble.empty(); }));
  Node starting(forwarder(1));
  std::shared_ptr<const Membership> early;
  ASSERT_TRUE(eventually([&] { return (early = starting->take_early_membership()) != nullptr; }));
  EXPECT_THAT(hosts_of(*early), ElementsAre(host));
  EXPECT_EQ(starting->view().membership, nullptr);
}

TEST_F(OneMemberTest, AKeptTableDoesNotWaitForEtcd) {
  const NodeId id = Node(agent()).id();
  cluster.crash(0);
  Node again(agent(), id);
  EXPECT_EQ(again->view().id, id);
  EXPECT_FALSE(again->retire(100ms));
  cluster.start(0);
  EXPECT_TRUE(again.sees([](const Membership& m) { return hosts_of(m).empty(); }));
}

// Every request is repeated several times before its first answer comes.
TEST_F(OneMemberTest, ANodeBehindALaggingLinkRegistersOnce) {
  Node watcher(forwarder());
  watcher.join();
  const SlowLink link(cluster.address(0), 1500ms);
  Node host(parse(agent_file({link.url(), link.url()})));
  host.join();
  const NodeId later = Node(forwarder(1)).id();
  EXPECT_TRUE(host.reaches(later));
  ASSERT_TRUE(watcher.reaches(later));
  EXPECT_THAT(hosts_of(*watcher.now()), ElementsAre(host.id()));
  EXPECT_TRUE(watcher.now()->retired.empty());
}

TEST_F(OneMemberTest, ADeletionThatWasCompactedAwayIsNotMissed) {
  Node(forwarder(1)).join();
  const Config config = forwarder();
  std::shared_ptr<const Membership> seen;
  std::stop_source stop;
  Store store(config, 60s);
  Follower follower(
      config, store.enter_fabric("unused").fabric, Revision::kNone,
      [&](std::shared_ptr<const Membership> membership, const Mirror& /*mirror*/) {
        // Between the first read and the watch that follows it.
        if (!seen) {
          Operator(config, 60s).remove_forwarder("s1", 0);
          compact(config.etcd, run(etcd::Txn().read("any")).revision);
        }
        seen = std::move(membership);
        if (seen->sites[1].forwarders->empty()) stop.request_stop();
      },
      stop.get_token());
  follower.client().set_patience(60s);
  const std::jthread following([&] { follower.run(); });
  EXPECT_TRUE(eventually([&] { return stop.stop_requested(); }));
  stop.request_stop();
}

TEST_F(OneMemberTest, ANodeTakesNothingFromAnEtcdThatBeganAgain) {
  Node watcher(forwarder());
  const auto before = watcher.now();
  cluster.crash(0);
  cluster.wipe(0);
  cluster.start(0);
  // With another key, or the watcher would bar these nodes.
  write_key_file(folder / "fabric.key", generate_keys());
  run(etcd::Txn().put("/flowfabric/fabric", encode(fabric_of(agent()))));
  while (registered_at(Node(agent()).id()) <= before->revision) {
  }
  EXPECT_TRUE(
      eventually([&] { return watcher->view().trouble.find("lost its history") != std::string::npos; }));
  EXPECT_EQ(watcher.now()->revision, before->revision);
  watcher->change(Reseat{0, *before->sites[0].forwarders, before->revision});
  EXPECT_FALSE(watcher->retire(500ms));
  EXPECT_TRUE(run(etcd::Txn().read_under("/flowfabric/common/seating/")).entries.empty());
}

// It reads once, and is then cut off from etcd until it is asked to check.
class AbsentNode {
 public:
  explicit AbsentNode(Config config)
      : config_(std::move(config)),
        follower_(config_, Store(config_, 60s).enter_fabric("unused").fabric, Revision::kNone,
                  [this](const std::shared_ptr<const Membership>& membership, const Mirror& /*mirror*/) {
                    seen_ = membership->revision;
                    throw etcd::Unavailable("cut off");
                  },
                  {}) {
    follower_.client().set_patience(60s);
    EXPECT_THROW(come_back(), etcd::Unavailable);
  }

  // Throws etcd::Unavailable if it has followed etcd again.
  void come_back() { follower_.run(); }
  Revision seen() const { return seen_; }

 private:
  Config config_;
  Revision seen_ = Revision::kNone;
  Follower follower_;
};

class RestoredTest : public WithEtcd {
 protected:
  RestoredTest() {
    Node(forwarder(1)).join();
    take_snapshot();
  }

  void take_snapshot() {
    cluster.crash(0);
    std::filesystem::remove_all(folder / "snapshot");
    std::filesystem::copy(cluster.disk(0), folder / "snapshot", std::filesystem::copy_options::recursive);
    cluster.start(0);
  }

  void restore() {
    cluster.crash(0);
    cluster.wipe(0);
    std::filesystem::copy(folder / "snapshot", cluster.disk(0), std::filesystem::copy_options::recursive);
    cluster.start(0);
  }
  void pass_and_compact(Revision revision) {
    pass(revision);
    compact(forwarder().etcd, run(etcd::Txn().put("/another/user", "")).revision);
  }
  void pass(Revision revision) {
    while (run(etcd::Txn().put("/another/user", "")).revision <= static_cast<EtcdRevision>(revision)) {
    }
  }
};

TEST_F(RestoredTest, NoNodeUsesItEvenOnceItsRevisionHasCaughtUp) {
  Node watcher(forwarder());
  ASSERT_TRUE(watcher.reaches(Node(agent()).id()));
  const Revision before = watcher.now()->revision;
  restore();
  ASSERT_TRUE(watcher.complains("lost its history"));
  EXPECT_TRUE(eventually(
      [&] { return decode_fabric(run(etcd::Txn().read("/flowfabric/fabric")).entries.at(0)).history_lost; }));
  pass(before);
  EXPECT_THAT(Node(agent()).refusal(), HasSubstr("restored from a snapshot"));
  EXPECT_FALSE(watcher->retire(2500ms));
  EXPECT_EQ(watcher.now()->revision, before);
}

TEST_F(RestoredTest, ANodeNoticesThoughTheRevisionCaughtUpBeforeItLooked) {
  Node(agent()).join();
  AbsentNode watcher(forwarder());
  restore();
  pass(watcher.seen());
  EXPECT_THROW(watcher.come_back(), HistoryLost);
}

bool is_marked(const std::string& url) {
  const etcd::Entry entry =
      etcd::Client({{url}}, 60s).run(etcd::Txn().read("/flowfabric/fabric")).find("/flowfabric/fabric");
  return entry.exists() && decode_fabric(entry).history_lost;
}

TEST_F(RestoredTest, NodesMissAHostThoughTheRevisionWasRaisedAndCompacted) {
  Node(agent()).join();
  AbsentNode watcher(forwarder());
  AbsentNode host(agent());
  restore();
  pass_and_compact(watcher.seen());
  EXPECT_THROW(watcher.come_back(), WentBack);
  EXPECT_THROW(host.come_back(), WentBack);
}

TEST_F(RestoredTest, NodesNoticeAnOlderValueThoughTheRevisionWasRaisedAndCompacted) {
  Node(forwarder(1)).join();
  AbsentNode watcher(forwarder());
  AbsentNode host(agent());
  restore();
  pass_and_compact(watcher.seen());
  EXPECT_THROW(watcher.come_back(), WentBack);
  EXPECT_THROW(host.come_back(), WentBack);
}

// Each is the only write that the snapshot lacks, or follows a claim that it has.
class LostWriteTest : public RestoredTest {
 protected:
  static constexpr std::array<ServicePort, 1> kPorts{{{0, 7000}}};

  LostWriteTest() { take_snapshot(); }

  void expect_noticed() {
    const Revision lost = as_revision(etcd::number_of(run(etcd::Txn().read("any")).revision));
    AbsentNode watcher(forwarder());
    restore();
    pass_and_compact(lost);
    EXPECT_THROW(watcher.come_back(), WentBack);
  }

  Store store_{agent(), 60s};
  const ClaimRecord host_{Node(agent()).id(), store_.keys().host(0, "h0")};
};

TEST_F(RestoredTest, ALostDrainIsNoticedThoughTheRevisionWasRaisedAndCompacted) {
  Operator(forwarder(), 60s).set_site_draining("s1", true);
  AbsentNode watcher(forwarder());
  restore();
  pass_and_compact(watcher.seen());
  EXPECT_THROW(watcher.come_back(), WentBack);
}

TEST_F(LostWriteTest, TheFirstApplyIsNoticed) {
  apply_services(forwarder(), read_service_file(forwarder_file(cluster.urls()), "file"), {.force = true});
  expect_noticed();
}

TEST_F(LostWriteTest, TheFirstBlockIsNoticed) {
  Operator operations(forwarder(), 60s);
  add_blocks(operations, {Prefix::parse("10.0.0.0/8").value()}, {});
  expect_noticed();
}

TEST_F(LostWriteTest, AChangeOfTheFabricsRecordIsNoticed) {
  const std::string key = store_.keys().fabric();
  FabricRecord fabric = decode_fabric(run(etcd::Txn().read(key)).find(key));
  fabric.keys.push_back({"another", fabric.keys.front().front()});
  run(etcd::Txn().put(key, encode(fabric)));
  expect_noticed();
}

TEST_F(LostWriteTest, ABlockThatWasRemovedInACompactedPastIsNotMissed) {
  const Prefix network = Prefix::parse("10.0.0.0/8").value();
  Operator operations(forwarder(), 60s);
  add_blocks(operations, {network}, {});
  AbsentNode watcher(forwarder());
  AbsentNode host(agent());
  remove_blocks(operations, network, "");
  pass_and_compact(Revision::kNone);
  EXPECT_THROW(watcher.come_back(), etcd::Unavailable);
  EXPECT_THROW(host.come_back(), etcd::Unavailable);
}

TEST_F(LostWriteTest, AWeightIsNoticed) {
  Operator(forwarder(), 60s).set_backend_weight("s0", "h0", std::nullopt, 5);
  expect_noticed();
}

TEST_F(LostWriteTest, AForwardersFirstRegistrationIsNoticed) {
  Node(forwarder(2)).join();
  expect_noticed();
}

TEST_F(LostWriteTest, AForwardersRemovalIsNoticed) {
  Operator(forwarder(), 60s).remove_forwarder("s1", 0);
  expect_noticed();
}

TEST_F(LostWriteTest, AClaimIsNoticed) {
  store_.claim_ports(host_, std::array<ServicePort, 1>{{{0, 7001}}});
  take_snapshot();
  store_.claim_ports(host_, kPorts);
  expect_noticed();
}

TEST_F(LostWriteTest, AReleaseIsNoticed) {
  store_.claim_ports(host_, kPorts);
  take_snapshot();
  store_.release_ports(host_, kPorts);
  expect_noticed();
}

// No node that has outlived the restore can mark etcd.
class RestartedAgentTest : public LostWriteTest {
 protected:
  enum class Since : uint8_t { kNothing, kOtherWrites, kCompaction };

  Overrides run_agent() { return Node(agent(), host_.host).join()->view().overrides; }

  void expect_kept(const std::function<void()>& change) {
    for (const Since since : {Since::kNothing, Since::kOtherWrites, Since::kCompaction}) {
      SCOPED_TRACE(static_cast<int>(since));
      const Overrides before = run_agent();
      change();
      const Overrides after = run_agent();
      ASSERT_NE(before, after);
      const Revision lost = as_revision(etcd::number_of(run(etcd::Txn().read("any")).revision));
      restore();
      if (since == Since::kOtherWrites) pass(lost);
      if (since == Since::kCompaction) pass_and_compact(lost);
      expect_marked_and_kept(after);
      restore();
    }
  }

  void expect_marked_and_kept(const Overrides& overrides) {
    Node again(agent(), host_.host);
    ASSERT_TRUE(eventually([&] { return again->view().membership || is_marked(cluster.urls()[0]); }));
    EXPECT_EQ(again->view().overrides, overrides);
    ASSERT_EQ(again->view().membership, nullptr);
    // So that a restart leaves an operator's `etcd unmark` standing.
    EXPECT_TRUE(eventually([&] { return OverrideFile(agent().agent).writes_in(identity_).empty(); }));
  }

  const uint64_t identity_ = store_.enter_fabric("unused").fabric.identity;
};

TEST_F(RestartedAgentTest, KeepsADrainThatTheSnapshotLacks) {
  expect_kept([&] { Operator(forwarder(), 60s).set_backend_draining("s0", "h0", "b0", true); });
}

TEST_F(RestartedAgentTest, KeepsTheDrainOfItsSitesServers) {
  expect_kept([&] { Operator(forwarder(), 60s).set_servers_draining("s0", true); });
}

TEST_F(RestartedAgentTest, KeepsTheEndOfThatDrain) {
  Operator(forwarder(), 60s).set_servers_draining("s0", true);
  take_snapshot();
  expect_kept([&] { Operator(forwarder(), 60s).set_servers_draining("s0", false); });
}

// Their twin: etcd was not restored, and the drains ended while the agent was away.
TEST_F(RestartedAgentTest, TakesWhatHasChangedInACompactedPast) {
  Operator operations(forwarder(), 60s);
  for (const bool draining : {true, false, true}) {
    operations.set_backend_draining("s0", "h0", "b0", draining);
    operations.set_servers_draining("s0", draining);
    pass_and_compact(Revision::kNone);
    EXPECT_EQ(run_agent().empty(), !draining);
  }
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

// Their twin: the same keys go by the fabric's own doing, while the node is away.
TEST_F(LostWriteTest, NoneIsSuspectedOfWhatEndedInACompactedPast) {
  Operator operations(forwarder(), 60s);
  const auto expect_no_sign = [&](const char* what, const std::function<void()>& change) {
    AbsentNode watcher(forwarder());
    AbsentNode host(agent());
    change();
    pass_and_compact(Revision::kNone);
    EXPECT_THROW(watcher.come_back(), etcd::Unavailable) << what;
    EXPECT_THROW(host.come_back(), etcd::Unavailable) << what;
  };
  operations.set_site_draining("s1", true);
  operations.set_servers_draining("s1", true);
  operations.set_backend_weight("s0", "h0", std::nullopt, 5);
  store_.claim_ports(host_, kPorts);
  expect_no_sign("undrain", [&] { operations.set_site_draining("s1", false); });
  expect_no_sign("undrain of servers", [&] { operations.set_servers_draining("s1", false); });
  expect_no_sign("removal", [&] { operations.remove_forwarder("s1", 0); });
  expect_no_sign("release", [&] { store_.release_ports(host_, kPorts); });
  store_.claim_ports(host_, kPorts);
  expect_no_sign("retirement", [&] { operations.retire_host("s0", "h0"); });
  expect_no_sign("oblivion", [&] { operations.forget_host("s0", "h0", host_.host); });
}

// The twin of those that notice.
TEST_F(OneMemberTest, AHostThatEndedInACompactedPastIsNoSignOfARestore) {
  Store store(agent(), 60s);
  const NodeId id = Node(agent()).id();
  AbsentNode watcher(forwarder());
  AbsentNode host(agent());
  store.retire(store.keys().host(0, "h0"), id, Store::Leaving::kForGood);
  run(etcd::Txn().erase(store.keys().retired(id)));
  compact(forwarder().etcd, run(etcd::Txn().put("/another/user", "")).revision);
  EXPECT_THROW(watcher.come_back(), etcd::Unavailable);
  EXPECT_THROW(host.come_back(), etcd::Unavailable);
}

TEST_F(RestoredTest, ASecondRestoreIsMarkedTooButAnOperatorsWordStands) {
  Node watcher(forwarder());
  ASSERT_TRUE(watcher.reaches(Node(agent()).id()));
  for (int restores = 1; restores <= 2; ++restores) {
    restore();
    ASSERT_TRUE(eventually([&] { return is_marked(cluster.urls()[0]); })) << restores;
  }
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(Operator(forwarder()).clear_mark());
  std::this_thread::sleep_for(3s);
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(RestoredTest, AKeptTableFromThisEtcdShowsIt) {
  const NodeId id = Node(agent()).id();
  restore();
  Node again(agent(), id);
  EXPECT_TRUE(again.complains("lost its history"));
  EXPECT_TRUE(eventually([&] { return is_marked(cluster.urls()[0]); }));
}

TEST_F(RestoredTest, AForwarderThatHasHeardOfALaterRevisionDoesNotRegister) {
  const NodeId id = Node(agent()).id();
  cluster.crash(0);
  Node starting(forwarder());
  starting->note_heard(registered_at(id));
  restore();
  EXPECT_TRUE(starting.complains("lost its history"));
  EXPECT_EQ(starting->view().id, NodeId::kNone);
}

TEST_F(RestoredTest, TheNodesThatRegisteredBeforeTheMarkAreDisownedAndNoOthers) {
  Node elder(forwarder());
  ASSERT_TRUE(elder.reaches(Node(agent()).id()));
  // It lives through an outage of etcd, but has no evidence of its own.
  cluster.crash(0);
  ASSERT_TRUE(elder.complains("unavailable"));
  cluster.start(0);
  Node late_forwarder(forwarder(2));
  Node late_host(agent(1));
  late_forwarder.join();
  late_host.join();
  Store store(forwarder(), 60s);
  store.record_lost_history(store.enter_fabric("unused").fabric.identity);
  EXPECT_TRUE(eventually([&] { return late_forwarder->view().disowned && late_host->view().disowned; }));
  EXPECT_TRUE(elder.complains("lost its history"));
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(elder->view().disowned);
}

TEST_F(OneMemberTest, AFalseMarkEndsNoNodeThatHasRunForAWhile) {
  Node host(agent());
  host.join();
  std::this_thread::sleep_for(21s);
  Store store(forwarder(), 60s);
  store.record_lost_history(store.enter_fabric("unused").fabric.identity);
  EXPECT_TRUE(host.complains("lost its history"));
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(host->view().disowned);
}

TEST_F(OneMemberTest, ATablesMarkEndsNoNode) {
  constexpr NodeId kAhead{5000};
  Node watcher(forwarder());
  watcher.join();
  store_identity(agent().agent, kAhead, {Store(forwarder(), 60s).enter_fabric("unused").fabric.identity});
  const Node kept(agent(), kAhead);
  EXPECT_TRUE(watcher.complains("lost its history"));
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(watcher->view().disowned);
}

// No node that could mark it has looked yet, so it gives an id twice. The nonce is what a host must show.
TEST_F(RestoredTest, GivesANewHostNoIdAndNonceThatAreTaken) {
  const auto identity = [](const Config& config) {
    Node host(config);
    const NodeId id = host.id();
    return std::pair(id, host.now()->sites[config.node.site].hosts->at(0).nonce);
  };
  const auto first = identity(agent());
  restore();
  const auto second = identity(agent());
  ASSERT_EQ(first.first, second.first);
  EXPECT_NE(first.second, second.second);
  EXPECT_NE(second.second, 0U);
}

// The restored member is a cluster of its own, at an address that nodes have as their second.
TEST_F(RestoredTest, AWatchThatMovesToItNoticesAndMarksOnlyThatMember) {
  EtcdCluster restored;
  restored.crash(0);
  restored.wipe(0);
  std::filesystem::rename(folder / "snapshot", restored.disk(0));
  restored.start(0);
  const Config config = parse(forwarder_file({cluster.urls()[0], restored.urls()[0]}));
  run(etcd::Txn().read("ready"));
  restored.freeze(0);
  Node watcher(config);
  ASSERT_TRUE(watcher.reaches(Node(agent()).id()));
  kill(restored.processes()[0], SIGCONT);
  cluster.freeze(0);
  EXPECT_TRUE(eventually([&] { return is_marked(restored.urls()[0]); }));
  kill(cluster.processes()[0], SIGCONT);
  EXPECT_TRUE(watcher.complains("lost its history"));
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

// The first endpoint is a cluster of its own with a copy of the fabric, like a member that was restored
// alone.
class StrayMemberTest : public WithEtcd {
 protected:
  StrayMemberTest() : WithEtcd(2) {
    for (const etcd::Entry& entry : run(etcd::Txn().read_under(keys_.all())).entries) {
      const bool is_host = entry.key == self_.host_key;
      Registration host = is_host ? decode_registration(entry, 0) : Registration{};
      etcd::Client({stray_.urls()}, 60s)
          .run(etcd::Txn().put(entry.key, is_host ? encode(host) : entry.value));
    }
    config_.etcd.endpoints.insert(config_.etcd.endpoints.begin(), stray_.urls()[0]);
  }

  // As if its snapshot were from before the cluster was recorded.
  void disguise_stray() {
    etcd::Client({stray_.urls()}, 60s).run(etcd::Txn().erase(keys_.cluster()).erase(keys_.etcd_members()));
  }
  bool is_stored(const std::string& key) const { return run(etcd::Txn().read(key)).find(key).exists(); }

  EtcdCluster stray_;
  Config config_ = agent();
  const KeySpace keys_{config_};
  const ClaimRecord self_{Node(config_).id(), keys_.host(0, "h0")};
};

TEST_F(StrayMemberTest, ACommandTakesEffectAtTheOthers) {
  Operator(config_, 60s).set_backend_draining("s0", "h0", std::nullopt, true);
  EXPECT_TRUE(is_stored(keys_.overrides(0, "h0")));
}

TEST_F(StrayMemberTest, ACommandFailsIfNobodyCanTellWhichIsTheStray) {
  config_.etcd.endpoints.pop_back();
  EXPECT_THROW(Operator(config_, 3s).set_site_draining("s0", true), etcd::Unavailable);
}

TEST_F(StrayMemberTest, ANodeRegistersAtTheOthersAndMarksNobodyWhenItIsRemoved) {
  Config config = agent(1, "h1");
  config.etcd = config_.etcd;
  Node elder(forwarder());
  Node host(config);
  ASSERT_TRUE(elder.reaches(host.id()));
  EXPECT_TRUE(is_stored(keys_.host(1, "h1")));
  stray_.crash(0);
  EXPECT_TRUE(host.reaches(Node(forwarder(2)).id()));
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(StrayMemberTest, ANodeThatHeardOnlyItEndsAndMarksNobody) {
  disguise_stray();
  Config config = agent(1, "h1");
  config.etcd = config_.etcd;
  for (const size_t member : {0, 1}) cluster.crash(member);
  Node host(config);
  host.join();
  for (const size_t member : {0, 1}) cluster.start(member);
  stray_.crash(0);
  EXPECT_TRUE(eventually([&] { return host->view().disowned; }));
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(StrayMemberTest, AnAgentThatKeepsAnIdFromItEndsAndMarksNobody) {
  disguise_stray();
  Config config = agent(1, "h1");
  config.etcd = config_.etcd;
  for (int write = 0; write < 20; ++write)
    etcd::Client({stray_.urls()}, 60s).run(etcd::Txn().put("/other", ""));
  for (const size_t member : {0, 1}) cluster.crash(member);
  const NodeId id = Node(config).id();
  stray_.crash(0);
  for (const size_t member : {0, 1}) cluster.start(member);
  Node again(config, id);
  EXPECT_TRUE(eventually([&] { return again->view().disowned || is_marked(cluster.urls()[0]); }));
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

// The node's only endpoint is a member that is restored alone, and later joins the others again.
// A host's one endpoint has led to the healthy cluster, and now leads to the stray, which passes its checks.
class LoneEndpointTest : public StrayMemberTest {
 protected:
  void SetUp() override {
    etcd::Client stray({stray_.urls()}, 60s);
    const EtcdRevision revision = run(etcd::Txn().read("any")).revision;
    while (stray.run(etcd::Txn().put("/other", "")).revision <= revision) {
    }
    compact({stray_.urls()}, stray.run(etcd::Txn().put("/other", "")).revision);
    Config config = config_;
    config.etcd.endpoints = {link_.url()};
    Node& host = *(host_ = std::make_unique<Node>(config, self_.host));
    host.join();
    link_.lead_to(stray_.address(0));
    stray.run(etcd::Txn().put(keys_.drained_servers(0), encode_mark()));
    ASSERT_TRUE(eventually([&] { return !host->view().overrides.empty(); }));
  }

  SlowLink link_{cluster.address(0), 0s};
  std::unique_ptr<Node> host_;
};

TEST_F(LoneEndpointTest, ANodeMarksNobodyWhenItsMemberIsReplaced) {
  link_.lead_to(cluster.address(0));
  ASSERT_TRUE(host_->complains("lost its history"));
  std::this_thread::sleep_for(2s);
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(LoneEndpointTest, NorIfItWasRestoredAgainBeforeThat) {
  const etcd::Entry fabric = run(etcd::Txn().read(keys_.fabric())).find(keys_.fabric());
  link_.lead_to(free_endpoint());
  stray_.crash(0);
  stray_.wipe(0);
  stray_.start(0);
  etcd::Client({stray_.urls()}, 60s).run(etcd::Txn().put(fabric.key, fabric.value));
  link_.lead_to(stray_.address(0));
  ASSERT_TRUE(eventually([&] { return is_marked(stray_.urls()[0]); }));
  std::this_thread::sleep_for(2s);
  link_.lead_to(cluster.address(0));
  std::this_thread::sleep_for(4s);
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(StrayMemberTest, RegistersNoNodeThatHearsNoOther) {
  Config config = agent(1, "h1");
  config.etcd = config_.etcd;
  for (const size_t member : {0, 1}) cluster.crash(member);
  const Time began = clock_now();
  Node host(config);
  ASSERT_TRUE(eventually([&] { return host->view().membership || clock_now() > began + 30s; }));
  EXPECT_EQ(host->view().membership, nullptr);
  for (const size_t member : {0, 1}) cluster.start(member);
  host.join();
  EXPECT_TRUE(is_stored(keys_.host(1, "h1")));
}

TEST_F(StrayMemberTest, MakesNoNodeThatHasKnownNoOtherMarkItsReplacement) {
  etcd::Client stray({stray_.urls()}, 60s);
  stray.run(etcd::Txn().erase(keys_.etcd_members()));  // Or the node would not register there.
  for (int write = 0; write < 20; ++write) stray.run(etcd::Txn().put("/other", ""));
  SlowLink link(stray_.address(0), 0s);
  Config config = agent(1, "h1");
  config.etcd.endpoints = {link.url()};
  Node host(config);
  host.join();
  link.lead_to(cluster.address(0));
  ASSERT_TRUE(host.complains("lost its history"));
  ASSERT_TRUE(eventually([&] { return is_marked(cluster.urls()[0]) || host->view().disowned; }));
  std::this_thread::sleep_for(2s);
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

// Its gate and the forwarders take every change at once.
struct PromptBook {
  PromptBook(const Config& config, NodeId host)
      : book(config, host, [this](const ClaimedPorts& ports) { at_gate = ports.version; }) {}

  std::atomic<uint64_t> at_gate = 0;
  ClaimBook book;
  std::jthread noting{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms))
      book.note({at_gate, {kEveryEtcdRevision, kEveryEtcdRevision}});
  }};
};

bool gets_claim(ClaimBook& book, const Config& config, const std::string& port) {
  std::atomic<unsigned> status = 0;
  return eventually([&] {
    status = 0;
    book.serve(config, {true, "/claim", {{"ports", port}, {"backend", "b0"}}},
               [&](const AdminResponse& response) { status = response.status; });
    return eventually([&] { return status != 0; }) && status == 200;
  });
}

TEST_F(StrayMemberTest, AClaimTakesEffectAtTheOthers) {
  PromptBook prompt(config_, self_.host);
  ASSERT_TRUE(gets_claim(prompt.book, config_, "7000"));
  EXPECT_TRUE(is_stored(keys_.claim({0, 7000})));
}

class ResizedTest : public WithEtcd {
 protected:
  ResizedTest() : WithEtcd(3) {}
};

TEST_F(ResizedTest, ANodeFollowsAClusterThatWasForcedDownToOneMember) {
  Node watcher(forwarder());
  watcher.join();
  cluster.force_down_to_the_first();
  Node host(agent());
  ASSERT_TRUE(host.complains("flowfabric etcd accept"));
  EXPECT_EQ(host->view().id, NodeId::kNone);
  EXPECT_EQ(Operator(forwarder(), 60s).accept_etcd().ids.size(), 1);
  EXPECT_TRUE(watcher.reaches(host.id()));
}

// A node's restart waits for this, and its players are reset after a second. The check would take one more.
TEST_F(OneMemberTest, ARequestStopsAtOnceWhileItsClusterIsBeingChecked) {
  run(etcd::Txn().read("ready"));
  const SlowLink dark(cluster.address(0), 1h);
  for (const bool lists_members : {false, true}) {
    SlowLink near(cluster.address(0), 0s);
    if (!lists_members) near.lose_member_lists(/*closes=*/false);
    std::stop_source stop;
    etcd::Client client({{near.url(), dark.url(), dark.url()}}, 60s, stop.get_token());
    client.check_cluster();
    std::atomic<bool> has_stopped = false;
    const std::jthread asking([&] {
      EXPECT_THROW(client.run(etcd::Txn().read("any")), etcd::Unavailable);
      has_stopped = true;
    });
    std::this_thread::sleep_for(200ms);
    stop.request_stop();
    EXPECT_TRUE(within(600ms, [&] { return has_stopped.load(); })) << lists_members;
  }
}

TEST_F(ResizedTest, AClaimPassesByAMemberThatWasForcedApartSinceTheLast) {
  const Config config = agent();
  PromptBook prompt(config, Node(config).id());
  ASSERT_TRUE(gets_claim(prompt.book, config, "7000"));
  cluster.force_the_first_apart();
  etcd::Client({{cluster.urls()[0]}}, 60s).run(etcd::Txn().read("ready"));
  ASSERT_TRUE(gets_claim(prompt.book, config, "7001"));
  const std::string key = KeySpace(config).claim({0, 7001});
  EXPECT_TRUE(etcd::Client({{cluster.urls()[1]}}, 60s).run(etcd::Txn().read(key)).find(key).exists());
}

// It keeps the cluster's id, and so looks like a cluster that was forced down to one member.
TEST_F(ResizedTest, AMemberThatWasForcedApartRegistersNoNodeThatHearsNoOther) {
  Node(forwarder()).join();
  cluster.force_the_first_apart();
  for (const size_t member : {1, 2}) cluster.freeze(member);
  Node host(agent());
  Node with_one_endpoint(parse(forwarder_file({cluster.urls()[0]}, 1)));
  for (Node* node : {&host, &with_one_endpoint}) {
    EXPECT_TRUE(node->complains("flowfabric etcd accept"));
    EXPECT_EQ((*node)->view().id, NodeId::kNone);
  }
  for (const size_t member : {1, 2}) kill(cluster.processes()[member], SIGCONT);
  host.join();
  const std::string key = KeySpace(agent()).host(0, "h0");
  EXPECT_TRUE(etcd::Client({{cluster.urls()[1]}}, 60s).run(etcd::Txn().read(key)).find(key).exists());
}

TEST_F(ResizedTest, AMemberThatWasForcedApartConfirmsNothingUntilItIsAccepted) {
  Config config = agent();
  const ClaimRecord host{Node(config).id(), KeySpace(config).host(0, "h0")};
  const std::array<ServicePort, 1> ports{{{0, 7000}}};
  config.etcd.endpoints.resize(1);
  etcd::Client(config.etcd, 60s).run(etcd::Txn().put("/another/user", ""));
  cluster.force_the_first_apart();
  Store store(config, 60s);
  const auto needs_acceptance = testing::ThrowsMessage<etcd::Unavailable>(HasSubstr("etcd accept"));
  EXPECT_THAT([&] { Operator(config, 60s).set_site_draining("s0", true); }, needs_acceptance);
  EXPECT_THAT([&] { store.claim_ports(host, ports); }, needs_acceptance);
  EXPECT_THAT([&] { store.release_ports(host, ports); }, needs_acceptance);
  EXPECT_THAT([&] { store.set_lease(host.host_key, host.host, true); }, needs_acceptance);
  Operator(config, 60s).accept_etcd();
  EXPECT_NE(store.claim_ports(host, ports), EtcdRevision::kNone);
}

TEST_F(ResizedTest, MembersThatLeaveOneAtATimeNeedNoAcceptance) {
  Node watcher(forwarder());
  watcher.join();
  const std::string key = KeySpace(agent()).etcd_members();
  for (const size_t member : {2, 1}) {
    cluster.remove(member);
    ASSERT_TRUE(eventually(
        [&] { return decode_etcd_members(run(etcd::Txn().read(key)).find(key)).ids.size() == member; }));
  }
  EXPECT_TRUE(watcher.reaches(Node(agent()).id()));
}

// It keeps the cluster's id, so only its list shows that it is alone. It is the first to answer.
TEST_F(ResizedTest, ACommandPassesByAMemberThatWasForcedApartAndDoesNotListItsPeers) {
  Config config = agent();
  Node(config).join();
  cluster.force_the_first_apart();
  for (const std::string& url : cluster.urls()) etcd::Client({{url}}, 60s).run(etcd::Txn().read("ready"));
  const std::string key = KeySpace(config).overrides(0, "h0");
  for (const std::string_view way : {"lost", "closed", "put off"}) {
    SlowLink link(cluster.address(0), 0s);
    way == "put off" ? link.put_off_member_lists() : link.lose_member_lists(way == "closed");
    config.etcd.endpoints[0] = link.url();
    Operator(config, 60s).set_backend_draining("s0", "h0", std::nullopt, true);
    etcd::Client others({{cluster.urls()[1]}}, 60s);
    EXPECT_TRUE(others.run(etcd::Txn().read(key)).find(key).exists()) << way;
    others.run(etcd::Txn().erase(key));
  }
}

TEST_F(ResizedTest, AMemberThatLacksTheForcedOnesWritesIsFound) {
  etcd::Client first({{cluster.urls()[0]}}, 60s);
  first.run(etcd::Txn().put("/another/user", ""));
  // Its database gets the write within 100 ms, but its log never says that the write was committed.
  std::this_thread::sleep_for(2s);
  for (size_t member = cluster.urls().size(); member-- > 0;) cluster.crash(member);
  cluster.start(0, {"--force-new-cluster"});
  first.run(etcd::Txn().read("ready"));
  cluster.add_the_second();
  const EtcdRevision second =
      etcd::Client({{cluster.urls()[1]}}, 60s).run(etcd::Txn().read("ready")).revision;
  // An election meanwhile would have completed the log.
  const bool lacks_it = second < first.run(etcd::Txn().read("ready")).revision;
  EXPECT_TRUE(eventually([&] {
    return etcd::members_behind({cluster.urls()}) == std::vector(lacks_it ? 1 : 0, cluster.urls()[1]);
  }));
}

TEST_F(ThreeMembersTest, AMemberThatWasForcedApartLacksLaterWrites) {
  run(etcd::Txn().read("ready"));
  cluster.force_the_first_apart();
  etcd::Client({{cluster.urls()[1]}}, 60s).run(etcd::Txn().put("/another/user", ""));
  EXPECT_TRUE(
      eventually([&] { return etcd::members_behind({cluster.urls()}) == std::vector{cluster.urls()[0]}; }));
}

// Two copies of one member, with one cluster's id. Each has a write that the other lacks, and then both have
// the same last write at the same revision.
class DivergedTest : public RestoredTest {
 protected:
  DivergedTest() {
    other_.crash(0);
    other_.wipe(0);
    std::filesystem::copy(folder / "snapshot", other_.disk(0), std::filesystem::copy_options::recursive);
    other_.start(0);
    for (const auto& [url, key] :
         {std::pair{cluster.urls()[0], "/flowfabric/drain/s1"}, {other_.urls()[0], "/another/user"}}) {
      etcd::Client client({{url}}, 60s);
      client.run(etcd::Txn().put(key, encode(Drains{.site = true})));
      client.run(etcd::Txn().put("/flowfabric/drain/s2", encode(Drains{})));
    }
  }
  std::vector<std::string> both() const { return {cluster.urls()[0], other_.urls()[0]}; }

  EtcdCluster other_;
};

TEST_F(DivergedTest, StatusFindsThem) {
  EXPECT_TRUE(eventually([&] { return etcd::members_behind({both()}) == other_.urls(); }));
}

TEST_F(DivergedTest, AForwarderThatMovesNoticesTheLostWrite) {
  other_.crash(0);
  AbsentNode watcher(parse(forwarder_file(both())));
  cluster.crash(0);
  other_.start(0);
  EXPECT_THROW(watcher.come_back(), WentBack);
}

TEST_F(ThreeMembersTest, NoMemberOfABusyClusterIsTakenToLackWrites) {
  run(etcd::Txn().read("ready"));
  const std::jthread writer([&](const std::stop_token& stop) {
    etcd::Client client({cluster.urls()}, 60s);
    while (!stop.stop_requested()) client.run(etcd::Txn().put("/another/user", ""));
  });
  for (int look = 0; look < 30; ++look) EXPECT_THAT(etcd::members_behind({cluster.urls()}), ElementsAre());
}

TEST_F(ResizedTest, ANodeThatJoinedOneMemberOutlivesTheLossOfTheGrownCluster) {
  cluster.force_down_to_the_first();
  Node host(agent());
  host.join();
  cluster.add_the_second();
  run(etcd::Txn().put("/another/user", ""));
  cluster.crash(0);
  cluster.start(0);
  ASSERT_TRUE(host.reaches(Node(forwarder()).id()));
  for (const size_t member : {0, 1}) cluster.crash(member);
  for (const size_t member : {0, 1, 2}) cluster.wipe(member);
  for (const size_t member : {0, 1, 2}) cluster.start(member);
  EXPECT_TRUE(eventually([&] { return is_marked(cluster.urls()[0]); }));
  EXPECT_FALSE(host->view().disowned);
}

TEST_F(OneMemberTest, ATableFromAnotherEtcdMarksNothing) {
  constexpr NodeId kForeign{5000};
  Node watcher(forwarder());
  watcher.join();
  for (const bool names_its_etcd : {false, true}) {
    if (names_its_etcd) store_identity(agent().agent, kForeign, {1});
    Node stranger(agent(), kForeign);
    EXPECT_TRUE(stranger.complains("lost its history"));
    EXPECT_FALSE(stranger->retire(1s));
    EXPECT_FALSE(is_marked(cluster.urls()[0]));
  }
  EXPECT_TRUE(watcher.reaches(Node(agent()).id()));
}

TEST_F(OneMemberTest, NodesComeBackOnceAFalseMarkIsCleared) {
  Node watcher(forwarder());
  Node host(agent());
  ASSERT_TRUE(watcher.reaches(host.id()));
  FabricRecord marked = Store(forwarder(), 60s).enter_fabric("unused").fabric;
  marked.history_lost = true;
  run(etcd::Txn().put("/flowfabric/fabric", encode(marked)));
  EXPECT_TRUE(watcher.complains("etcd unmark"));
  EXPECT_TRUE(host.complains("etcd unmark"));
  EXPECT_FALSE(watcher->retire(100ms));
  EXPECT_TRUE(Operator(forwarder()).clear_mark());
  EXPECT_FALSE(Operator(forwarder()).clear_mark());
  const NodeId later = Node(forwarder(1)).id();
  EXPECT_TRUE(watcher.reaches(later));
  EXPECT_TRUE(host.reaches(later));
}

TEST_F(OneMemberTest, AMarkedEtcdConfirmsNoClaimOrRelease) {
  Store store(agent(), 60s);
  const ClaimRecord host{Node(agent()).id(), store.keys().host(0, "h0")};
  const std::array<ServicePort, 1> ports{{{0, 7000}}};
  store.claim_ports(host, ports);
  store.record_lost_history(store.enter_fabric("unused").fabric.identity);
  EXPECT_THROW(store.claim_ports(host, ports), etcd::Unavailable);
  EXPECT_THROW(store.release_ports(host, ports), etcd::Unavailable);
}

class EmptiedTest : public WithEtcd {
 protected:
  void empty() {
    cluster.crash(0);
    cluster.wipe(0);
    cluster.start(0);
  }
};

TEST_F(EmptiedTest, ARunningNodeBarsASecondFabricWithItsKey) {
  Node watcher(forwarder());
  watcher.join();
  for (const bool has_begun_again : {false, true}) {
    empty();
    if (has_begun_again) run(etcd::Txn().put("/flowfabric/fabric", encode(fabric_of(forwarder()))));
    EXPECT_TRUE(eventually([&] { return is_marked(cluster.urls()[0]); }));
    EXPECT_THAT(Node(forwarder(1)).refusal(), HasSubstr("emptied"));
  }
}

TEST_F(EmptiedTest, ANodeThatFoundedAFabricGivesWayToARebuild) {
  const CopyReport copy = Node(forwarder()).join()->copy(/*with_entries=*/true);
  empty();
  Node founder(agent());
  founder.join();
  const std::jthread unknown_to_any_quorum([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) founder->note_new();
  });
  rebuild_etcd(forwarder(), copy, [](uint64_t /*writes*/) {});
  EXPECT_TRUE(eventually([&] { return founder->view().disowned || is_marked(cluster.urls()[0]); }));
  EXPECT_FALSE(is_marked(cluster.urls()[0]));
}

TEST_F(EmptiedTest, NoNodeThatKnowsOfTheFabricFoundsAnother) {
  const NodeId id = Node(agent()).id();
  cluster.crash(0);
  Node kept(agent(), id);
  Node starting(forwarder());
  starting->note_heard(registered_at(id));
  empty();
  EXPECT_TRUE(kept.complains("no longer in it"));
  EXPECT_TRUE(starting.complains("no longer in it"));
  EXPECT_TRUE(run(etcd::Txn().read_under("/flowfabric/")).entries.empty());
}

// The reasons come long before the 16 s after which a first try is given up.
TEST(EtcdTroubleTest, ANodeSaysAtOnceWhyItCannotUseEtcd) {
  const Scratch folder;
  const EtcdCluster no_gateway(1, {"--enable-grpc-gateway=false"});
  const EtcdCluster full(1, {"--quota-backend-bytes=1"});
  const EtcdCluster frozen;
  ASSERT_NO_THROW(etcd::Client({frozen.urls()}, 60s).run(etcd::Txn().read("ready")));
  frozen.freeze(0);
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"http://" + free_endpoint().to_string()}, "connect"},
      {no_gateway.urls(), "enable-grpc-gateway: true"},
      {full.urls(), "NOSPACE"},
      {frozen.urls(), "no answer"}};
  for (const auto& [urls, reason] : cases) {
    const auto start = std::chrono::steady_clock::now();
    EXPECT_TRUE(Node(parse_config(agent_file(urls), folder / "n.toml")).complains(reason)) << reason;
    EXPECT_LT(std::chrono::steady_clock::now() - start, 12s) << reason;
  }
}

TEST_F(OneMemberTest, AReseatThatWaitedOutAnOutageIsDropped) {
  Node watcher(forwarder());
  const auto before = watcher.now();
  const Reseat change{0, *before->sites[0].forwarders, before->revision};
  cluster.crash(0);
  ASSERT_TRUE(eventually([&] {
    watcher->change(change);
    return !watcher->view().trouble.empty();
  }));
  std::this_thread::sleep_for(200ms);
  watcher->change(change);
  std::this_thread::sleep_for(1100ms);
  cluster.start(0);
  const NodeId marker = Node(forwarder(0, 1)).id();
  ASSERT_TRUE(watcher.reaches(marker));
  std::this_thread::sleep_for(1s);
  const auto after = watcher.now();
  EXPECT_TRUE(after->sites[0].seating->forwarders.empty());
  EXPECT_TRUE(eventually([&] {
    watcher->change(Reseat{0, *after->sites[0].forwarders, after->revision});
    return watcher.now()->sites[0].seating->forwarders.size() == 2;
  }));
}

EtcdCluster secure_cluster(const Scratch& folder) {
  write_files(etcd_files(folder / "", {"https://" + free_endpoint().to_string()}));
  const auto flag = [&](const char* name, const char* file) {
    return fmt::format("--{}={}", name, (folder / "etcd0" / file).string());
  };
  return EtcdCluster(1, {flag("cert-file", "etcd.pem"), flag("key-file", "etcd-key.pem"),
                         flag("trusted-ca-file", "etcd-ca.pem"), "--client-cert-auth"});
}

TEST(EtcdTlsTest, OnlyANodeWithACertificateGetsIn) {
  const Scratch folder;
  const EtcdCluster cluster = secure_cluster(folder);
  // The node's certificate is then a renewed one, of the same authority.
  write_files(etcd_files(folder / "", {}));
  const auto with = [&](const std::string& lines) {
    return parse_config(replaced(forwarder_file(cluster.urls()), "[etcd]", "[etcd]\n" + lines),
                        folder / "n.toml");
  };
  const std::string own = "cert_file = 'node.pem'\nkey_file = 'node-key.pem'\n";
  const std::string authority = "ca_file = 'etcd-ca.pem'\n";
  Node first(with(own + authority));
  first.join();
  EXPECT_TRUE(first.reaches(Node(with(own + authority)).id()));
  EXPECT_THROW(Operator(with(authority), 1s).read_fabric(), etcd::Unavailable);
  EXPECT_THAT([&] { Operator(with(own), 3s).read_fabric(); },
              testing::ThrowsMessage<etcd::Unavailable>(HasSubstr("certificate")));
}

TEST(EtcdTlsTest, ARunningClientTakesANewAuthority) {
  const Scratch folder;
  EtcdCluster cluster = secure_cluster(folder);
  etcd::Client client({.endpoints = cluster.urls(),
                       .ca_file = folder / "etcd-ca.pem",
                       .cert_file = folder / "node.pem",
                       .key_file = folder / "node-key.pem"},
                      20s);
  client.run(etcd::Txn().read("ready"));
  cluster.crash(0);
  for (const char* file : {"etcd-ca.pem", "etcd-ca-key.pem"}) ASSERT_TRUE(remove(folder / file));
  write_files(etcd_files(folder / "", cluster.urls()));
  cluster.start(0);
  EXPECT_NO_THROW(client.run(etcd::Txn().read("any")));
}

// etcd sends each change in a TLS record of its own, and the follower rests after each snapshot.
TEST(EtcdTlsTest, ChangesThatHavePiledUpMakeFewSnapshots) {
  constexpr size_t kChanges = 1000;
  const Scratch folder;
  const EtcdCluster cluster = secure_cluster(folder);
  const Config config = parse_config(
      replaced(forwarder_file(cluster.urls()), "[etcd]",
               "[etcd]\ncert_file = 'node.pem'\nkey_file = 'node-key.pem'\nca_file = 'etcd-ca.pem'\n"),
      folder / "n.toml");
  Store store(config, 60s);
  const auto write = [&] { return store.client().run(etcd::Txn().put("/flowfabric/other", "")).revision; };
  std::atomic<size_t> snapshots = 0;
  std::atomic<EtcdRevision> seen{};
  std::mutex hold;
  std::stop_source stop;
  Follower follower(
      config, store.enter_fabric("unused").fabric, Revision::kNone,
      [&](const std::shared_ptr<const Membership>& /*membership*/, const Mirror& mirror) {
        ++snapshots;
        const std::lock_guard lock(hold);
        seen = mirror.etcd_revision();
      },
      stop.get_token());
  follower.client().set_patience(60s);
  const std::jthread following([&] { follower.run(); });
  EXPECT_TRUE(eventually([&] { return snapshots == 1; }));
  EtcdRevision last = write();
  EXPECT_TRUE(eventually([&] { return seen == last; }));
  {
    const std::lock_guard lock(hold);
    for (size_t change = 0; change < kChanges; ++change) last = write();
    snapshots = 0;
  }
  EXPECT_TRUE(eventually([&] { return seen == last; }));
  EXPECT_LE(snapshots, 4);
  stop.request_stop();
}

}  // namespace
}  // namespace ff::test
