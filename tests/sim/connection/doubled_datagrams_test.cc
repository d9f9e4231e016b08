// A fault makes ingresses send datagrams by several ways. The game servers throw if one comes twice.
#include <set>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

Plan plan_of_datagrams() {
  Plan plan = plan_with({2, 1, 1, 1, 1});
  plan.traffic.udp = 1;
  plan.traffic.longest_life = 1h;
  return plan;
}

TEST(DoubledDatagrams, NoFirstOneThatAHeldUpSitePassesToAnother) {
  for (const Duration lag : {150ms, 300ms, 450ms, 600ms}) {
    Stage stage(plan_of_datagrams());
    stage.lag(0, Channel::kTable, lag);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48, 50ms);
    stage.run_for(2s);
    EXPECT_EQ(Stage::refused_of(clients), 0) << lag / 1ms << " ms";
  }
}

TEST(DoubledDatagrams, NoneOfFlowsThatOpenOrMoveInAShortCut) {
  for (const Duration length : {300ms, 600ms}) {
    Stage stage(plan_of_datagrams());
    stage.players.connect_newcomers(48, 50ms);
    stage.run_for(1s);
    stage.players.connect_newcomers(48, 50ms);
    stage.run_for(30ms);
    for (SiteId site = 0; site < 5; ++site) stage.router.shift(site, (site + 1) % 5);
    for (SiteId site = 1; site < 5; ++site) stage.cut(0, site);
    stage.run_for(length);
    for (SiteId site = 1; site < 5; ++site)
      stage.world.network.link(0, site).cuts = stage.world.network.link(site, 0).cuts = 0;
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << length / 1ms << " ms";
  }
}

// They wait in its socket, and its ingress keeps them too.
TEST(DoubledDatagrams, NoneThatIsSentToASuspectHost) {
  for (const Duration length : {300ms, 500ms, 700ms}) {
    Stage stage(plan_of_datagrams());
    stage.players.connect_newcomers(48, 20ms);
    stage.run_for(1s);
    for (SiteId site = 0; site < 5; ++site) stage.router.shift(site, (site + 1) % 5);
    stage.pause(stage.hosts_of(0), length);
    stage.run_for(1s);
    stage.expect_all_go_on();
  }
}

// A campaign's clients send too seldom to have a datagram on its way at most faults.
struct BusyStage : Stage {
  using Stage::Stage;

  void strike(Process& process, bool crashes, Duration length) {
    if (!away.insert(&process).second) return;
    crashes ? process.crash() : process.pause();
    world.timeline.after(length, [this, &process, crashes] {
      crashes ? process.restart() : process.resume();
      away.erase(&process);
    });
  }
  void play_fault() {
    Random& random = world.random();
    const auto site = static_cast<SiteId>(random.below(5));
    const auto other = static_cast<SiteId>((site + 1 + random.below(4)) % 5);
    const Duration length = random.any_scale(5ms, 700ms);
    router.shift(site, other);
    if (random.chance(0.4)) return strike(forwarder(site, 0), random.chance(0.7), length);
    if (random.chance(0.3)) return strike(*hosts_of(site).front(), random.chance(0.7), length);
    Link& link = world.network.link(site, other);
    random.chance(0.5) ? void(link.cuts = 1) : link.lag.fill(length);
    world.timeline.after(2 * length, [&link] { link = {}; });
  }

  std::set<Process*> away;
};

TEST(DoubledDatagrams, NoneOfBusyFlowsThatMoveAmongBriefFaults) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Plan plan = plan_of_datagrams();
    plan.traffic.retransmit = 15ms;
    BusyStage stage(std::move(plan), seed);
    stage.world.findings.collect();  // So many faults may end flows.
    for (int fault = 0; fault < 25; ++fault) {
      stage.players.connect_newcomers(2, 15ms);
      stage.play_fault();
      stage.run_for(stage.world.random().between(10ms, 200ms));
    }
    stage.run_for(2s);
    for (const Finding& finding : stage.world.findings.all())
      ASSERT_NE(finding.breach, Breach::kDoubled) << "seed " << seed << ": " << finding.detail;
  }
}

TEST(DoubledDatagrams, TheServersCountOneThatTheNetworkBroughtOnlyOnce) {
  Stage stage(plan_of_datagrams());
  const Connection& connection = stage.players.connect_newcomers(1).front()->connection();
  stage.run_for(1s);
  PacketSpace space;
  const Bytes datagram =
      build_udp(space, connection.flow, Direction::kToServer, connection.message(Direction::kToServer, 0));
  stage.world.history.note_sent(datagram, const_cast<Connection*>(&connection));
  stage.fleet.forwarders.front().receive_from_player(copy_of(datagram));
  ASSERT_TRUE(stage.world.history.take_brought(datagram));  // As if it had been delivered already.
  EXPECT_THROW(stage.run_for(1s), Violation);
}

}  // namespace
}  // namespace ff::lab::sim
