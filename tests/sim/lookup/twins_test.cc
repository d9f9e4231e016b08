// Late resets beside their twins: runs that look the same to the forwarders that could act, until the reset
// is due, and in which it would end live connections. See journal/late-resets-left.md.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

enum class Hosts : uint8_t { kDie, kLive };

// The servers are in site 0. The first fault follows at once.
struct Twin : Steered {
  Twin(const std::vector<size_t>& forwarders, SiteId clients_at, double udp = 0)
      : Steered(punctual_plan(forwarders, udp)) {
    place_in(0);
    stay_at(clients_at, {});
    players.connect_newcomers(48, std::nullopt);
    run_for(30s);
    open = std::ranges::count_if(world.history.connections(), [](const auto& one) { return !one.ended; });
    due = world.now() + kAnswerDue;
  }

  // What the forwarders from this site on make of the others, at every beat until the resets are due.
  std::string watch_from(SiteId site) {
    std::string seen;
    while (world.now() < due) {
      run_for(kBeat);
      for (const ForwarderProcess& process : fleet.forwarders) {
        if (process.node().site < site) continue;
        const ForwarderStatus status = process.forwarder()->status();
        seen.append(fmt::format("{} ms left: {} suspects {}, buries {}, has had {} packets\n",
                                (due - world.now()) / 1ms, process.name(), status.suspect_nodes.size(),
                                status.dead_nodes.size(), status.counters[Counter::kPlayerPackets]));
      }
    }
    return seen;
  }
  // The promises would allow these resets, so the checks are not enough.
  void expect_outcome(Hosts hosts) {
    run_for(2s);
    EXPECT_GT(open, 30);
    EXPECT_EQ(reset(), hosts == Hosts::kDie ? open : 0);
  }

  ptrdiff_t open = 0;  // Servers close some themselves.
  Time due;
};

// The hosts die, and then their site. Or they stall, and then serve their clients in a site that is cut off,
// until the router takes those away for 600 ms.
TEST(Twins, OfADeathThatItsSitesDeathHides) {
  const auto play = [](Hosts hosts) {
    Twin stage({1, 1, 1, 1, 1}, 0);
    for (Process* host : stage.hosts_of(0)) hosts == Hosts::kDie ? host->power_off() : host->freeze();
    stage.run_for(900ms);
    stage.set_split(1, true);
    if (hosts == Hosts::kDie) {
      stage.darken(0);
    } else {
      for (Process* host : stage.hosts_of(0)) host->thaw();
    }
    stage.world.timeline.after(500ms, [&] { stage.stay_at(1, {}); });
    std::string seen = stage.watch_from(1);
    stage.set_split(1, false);
    stage.expect_outcome(hosts);
    return seen;
  };
  EXPECT_EQ(play(Hosts::kDie), play(Hosts::kLive));
}

// Two sites die. Or all three are cut off from each other for as long, and silent clients never notice.
TEST(Twins, OfTwoSitesDeathOutOfThree) {
  const auto play = [](Hosts hosts) {
    Twin stage({1, 1, 1}, 2);
    for (const SiteId site : {0, 1}) {
      if (hosts == Hosts::kDie) stage.darken(site);
    }
    for (const SiteId first_far : {1, 2}) stage.set_split(first_far, true);
    std::string seen = stage.watch_from(2);
    for (const SiteId first_far : {1, 2}) stage.set_split(first_far, false);
    stage.run_for(1s);
    for (Client& client : stage.players.clients()) client.begin_exchange();
    stage.expect_outcome(hosts);
    return seen;
  };
  EXPECT_EQ(play(Hosts::kDie), play(Hosts::kLive));
}

// A site dies when another has long had no forwarder. Or it is cut off, and goes on serving its UDP flows: no
// site has a quorum, so the router has no reason to move them.
TEST(Twins, OfASitesDeathBesideOneWithNoForwarder) {
  const auto play = [](Hosts hosts) {
    Twin stage({1, 1, 1}, 0, /*udp=*/1);
    stage.forwarder(1, 0).crash();
    stage.run_for(3s);
    stage.due = stage.world.now() + kAnswerDue;
    if (hosts == Hosts::kDie) stage.darken(0);
    stage.set_split(1, true);
    std::string seen = stage.watch_from(2);
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0);
    if (hosts == Hosts::kLive) {
      stage.set_split(1, false);
      stage.expect_outcome(hosts);
    }
    return seen;
  };
  EXPECT_EQ(play(Hosts::kDie), play(Hosts::kLive));
}

}  // namespace
}  // namespace ff::lab::sim
