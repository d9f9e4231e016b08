// A waiting client must learn of an election, and of nothing else.
#include "control/etcd/election_watch.h"

#include "tests/control/registry_fixture.h"

namespace ff::test {
namespace {

using ElectionWatchTest = WithEtcd;

TEST_F(ElectionWatchTest, TellsOfEachNewTermOnce) {
  run(etcd::Txn().read("ready"));
  const Config config = forwarder();
  HttpClient http;
  etcd::ElectionWatch watch(http, config.etcd, 0);
  const auto elections_within = [&](Duration duration) {
    int elections = 0;
    for (const auto end = std::chrono::steady_clock::now() + duration;
         std::chrono::steady_clock::now() < end;) {
      http.run(10ms);
      elections += watch.new_leader() ? 1 : 0;
    }
    return elections;
  };
  EXPECT_EQ(elections_within(1s), 0);
  cluster.crash(0);
  cluster.start(0);
  run(etcd::Txn().read("ready"));
  EXPECT_TRUE(eventually([&] { return elections_within(50ms) > 0; }));
  EXPECT_EQ(elections_within(300ms), 0);
}

}  // namespace
}  // namespace ff::test
