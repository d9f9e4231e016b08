// Searches every order of events for one 5-tuple while its shard's panel changes. README.md says what is
// modelled. It exits with 0 if every plan is safe, with 1 after printing a counter-example, and with 2 for
// bad input.
#include <CLI/CLI.hpp>

#include "search.h"

namespace ff::spec {
namespace {

constexpr int kMostWrites = 6;
constexpr int kBadInput = 2;

void add_options(CLI::App& app) {
  app.add_option("--size", options.size, "Voters in the first panel")->check(CLI::Range(1, kMostSites));
  app.add_option("--sites", options.sites, "All sites")->check(CLI::Range(1, kMostSites));
  app.add_option("--writes", options.writes, "Search every plan of this length");
  app.add_option("--plan", options.plan, "Search only this plan, such as mAD,rB")
      ->each([](const std::string& plan) {
        options.writes = 1 + static_cast<int>(std::ranges::count(plan, ','));
      });
  app.add_option("--kinds", options.kinds, "The writes that plans may have, by their first letters");
  app.add_option("--ballots", options.ballots, "Hosts release this many")->check(CLI::Range(0, 2));
  app.add_option("--copiers", options.copiers, "Homes that may be part of the way through a copy at once");
  app.add_flag("--lookups", options.lookups, "Look for a wrong reset, in place of a second host");
  app.add_flag("--rebuilds", options.rebuilds, "Homes may rebuild from the hosts");
  app.add_flag("--ledgers", options.ledgers, "Homes may read their ledgers");
  app.add_flag("--deposits", options.deposits, "Homes may deposit their votes");
  app.add_flag("--unaware", options.unaware, "A home that a rebuild has passed over goes on answering");
  std::map<std::string, Mutant> mutants;
  for (const char* name : kMutantNames) mutants.emplace(name, static_cast<Mutant>(mutants.size()));
  app.add_option("--mutant", options.mutant, "Break this rule")->transform(CLI::CheckedTransformer(mutants));
}

int search_every_plan() {
  Config first{.voters = bit(options.size) - 1, .size = options.size};
  first.previous.fill(-1);
  size_t plans = 0;
  size_t live = 0;
  size_t states = 0;
  std::optional<std::string> trace;
  each_plan({{}, {first}}, 0, [&](const Plan& plan) {
    if (trace || (!options.plan.empty() && options.plan != plan.name())) return;
    const Search::Result result = Search().run(plan);
    ++plans;
    live += result.opens_at_the_end;
    states += result.states;
    if (result.trace) trace = Search().run({plan.writes, plan.configs}).trace;  // With no site renamed.
  });
  if (plans == 0) {
    fmt::print(stderr, "no such plan\n");
    return kBadInput;
  }
  fmt::print("{}", trace.value_or(
                       fmt::format("safe: {} plans, {} of which end with a panel that can open, {} states\n",
                                   plans, live, states)));
  return trace ? 1 : 0;
}

}  // namespace
}  // namespace ff::spec

int main(int argc, char** argv) {
  using namespace ff::spec;
  CLI::App app("Checks the model of panels");
  add_options(app);
  try {
    app.parse(argc, argv);
    if (options.size > options.sites) throw CLI::ValidationError("--size", "it is more than --sites");
    if (options.writes > kMostWrites) throw CLI::ValidationError("a plan has at most six writes");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  return search_every_plan();
}
