// What one search covers, and the rule that it breaks on purpose, if any.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace ff::spec {

constexpr int kMostSites = 7;
constexpr int kHosts = 2;  // X and Y. Deposits are of votes for X, and Y keeps them.
constexpr int kNobody = kHosts;
using Sites = unsigned;  // A bit for each.

constexpr Sites bit(int site) { return 1U << site; }
constexpr int quorum(int size) { return size / 2 + 1; }
constexpr int witnesses(int size) { return size - quorum(size) + 1; }

// Each drops or weakens one rule.
enum Mutant : uint8_t {
  kNone,
  kOutsiderGrants,
  kOutsiderAnswers,
  kOutsiderIsSource,
  kPanelKeepsEpoch,
  kCountByNewestSize,
  kNoCatchUp,
  kSkipsItsAbsence,
  kOldLedger,
  kOldDeposit,
  kStrikeAtOnce,
  kStrikeOnFew,
  kStrikeFilledSeat,
  kStaleWhole,
  kDepositOutlivesStrike,
  kGrowUnsettled,
};
constexpr std::array kMutantNames{"NONE",
                                  "OUTSIDER_GRANTS",
                                  "OUTSIDER_ANSWERS",
                                  "OUTSIDER_IS_SOURCE",
                                  "PANEL_KEEPS_EPOCH",
                                  "COUNT_BY_NEWEST_SIZE",
                                  "NO_CATCH_UP",
                                  "SKIPS_ITS_ABSENCE",
                                  "OLD_LEDGER",
                                  "OLD_DEPOSIT",
                                  "STRIKE_AT_ONCE",
                                  "STRIKE_ON_FEW",
                                  "STRIKE_FILLED_SEAT",
                                  "STALE_WHOLE",
                                  "DEPOSIT_OUTLIVES_STRIKE",
                                  "GROW_UNSETTLED"};

struct Options {
  int size = 3;              // The first panel's.
  int sites = 4;             // The others begin outside it.
  int writes = 2;            // A plan's length.
  int ballots = 0;           // With 1 or 2, hosts raise their floors and release votes.
  int copiers = kMostSites;  // Homes that may be part of the way through a copy at once.
  bool lookups = false, rebuilds = false, ledgers = false, deposits = false;
  bool unaware = false;          // A home that a rebuild has passed over goes on answering lookups.
  std::string kinds = "rmefgs";  // The writes that plans may have, by their first letters.
  std::string plan;              // Only this one.
  Mutant mutant = kNone;
};

inline Options options;

inline bool broken(Mutant mutant) { return options.mutant == mutant; }

}  // namespace ff::spec
