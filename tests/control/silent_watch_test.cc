// Nodes behind a proxy that keeps their watches open and passes nothing on them.
#include "tests/control/registry_fixture.h"
#include "tests/control/slow_link.h"
#include "tests/known_issue.h"

namespace ff::test {
namespace {

class SilentWatchTest : public WithEtcd {
 protected:
  SilentWatchTest() { run(etcd::Txn().read("ready")); }

  void silence(size_t watches) {
    ASSERT_TRUE(eventually([&] { return proxy_.watches() >= watches; }));
    proxy_.silence();
  }

  SlowLink proxy_{cluster.address(0), 0s};
  const Config forwarder_ = parse(forwarder_file({proxy_.url()}));
  const Config agent_ = parse(agent_file({proxy_.url()}));
  Operator operations_{forwarder(), 60s};
};

TEST_F(SilentWatchTest, AForwarderHearsOfItsDrain) {
  Node node(forwarder_);
  silence(1);
  operations_.set_site_draining("s0", true);
  EXPECT_TRUE(eventually([&] { return node->view().draining; }));
  EXPECT_TRUE(eventually([&] { return node->view().trouble.empty(); }));
}

TEST_F(SilentWatchTest, AnAgentHearsOfItsBackendsDrainAndUndrain) {
  Node node(agent_);
  for (const bool draining : {true, false}) {
    silence(2);
    operations_.set_backend_draining("s0", "h0", "b0", draining);
    EXPECT_TRUE(eventually([&] { return node->view().overrides["b0"].draining == draining; })) << draining;
  }
}

TEST_F(SilentWatchTest, AnAgentHearsOfADeletion) {
  Node(forwarder()).join();
  operations_.set_servers_draining("s0", true);
  Node node(agent_);
  ASSERT_FALSE(node.join()->view().overrides.empty());
  silence(2);
  operations_.set_servers_draining("s0", false);
  EXPECT_TRUE(eventually([&] { return node->view().overrides.empty(); }));
}

TEST_F(SilentWatchTest, ANodeFollowsThoughNoWatchEverGetsThrough) {
  proxy_.hold_back_watches();
  Node node(forwarder_);
  node.join();
  operations_.set_site_draining("s0", true);
  EXPECT_TRUE(eventually([&] { return node->view().draining; }));
}

using KnownIssueSilentWatch = SilentWatchTest;

// Even once its checks have found the watch silent, a node pauses for 100 ms.
TEST_F(KnownIssueSilentWatch, ADrainTakesEffectAtOnce) {
  Node node(forwarder_);
  silence(1);
  const auto began = std::chrono::steady_clock::now();
  operations_.set_site_draining("s0", true);
  ASSERT_TRUE(eventually([&] { return node->view().draining; }));
  const auto took = std::chrono::steady_clock::now() - began;
  expect_known_issue("took", [&] { EXPECT_LT(took, 100ms); });
}

// Their twin. etcd's revision runs ahead of both nodes, and their own keys come and go.
TEST_F(SilentWatchTest, AWatchThatHasMissedNothingIsKept) {
  Node watcher(forwarder_);
  Node host(agent_);
  ASSERT_TRUE(eventually([&] { return proxy_.watches() == 3; }));
  for (const bool draining : {true, true, false}) operations_.set_servers_draining("s0", draining);
  for (int second = 0; second < 8; ++second) {
    run(etcd::Txn().put("/another/user", ""));
    std::this_thread::sleep_for(1s);
  }
  EXPECT_EQ(proxy_.watches(), 3);
}

}  // namespace
}  // namespace ff::test
