// Reading scenarios, and resolving their events into a timeline and a layout.
#include <gmock/gmock.h>

#include <set>

#include "lab/drill/report.h"
#include "lab/fleet/layout.h"
#include "lab/scenario/event_reader.h"
#include "lab/scenario/reader.h"
#include "lab/scenario/timeline.h"

namespace ff::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

Scenario parse(std::string_view text) { return parse_scenario(text, "s.toml"); }

std::vector<std::string> described(std::string_view text) {
  std::vector<std::string> lines;
  for (const Event& event : make_timeline(parse(text))) lines.push_back(describe(event));
  return lines;
}

TEST(Distribution, MeanMatchesItsDraws) {
  using Law = Distribution::Law;
  constexpr int kDraws = 200'000;
  for (const Distribution law :
       {Distribution::constant(7), Distribution::uniform(2, 10), Distribution{Law::kUniform, 2, 10, 5},
        Distribution::exponential(50), Distribution{Law::kExponential, 50, 0, 30},
        Distribution{Law::kLognormal, 100, 0.6}, Distribution{Law::kLognormal, 1, 1.2, 4},
        Distribution{Law::kPareto, 10, 3}, Distribution{Law::kPareto, 10, 1, 500}}) {
    std::mt19937_64 random(1);
    double sum = 0;
    for (int i = 0; i < kDraws; ++i) sum += law.quantile(std::generate_canonical<double, 53>(random));
    EXPECT_NEAR(sum / kDraws, law.mean(), law.mean() / 100) << static_cast<int>(law.law);
  }
}

TEST(ScenarioReader, FillsInDefaults) {
  const Scenario scenario = parse("duration_ms = 5e3\n[topology]\nsites = 3.0\n[[traffic]]\n");
  EXPECT_THAT(scenario.topology.forwarders_per_site, ElementsAre(2, 2, 2));
  EXPECT_THAT(scenario.topology.backends_per_site, ElementsAre(4, 4, 4));
  EXPECT_THAT(scenario.topology.site_rtt_ms[1], ElementsAre(40, 0, 40));
  EXPECT_DOUBLE_EQ(scenario.topology.site_share[2], 1.0 / 3);
  EXPECT_EQ(scenario.traffic.at(0).connections, 10000);
  EXPECT_EQ(scenario.traffic.at(0).stop_ms, 5000);
}

TEST(ScenarioReader, TakesAByteOrderMarkAndWindowsLineEnds) {
  EXPECT_EQ(parse("\xef\xbb\xbfname = \"x\"\r\nseed = 9\r\n").seed, 9);
}

TEST(ScenarioReader, NamesTheKeyAndLineOfEachMistake) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"# nothing", "s.toml:1: the scenario is empty"},
      {"\nsede = 1", "s.toml:2: sede: unknown key"},
      {"[topology]\nsites = 33", "s.toml:2: topology.sites"},
      {"[topology]\nsites = 3\nsite_share = [1, 2]", "s.toml:3: topology.site_share: expected 3 entries"},
      {"[topology]\nsites = 3\nsite_share = [0, 0, 0]", "s.toml:3: topology.site_share"},
      {"[topology]\nsites = 3\nsite_rtt_ms = [[0, 1, 1],\n[1, 0],\n[1, 1, 0]]",
       "s.toml:4: topology.site_rtt_ms[1]"},
      {"[topology]\nloss = nan", "s.toml:2: topology.loss"},
      {"[[traffic]]\nip = 5", "s.toml:2: traffic[0].ip"},
      {"[[traffic]]\nlifetime_ms = { normal = 3 }", "s.toml:2: traffic[0].lifetime_ms.normal"},
      {"[[traffic]]\nlifetime_ms = { uniform = [9, 3] }", "s.toml:2: traffic[0].lifetime_ms.uniform[1]"},
      {"[[event]]\nat_ms = 1\ndo = \"explode\"\nsite = 1", "s.toml:3: event[0].do"},
      {"[[event]]\nat_ms = 1\ndo = \"site_down\"", "s.toml:1: event[0].site: missing"},
      {"[[event]]\nat_ms = 1\ndo = \"site_down\"\nsite = 6", "s.toml:4: event[0].site"},
      {"[[event]]\nat_ms = 1\ndo = \"site_down\"\nsite = 1\nfor_ms = 5",
       "s.toml:5: event[0].for_ms: unknown key"},
      {"[[event]]\nat_ms = 1\ndo = \"link_cut\"\nsite = 1\npeer = 1", "s.toml:5: event[0].peer"},
      {"[[event]]\nat_ms = 30000\ndo = \"site_down\"\nsite = 1", "s.toml:2: event[0].at_ms"},
      {"[[event]]\nat_ms = 1\ndo = \"backend_drain\"\nsite = 1\nbackend = 4",
       "s.toml:5: backend: there is no backend 4"},
      {"[expect]\nstray_packets = 0", "s.toml:2: expect.stray_packets"},
      {"[expect]\nstray_packets = { most = 0 }", "s.toml:2: expect.stray_packets.most"},
      {"[expect]\n\n\"connections.mooved\" = { min = 1 }",
       "s.toml:3: expect.connections.mooved: unknown key"},
  };
  for (const auto& [text, message] : cases) {
    const auto check = [&file = text] {
      make_timeline(parse(file));
      check_expectation_keys(parse(file));
    };
    EXPECT_THAT(check, ThrowsMessage<InputError>(StartsWith(message))) << text;
  }
}

TEST(ScenarioReader, ScalesLoadAndItsFloorsButNoCeiling) {
  Scenario scenario = parse(R"(
    traffic = [{ connections = 1000, new_per_s = 50 }]
    event = [{ at_ms = 0, do = "flood", site = "all", kind = "syn", per_s = 300, for_ms = 1 }]
    [expect]
    connections.moved = { min = 200, max = 900 }
    reset_ms.max = { min = 5 })");
  scale_scenario(scenario, 0.1);
  EXPECT_EQ(scenario.traffic[0].connections, 100);
  EXPECT_DOUBLE_EQ(scenario.traffic[0].new_per_s, 5);
  EXPECT_DOUBLE_EQ(scenario.events[0].per_s, 30);
  EXPECT_EQ(scenario.expectations[0].key, "connections.moved");
  EXPECT_EQ(scenario.expectations[0].min, 20);
  EXPECT_EQ(scenario.expectations[0].max, 900);
  EXPECT_EQ(scenario.expectations[1].key, "reset_ms.max");
  EXPECT_EQ(scenario.expectations[1].min, 5);
}

TEST(ScenarioReader, ReadsEveryShippedScenario) {
  int read = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(SOURCE_DIR "/scenarios")) {
    if (file.path().extension() != ".toml") continue;
    const Scenario scenario = read_scenario(file.path());
    check_expectation_keys(scenario);
    EXPECT_FALSE(make_layout(scenario, make_timeline(scenario), {}).nodes.empty());
    ++read;
  }
  EXPECT_GT(read, 20);
}

TEST(EventReader, ReadsACommandLine) {
  const Event event = parse_action("link_cut", {"site=2", "peer=random", "one_way=true", "for_ms=50"}, 3);
  EXPECT_EQ(event,
            (Event{.action = Action::kLinkCut, .site = 2, .peer = kRandom, .for_ms = 50, .one_way = true}));
  EXPECT_THAT([] { parse_action("site_down", {"2"}, 3); }, ThrowsMessage<InputError>(HasSubstr("key=value")));
}

TEST(Timeline, RepeatsUpToAndIncludingUntil) {
  EXPECT_THAT(
      described(
          R"(event = [{ at_ms = 0, every_ms = 10, until_ms = 20, do = "backend_add", site = 1, count = 2 }])"),
      ElementsAre("backend_add site=1 backend=4", "backend_add site=1 backend=6",
                  "backend_add site=1 backend=8"));
}

TEST(Timeline, DrawsOnlyWhatTheEventCanApplyTo) {
  const auto downs =
      described(R"(event = [{ at_ms = 0, every_ms = 100, do = "site_down", site = "random" }])");
  EXPECT_EQ(downs.size(), 6);
  EXPECT_EQ(std::set(downs.begin(), downs.end()).size(), 6);
  EXPECT_THAT(described(R"(event = [{ at_ms = 0, do = "site_down", site = 4 },
                                    { at_ms = 1, every_ms = 1000, do = "site_up", site = "random" }])"),
              ElementsAre("site_down site=4", "site_up site=4"));
}

TEST(Timeline, DrawsANodeAgainOnlyOnceItIsBack) {
  const auto timeline = make_timeline(parse(R"(
    topology = { forwarders_per_site = 1 }
    event = [{ at_ms = 0, every_ms = 100, until_ms = 500, do = "forwarder_crash", site = 0, forwarder = "random", restart_after_ms = 250 }])"));
  EXPECT_THAT(timeline, ElementsAre(testing::Field(&Event::at_ms, 0), testing::Field(&Event::at_ms, 300)));
}

TEST(Timeline, KillsAHostOnceForAllItsBackends) {
  EXPECT_THAT(described(R"(topology = { backends_per_host = 3 }
                           event = [{ at_ms = 0, do = "backend_crash", site = 0, backend = "all" }])"),
              ElementsAre("backend_crash site=0 backend=0", "backend_crash site=0 backend=3"));
}

TEST(Timeline, FollowsTheSeed) {
  const std::string events =
      R"(event = [{ at_ms = 0, every_ms = 1000, do = "forwarder_add", site = "random" }])";
  EXPECT_EQ(described("seed = 5\n" + events), described("seed = 5\n" + events));
  EXPECT_NE(described("seed = 5\n" + events), described("seed = 6\n" + events));
}

TEST(Layout, PutsAnEtcdMemberInTheFirstSiteToDie) {
  EXPECT_THAT(etcd_sites(parse(R"(event = [{ at_ms = 0, do = "site_down", site = 5 }])")),
              ElementsAre(0, 1, 2, 3, 5));
  EXPECT_THAT(etcd_sites(parse("topology.sites = 4")), ElementsAre(0, 1, 2));
}

TEST(Layout, GivesAddedBackendsNewHosts) {
  const Scenario scenario = parse(R"(topology = { backends_per_site = 3, backends_per_host = 2 }
                                     event = [{ at_ms = 0, do = "backend_add", site = 1, count = 3 }])");
  const auto timeline = make_timeline(scenario);
  const Layout layout = make_layout(scenario, timeline, {});
  std::vector<std::tuple<std::string, int, int>> added;
  for (const size_t node : layout.targets(timeline[0])) {
    added.emplace_back(layout.nodes[node].label(), layout.nodes[node].first_backend,
                       layout.nodes[node].backends);
  }
  EXPECT_THAT(added, ElementsAre(std::tuple("s1-h2", 3, 2), std::tuple("s1-h3", 5, 1)));
}

TEST(Layout, RefusesMoreNodesThanItHasPortsFor) {
  EXPECT_THROW(make_layout(parse("topology.backends_per_site = 2000"), {}, {}), InputError);
}

}  // namespace
}  // namespace ff::lab
