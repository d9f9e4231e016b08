// A TCP client may come back on a dead host's tuple. The safety checks see to it that no SYN reaches two
// servers.
#include <gtest/gtest.h>

#include <ranges>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// It begins with some connections to the one host of site 1.
struct TupleStage : Stage {
  TupleStage() : Stage(plan()) {
    weigh_others(0);
    connect();
    weigh_others(100);
  }

  static Plan plan() {
    Plan plan = plan_with({1, 1, 1, 1});
    plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
    plan.traffic.udp = 0;
    plan.traffic.longest_life = 1h;
    return plan;
  }
  Process& host() { return *hosts_of(1).front(); }
  void weigh_others(uint32_t weight) {
    for (Host& other : fleet.hosts) {
      if (&other != &host()) other.set_backend(0, weight, false);
    }
    run_for(1s);
  }
  // How many are served half a second later.
  ptrdiff_t reuse_tuples() {
    const std::deque<Connection>& all = world.history.connections();
    for (ptrdiff_t index = 0; index < kTuples; ++index) players.reconnect(*(all.begin() + index));
    run_for(500ms);
    return served_of_the_latest();
  }
  ptrdiff_t served_of_the_latest() const {
    const std::deque<Connection>& all = world.history.connections();
    return std::count_if(all.end() - kTuples, all.end(),
                         [](const Connection& one) { return one.established && one.end == End::kClosed; });
  }

  static constexpr ptrdiff_t kTuples = 48;
};

TEST(DeadHostsTuples, OpenAgainOnceTheHostHasItsVerdict) {
  TupleStage stage;
  stage.host().power_off();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
  stage.progress.require_open_connections_work();
}

TEST(DeadHostsTuples, OpenAgainThoughTheirVotesCameFromTheHostsOwnList) {
  TupleStage stage;
  stage.kill_every_forwarder(200ms);
  stage.run_for(3s);
  stage.host().power_off();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

// Two hosts then hold each tuple, and a rebuild hears from both.
TEST(DeadHostsTuples, StayWithTheirNewHostsWhenTheOldOneComesBack) {
  TupleStage stage;
  stage.host().pause();
  stage.run_for(2s);
  ASSERT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
  stage.host().resume();
  stage.run_for(5s);
  stage.kill_every_forwarder(200ms);
  stage.run_for(3s);
  stage.progress.require_open_connections_work();
  EXPECT_EQ(stage.served_of_the_latest(), TupleStage::kTuples);
  EXPECT_TRUE(stage.world.findings.all().empty());
}

// The clients return to ingresses that have the old routes, while late copies still reach the old host.
TEST(DeadHostsTuples, StayWithTheirNewHostsThoughTheOldOneHearsStragglers) {
  TupleStage stage;
  absl::flat_hash_map<Flow, Segment> acks;
  auto send = std::move(stage.world.send_to_player);
  bool records = true;
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToClient);
    if (records) acks[packet.flow] = {.seq = packet.ack, .ack = packet.end_seq(), .flags = tcp::kAck};
    send(from, bytes);
  };
  stage.run_for(3s);
  for (Client& client : stage.players.clients()) client.leave(End::kVanished);
  stage.run_for(500ms);
  records = false;
  stage.host().pause();
  stage.run_for(2s);
  for (SiteId site = 0; site < 4; ++site) stage.router.shift(site, (site + 1) % 4);
  ASSERT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
  stage.host().resume();
  stage.run_for(500ms);
  stage.world.timeline.every(500ms, [&] {
    for (const Connection& old : stage.world.history.connections() | std::views::take(TupleStage::kTuples)) {
      if (!acks.contains(old.flow)) continue;
      PacketSpace space;
      const Bytes packet = build_tcp(space, old.flow, Direction::kToServer, acks.at(old.flow));
      stage.world.history.note_sent(packet, nullptr);
      stage.fleet.forwarders[old.nearest_site].receive_from_player(copy_of(packet));
    }
  });
  stage.run_for(1s);
  for (SiteId site = 0; site < 4; ++site) stage.router.shift(site, site);
  stage.progress.require_open_connections_work();
  EXPECT_EQ(stage.served_of_the_latest(), TupleStage::kTuples);
}

}  // namespace
}  // namespace ff::lab::sim
