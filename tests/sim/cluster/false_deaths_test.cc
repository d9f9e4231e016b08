// Faults that must not make a live host dead.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

class FalseDeaths : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, FalseDeaths, ten_seeds());

// The one forwarder that runs cannot hear the host, and nobody is left to say that it lives.
TEST_P(FalseDeaths, ALoneForwarderDoesNotBuryAHostBehindACutLink) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(1, {});
  stage.connect();
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).crash();
  stage.cut(0, 2);
  stage.run_for(1300ms);
  stage.stay_at(2, 500ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// The other sites doubt the hosts from the first fault to the last. The clients never leave their site.
TEST_P(FalseDeaths, ThreeShortFaultsDoNotAddUpToADeath) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  for (int client = 0; client < 50; ++client) {
    stage.players.connect_newcomers(1, 500ms);
    stage.run_for(10ms);
  }
  stage.run_for(1s);
  stage.set_split(1, true);
  stage.run_for(600ms);
  for (Process* host : stage.hosts_of(0)) {
    host->freeze();
    host->crash();
  }
  stage.run_for(220ms);
  stage.set_split(1, false);
  stage.run_for(300ms);
  stage.set_split(1, true);
  stage.run_for(430ms);
  for (Process* host : stage.hosts_of(0)) {
    host->thaw();
    host->restart();
  }
  stage.run_for(300ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// To the other sites, the host dies, and then its monitor is down for 900 ms. But it has served in between.
TEST_P(FalseDeaths, ANewMonitorDoesNotInheritADoubt) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.connect();
  for (Process* host : stage.hosts_of(0)) {
    host->freeze();
    host->crash();
  }
  stage.run_for(400ms);
  stage.set_split(1, true);
  for (Process* host : stage.hosts_of(0)) {
    host->thaw();
    host->restart();
  }
  stage.run_for(850ms);
  for (Process* host : stage.hosts_of(0)) host->freeze();
  stage.forwarder(0, 0).crash();
  stage.forwarder(0, 0).restart();
  stage.set_split(1, false);
  stage.stay_at(1, 850ms);
  for (Process* host : stage.hosts_of(0)) host->thaw();
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// To the three sites that are left, site 0 dies, and then two forwarders crash. But it has only lost its
// forwarder, and its links to them.
TEST_P(FalseDeaths, ADoubtDoesNotRipenOnceItsMajorityHasGone) {
  Steered stage(punctual_plan({1, 1, 1, 1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.connect();
  stage.set_split(1, true);
  stage.forwarder(0, 0).crash();
  stage.run_for(400ms);
  for (const SiteId site : {1, 2}) {
    stage.forwarder(site, 0).crash();
    stage.world.network.link(0, site).cuts = stage.world.network.link(site, 0).cuts = 0;
  }
  stage.run_for(1s);
  stage.stay_at(3, 400ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 0 is only isolated as other sites' forwarders crash, and serves its clients but for a visit of 500 ms.
TEST_P(FalseDeaths, NorAreAnIsolatedSitesClientsResetForAVisit) {
  for (const auto& [sites, crashes, after] :
       {std::tuple<size_t, SiteId, Duration>(3, 1, 0ms), {6, 2, 400ms}}) {
    Steered stage(punctual_plan(std::vector<size_t>(sites, 1), 0), GetParam());
    stage.place_in(0);
    stage.stay_at(0, {});
    stage.connect();
    stage.set_split(1, true);
    stage.run_for(after);
    for (SiteId site = 1; site <= crashes; ++site) stage.forwarder(site, 0).crash();
    stage.run_for(1300ms - after);
    stage.stay_at(static_cast<SiteId>(crashes + 1), 500ms);
    stage.set_split(1, false);
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << sites;
  }
}

// The host's beats go to forwarders that are no more, and it cannot learn of the new ones from etcd.
TEST_P(FalseDeaths, NewForwardersFindAHostThatKnowsNoneOfThem) {
  Steered stage(punctual_plan({1, 1, 1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(1, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  for (Process* host : stage.hosts_of(0)) host->stall_watch();
  stage.forwarder(0, 0).crash();
  stage.run_for(3s);
  for (const SiteId site : {1, 2, 3, 4}) stage.restart(stage.forwarder(site, 0));
  for (const SiteId site : {1, 2, 3, 4}) stage.forwarder(site, 0).crash();
  stage.run_for(3s);
  for (const SiteId site : {1, 2, 3, 4}) stage.forwarder(site, 0).restart();
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 1's reports of site 0's isolation reach site 2 eight seconds late, when it is cut off from both.
TEST_P(FalseDeaths, AnOldReportCompletesNoMajority) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.set_split(1, true);
  stage.run_for(1500ms);
  Duration& lag = stage.world.network.link(1, 2).lag[static_cast<size_t>(Channel::kLiveness)];
  lag = 8s;
  stage.run_for(500ms);
  lag = {};
  stage.set_split(1, false);
  stage.stay_at(0, 3s);
  stage.players.connect_newcomers(48, 100ms);
  stage.run_for(1s);
  stage.set_split(2, true);
  stage.run_for(3300ms);
  stage.stay_at(2, 300ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 1's forwarder restarts and cannot register, so it relays nothing, and hears only the monitors of
// other sites. The router keeps the clients there.
ptrdiff_t reset_at_an_unregistered_site(bool cut) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kRace));
  stage.world.findings.collect();
  stage.place_in(2);
  stage.stay_at(1, {});
  stage.connect();
  stage.world.network.link(2, 0).cuts = cut ? 1 : 0;
  stage.run_for(2s);
  stage.world.etcd.add_lag(1, 20s);
  EXPECT_EQ(stage.reset(), 0);
  stage.restart(stage.forwarder(1, 0));
  stage.run_for(15s);
  for (const Finding& finding : stage.world.findings.all())
    EXPECT_EQ(finding.breach, Breach::kWrongUdpReset) << finding.detail;
  EXPECT_EQ(std::ssize(stage.world.findings.all()), stage.reset());
  return stage.reset();
}

// Site 0 cannot hear their hosts, and would take the packets that it is passed for a stay.
TEST(AnUnregisteredForwarder, KeepsItsClientsThroughACutLinkElsewhere) {
  EXPECT_EQ(reset_at_an_unregistered_site(/*cut=*/false), 0);
  EXPECT_EQ(reset_at_an_unregistered_site(/*cut=*/true), 0);
}

// Its site has a verdict, so only the other sites' monitors speak for it. They wake to beats that are old.
TEST(AHostWithNoForwarder, OutlivesAShortOutageThatBeginsInItsMonitorsPause) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.place_in(2);
  stage.stay_at(0, {});
  stage.connect();
  stage.forwarder(2, 0).power_off();
  stage.run_for(4s);
  Process& host = *stage.hosts_of(2).front();
  stage.world.timeline.after(100ms, [&] { host.set_unplugged(true); });
  stage.pause({&stage.forwarder(0, 0), &stage.forwarder(1, 0)}, 450ms);
  stage.run_for(400ms);
  host.set_unplugged(false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
