// Every forwarder is killed and starts again.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kOneWay = 100ms;

class Restart : public testing::Test {
 protected:
  Restart() {
    stage_.connect();
    stage_.run_for(2s);
    for (ForwarderProcess& forwarder : stage_.fleet.forwarders) forwarder.crash();
  }

  void start_all() {
    for (ForwarderProcess& forwarder : stage_.fleet.forwarders) forwarder.restart();
  }
  // How many milliseconds pass until it holds.
  int64_t time_until(const std::function<bool()>& condition) {
    const Time began = stage_.world.now();
    while (!condition() && stage_.world.now() - began < 5s) stage_.run_for(1ms);
    return (stage_.world.now() - began) / 1ms;
  }
  ForwarderStatus totals() {
    ForwarderStatus sum;
    for (const ForwarderProcess& process : stage_.fleet.forwarders) {
      if (process.forwarder() == nullptr) continue;
      const ForwarderStatus status = process.forwarder()->status();
      sum.seats += status.seats;
      sum.seats_caught_up += status.seats_caught_up;
    }
    return sum;
  }

  static constexpr size_t kSites = 6;
  Stage stage_{plan_with(std::vector<size_t>(kSites, 2), kOneWay)};
  const size_t all_seats_ = kSites * stage_.world.plan.settings.shards;
};

// As on long links, where etcd's writes take longer than the first view.
TEST_F(Restart, TheRebuildEndsOneRoundTripAfterTheLastSeating) {
  start_all();
  stage_.run_for(20ms);
  stage_.world.etcd.stop();
  stage_.run_for(400ms);
  stage_.world.etcd.start();
  time_until([&] { return totals().seats == all_seats_; });
  EXPECT_LT(time_until([&] { return totals().seats_caught_up == all_seats_; }), (2 * kOneWay + 50ms) / 1ms);
  stage_.run_for(2s);
  stage_.expect_all_go_on();
}

TEST_F(Restart, ForwardersThatStartAlmostTogetherAreSeatedByOneWrite) {
  const Revision seated = stage_.world.etcd.latest().sites[0].seating->revision;
  stage_.forwarder(0, 0).restart();
  time_until([&] { return stage_.fleet.forwarders.front().forwarder() != nullptr; });
  stage_.run_for(25ms);
  stage_.forwarder(0, 1).restart();
  stage_.run_for(300ms);
  const SiteMembers& site = stage_.world.etcd.latest().sites[0];
  EXPECT_EQ(site.seating->forwarders, *site.forwarders);
  EXPECT_EQ(site.seating->follows, seated);
}

// The changelog's upgrade: no forwarder runs for `gap`, the agents restart meanwhile, and there is no ledger.
// A TCP client comes every 20 ms. Returns how many wait over 2 s for their answer.
ptrdiff_t answered_late_in_an_upgrade(Duration gap) {
  Plan plan = plan_with({2, 2, 2});
  plan.ledgers = false;
  plan.traffic.udp = 0;
  Stage stage(std::move(plan));
  stage.connect();
  for (Duration after = 0ms; after < gap + 1s; after += 20ms)
    stage.world.timeline.after(after, [&] { stage.players.connect_newcomers(1); });
  for (Host& host : stage.fleet.hosts) {
    stage.world.timeline.after(100ms, [&] { host.crash(); });
    stage.world.timeline.after(400ms, [&] { host.restart(); });
  }
  stage.kill_every_forwarder(gap);
  stage.run_for(4s);
  stage.expect_all_go_on();
  return std::ranges::count_if(stage.world.history.connections(), [](const Connection& one) {
    return one.established && *one.established - one.first_sent > 2s;
  });
}

// A client's first two SYNs reach nobody, and its third leaves after 2 s.
TEST(KnownIssueUpgrade, ASynIsAnsweredInTimeThoughNoForwarderRunsForOverASecond) {
  EXPECT_EQ(answered_late_in_an_upgrade(700ms), 0);
  const ptrdiff_t late = answered_late_in_an_upgrade(1500ms);
  expect_known_issue("were answered late", [&] { EXPECT_EQ(late, 0) << "clients were answered late"; });
}

}  // namespace
}  // namespace ff::lab::sim
