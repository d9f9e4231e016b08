// One forwarder and one host of every site share a machine, whose network has little room to spare.
#include <gtest/gtest.h>

#include <set>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// One direction's queue. It also carries a steady load, for the kernel's tunnels, which are not simulated.
class Bottleneck {
 public:
  Bottleneck(World& world, Duration depth) : world_(world), depth_(depth / 1.0s) {}

  // How long the datagram waits, unless it is lost.
  std::optional<Duration> offer(size_t bytes) {
    const double now = (world_.now() - began_) / 1.0s;
    for (; tunnel_at_ < now; tunnel_at_ += 1 / kTunnelsPerSecond) enqueue(tunnel_at_, kTunnelBytes);
    if (!enqueue(now, bytes)) return std::nullopt;
    return std::chrono::duration_cast<Duration>((free_at_ - now) * 1s);
  }

  // These two are in bytes, and each datagram costs kCostOfADatagram more than it has.
  double capacity_per_s = 1e12;
  double offered = 0;
  size_t lost = 0;

 private:
  static constexpr double kTunnelsPerSecond = 6000;
  static constexpr size_t kTunnelBytes = 160;
  static constexpr size_t kCostOfADatagram = 240;

  bool enqueue(double at, size_t bytes) {
    const auto cost = static_cast<double>(bytes + kCostOfADatagram);
    offered += cost;
    // With a fixed limit, the steady load would take each place that comes free.
    if (world_.random().chance(std::clamp(2 * (free_at_ - at) / depth_ - 1, 0.0, 1.0))) {
      ++lost;
      return false;
    }
    free_at_ = std::max(free_at_, at) + cost / capacity_per_s;
    return true;
  }

  World& world_;
  Time began_ = world_.now();
  double depth_;  // In seconds, as are the next.
  double free_at_ = 0;
  double tunnel_at_ = 0;
};

struct ColumnStage : Steered {
  static constexpr size_t kColumns = 16;
  static constexpr size_t kColumn = 7;

  ColumnStage() : Steered(plan()) {}
  static Plan plan() {
    Plan plan = punctual_plan({kColumns, kColumns, kColumns}, /*udp=*/0.5, 100ms, Kind::kMixed);
    plan.settings.shards = 256;
    plan.settings.max_datagram = 8900;
    plan.settings.max_flows = 20'000;
    plan.settings.small_fabric_nodes = Settings{}.small_fabric_nodes;
    for (SitePlan& site : plan.sites) site.hosts = kColumns;
    return plan;
  }

  // Runs for so long, with 400 newcomers a second, and returns those.
  std::vector<Client*> play_for(Duration span) {
    std::vector<Client*> clients;
    for (const Time end = world.now() + span; world.now() < end; run_for(5ms))
      std::ranges::copy(players.connect_newcomers(2, std::nullopt), std::back_inserter(clients));
    return clients;
  }
};

// Demands that all is calm again soon, and returns how many times its calm load the fuller way was offered.
double squeeze(Duration depth, int draws_skipped) {
  ColumnStage stage;
  for (int draw = 0; draw < draws_skipped; ++draw) stage.world.random().chance(0.5);
  Network& network = stage.world.network;
  std::set<size_t> column;
  for (SiteId site = 0; site < 3; ++site) {
    column.insert({network.machine_of(stage.forwarder(site, ColumnStage::kColumn).node()),
                   network.machine_of(stage.hosts_of(site)[ColumnStage::kColumn]->node())});
  }
  std::array queues{Bottleneck(stage.world, depth), Bottleneck(stage.world, depth)};
  std::optional<Duration> wait;
  network.overflows = [&](size_t from, size_t to, Bytes datagram) {
    const bool leaves = column.contains(from);
    wait = leaves == column.contains(to) ? Duration{} : queues[leaves ? 1 : 0].offer(datagram.size());
    return !wait;
  };
  network.lateness = [&](size_t /*from*/, size_t /*to*/) { return wait.value(); };
  const auto measure_for = [&](Duration span) {
    for (Bottleneck& queue : queues) {
      queue.offered = 0;
      queue.lost = 0;
    }
    return stage.play_for(span);
  };
  stage.players.connect_newcomers(600, 100ms);
  stage.world.plan.traffic.udp = 0;
  stage.play_for(2s);
  measure_for(1s);
  const double calm = std::max(queues[0].offered, queues[1].offered);

  for (Bottleneck& queue : queues) queue.capacity_per_s = calm / 2;
  stage.play_for(2s);
  measure_for(1s);
  const double swell = std::max(queues[0].offered, queues[1].offered) / calm;
  for (Bottleneck& queue : queues) {
    EXPECT_GT(queue.lost, 0);
    queue.capacity_per_s = 1.5 * calm;
  }

  stage.play_for(2s);
  const std::vector<Client*> newcomers = measure_for(5s);  // The checks of paths resume in this time.
  for (const Bottleneck& queue : queues) EXPECT_EQ(queue.lost, 0);
  stage.run_for(500ms);
  EXPECT_EQ(Stage::refused_of(newcomers), 0);
  for (const auto& one : stage.fleet.forwarders) EXPECT_TRUE(one.forwarder()->status().broken_paths.empty());
  EXPECT_EQ(stage.reset(), 0);
  return swell;
}

// The parameter is the depth of the queues, in milliseconds.
class CongestedColumn : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Depths, CongestedColumn, testing::Values(50, 300));

// One run's swell lies anywhere from 1.35 to 2.06 by its draws, so the mean of four is judged.
TEST_P(CongestedColumn, IsCalmAgainSoonAfterASqueeze) {
  double sum = 0;
  for (const int draws_skipped : {0, 7, 14, 21}) sum += squeeze(GetParam() * 1ms, draws_skipped);
  EXPECT_LT(sum / 4, 1.9) << "while it is squeezed";
}

// A faulty card looks like congestion that never ends.
TEST(ANodeThatLosesOnAllItsPaths, StillHasABrokenOneGoneRound) {
  for (const bool is_host : {false, true}) {
    Steered stage(punctual_plan({4, 4, 1}, /*udp=*/1, 20ms, Kind::kMixed));
    stage.place_in(1);
    stage.stay_at(0, {});
    stage.connect();
    Network& network = stage.world.network;
    const NodeInfo forwarder = stage.forwarder(0, 0).node();
    const NodeInfo host = stage.hosts_of(1).front()->node();
    const size_t faulty = network.machine_of(is_host ? host : forwarder);
    network.overflows = [&](size_t /*from*/, size_t to, Bytes /*datagram*/) {
      return to == faulty && stage.world.random().chance(0.3);
    };
    stage.run_for(3s);
    network.break_path(forwarder, host, 1h);
    stage.run_for(3s);
    for (int step = 0; step < 50; ++step, stage.run_for(100ms)) {
      const std::vector<NodeId> broken = stage.fleet.forwarders.front().forwarder()->status().broken_paths;
      ASSERT_EQ(std::ranges::count(broken, host.id), 1) << "host: " << is_host << ", step " << step;
    }
    EXPECT_EQ(stage.reset(), 0);
  }
}

}  // namespace
}  // namespace ff::lab::sim
