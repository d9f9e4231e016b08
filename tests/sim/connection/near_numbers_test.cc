// A host is taken for dead or reboots, and its tuples are used again. Here the new connections' numbers are
// chosen to lie near the old ones', which random ISNs do once in 131,072 times. The safety checks throw when
// a packet reaches a second server.
#include <gtest/gtest.h>

#include <ranges>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kSites = 4;
constexpr SiteId kOldSite = 1;
constexpr ptrdiff_t kTuples = 48;
constexpr int32_t kThreeSecondsOfLinux = 46'875'000;

// It begins with connections to the one host of kOldSite, which all enter there too.
struct NearStage : Stage {
  explicit NearStage(int32_t client_step = kThreeSecondsOfLinux, int32_t server_step = -100'000)
      : Stage(plan({client_step, server_step})) {
    weigh_others(0);
    send_everyone_to(kOldSite);
    connect();
    weigh_others(100);
  }

  static Plan plan(IsnSteps steps) {
    Plan plan = plan_with(std::vector<size_t>(kSites, 1));
    plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
    plan.isn_steps = steps;
    plan.traffic.udp = 0;
    plan.traffic.longest_life = 1000h;
    return plan;
  }
  Process& old_host() { return *hosts_of(kOldSite).front(); }
  void weigh_others(uint32_t weight) {
    for (Host& other : fleet.hosts) {
      if (&other != &old_host()) other.set_backend(0, weight, false);
    }
    run_for(1s);
  }
  void send_everyone_to(SiteId to) {
    for (SiteId site = 0; site < kSites; ++site) router.shift(site, to);
  }
  void set_isolated(bool isolated) {
    for (SiteId peer = 0; peer < kSites; ++peer) {
      if (peer != kOldSite)
        world.network.link(kOldSite, peer).cuts = world.network.link(peer, kOldSite).cuts = isolated ? 1 : 0;
    }
  }
  // The fabric may refuse them. That is safe too.
  void reuse_tuples() {
    for (Client& client : players.clients()) client.leave(End::kVanished);
    for (ptrdiff_t index = 0; index < kTuples; ++index)
      players.reconnect(*(world.history.connections().begin() + index));
    run_for(500ms);
  }
  // The old host is away for 2.5 s, and its tuples open again through `ingress`.
  void reuse_tuples_in_a_pause(SiteId ingress) {
    old_host().freeze();
    run_for(2s);
    send_everyone_to(ingress);
    reuse_tuples();
    old_host().thaw();
  }
  void reuse_tuples_after_a_reboot() {
    old_host().power_off();
    old_host().power_on();
    run_for(2s);
    send_everyone_to(0);
    reuse_tuples();
  }
  // Each old connection's RST, or a copy of its last message, turns up late.
  void send_stragglers(uint8_t flags) {
    for (const Connection& old : world.history.connections() | std::views::take(kTuples)) {
      const auto next = [&](Direction way) {
        const auto end = static_cast<size_t>(way);
        return world.isns.of(old, way) + 1 +
               static_cast<uint32_t>(old.streams[end].written.size() * kMessageBytes);
      };
      const size_t written = old.streams[static_cast<size_t>(Direction::kToServer)].written.size();
      const Message last = old.message(Direction::kToServer, written - 1);
      Segment segment{.seq = next(Direction::kToServer), .flags = flags};
      if (flags == tcp::kAck) {
        segment.seq -= kMessageBytes;
        segment.ack = next(Direction::kToClient);
        segment.payload = last;
      }
      PacketSpace space;
      const Bytes packet = build_tcp(space, old.flow, Direction::kToServer, segment);
      world.history.note_sent(packet, const_cast<Connection*>(&old));
      fleet.forwarders.front().receive_from_player(copy_of(packet));
    }
  }
  void expect_new_ones_go_on() {
    run_for(2s);
    progress.require_open_connections_work();
    for (const Connection& connection : world.history.connections() | std::views::drop(kTuples))
      EXPECT_NE(connection.end, End::kReset) << connection.name();
  }
};

// One pause and one move. The first ingress still has the old routes.
TEST(NearNumbers, NoDataFollowsAnOldCachedRoute) {
  NearStage stage;
  stage.reuse_tuples_in_a_pause(0);
  stage.run_for(500ms);
  stage.send_everyone_to(kOldSite);
  stage.expect_new_ones_go_on();
}

// The new connections acknowledge exactly what the old ones would have.
TEST(NearNumbers, NorIfTheNumbersOverlapAndTheAgentHasJustRestarted) {
  NearStage stage(8, 8);
  for (Client& client : stage.players.clients()) client.leave(End::kVanished);
  stage.run_for(500ms);
  stage.old_host().crash();
  stage.run_for(kStalledIsDeadAfter + 850ms);
  stage.send_everyone_to(0);
  stage.reuse_tuples();
  stage.old_host().restart();
  stage.run_for(100ms);
  stage.send_everyone_to(kOldSite);
  stage.expect_new_ones_go_on();
}

// The new hosts are out of reach, so the ingress asks those of its own site.
TEST(NearNumbers, TheOldHostClaimsNoDataInAShortCut) {
  NearStage stage;
  stage.reuse_tuples_in_a_pause(kOldSite);
  stage.run_for(300ms);
  stage.world.plan.convergence = 1h;
  stage.set_isolated(true);
  stage.run_for(900ms);
  stage.set_isolated(false);
  stage.expect_new_ones_go_on();
}

// Both hosts list the tuple, and nothing says which had it last.
TEST(NearNumbers, NorAfterARebuild) {
  NearStage stage;
  stage.reuse_tuples_in_a_pause(kOldSite);
  stage.run_for(2s);
  stage.kill_every_forwarder(200ms);
  stage.run_for(3s);
  stage.expect_new_ones_go_on();
}

// The old host never stopped, and can ask nobody. The router sends the new connections to its site.
TEST(NearNumbers, NorWhileItsSiteIsStillCutOff) {
  NearStage stage;
  stage.world.plan.convergence = 1h;
  stage.set_isolated(true);
  stage.send_everyone_to(0);
  stage.run_for(2s);
  stage.reuse_tuples();
  stage.send_everyone_to(kOldSite);
  stage.run_for(700ms);
  stage.send_everyone_to(0);
  stage.set_isolated(false);
  stage.run_for(2s);
}

TEST(NearNumbers, AnOldResetDoesNotReachTheNewServer) {
  NearStage stage(100'000, 1 << 30);
  stage.reuse_tuples_in_a_pause(0);
  stage.send_stragglers(tcp::kRst);
  stage.expect_new_ones_go_on();
}

TEST(NearNumbers, NorAfterTheOldHostHasRebooted) {
  NearStage stage(100'000, 1 << 30);
  stage.reuse_tuples_after_a_reboot();
  stage.send_stragglers(tcp::kRst);
  stage.expect_new_ones_go_on();
}

// One number that the new connection cannot have had is enough.
TEST(NearNumbers, NorDoesOldData) {
  for (const auto [client, server] :
       {IsnSteps{kThreeSecondsOfLinux, 100'000}, {100'000, 0}, {-100'000, 100'000}}) {
    NearStage stage(client, server);
    stage.reuse_tuples_after_a_reboot();
    stage.run_for(3s);
    stage.send_stragglers(tcp::kAck);
    stage.expect_new_ones_go_on();
  }
}

// The new client could have sent these very headers, so a gate that stopped them would stop it too.
TEST(KnownIssueNearNumbers, NoOldPacketPassesThoughBothEndsRepeatTheirNumbers) {
  NearStage stage(-static_cast<int32_t>(kMessageBytes), 0);
  stage.reuse_tuples_after_a_reboot();
  stage.run_for(3s);
  stage.send_stragglers(tcp::kAck);
  expect_known_issue("was handed", [&] { EXPECT_NO_THROW(stage.run_for(1s)); });
}

// An operator retires a host that only seems dead, and still serves its own side of the cut.
TEST(NearNumbers, NoPacketReachesAHostThatWasRetiredBehindACut) {
  for (const bool retired : {false, true}) {
    NearStage stage(8, 8);
    for (Client& client : stage.players.clients()) client.leave(End::kVanished);
    stage.run_for(500ms);
    stage.world.plan.convergence = 1h;
    stage.set_isolated(true);
    stage.send_everyone_to(0);
    stage.run_for(2s);
    if (retired) stage.world.etcd.request(0, RetireHost{stage.old_host().node().id});
    stage.run_for(1s);
    stage.reuse_tuples();
    stage.send_everyone_to(kOldSite);
    EXPECT_NO_THROW(stage.run_for(700ms));
  }
}

}  // namespace
}  // namespace ff::lab::sim
