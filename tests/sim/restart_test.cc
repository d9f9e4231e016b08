// Every forwarder is killed and starts again.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ff::lab::sim
