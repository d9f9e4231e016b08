// Who may register in a fabric, and act for it: the keys, the version and the services that etcd records.
#include <fmt/format.h>

#include "control/config/key_file.h"
#include "control/registry/services_file.h"
#include "tests/control/registry_fixture.h"
#include "wire/channel.h"

namespace ff::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class AdmissionTest : public WithEtcd {
 protected:
  etcd::Entry stored(const std::string& key) const { return run(etcd::Txn().read(key)).find(key); }
  FabricRecord record() const { return decode_fabric(stored(keys_.fabric())); }

  // Takes the step, and has `node` reload.
  Keys rotate(Node& node, RotationStep step) {
    rotate_key_file(folder / "fabric.key", step);
    const Keys keys = forwarder().settings.keys;
    node->set_keys(keys);
    EXPECT_TRUE(eventually([&] { return record().keys.back() == names_of(keys); }));
    return keys;
  }
  Keys rotate_whole(Node& node) {
    rotate(node, RotationStep::kAdd);
    rotate(node, RotationStep::kPromote);
    return rotate(node, RotationStep::kDrop);
  }
  void confirm(Node& node, const Keys& keys) {
    node->confirm_keys(keys);
    EXPECT_TRUE(eventually([&] { return record().keys == std::vector(1, names_of(keys)); }));
  }
  static std::string with_service(const std::string& file, const std::string& name) {
    return fmt::format(
        "{}[[service]]\nname = '{}'\naddresses = ['198.51.100.1']\nprotocols = ['tcp']\nports = [22]\n", file,
        name);
  }

  const KeySpace keys_{forwarder()};
};

// etcd has what nodes of 0.3.0 wrote.
class UpgradeTest : public AdmissionTest {
 protected:
  UpgradeTest() {
    FabricRecord old = fabric_of(forwarder());
    old.wire_version = 0;
    run(etcd::Txn().put(keys_.fabric(), encode(old)));
  }

  NodeId register_old(const std::string& key) const {
    return static_cast<NodeId>(run(etcd::Txn().put(key, encode(Registration{forwarder().node}))).revision);
  }
  // Once it has rewritten its registration.
  void restart_upgraded(const std::string& name, NodeId id) const {
    const Node host(agent(0, name), id);
    EXPECT_TRUE(eventually(
        [&] { return decode_registration(stored(keys_.host(0, name)), 0).wire_version == kWireVersion; }));
  }
};

TEST_F(AdmissionTest, EachStepOfARotationAdmitsItsNeighboursAndNoOthers) {
  Node running(forwarder());
  running.join();
  std::vector<Config> hosts{agent()};
  for (const RotationStep step : {RotationStep::kAdd, RotationStep::kPromote, RotationStep::kDrop}) {
    confirm(running, rotate(running, step));
    Node(hosts.back()).join();
    hosts.push_back(agent());
    Node(hosts.back()).join();
    for (const Config& old : std::span(hosts).first(hosts.size() - 2))
      EXPECT_THAT(Node(old).refusal(), HasSubstr("Copy the file from another node"));
  }
}

TEST_F(AdmissionTest, ANodeThatRotatesAloneBarsNobody) {
  const Config other = forwarder(1);
  Node alone(forwarder());
  rotate_whole(alone.join());
  Node(other).join();
}

TEST_F(AdmissionTest, AForwarderThatMissedARotationChangesNothing) {
  const Config old = forwarder(1);
  Node stale(old);
  Node running(forwarder());
  const NodeId host = Node(agent()).id();
  ASSERT_TRUE(stale.reaches(host));
  confirm(running, rotate_whole(running.join()));
  ASSERT_TRUE(stale.complains("Copy the file from another node"));

  const auto seen = stale.now();
  const EtcdRevision before = run(etcd::Txn().read("any")).revision;
  stale->confirm_keys(old.settings.keys);
  stale->change(Reseat{1, *seen->sites[1].forwarders, seen->revision});
  stale->change(RetireHost{host});
  std::this_thread::sleep_for(2 * kChangeLasts);
  EXPECT_EQ(run(etcd::Txn().read("any")).revision, before);

  running->change(RetireHost{host});
  EXPECT_TRUE(running.sees([](const Membership& m) { return hosts_of(m).empty(); }));
}

TEST_F(AdmissionTest, AKeyThatWasRotatedWithAllNodesStoppedTakesTheOperatorsWord) {
  const Config old = forwarder();
  Node(old).join();
  for (const RotationStep step : {RotationStep::kAdd, RotationStep::kPromote, RotationStep::kDrop})
    rotate_key_file(folder / "fabric.key", step);
  EXPECT_THAT(Node(forwarder()).refusal(), HasSubstr("etcd record-key"));
  Operator(forwarder()).record_keys();
  Node(forwarder()).join();
  EXPECT_THAT(Node(old).refusal(), HasSubstr("has the keys"));
}

TEST_F(UpgradeTest, EarlierReleasesAreRemovedAndBarredOnceMostHostsAreUpgraded) {
  const auto format = [&] { return nlohmann::json::parse(stored(keys_.fabric()).value)["format"]; };
  register_old(keys_.forwarder(1, 0));
  register_old(keys_.forwarder(2, 0));
  Node upgraded(forwarder());
  upgraded.join();
  const NodeId host = register_old(keys_.host(0, "h0"));
  Node(agent(0, "canary")).join();
  EXPECT_FALSE(Store(forwarder(), 60s).confirm_keys(names_of(forwarder().settings.keys)));
  upgraded->confirm_keys(forwarder().settings.keys);
  EXPECT_EQ(format(), kEtcdFormat);
  EXPECT_TRUE(stored(keys_.forwarder(1, 0)).exists());

  const Node restarted(agent(), host);
  EXPECT_TRUE(upgraded.sees([](const Membership& m) { return m.sites[1].forwarders->empty(); }));
  EXPECT_GT(format(), kSkippingFormat);
  EXPECT_EQ(upgraded.now()->sites[0].forwarders->size(), 1);
}

TEST_F(UpgradeTest, AForwarderRegistersOnlyOnceMostHostsAreUpgraded) {
  const NodeId first = register_old(keys_.host(0, "h0"));
  const NodeId second = register_old(keys_.host(0, "h1"));
  restart_upgraded("h0", first);
  Node early(forwarder());
  ASSERT_TRUE(eventually([&] { return early->view().membership || !early->view().trouble.empty(); }));
  ASSERT_FALSE(stored(keys_.forwarder(0, 0)).exists());
  EXPECT_THAT(early->view().trouble, HasSubstr("only 1 of 2 hosts"));

  restart_upgraded("h1", second);
  early.join();
}

TEST_F(UpgradeTest, NoBlockIsConfirmedBeforeItHasEnded) {
  Operator operations(forwarder(), 60s);
  EXPECT_THROW(add_blocks(operations, {Prefix::parse("10.0.0.0/8").value()}, {}), Refused);
}

TEST_F(UpgradeTest, RetiringAnAbsentHostLetsTheForwardersIn) {
  register_old(keys_.host(0, "absent"));
  restart_upgraded("h0", register_old(keys_.host(0, "h0")));
  Node waiting(forwarder());
  EXPECT_TRUE(waiting.complains("backend retire"));
  Operator(forwarder()).retire_host(forwarder().sites[0], "absent");
  waiting.join();
}

TEST_F(UpgradeTest, TheFirstUpgradedAgentRemovesAForwarderThatWasNotStopped) {
  register_old(keys_.forwarder(2, 1));
  register_old(keys_.host(0, "h1"));
  restart_upgraded("h0", register_old(keys_.host(0, "h0")));
  EXPECT_FALSE(stored(keys_.forwarder(2, 1)).exists());
}

TEST_F(UpgradeTest, NeitherACanaryNorANewHostRemovesAForwarder) {
  register_old(keys_.forwarder(1, 0));
  Node(agent(0, "new")).join();
  register_old(keys_.forwarder(2, 0));
  restart_upgraded("canary", register_old(keys_.host(0, "canary")));
  EXPECT_TRUE(stored(keys_.forwarder(1, 0)).exists());
  EXPECT_TRUE(stored(keys_.forwarder(2, 0)).exists());
}

// Without one, it would reset its players if the forwarders took over 90 s to start.
TEST_F(AdmissionTest, AnUpgradedHostGetsItsLeaseBeforeAnyForwarderIsUpgraded) {
  Store store(agent(), 60s);
  const NodeId host = Node(agent()).id();
  FabricRecord earlier = store.enter_fabric("unused").fabric;
  for (const int version : {0, 4}) {
    earlier.wire_version = version;
    run(etcd::Txn().put(keys_.fabric(), encode(earlier)));
    EXPECT_EQ(store.set_lease(keys_.host(0, "h0"), host, /*held=*/true), version == 4);
  }
}

TEST_F(AdmissionTest, AFabricOfALaterReleaseRefusesThisOne) {
  FabricRecord later = fabric_of(forwarder());
  later.wire_version = kWireVersion + 1;
  run(etcd::Txn().put(keys_.fabric(), encode(later)));
  EXPECT_THAT(Node(forwarder()).refusal(), HasSubstr("upgrade it"));
}

TEST_F(AdmissionTest, AnAgentWithAStrayServiceIsRefusedAndRecordsNothing) {
  Node(forwarder()).join();
  const std::string file =
      replaced(agent_file(cluster.urls()), "[node]", with_service("", "beta") + "[node]");
  const auto named = [](const std::string& text, const std::string& backend) {
    return replaced(text, backend, backend + "\nservice = 'game'");
  };
  EXPECT_THAT(Node(parse(named(named(file, "\"b0\""), "\"b1\""))).refusal(), HasSubstr("no such service"));
  EXPECT_THAT(record().services, ElementsAre("game"));
}

TEST_F(AdmissionTest, ANewServiceCanBeCorrectedAndLeftOutUntilAHostHasIt) {
  const auto update = [&](const std::string& name) {
    return Operator(parse(with_service(forwarder_file(cluster.urls()), name))).update_services();
  };
  Node(forwarder()).join();
  Node(parse(with_service(forwarder_file(cluster.urls()), "caht"))).join();
  EXPECT_THAT(update("chat"), ElementsAre("caht", "chat"));
  EXPECT_THAT(Operator(agent()).update_services(), ElementsAre());
  Node(forwarder()).join();
  EXPECT_THAT(Operator(forwarder()).update_services(), ElementsAre("chat"));
  EXPECT_THAT(record().services, ElementsAre("game"));

  Operator(parse(with_service(forwarder_file(cluster.urls()), "chat")))
      .update_services(/*may_revive_tokens=*/true);
  const std::string host = replaced(replaced(agent_file(cluster.urls()), "\"b0\"", "'b0'\nservice = 'game'"),
                                    "\"b1\"", "'b1'\nservice = 'chat'");
  Node(parse(with_service(host, "chat"))).join();
  EXPECT_THAT(Node(forwarder()).refusal(), HasSubstr("also has the service \"chat\""));
  EXPECT_THROW(update("talk"), Refused);
  EXPECT_THROW(Operator(forwarder()).update_services(), Refused);
  EXPECT_THAT(record().services, ElementsAre("game", "chat"));
}

TEST_F(AdmissionTest, ARemovedServiceIsNotAddedBackByAForwarderWithAnOldFile) {
  const Config old = parse(with_service(forwarder_file(cluster.urls()), "chat"));
  Node(old).join();
  ASSERT_THAT(Operator(forwarder()).update_services(), ElementsAre("chat"));
  EXPECT_THAT(Node(old).refusal(), HasSubstr("service update"));
  EXPECT_THAT(record().services, ElementsAre("game"));

  EXPECT_THAT([&] { Operator(old).update_services(); },
              testing::ThrowsMessage<Refused>(HasSubstr("its tokens")));
  EXPECT_THAT(Operator(old).update_services(/*may_revive_tokens=*/true), ElementsAre("chat"));
  Node(old).join();
  EXPECT_THAT(record().removed_services, ElementsAre());
}

TEST_F(AdmissionTest, AForwarderStillAddsAnotherServiceAfterARemoval) {
  Node(parse(with_service(forwarder_file(cluster.urls()), "chat"))).join();
  Operator(forwarder()).update_services();
  Node(parse(with_service(forwarder_file(cluster.urls()), "talk"))).join();
  EXPECT_THAT(record().services, ElementsAre("game", "talk"));
}

TEST_F(AdmissionTest, AKeptTableUnderARenamedServiceTakesNoPlayersAndFollowsEtcd) {
  const NodeId id = Node(agent()).id();
  Node again(parse(replaced(agent_file(cluster.urls()), "game", "chat")), id);
  EXPECT_TRUE(again.reaches(Node(forwarder()).id()));
  EXPECT_TRUE(again->view().misfit);
}

TEST_F(AdmissionTest, AKeptTableUnderAMistypedAddressKeepsItsOwnAndIsClosedThoughEtcdIsDown) {
  const NodeId id = Node(agent()).id();
  cluster.crash(0);
  EXPECT_FALSE(Node(agent(), id)->view().misfit);
  const Config mistyped = parse(replaced(agent_file(cluster.urls()), "198.51.100.1", "198.51.100.11"));
  EXPECT_THAT(with_accepted_addresses(mistyped).settings.services.at(0).addresses,
              testing::IsSupersetOf(agent().settings.services.at(0).addresses));
  Node again(mistyped, id);
  EXPECT_TRUE(again->view().misfit);

  cluster.start(0);
  Operator(mistyped, 60s).update_services();
  EXPECT_TRUE(eventually([&] { return !again->view().misfit && has_accepted_services(mistyped); }));
}

}  // namespace
}  // namespace ff::test
