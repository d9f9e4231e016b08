// `flowfabric drill`: runs a scenario, and turns its verdict into an exit status.
#include "lab/drill/drill.h"

#include <fmt/format.h>

#include <charconv>
#include <fstream>
#include <iostream>

#include "commands.h"
#include "lab/drill/report.h"
#include "lab/fleet/text_file.h"
#include "lab/scenario/reader.h"

namespace ff::cli {
namespace {

constexpr int kBySignal = 128;
constexpr double kMostSlowing = 1000;

struct Arguments {
  std::filesystem::path scenario;
  std::optional<int64_t> seed;
  double scale = 1;
  std::optional<double> slowed_by = 1;  // None for `auto`.
  bool plan = false;
  bool allows_known_issues = false;
  bool allows_excused = false;
  std::filesystem::path report;
  lab::DrillOptions options;
  // On several machines.
  std::filesystem::path hosts;
  size_t machine = 0;
  int64_t start_s = 0;
  std::filesystem::path part;
  std::vector<std::filesystem::path> parts;
};

std::optional<double> slowing_of(const std::string& text) {
  if (text == "auto") return std::nullopt;
  double factor = 0;
  const char* end = text.data() + text.size();
  const bool is_valid =
      std::from_chars(text.data(), end, factor).ptr == end && factor >= 1 && factor <= kMostSlowing;
  if (!is_valid)
    throw InputError(fmt::format("--slow: must be auto, or a number from 1 to {}", kMostSlowing));
  return factor;
}

// A mistake in an output's path must not surface only after the run. An earlier run's output must not survive
// one that fails, either.
void prepare_outputs(const Arguments& arguments) {
  std::error_code error;
  const std::filesystem::path& history = arguments.options.history;
  if (!history.empty()) create_directories(history, error);
  if (error)
    throw InputError(fmt::format("--history: cannot create {}: {}", history.string(), error.message()));
  for (const std::filesystem::path& file : {arguments.report, arguments.options.html, arguments.part}) {
    if (file.empty()) continue;
    if (equivalent(file, arguments.scenario, error))
      throw InputError(file.string() + " is the scenario itself");
    if (file.has_parent_path()) create_directories(file.parent_path(), error);
    if (!std::ofstream(file))
      throw InputError(
          fmt::format("cannot write {}: {}", file.string(), std::generic_category().message(errno)));
    if (is_regular_file(symlink_status(file))) remove(file, error);
  }
}

int publish(const nlohmann::ordered_json& report, const Arguments& arguments) {
  std::cout << lab::summarize(report) << std::flush;
  if (!arguments.report.empty()) lab::write_text(arguments.report, report.dump(2));
  if (report.at("verdict") == "void") return kVoid;
  if (arguments.allows_known_issues ? report.at("only_known_issues") != true
                                    : report.at("verdict") == "broken")
    return kFailed;
  return lab::count_excused(report) > 0 && !arguments.allows_excused ? kExcused : 0;
}

int take_part(const lab::Scenario& scenario, const Arguments& arguments) {
  const lab::Invitation invitation{lab::read_hosts(arguments.hosts, scenario), arguments.machine,
                                   arguments.start_s, arguments.slowed_by.value_or(1)};
  if (const size_t count = invitation.hosts.machines.size(); arguments.machine >= count) {
    throw InputError(
        fmt::format("--machine: {} lists machines 0 to {}", arguments.hosts.string(), count - 1));
  }
  lab::Part part = lab::run_part(scenario, arguments.options, invitation);
  part.scale = arguments.scale;
  lab::write_part(arguments.part, part);
  return 0;
}

int merge(const Arguments& arguments) {
  lab::Scenario scenario = lab::read_scenario(arguments.scenario);
  const lab::Part whole = lab::merge_parts(arguments.parts);
  scenario.seed = whole.seed;
  lab::scale_scenario(scenario, whole.scale);
  prepare_outputs(arguments);
  return publish(lab::judge_drill(scenario, whole, arguments.options.html), arguments);
}

int drill(Arguments arguments) {
  const bool is_spread = !arguments.hosts.empty();
  if (is_spread && !arguments.slowed_by)
    throw InputError("--slow: with --hosts it must be a number, the same on every machine");
  std::optional<lab::SlowMotion> slow_motion;
  if (arguments.slowed_by != 1 && !arguments.plan) {
    arguments.options.slow_motion = &slow_motion.emplace(
        arguments.slowed_by, is_spread ? std::optional(arguments.start_s) : std::nullopt);
  }
  lab::Scenario scenario = lab::read_scenario(arguments.scenario);
  if (arguments.seed) scenario.seed = *arguments.seed;
  lab::scale_scenario(scenario, arguments.scale);
  if (arguments.plan) {
    std::cout << lab::plan_drill(scenario);
    return 0;
  }
  prepare_outputs(arguments);
  if (is_spread) return take_part(scenario, arguments);
  return publish(lab::run_drill(scenario, arguments.options), arguments);
}

int exit_status_of(const Arguments& arguments) {
  try {
    return arguments.parts.empty() ? drill(arguments) : merge(arguments);
  } catch (const lab::Interrupted& interrupted) {
    std::cerr << "flowfabric: interrupted; every node has been stopped\n";
    return kBySignal + interrupted.signal;
  }
}

void add_common(CLI::App& command, const std::shared_ptr<Arguments>& arguments) {
  command.footer(
      "Exit status: 0 held, 1 broken, 2 bad input, 3 void (the stated load could not be offered),\n"
      "4 excused (deadlines were missed, but a perfect fabric would have missed them too).");
  command.add_option("scenario", arguments->scenario, "A scenario file")
      ->required()
      ->type_name("SCENARIO.toml");
  command.add_option("--report", arguments->report, "Write every figure as JSON")->type_name("FILE");
  command
      .add_option("--html", arguments->options.html, "Write a page that plots each site across the faults")
      ->type_name("FILE");
  // Lets CI pass with the open bugs, and still fail for any other; there is no gain to measure. It is off
  // since a broken promise is a failure. Use it only to look for new bugs: see
  // journal/hidden-by-the-oracle.md.
  command.add_flag("--allow-known-issues", arguments->allows_known_issues,
                   "Exit with 0 if only the scenario's known issues broke it, and each as often as it says");
  // Lets a scenario whose router or links use up a deadline pass; there is no gain to measure. It is off
  // since the players were late all the same. Use it to judge the fabric alone: see
  // journal/excused-is-not-held.md.
  command.add_flag("--allow-excused", arguments->allows_excused, "Exit with 0 in place of 4");
  command.callback([arguments] {
    if (const int status = exit_status_of(*arguments); status != 0) throw CLI::RuntimeError(status);
  });
}

void add_spread_options(CLI::App& command, Arguments& arguments) {
  CLI::Option* hosts =
      command
          .add_option("--hosts", arguments.hosts, "Spread the drill over the machines that this file lists")
          ->type_name("FILE")
          ->excludes("--report", "--html", "--client-threads", "--pin-forwarders");
  for (CLI::Option* option :
       {command.add_option("--machine", arguments.machine, "This machine's position in that list, from 0"),
        command.add_option("--start", arguments.start_s, "When all machines start, in seconds since 1970"),
        command.add_option("--part", arguments.part, "Write this machine's results, for drill-merge")
            ->type_name("FILE")}) {
    hosts->needs(option->needs(hosts));
  }
}

void add_merge_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *kDrillMerge.add_to(app);
  add_common(command, arguments);
  command.add_option("parts", arguments->parts, "Each machine's --part file")->required()->type_name("FILE");
}

}  // namespace

void add_drill_command(CLI::App& app) {
  constexpr int kMostThreads = 256;
  const auto arguments = std::make_shared<Arguments>();
  lab::DrillOptions& options = arguments->options;
  CLI::App& command = *kDrill.add_to(app);
  add_common(command, arguments);
  command.add_option("--seed", arguments->seed, "In place of the scenario's seed")
      ->check(CLI::Range(int64_t{0}, INT64_MAX).description(""));
  command.add_option("--scale", arguments->scale, "Multiplies the load, and the floors that follow from it");
  command
      .add_option_function<std::string>(
          "--slow", [arguments](const std::string& text) { arguments->slowed_by = slowing_of(text); },
          "Run every clock K times slower, or with auto as much slower as the machine needs")
      ->type_name("K|auto");
  command.add_option("--history", options.history, "Keep what clients and servers saw, as CSV")
      ->type_name("DIR");
  command.add_flag("--plan", arguments->plan, "Only check the scenario, and list what would happen");
  command.add_flag("--keep-logs", options.keep_logs, "Keep the nodes' logs even if the promises held");
  command.add_option("--node-program", options.node_program, "Run this program as the forwarders and agents")
      ->check(CLI::ExistingFile);
  // Makes a forwarder's figures those of one core; the gain was not measured. It is off since it takes a core
  // for each. Use it to measure capacity, as in journal/capacity.md.
  command.add_flag("--pin-forwarders", options.pin_forwarders,
                   "Give each forwarder a core that nothing else in the drill uses");
  for (const auto& [name, threads] : {std::pair{"--relay-threads", &options.relay_threads},
                                      {"--client-threads", &options.client_threads},
                                      {"--server-threads", &options.server_threads}}) {
    command.add_option(name, *threads, "Default: chosen from the load and the cores")
        ->check(CLI::Range(1, kMostThreads));
  }
  command.add_option("--opening-per-s", options.opening_per_s, "How fast the standing connections open")
      ->check(CLI::PositiveNumber);
  add_spread_options(command, *arguments);
  add_merge_command(app);
}

}  // namespace ff::cli
