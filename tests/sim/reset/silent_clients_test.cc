// A dead host's silent clients are found by probes, though forwarders crash while those are due.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 2.
struct Silent : Routed {
  explicit Silent(const std::vector<size_t>& forwarders)
      : Routed(punctual_plan(forwarders, /*udp=*/0, 100ms, Kind::kMixed)) {
    place_in(2);
    players.connect_newcomers(48, std::nullopt);
    run_for(1s);
  }

  void crash(SiteId site, size_t number, Duration after, Duration down_for = {}) {
    Process& process = forwarder(site, number);
    world.timeline.after(after, [&process] { process.crash(); });
    world.timeline.after(after + down_for + 1us, [&process] { process.restart(); });
  }
  // Their host dies 300 ms from now.
  ptrdiff_t left_hanging() {
    world.timeline.after(300ms, [this] { hosts_of(2).front()->power_off(); });
    run_for(6s);
    return std::ranges::count_if(world.history.connections(),
                                 [](const Connection& one) { return !one.ended; });
  }
};

// Each takes its seats when the host is already in doubt, and copies their votes from the others.
TEST(SilentClients, AreResetThoughEveryHomeRestartsInTurn) {
  for (const Duration gap : {300ms, 400ms, 500ms, 600ms}) {
    Silent stage({2, 2, 2});
    for (SiteId site = 0; site < 3; ++site) stage.crash(site, 1, 400ms + site * gap, 200ms);
    EXPECT_EQ(stage.left_hanging(), 0) << gap / 1ms;
  }
}

// A sibling takes the seats, and catches up from the ledger of the one that has come back.
TEST(SilentClients, AreResetThoughTheirVotesComeFromALedger) {
  Silent stage({2, 2, 2});
  stage.crash(0, 0, 200ms, 2500ms);
  stage.crash(1, 0, 800ms, 200ms);
  stage.crash(2, 0, 800ms);
  stage.crash(2, 1, 1300ms, 1s);
  EXPECT_EQ(stage.left_hanging(), 0);
}

// Their home gets no witness's answer, and gives the packets back to an ingress that then crashes.
TEST(SilentClients, AreResetThoughTheIngressOfTheirAnswersCrashes) {
  for (Duration after = 600ms; after <= 1200ms; after += 100ms) {
    Silent stage({1, 1, 2});
    stage.crash(0, 0, 200ms);
    stage.crash(1, 0, 200ms, 200ms);
    stage.crash(2, 0, 200ms);
    stage.crash(2, 1, after, 500ms);
    EXPECT_EQ(stage.left_hanging(), 0) << after / 1ms;
  }
}

// No record of them is left, so there is nobody to probe.
TEST(KnownIssueSilentClients, AreResetThoughEveryHomeLosesItsMachine) {
  Silent stage({1, 1, 1});
  for (Process& forwarder : stage.fleet.forwarders) {
    stage.world.timeline.after(300ms, [&] { forwarder.power_off(); });
    stage.world.timeline.after(500ms, [&] { forwarder.power_on(); });
  }
  const ptrdiff_t hanging = stage.left_hanging();
  expect_known_issue("were left hanging", [&] { EXPECT_EQ(hanging, 0) << "clients were left hanging"; });
  for (Client& client : stage.players.clients()) client.begin_exchange();
  EXPECT_EQ(stage.left_hanging(), 0);
}

// A RST counts only with the number that the client expects, and only its answer to a probe shows that.
TEST(KnownIssueSilentClients, AreResetThoughTheirFilterDropsProbes) {
  Silent stage({1, 1, 1});
  stage.world.send_to_player = [send = std::move(stage.world.send_to_player)](SiteId from,
                                                                              Bytes bytes) mutable {
    if ((parse_packet(bytes, Direction::kToClient).flags & tcp::kSyn) == 0) send(from, bytes);
  };
  const ptrdiff_t hanging = stage.left_hanging();
  expect_known_issue("were left hanging", [&] { EXPECT_EQ(hanging, 0) << "clients were left hanging"; });
  for (Client& client : stage.players.clients()) client.begin_exchange();
  EXPECT_EQ(stage.left_hanging(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
