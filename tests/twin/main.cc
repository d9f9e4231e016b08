// Runs a scenario file in virtual time: a drill's players and checker around the simulator's machines. Its
// exit status is that of `flowfabric drill --allow-known-issues --allow-excused`, and is the same at every
// run.
#include <CLI/CLI.hpp>
#include <iostream>

#include "control/config/key_file.h"
#include "lab/fleet/node_file.h"
#include "lab/fleet/text_file.h"
#include "lab/fleet/workspace.h"
#include "lab/scenario/reader.h"
#include "lab/scenario/timeline.h"
#include "lab/traffic/networks.h"
#include "tests/twin/links.h"
#include "tests/twin/machines.h"

namespace ff::lab::twin {
namespace {

constexpr Duration kWithinASite = 100us;
constexpr Duration kPatience = 60s;

// The simulator's tables are not sparse files. So a host's has only twice its share of the UDP flows, which
// stay for minutes.
size_t most_holds(const Scenario& scenario, const Layout& layout) {
  constexpr size_t kFewest = 1 << 17;
  double flows = 0;
  for (const TrafficGroup& group : scenario.traffic) {
    if (group.protocol == TrafficGroup::Protocol::kUdp)
      flows += group.new_per_s * std::min(scenario.duration_ms, lab::to_ms(kUdpIdle)) / 1000;
  }
  const auto hosts = static_cast<size_t>(std::ranges::count(layout.nodes, Role::kAgent, &NodePlace::role));
  return std::max(kFewest, 2 * static_cast<size_t>(flows) / hosts);
}

// The nodes' settings come from the files that a drill writes.
sim::Plan plan_of(const Scenario& scenario, const Layout& layout) {
  const Topology& topology = scenario.topology;
  const Workspace workspace;
  Keys keys = generate_keys();
  sim::Random random(scenario.seed);
  keys.hash_seed = random.bits();
  for (uint8_t& byte : keys.cluster.front()) byte = static_cast<uint8_t>(random.bits());
  write_key_file(workspace.folder() / kKeyFile, keys);

  const auto settings_of = [&](Role role) {
    const NodePlace& node = *std::ranges::find(layout.nodes, role, &NodePlace::role);
    const Endpoint lab{node.address.address, kClaimPort};
    toml::table file =
        node_file(topology, layout, node, {{std::string(kServiceV4), std::string(kServiceV6)}, {lab}, {lab}});
    if (role == Role::kAgent) file["servers"].as_table()->insert("link", lab.to_string());
    write_text(workspace.folder() / "node.toml", file);
    Settings settings = read_config(workspace.folder() / "node.toml").settings;
    settings.forgone = sim::forgone_by_environment();
    return settings;
  };
  sim::Plan plan{.settings = settings_of(Role::kForwarder),
                 .spare_sites = static_cast<size_t>(topology.spare_sites),
                 .routes_outlast_pauses = true};  // The drill's router takes them away itself.
  plan.host_settings.emplace(settings_of(Role::kAgent)).max_flows = most_holds(scenario, layout);
  if (topology.network_map) {
    plan.host_settings->mapping = plan.settings.mapping = ShardMapping::founded_with(
        std::make_shared<NetworkMap>(NetworkMap::lay_out(networks_of(scenario), plan.settings.services)));
  }
  plan.sites.assign(topology.sites,
                    {.forwarders = 0, .hosts = 0, .delay_to = std::vector(topology.sites, kWithinASite)});
  return plan;
}

class Twin {
 public:
  Twin(const Scenario& scenario, std::ostream* trace)
      : scenario_(scenario), world_(scenario.seed, plan_of(scenario, layout_), trace) {}

  nlohmann::ordered_json run(const std::filesystem::path& history) {
    for (const Role role : {Role::kForwarder, Role::kAgent}) {
      machines_.launch(role);
      await("the fabric did not get ready", [this] { return machines_.are_ready(); });
    }
    load_.open_standing();
    await("the standing connections did not open", [this] { return load_.standing_are_open(); });
    load_.start_clock();
    world_.timeline.trace("the clock starts");
    for (const Event& event : events_) schedule(event);
    world_.timeline.run_for(from_ms(scenario_.duration_ms));
    load_.stop_clock();
    await("the connections did not end", [this] { return load_.settled(); });

    Measurements measured{.relay = links_.figures, .events = events_.size()};
    machines_.measure(measured);
    const Outcome outcome = load_.finish();
    if (!history.empty()) load_.write_history(history);
    return make_report(scenario_, outcome, measured);
  }

 private:
  void await(const char* failure, absl::FunctionRef<bool()> done) {
    if (!world_.timeline.run_until(done, kPatience)) throw std::runtime_error(failure);
  }

  void schedule(const Event& planned) {
    const auto running = std::make_shared<std::pair<Event, size_t>>();
    world_.timeline.after(from_ms(planned.at_ms), [this, &planned, running] {
      const Event event = machines_.pin_down(planned);
      world_.timeline.trace("{}", describe(event));
      *running = {event, load_.begin(event)};
      machines_.begin(event);
    });
    if (!planned.for_ms) return;
    world_.timeline.after(from_ms(planned.at_ms + *planned.for_ms), [this, running] {
      load_.end(running->second);
      machines_.end(running->first);
    });
  }

  const Scenario& scenario_;
  const std::vector<Event> events_ = make_timeline(scenario_);
  const Layout layout_ = make_layout(scenario_, events_, TrafficOptions().address);
  sim::World world_;
  sim::Fleet fleet_{world_};
  Network network_{scenario_.topology};
  Load load_{world_, fleet_, scenario_};
  Links links_{world_, network_, std::bind_front(&Load::note_lost, &load_)};
  Machines machines_{world_, fleet_, network_, load_, scenario_, layout_};
};

}  // namespace
}  // namespace ff::lab::twin

int main(int argc, char** argv) try {
  std::filesystem::path file;
  std::filesystem::path report_file;
  std::filesystem::path history;
  std::optional<uint64_t> seed;
  bool traces = false;
  CLI::App app("Runs a drill's scenario in virtual time");
  app.add_option("scenario", file)->required();
  app.add_option("--seed", seed, "In place of the scenario's seed");
  app.add_option("--report", report_file, "Write every figure as JSON");
  app.add_option("--history", history, "Keep what clients and servers saw in this directory");
  app.add_flag("--trace", traces, "Print every message between the nodes");
  CLI11_PARSE(app, argc, argv);

  ff::lab::Scenario scenario = ff::lab::read_scenario(file);
  scenario.seed = seed.value_or(scenario.seed);
  const nlohmann::ordered_json report =
      ff::lab::twin::Twin(scenario, traces ? &std::cout : nullptr).run(history);
  std::cout << ff::lab::summarize(report);
  if (!report_file.empty()) ff::lab::write_text(report_file, report.dump(2));
  return report.at("only_known_issues") == true && report.at("verdict") != "void" ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
