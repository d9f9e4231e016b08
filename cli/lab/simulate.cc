// `flowfabric simulate`: seeded runs of the whole protocol in virtual time.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <limits>

#include "commands.h"
#include "lab/sim/campaign.h"

namespace ff::cli {
namespace {

namespace sim = lab::sim;

struct Options {
  sim::Campaign campaign;
  std::string kind;
  std::string without;
  std::vector<std::string> allowed;
  std::vector<std::string> expected;
  bool trace = false;
};

std::pair<std::string, std::string> split_at_colon(const std::string& text) {
  return absl::StrSplit(text, absl::MaxSplits(':', 1));
}

sim::RunsByIssue::value_type read_allowed(const std::string& text) {
  const auto [test, number] = split_at_colon(text);
  uint64_t runs = 0;
  if (!test.starts_with("KnownIssue") || !absl::SimpleAtoi(number, &runs))
    throw CLI::ValidationError("--allow", "expected a known issue's test, a colon and a number of runs");
  return {test, runs};
}

sim::ExpectedFinding read_expected(const std::string& text) {
  const auto [seed, name] = split_at_colon(text);
  const auto* breach = std::ranges::find(sim::kBreachNames, name);
  sim::ExpectedFinding expected{.breach = static_cast<sim::Breach>(breach - sim::kBreachNames.begin())};
  if (breach == sim::kBreachNames.end() || !absl::SimpleAtoi(seed, &expected.seed))
    throw CLI::ValidationError("--expect", "expected a seed and a finding, such as \"7:late answer\"");
  return expected;
}

sim::Without read_without(const std::string& text) {
  if (const std::optional<sim::Without> without = sim::Without::parse(text)) return *without;
  throw CLI::ValidationError(
      "--without", fmt::format("expected all, drawn or some of {}", fmt::join(kShortcutNames, ",")));
}

void simulate(Options options) {
  for (const std::string& text : options.allowed) options.campaign.allowed.insert(read_allowed(text));
  for (const std::string& text : options.expected) options.campaign.expected.push_back(read_expected(text));
  const auto* kind = std::ranges::find(sim::kKindNames, options.kind);
  if (kind != sim::kKindNames.end())
    options.campaign.kind = static_cast<sim::Kind>(kind - sim::kKindNames.begin());
  options.campaign.without = read_without(options.without);
  if (options.trace) options.campaign.trace = &std::cout;
  const sim::CampaignResult result = sim::run_campaign(options.campaign);
  sim::write_report(result, std::cout);
  if (!result.passed()) throw CLI::RuntimeError(kFailed);
}

}  // namespace

void add_simulate(CLI::App& app) {
  auto options = std::make_shared<Options>();
  sim::Campaign& campaign = options->campaign;
  CLI::App* command = kSimulate.add_to(app);
  command->add_option("--seed", campaign.first_seed, "The first seed")
      ->check(CLI::Range(int64_t{0}, std::numeric_limits<int64_t>::max()))
      ->capture_default_str();
  command->add_option("--runs", campaign.runs, "How many seeds to run")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  CLI::Option* jobs = command->add_option("--jobs", campaign.jobs, "How many threads")
                          ->check(CLI::Range(1, 1024))
                          ->capture_default_str();
  command->add_option("--kind", options->kind, "Only this kind of run (default: each seed draws its own)")
      ->check(CLI::IsMember(std::vector<std::string>(sim::kKindNames.begin(), sim::kKindNames.end())));
  command
      ->add_option("--without", options->without,
                   "Turn these shortcuts off: names, `all`, or `drawn` by each seed")
      ->type_name("NAME,...");
  command->add_flag("--stop-at-first", campaign.stop_at_first, "Stop at the first broken promise");
  // Lets a search go past the open bugs, and still fail for any other; there is no gain to measure. It is off
  // since a broken promise is a failure. Use it only to look for new bugs: see
  // journal/hidden-by-the-oracle.md.
  command->add_flag("--allow-known-issues", campaign.allows_known_issues,
                    "Still report a run that only meets a known issue, but do not fail for it");
  command->add_option("--allow", options->allowed, "Likewise for this known issue, in so many runs at most")
      ->type_name("TEST:RUNS");
  command->add_option("--expect", options->expected, "Fail unless this seed has this finding, and not for it")
      ->type_name("SEED:FINDING");
  command->add_flag("--trace", options->trace, "Print every fault, membership change and player's packet")
      ->excludes(jobs);
  command->callback([options] { simulate(*options); });
}

}  // namespace ff::cli
