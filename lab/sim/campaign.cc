#include "lab/sim/campaign.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

namespace ff::lab::sim {
namespace {

template <size_t N>
std::string list(const std::array<std::string_view, N>& names, const std::array<uint64_t, N>& counts) {
  std::vector<std::string> parts;
  parts.reserve(N);
  for (size_t index = 0; index < N; ++index)
    parts.push_back(fmt::format("{} {}", counts[index], names[index]));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string list(const Breaches& breaches, bool wrong_answers) {
  std::vector<std::string> parts;
  for (size_t index = 0; index < breaches.size(); ++index) {
    const Count& count = breaches[index];
    if (count.cases > 0 && is_wrong_answer(static_cast<Breach>(index)) == wrong_answers)
      parts.push_back(fmt::format("{} {} (in {} runs)", kBreachNames[index], count.cases, count.runs));
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

void write_totals(std::string_view title, const Tally& tally, bool one_fault, std::ostream& out) {
  const Breaches& total = one_fault ? tally.under_one_fault : tally.under_overlap;
  uint64_t runs = 0;
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
    if (has_one_fault(static_cast<Kind>(kind)) == one_fault) runs += tally.runs[kind];
  }
  if (runs == 0) return;
  out << fmt::format("{}, {} runs\n  wrong answers: {}\n  missed deadlines: {}\n", title, runs,
                     list(total, /*wrong_answers=*/true), list(total, /*wrong_answers=*/false));
}

void write_findings(const Outcome& outcome, std::ostream& out) {
  const std::string without = outcome.forgone.any() ? " --without " + names_of(outcome.forgone) : "";
  for (const Finding& finding : outcome.findings) {
    const char* label = outcome.fails(finding) ? "BROKEN" : "LATE";
    out << fmt::format(
        "{} --seed {} --kind {}{} [{}] {}{}\n", label, outcome.seed,
        kKindNames[static_cast<size_t>(outcome.kind)], without, name_of(finding.breach), finding.detail,
        finding.known_issue.empty() ? "" : fmt::format(" (known issue: {})", finding.known_issue));
  }
}

bool has_unexpected_failure(const Outcome& outcome, const Campaign& campaign) {
  return std::ranges::any_of(outcome.findings, [&](const Finding& finding) {
    if (!outcome.fails(finding)) return false;
    if (finding.known_issue.empty())
      return std::ranges::count(campaign.expected, ExpectedFinding{outcome.seed, finding.breach}) == 0;
    return !campaign.allows_known_issues && !campaign.allowed.contains(finding.known_issue);
  });
}

}  // namespace

void CampaignResult::add(Outcome outcome, const Campaign& campaign) {
  tally.add(outcome.tally);
  digest += outcome.digest;
  std::set<std::string> issues;
  for (const Finding& finding : outcome.findings) {
    if (finding.known_issue.empty()) {
      std::erase(missing, ExpectedFinding{outcome.seed, finding.breach});
    } else if (outcome.fails(finding)) {
      issues.emplace(finding.known_issue);
    }
  }
  for (const std::string& issue : issues) {
    const uint64_t runs = ++met[issue];
    const auto bound = campaign.allowed.find(issue);
    if (bound != campaign.allowed.end() && runs > bound->second) exceeded.insert(*bound);
  }
  broken += outcome.held() ? 0 : 1;
  failures += has_unexpected_failure(outcome, campaign) ? 1 : 0;
  if (!outcome.findings.empty()) notable.push_back(std::move(outcome));
}

CampaignResult run_campaign(const Campaign& campaign) {
  CampaignResult result{.missing = campaign.expected};
  std::mutex mutex;
  std::atomic<uint64_t> started = 0;
  const auto work = [&] {
    for (uint64_t index = started++; index < campaign.runs; index = started++) {
      Outcome outcome = run(campaign.first_seed + index, campaign.kind, campaign.trace, campaign.without);
      const std::lock_guard lock(mutex);
      result.add(std::move(outcome), campaign);
      if (campaign.stop_at_first && result.failures > 0) started = campaign.runs;
    }
  };
  {
    std::vector<std::jthread> workers;
    while (workers.size() < campaign.jobs) workers.emplace_back(work);
  }
  std::ranges::sort(result.notable, {}, &Outcome::seed);
  return result;
}

void write_report(const CampaignResult& result, std::ostream& out) {
  const Tally& tally = result.tally;
  out << "Counters of all nodes:\n";
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    const CounterName& name = kCounterNames[index];
    out << fmt::format("{:>14} {}{}{}\n", tally.counters.values[index], name.family,
                       name.cause.empty() ? "" : ": ", name.cause);
  }
  for (const Outcome& outcome : result.notable) write_findings(outcome, out);
  out << fmt::format("Runs: {}; {:.0f} s of virtual time; digest {:016x}\n", list(kKindNames, tally.runs),
                     in_seconds(tally.virtual_time), result.digest);
  out << fmt::format("Connections: {} begun, {} established; {}\n", tally.connections, tally.established,
                     list(kEndNames, tally.ends));
  out << fmt::format("Resets of live connections that the faults allowed: {}\n",
                     list(kGroundNames, tally.grounds));
  out << fmt::format("Packets of ended connections that a wrong host's gate was sent: {}\n",
                     tally.stragglers);
  write_totals("One fault", tally, /*one_fault=*/true, out);
  write_totals("Overlapping faults", tally, /*one_fault=*/false, out);
  out << fmt::format("{} of {} runs broke a promise\n", result.broken,
                     std::reduce(tally.runs.begin(), tally.runs.end()));
  if (result.failures < result.broken)
    out << fmt::format("{} of those met only known issues\n", result.broken - result.failures);
  for (const auto& [issue, runs] : result.met) {
    const auto bound = result.exceeded.find(issue);
    out << fmt::format("{} met {}{}\n", runs, issue,
                       bound == result.exceeded.end() ? "" : fmt::format(", but only {} may", bound->second));
  }
  for (const auto& [seed, breach] : result.missing)
    out << fmt::format("Seed {} was expected to have a {}, and has none\n", seed, name_of(breach));
}

}  // namespace ff::lab::sim
