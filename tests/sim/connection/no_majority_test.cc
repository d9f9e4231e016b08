// New UDP flows while too few sites have forwarders for a majority. The silent sites may only be cut off, and
// an error would end a flow that has opened there. So such a flow waits until there is a majority again.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Site 1 has no forwarder, but its host lives. Some flows have been given to site 2's host when that site
// dies, and only those wait. The forwarder's return brings that host its verdict.
TEST(NoMajority, UdpFlowsThatBeginAsASiteDiesAreAnsweredWhenAThirdHasAForwarderAgain) {
  for (const Duration gap : {100ms, 500ms, 1000ms}) {
    Routed stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kMixed));
    stage.forwarder(1, 0).crash();
    stage.run_for(4s);
    const Time dies_at = stage.world.now() + 300ms;
    for (Duration after = 0ms; after < 600ms; after += 5ms)
      stage.world.timeline.after(after, [&] { stage.players.connect_newcomers(1); });
    stage.run_for(300ms);
    stage.darken(2);
    stage.run_for(3s);
    for (const Connection& one : stage.world.history.connections()) {
      if (one.nearest_site == 2 || std::chrono::abs(one.first_sent - dies_at) < 250ms) continue;
      EXPECT_LE(one.established.value_or(one.ended.value_or(stage.world.now())) - one.first_sent, 2s)
          << one.name();
    }
    stage.forwarder(1, 0).restart();
    stage.run_for(3s);
    for (const Connection& one : stage.world.history.connections())
      EXPECT_TRUE(one.established || one.end == End::kRefused) << one.name() << " " << gap / 1ms;
  }
}

// Two sites of five are left, at once or one loss after another.
TEST(NoMajority, UdpFlowsWaitWhileMostSitesAreDarkAndOpenWhenOneIsBack) {
  for (const Duration gap : {100ms, 1000ms}) {
    for (const Duration begun_after : {300ms, 6000ms}) {
      Routed stage(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, gap, Kind::kMixed));
      for (const SiteId site : {3, 4}) stage.darken(site);
      stage.run_for(4s);
      const std::vector<Process*> last = stage.fleet.processes_of(2);
      for (Process* process : last) process->pause();
      stage.run_for(begun_after);
      const std::vector<Client*> clients = stage.players.connect_newcomers(48);
      stage.run_for(4s);
      for (const Client* client : clients) EXPECT_FALSE(client->connection().ended);
      for (Process* process : last) process->resume();
      stage.run_for(2s);
      EXPECT_EQ(Stage::refused_of(clients), 0U) << gap / 1ms << " " << begun_after / 1ms;
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
