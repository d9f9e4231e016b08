// Consoles keep their port from one match to the next, and name each match's server.
#include "fabric/base/server_ids.h"
#include "membership/network_map.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

struct Consoles : Stage {
  static Plan plan_of(const std::vector<size_t>& forwarders = {2, 1, 1, 1}, Duration one_way = 40ms) {
    Plan plan = plan_with(forwarders, one_way);
    plan.settings.services.front().id_place = {kMessageBytes, IdPlace::kLongest};
    plan.traffic.udp = 1;
    plan.traffic.retransmit = 50ms;
    return plan;
  }

  // Their first datagrams name nobody.
  explicit Consoles(Plan plan = plan_of()) : Stage(std::move(plan)) {
    connect();
    play_in(0);
  }

  std::vector<Client*> playing() {
    std::vector<Client*> newest;
    for (auto client = players.clients().end() - 48; client != players.clients().end(); ++client)
      newest.push_back(&*client);
    return newest;
  }
  void begin_match_in(SiteId site) {
    const Settings& settings = world.plan.settings;
    const uint64_t id =
        *server_id(settings, settings.services.front().id_place, hosts_of(site).front()->node().id, 0);
    for (Client* client : playing()) {
      client->leave(End::kClosed);
      players.reconnect(client->connection(), id);
    }
  }
  void expect_all_in(SiteId site) {
    for (const Client* client : playing()) {
      const Connection& one = client->connection();
      ASSERT_TRUE(one.established && !one.ended && one.server->site == site) << one.name();
    }
  }
  void play_in(SiteId site) {
    begin_match_in(site);
    run_for(1s);
    expect_all_in(site);
  }
  void expect_to_go_on_in(SiteId site) {
    run_for(3s);
    progress.require_open_connections_work();
    expect_all_in(site);
  }
  // The first match's host is away while they change to the second.
  void leave_an_absent_host(bool is_restart, const std::function<void()>& meanwhile = [] {}) {
    auto& host = *hosts_of(0).front();
    is_restart ? host.crash() : host.set_unplugged(true);
    run_for(is_restart ? 300ms : 2500ms);
    begin_match_in(1);
    run_for(1s);
    meanwhile();
    is_restart ? host.restart() : host.set_unplugged(false);
    expect_to_go_on_in(1);
  }
  size_t held_in(SiteId site) {
    const Agent& agent = *dynamic_cast<Host&>(*hosts_of(site).front()).agent();
    return std::ranges::count_if(playing(), [&](const Client* client) {
      return agent.backend_of(client->connection().flow).has_value();
    });
  }
  uint64_t refusals() {
    return fleet.counters()[Counter::kRefusedDeadHost] + fleet.counters()[Counter::kRefusedNoBackend];
  }
  // The last datagram of each one's last match comes again, at any forwarder that runs.
  void replay_last_match(bool at_its_own_ingress = false) {
    for (size_t turn = 0; const Client* client : playing()) {
      const Connection& last = *client->connection().previous;
      std::array<uint8_t, kMessageBytes + sizeof last.server_id> payload;
      std::ranges::copy(last.message(Direction::kToServer, last.streams[0].written.size() - 1),
                        payload.begin());
      store_be(&payload[kMessageBytes], last.server_id);
      PacketSpace space;
      const Bytes packet =
          build_udp(space, last.flow, Direction::kToServer,
                    Bytes(payload).first(last.server_id != 0 ? payload.size() : kMessageBytes));
      world.history.note_sent(packet, const_cast<Connection*>(&last));
      (at_its_own_ingress ? *router.route(last.flow, last.nearest_site)
                          : fleet.forwarders[turn++ % fleet.forwarders.size()])
          .receive_from_player(copy_of(packet));
    }
  }
};

TEST(Consoles, ChangeMatchesWithinASecondAndLateDatagramsDisturbNothing) {
  Consoles stage;
  for (const SiteId site : {1, 2, 0, 2}) {
    stage.replay_last_match();
    stage.run_for(1s);
    stage.play_in(site);
  }
  stage.replay_last_match();
  stage.expect_to_go_on_in(2);
}

TEST(Consoles, DoSoAfterALongRest) {
  Consoles stage;
  for (Client* client : stage.playing()) client->leave(End::kClosed);
  stage.run_for(60s);
  stage.play_in(1);
}

TEST(Consoles, LeaveALostSitesMatchesAtOnce) {
  for (const Duration grace : {0s, 9s}) {
    Plan plan = Consoles::plan_of();
    plan.settings.services.front().grace = grace;
    Consoles stage(std::move(plan));
    stage.darken(0);
    stage.run_for(2500ms);
    stage.play_in(1);
    stage.replay_last_match();
    stage.run_for(15s);
    stage.expect_to_go_on_in(1);
    stage.play_in(2);
  }
}

TEST(Consoles, LeaveASilentHostBeforeItsVerdictAndGetNoErrorForIt) {
  Consoles stage;
  stage.hosts_of(0).front()->power_off();
  stage.run_for(300ms);
  stage.play_in(1);
  stage.expect_to_go_on_in(1);
}

TEST(Consoles, KeepTheirNewMatchWhenTheLastOnesSiteIsLost) {
  Consoles stage;
  stage.play_in(1);
  stage.darken(0);
  stage.expect_to_go_on_in(1);
}

TEST(Consoles, HearOfTheNewMatchsLoss) {
  Consoles stage;
  stage.play_in(1);
  stage.darken(1);
  stage.run_for(2s);
  for (const Client* client : stage.playing()) EXPECT_TRUE(client->connection().reset_by_fabric);
}

TEST(Consoles, KeepTheirNewMatchWhenTheLastOnesHostReturns) {
  Consoles stage;
  stage.hosts_of(0).front()->set_unplugged(true);
  stage.run_for(2500ms);
  stage.play_in(1);
  stage.hosts_of(0).front()->set_unplugged(false);
  stage.kill_every_forwarder(300ms);
  stage.expect_to_go_on_in(1);
}

TEST(Consoles, LeaveNoHoldAtAHostThatWasAway) {
  for (const bool is_restart : {true, false}) {
    Consoles stage;
    ASSERT_EQ(stage.held_in(0), 48);
    stage.leave_an_absent_host(is_restart);
    EXPECT_EQ(stage.held_in(0), 0) << is_restart;
  }
}

TEST(KnownIssueConsoles, LeaveNoHoldThoughTheirForwardersRestart) {
  Consoles stage;
  stage.leave_an_absent_host(/*is_restart=*/false, [&] { stage.kill_every_forwarder(300ms); });
  expect_known_issue("still holds",
                     [&] { EXPECT_EQ(stage.held_in(0), 0) << "the last host still holds them"; });
}

TEST(Consoles, AreNotMovedByLateDatagramsWhileTheirHostIsSilent) {
  for (const Duration grace : {0s, 9s}) {
    Plan plan = Consoles::plan_of();
    plan.settings.services.front().grace = grace;
    Consoles stage(std::move(plan));
    stage.play_in(1);
    const uint64_t opened = stage.fleet.counters()[Counter::kOpened];
    stage.hosts_of(1).front()->set_unplugged(true);
    stage.run_for(500ms + grace / 3);
    stage.replay_last_match(/*at_its_own_ingress=*/true);
    stage.run_for(400ms);
    stage.hosts_of(1).front()->set_unplugged(false);
    stage.expect_to_go_on_in(1);
    EXPECT_EQ(stage.fleet.counters()[Counter::kOpened], opened);
  }
}

TEST(Consoles, ThatAreQuietGetNoErrorForALostMatchsLateDatagrams) {
  Consoles stage;
  stage.play_in(1);
  stage.darken(0);
  stage.run_for(2500ms);
  for (Client* client : stage.playing()) client->leave(End::kClosed);
  const uint64_t before = stage.refusals();
  for (int late = 0; late < 10; ++late) {
    stage.run_for(200ms);
    stage.replay_last_match(/*at_its_own_ingress=*/true);
  }
  stage.run_for(1s);
  EXPECT_EQ(stage.refusals(), before);
}

TEST(Consoles, ThatChangeToALostMatchAreRefusedInTime) {
  Consoles stage;
  stage.run_for(25s);
  stage.begin_match_in(2);
  stage.darken(2);
  stage.run_for(2s);
  for (const Client* client : stage.playing()) EXPECT_TRUE(client->connection().ended);
}

TEST(KnownIssueConsoles, TheLastMatchDrawsNoErrorOntoTheNext) {
  Consoles stage;
  stage.play_in(1);
  stage.darken(0);
  stage.run_for(25s);
  for (Client* client : stage.playing()) client->leave(End::kClosed);
  stage.run_for(3s);
  const uint64_t before = stage.refusals();
  stage.replay_last_match(/*at_its_own_ingress=*/true);
  stage.run_for(1s);
  expect_known_issue("got errors", [&] { EXPECT_EQ(stage.refusals(), before) << "quiet ones got errors"; });
}

TEST(KnownIssueConsoles, ThatReturnToALostHostAreRefusedInTime) {
  Consoles stage;
  stage.play_in(1);
  stage.begin_match_in(0);
  stage.darken(0);
  stage.run_for(2s);
  expect_known_issue("still waits", [&] {
    for (const Client* client : stage.playing()) EXPECT_TRUE(client->connection().ended) << "it still waits";
  });
}

TEST(Consoles, ChangeMatchesBetweenRestarts) {
  Consoles stage;
  stage.restart(*stage.hosts_of(0).front());
  stage.play_in(1);
  stage.restart(*stage.hosts_of(1).front());
  stage.replay_last_match();
  stage.kill_every_forwarder(300ms);
  stage.expect_to_go_on_in(1);
  stage.play_in(2);
}

TEST(Consoles, ChangeMatchesWithAMapAndFewCopies) {
  Plan plan = Consoles::plan_of({1, 1, 1, 1, 1, 1}, 20ms);
  std::vector<MappedNetwork> networks;
  for (SiteId site = 0; site < 6; ++site) {
    for (uint8_t number = 0; number < 2 * kNetworksOfASite; ++number)
      networks.push_back({network_of(site, number / 2, number % 2 == 0), site});
  }
  Settings& settings = plan.settings;
  settings.shards = 16;
  settings.panels.copies = 3;
  settings.mapping = ShardMapping::founded_with(
      std::make_shared<NetworkMap>(NetworkMap::lay_out(networks, settings.services, settings.shards)));
  Consoles stage(std::move(plan));
  stage.play_in(4);
  stage.darken(4);
  stage.run_for(2500ms);
  stage.play_in(2);
  stage.darken(0);
  stage.expect_to_go_on_in(2);
}

}  // namespace
}  // namespace ff::lab::sim
