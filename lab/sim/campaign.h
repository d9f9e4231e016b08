// Many runs, on many threads, and the report on them.
#pragma once

#include <map>

#include "lab/sim/run.h"

namespace ff::lab::sim {

// An open bug that no check recognises, in the one run that shows it.
struct ExpectedFinding {
  uint64_t seed = 0;
  Breach breach = Breach::kMalfunction;

  bool operator==(const ExpectedFinding&) const = default;
};

// By the name of a known issue's test.
using RunsByIssue = std::map<std::string, uint64_t, std::less<>>;

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t runs = 1;
  size_t jobs = 1;
  std::optional<Kind> kind;
  bool stop_at_first = false;        // No new run starts once a promise is broken.
  bool allows_known_issues = false;  // They are reported as broken, but neither stop nor fail the campaign.
  RunsByIssue allowed;               // Likewise for these alone, each in so many runs at most.
  std::vector<ExpectedFinding> expected;  // Likewise, but it fails if one of them does not show.
  std::ostream* trace = nullptr;
  Without without{};
};

struct CampaignResult {
  Tally tally;
  uint64_t digest = 0;           // The same for any number of jobs.
  std::vector<Outcome> notable;  // The runs with a finding, by seed.
  uint64_t broken = 0;           // Runs that broke a promise...
  uint64_t failures = 0;         // ...less those that the campaign allows.
  std::vector<ExpectedFinding> missing;
  RunsByIssue met;
  RunsByIssue exceeded;  // The bounds that more runs have met.

  void add(Outcome outcome, const Campaign& campaign);
  bool passed() const { return failures == 0 && missing.empty() && exceeded.empty(); }
};

CampaignResult run_campaign(const Campaign& campaign);
void write_report(const CampaignResult& result, std::ostream& out);

}  // namespace ff::lab::sim
