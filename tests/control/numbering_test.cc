// Claims spend etcd's revisions, and none of the membership's.
#include <fmt/format.h>

#include <fstream>
#include <future>
#include <set>

#include "tests/control/registry_fixture.h"

namespace ff::test {
namespace {

using testing::ElementsAre;

Revision after(Revision revision) { return Revision{static_cast<uint32_t>(revision) + 1}; }

class NumberingTest : public WithEtcd {
 protected:
  void churn() {
    const std::array<ServicePort, 1> ports{{{0, 7000}}};
    for (int turn = 0; turn < 10; ++turn) {
      store.claim_ports(claimant, ports);
      store.release_ports(claimant, ports);
    }
  }

  // etcd goes on from its last compaction, if that is later than every key. Its revision follows that name in
  // the database, in eight bytes with the highest first.
  void leap_past_32_bits() {
    compact(agent().etcd, run(etcd::Txn().read("any")).revision);
    cluster.crash(0);
    std::fstream file(cluster.disk(0) / "member/snap/db", std::ios::in | std::ios::out | std::ios::binary);
    const std::string bytes{std::istreambuf_iterator(file), {}};
    constexpr std::string_view kName = "finishedCompactRev";
    for (size_t at = bytes.find(kName); at != std::string::npos; at = bytes.find(kName, at + 1))
      file.seekp(static_cast<std::streamoff>(at + kName.size() + 3)).put(7);
    file.close();
    cluster.start(0);
  }

  Node watcher{forwarder()};
  Node host{agent(1, "claimant")};
  const ClaimRecord claimant{host.id(), KeySpace(agent()).host(1, "claimant")};
  Store store{agent(), 60s};
};

TEST_F(NumberingTest, EachKindOfWriteTakesTheNextRevisionHoweverManyClaimsCameBetween) {
  churn();
  const NodeId first = Node(agent()).id();
  churn();
  const NodeId second = Node(agent()).id();
  EXPECT_EQ(registered_at(second), after(registered_at(first)));
  ASSERT_TRUE(watcher.reaches(second));
  EXPECT_EQ(watcher.now()->retired.at(0).at, registered_at(second));

  Revision expected = registered_at(second);
  for (const bool urgent : {true, false}) {
    churn();
    watcher->change(Reseat{0, *watcher.now()->sites[0].forwarders, expected, urgent});
    expected = after(expected);
    ASSERT_TRUE(watcher.sees([&](const Membership& m) { return m.sites[0].seating->revision == expected; }));
  }
  churn();
  Operator(agent(), 60s).retire_host("s0", "h0");
  ASSERT_TRUE(watcher.sees([](const Membership& m) { return hosts_of(m).empty(); }));
  EXPECT_EQ(watcher.now()->revision, after(expected));

  churn();
  Node newcomer(forwarder(2));
  EXPECT_EQ(registered_at(newcomer.id()), after(after(expected)));
  EXPECT_EQ(newcomer.now()->sites[0].seating->seats, watcher.now()->sites[0].seating->seats);
  EXPECT_THAT(hosts_of(*newcomer.now(), 1), ElementsAre(claimant.host));
  ASSERT_TRUE(host.reaches(newcomer.id()));
  EXPECT_EQ(host.now()->revision, newcomer.now()->revision);
  EXPECT_EQ(Operator(agent(), 60s).read_fabric().membership->revision, newcomer.now()->revision);
}

// The first claim falls among them too.
TEST_F(NumberingTest, HostsThatStartTogetherAmongClaimsAppearInTheOrderOfTheirIds) {
  watcher.join();
  std::set<NodeId> ids;
  {
    const std::jthread churning([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) churn();
    });
    for (int wave = 0; wave < 6; ++wave) {
      std::array<std::future<NodeId>, 6> starts;
      for (size_t i = 0; i < starts.size(); ++i) {
        const Config config = agent(0, fmt::format("h{}-{}", wave, i));
        starts[i] = std::async(std::launch::async, [config] { return Node(config).id(); });
      }
      for (std::future<NodeId>& start : starts) ASSERT_TRUE(ids.insert(start.get()).second);
    }
  }
  ASSERT_TRUE(watcher.reaches(*ids.rbegin()));
  Revision last = Revision::kNone;
  for (const auto& snapshot : watcher.history()) {
    EXPECT_GE(snapshot->revision, std::exchange(last, snapshot->revision));
    const std::vector<NodeId> due(ids.begin(), ids.upper_bound(static_cast<NodeId>(snapshot->revision)));
    EXPECT_EQ(hosts_of(*snapshot), due);
  }
}

TEST_F(NumberingTest, AClaimBarsEarlierReleasesFromTheirOwnRecord) {
  FabricRecord old = decode_fabric(run(etcd::Txn().read("/flowfabric/fabric")).entries.at(0));
  old.wire_version = 0;
  run(etcd::Txn().put("/flowfabric/fabric", encode(old)));
  const auto format = [&] {
    return nlohmann::json::parse(run(etcd::Txn().read("/flowfabric/fabric")).entries.at(0).value)["format"];
  };
  EXPECT_EQ(format(), kEtcdFormat);
  churn();
  Operator(agent(), 60s).update_services();
  EXPECT_EQ(format(), kSkippingFormat);
}

TEST_F(NumberingTest, EtcdsRevisionMayPassThirtyTwoBits) {
  churn();
  const NodeId before = Node(agent()).id();
  leap_past_32_bits();
  churn();
  ASSERT_GT(etcd::number_of(run(etcd::Txn().read("any")).revision), UINT32_MAX);
  const NodeId next = Node(agent(0, "h1")).id();
  EXPECT_EQ(registered_at(next), after(registered_at(before)));
  const NodeId last = Node(agent(0, "h2")).id();
  ASSERT_TRUE(watcher.reaches(last));
  EXPECT_THAT(hosts_of(*watcher.now()), ElementsAre(before, next, last));
  watcher->change(Reseat{0, *watcher.now()->sites[0].forwarders, watcher.now()->revision});
  EXPECT_TRUE(
      host.sees([&](const Membership& m) { return m.sites[0].seating->revision > registered_at(last); }));
}

}  // namespace
}  // namespace ff::test
