// A connection that moves to a site whose home has just crashed waits for no wide-area round trip.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kOneWay = 50ms;

struct MoveStage : Stage {
  explicit MoveStage(Plan given = plan()) : Stage(std::move(given)) {}

  static Plan plan() {
    Plan plan = plan_with({2, 1, 1, 1}, kOneWay);
    plan.traffic.udp = 0;
    plan.traffic.longest_life = 1h;
    plan.traffic.punctual = true;
    return plan;
  }
  void send_everyone_to(SiteId to) {
    for (SiteId site = 0; site < 4; ++site) router.shift(site, to);
  }
  uint64_t count(Counter counter) {
    return dynamic_cast<ForwarderProcess&>(forwarder(0, 1)).forwarder()->status().counters[counter];
  }
};

TEST(MovedPackets, AMovedPacketGoesByTheHomeInItsHostsSite) {
  MoveStage stage;
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(48, 700ms);
  stage.run_for(1s);
  stage.forwarder(0, 0).crash();
  stage.run_for(300ms);
  stage.send_everyone_to(0);
  stage.run_for(1500ms);
  EXPECT_GT(stage.count(Counter::kPassedToEverySite), 10);
  for (const Connection& connection : stage.world.history.connections()) {
    // One trip to the site and one to the host. A lookup would add two more.
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    EXPECT_TRUE(stream.delivered > 2 || connection.ended) << "only a server's close may cut it short";
    EXPECT_LT(stream.worst_delay, connection.access_delay + 3 * kOneWay) << connection.name();
  }
  stage.expect_all_go_on();
}

TEST(MovedPackets, DataThatMeetsACrashOnItsWayDoesNotWaitForTheClientsNextTry) {
  Plan plan = MoveStage::plan();
  plan.traffic.retransmit = 900ms;
  MoveStage stage(plan);
  stage.send_everyone_to(1);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  stage.send_everyone_to(0);
  stage.forwarder(2, 0).crash();
  for (Client* client : clients) client->begin_exchange();
  stage.run_for(700ms);
  size_t writers = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    writers += stream.written.empty() ? 0 : 1;  // A server may have closed first.
    EXPECT_EQ(stream.delivered, stream.written.size()) << connection.name();
  }
  EXPECT_GT(writers, clients.size() / 2);
  EXPECT_GT(stage.count(Counter::kPassedToEverySite), 0) << "no packet met the crash";
}

// UDP flows have moved to site 0, and have yet to send there. Nobody resends a datagram.
struct RelayStage : MoveStage {
  RelayStage() : MoveStage(of_datagrams()) {
    send_everyone_to(1);
    players.connect_newcomers(200, std::nullopt);
    run_for(1s);
    send_everyone_to(0);
  }

  static Plan of_datagrams() {
    Plan udp = plan();
    udp.sites[2].forwarders = 2;
    udp.traffic.udp = 1;
    udp.traffic.retransmit = 900ms;
    return udp;
  }
  void expect_a_datagram_of_each_to_arrive() {
    for (Client& client : players.clients()) client.begin_exchange();
    run_for(650ms);
    const auto has_lost = [](const Connection& connection) {
      const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
      return stream.delivered != stream.written.size();
    };
    EXPECT_EQ(std::ranges::count_if(world.history.connections(), has_lost), 0);
  }

  ForwarderProcess& relay = dynamic_cast<ForwarderProcess&>(forwarder(2, 0));
};

TEST(MovedPackets, NoDatagramIsLostWithARelayThatHasJustGone) {
  RelayStage stage;
  stage.relay.crash();
  stage.expect_a_datagram_of_each_to_arrive();
}

TEST(MovedPackets, NoneGoesByAForwarderThatIsAboutToStop) {
  RelayStage stage;
  stage.relay.drain();
  stage.run_for(300ms);
  const auto relayed = [&] { return stage.relay.forwarder()->status().counters[Counter::kTunnelled]; };
  const uint64_t before = relayed();
  stage.expect_a_datagram_of_each_to_arrive();
  EXPECT_EQ(relayed(), before);
}

// They come back one by one, so their clocks jump and the seats change again and again. A young client whose
// second segment waits 300 ms sends a loss probe, and is then late by two timeouts.
TEST(MovedPackets, FewWaitLongAtForwardersThatAllRestart) {
  ptrdiff_t slow = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Plan plan = plan_with({3, 5, 4});
    plan.settings.shards = 64;
    plan.convergence = 1ms + seed % 7 * 20ms;
    plan.sites[0].delay_to = {100us, 9ms, 35ms};
    plan.sites[1].delay_to = {9ms, 100us, 39ms};
    plan.sites[2].delay_to = {35ms, 39ms, 100us};
    plan.traffic = MoveStage::plan().traffic;
    plan.traffic.retransmit = 2s;
    Stage stage(plan, seed);
    const std::vector<Client*> clients = stage.players.connect_newcomers(300, std::nullopt);
    stage.run_for(2s);
    stage.world.etcd.add_lag(2, seed * 3ms);
    for (Process& process : stage.fleet.forwarders) {
      process.crash();
      stage.world.timeline.after(stage.world.random().between(100ms, 200ms), [&] { process.restart(); });
    }
    stage.run_for(100ms);
    for (Client* client : clients) {
      client->begin_exchange();
      stage.run_for(1ms);
    }
    stage.run_for(600ms);
    slow += std::ranges::count_if(stage.world.history.connections(), [](const Connection& connection) {
      return connection.streams[static_cast<size_t>(Direction::kToServer)].worst_delay > 240ms;
    });
  }
  EXPECT_LE(slow, 50) << "of 12,000";
}

// The parameter is the site whose membership lags: the new ingress's, or the host's.
class ReplacedBesideHost : public testing::TestWithParam<SiteId> {};

TEST_P(ReplacedBesideHost, NoPacketGoesToAForwarderThatIsNotThere) {
  Plan plan = MoveStage::plan();
  plan.sites[2].forwarders = 2;
  plan.settings.small_fabric_nodes = 0;
  plan.traffic.retransmit = 900ms;
  MoveStage stage(plan);
  stage.send_everyone_to(1);
  const std::vector<Client*> clients = stage.players.connect_newcomers(3000, std::nullopt);
  stage.run_for(1s);
  stage.world.etcd.add_lag(GetParam(), 10s);
  stage.restart(stage.forwarder(2, 1));
  stage.send_everyone_to(0);
  stage.run_for(200ms);
  for (Client* client : clients) client->begin_exchange();
  stage.run_for(700ms);
  size_t stalled = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    stalled += stream.delivered != stream.written.size() ? 1 : 0;
  }
  EXPECT_EQ(stalled, 0U);
}

INSTANTIATE_TEST_SUITE_P(MovedPackets, ReplacedBesideHost, testing::Values(0, 2));

// The memberships differ by a weight, so the forwarders beside the hosts are still there.
TEST(MovedPackets, NoneWaitsForARoundTripAtASiteThatLags) {
  for (const bool has_lanes : {false, true}) {
    Plan plan = MoveStage::plan();
    plan.settings.small_fabric_nodes = has_lanes ? 0 : 1000;
    MoveStage stage(plan);
    stage.send_everyone_to(1);
    const std::vector<Client*> clients = stage.players.connect_newcomers(200, std::nullopt);
    stage.run_for(1s);
    stage.world.etcd.add_lag(0, 10s);
    for (Host& host : stage.fleet.hosts) host.set_backend(0, 200, false);
    stage.run_for(1s);
    stage.send_everyone_to(0);
    stage.run_for(200ms);
    for (Client* client : clients) client->begin_exchange();
    stage.run_for(700ms);
    const auto is_slow = [](const Connection& connection) {
      const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
      // One trip to the site and one to the host. A question to the host would add two more.
      return stream.delivered != stream.written.size() ||
             stream.worst_delay >= connection.access_delay + 3 * kOneWay;
    };
    EXPECT_EQ(std::ranges::count_if(stage.world.history.connections(), is_slow), 0) << "lanes: " << has_lanes;
    EXPECT_GT(stage.count(Counter::kPassedToHostsSite), 20);
  }
}

// Only the ingress's own watch lags, so it sends half of the packets to a home that has been replaced.
TEST(MovedPackets, NoneIsLostOnAWayThatLosesEverything) {
  Plan plan = MoveStage::plan();
  plan.traffic.retransmit = 900ms;
  MoveStage stage(plan);
  stage.send_everyone_to(1);
  const std::vector<Client*> clients = stage.players.connect_newcomers(2000, std::nullopt);
  stage.run_for(1s);
  stage.forwarder(0, 1).stall_watch();
  stage.restart(stage.forwarder(0, 0));
  stage.send_everyone_to(0);
  stage.run_for(200ms);
  for (Client* client : clients) client->begin_exchange();
  stage.run_for(800ms);
  const auto is_stalled = [](const Connection& connection) {
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    return stream.delivered != stream.written.size();
  };
  EXPECT_EQ(std::ranges::count_if(stage.world.history.connections(), is_stalled), 0);
}

TEST(MovedPackets, AFloodSoonSpendsItsCredit) {
  constexpr size_t kFlood = 60'000;
  MoveStage stage;
  stage.connect();
  stage.forwarder(0, 0).crash();
  stage.run_for(300ms);
  for (size_t sent = 0; sent < kFlood; ++sent) {
    stage.players.send_forged(0, tcp::kAck);
    if (sent % 100 == 0) stage.run_for(1ms);
  }
  stage.run_for(100ms);
  EXPECT_GT(stage.count(Counter::kLookupWide) + stage.count(Counter::kProbeAddressProof), kFlood / 3);
  EXPECT_LT(stage.count(Counter::kPassedToEverySite), kFlood / 6);
}

// With etcd down the home's seats stay where they are.
struct FloodStage : MoveStage {
  FloodStage() : MoveStage(slow_to_resend()) {
    for (SiteId site = 1; site < 4; ++site) router.shift(site, 1);
    players.connect_newcomers(48, 700ms);
    run_for(1s);
    world.etcd.stop();
    forwarder(0, 0).crash();
    flood_for(1s);
  }

  static Plan slow_to_resend() {
    Plan slow = plan();
    slow.traffic.retransmit = 600ms;
    return slow;
  }
  void flood_for(Duration duration) {
    for (const Time end = world.now() + duration; world.now() < end; run_for(1ms)) {
      for (int sent = 0; sent < 10; ++sent) players.send_forged(0, tcp::kAck);
    }
  }
};

TEST(Unvouched, AFloodStaysInTheSiteWhileAHomeIsDown) {
  FloodStage stage;
  const uint64_t before = stage.count(Counter::kLookupWide);
  stage.flood_for(3s);
  EXPECT_LE(stage.count(Counter::kLookupWide) - before, 3 * 110);
}

TEST(Unvouched, AConnectionThatMovesInAFloodNeedsNoResend) {
  FloodStage stage;
  stage.send_everyone_to(0);
  stage.flood_for(1500ms);
  for (const Connection& connection : stage.world.history.connections()) {
    // To the site, the probe and its answer, a lookup, and on to the host.
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    EXPECT_TRUE(stream.delivered > 2 || connection.ended) << "only a server's close may cut it short";
    EXPECT_LT(stream.worst_delay, 3 * connection.access_delay + 6 * kOneWay + 10ms) << connection.name();
  }
  stage.expect_all_go_on();
}

TEST(Unvouched, ADeadHostsClientsAreResetInTimeInAFlood) {
  FloodStage stage;
  stage.send_everyone_to(0);
  for (Host& host : stage.fleet.hosts) host.power_off();
  stage.flood_for(2s);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
}

TEST(Unvouched, WithNoFloodNobodyIsProbedHoweverManyMove) {
  MoveStage stage;
  stage.send_everyone_to(1);
  for (int step = 0; step < 40; ++step) {
    stage.players.connect_newcomers(50, 700ms);
    stage.run_for(50ms);
  }
  stage.run_for(2s);
  stage.forwarder(0, 0).crash();
  stage.run_for(300ms);
  stage.send_everyone_to(0);
  stage.run_for(1s);
  EXPECT_GT(stage.count(Counter::kLookupWide), 500);
  EXPECT_EQ(stage.count(Counter::kProbeAddressProof), 0);
}

}  // namespace
}  // namespace ff::lab::sim
