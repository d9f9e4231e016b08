// Nodes whose member of etcd answers, but no longer keeps up with the others.
#include "tests/control/registry_fixture.h"
#include "tests/control/slow_link.h"

namespace ff::test {
namespace {

using StalledMemberTest = WithEtcd;

TEST_F(StalledMemberTest, AWatchLeavesIt) {
  run(etcd::Txn().read("ready"));
  SlowLink member(cluster.address(0), 0s);
  Node watcher(parse(forwarder_file({member.url(), cluster.urls()[0]})));
  watcher.join();
  ASSERT_TRUE(watcher.reaches(Node(agent(0, "before")).id()));
  member.stall();
  EXPECT_TRUE(watcher.reaches(Node(agent(0, "after")).id()));
}

}  // namespace
}  // namespace ff::test
