// A plan is a list of writes to etcd, each of which changes a shard's panel and begins an epoch.
#pragma once

#include <bit>
#include <functional>
#include <utility>
#include <vector>

#include "options.h"

namespace ff::spec {

enum class Kind : char { kRestart = 'r', kMove = 'm', kEmpty = 'e', kFill = 'f', kGrow = 'g', kStrike = 's' };

struct Write {
  Kind kind;
  int leaves = -1;  // For a restart, its site.
  int joins = -1;
};

// One epoch's.
struct Config {
  Sites voters = 0;
  int size = 0;                            // The voters, and the empty seats.
  std::array<int, kMostSites> line{};      // Since when the site has had its vote.
  std::array<int, kMostSites> tenure{};    // Since when its process has, or since the last strike.
  std::array<int, kMostSites> previous{};  // The tenure whose deposit counts for this one, or -1.

  bool votes(int site) const { return (voters & bit(site)) != 0; }
  int empty_seats() const { return size - std::popcount(voters); }
};

struct Plan {
  std::vector<Write> writes;
  std::vector<Config> configs;
  std::vector<int> alike;  // The voters that no write names.

  std::string name() const {
    std::string text;
    for (const Write& write : writes) {
      text += text.empty() ? "" : ",";
      text += static_cast<char>(write.kind);
      for (const int site : {write.leaves, write.joins}) text += site < 0 ? "" : std::string(1, 'A' + site);
    }
    return text;
  }
};

inline Plan extended(Plan plan, Write write) {
  Config next = plan.configs.back();
  const int epoch = static_cast<int>(plan.configs.size());
  const auto begin_tenure = [&](int site, bool follows) {
    next.previous[site] = follows ? next.tenure[site] : -1;
    next.tenure[site] = epoch;
  };
  if (write.kind == Kind::kRestart) {
    begin_tenure(write.leaves, true);
  } else if (write.leaves >= 0) {
    next.voters &= ~bit(write.leaves);
  }
  if (write.joins >= 0) {
    next.voters |= bit(write.joins);
    next.line[write.joins] = epoch;
    begin_tenure(write.joins, broken(kOldDeposit));
  }
  if (write.kind == Kind::kGrow) ++next.size;
  if (write.kind == Kind::kStrike) {
    next.size = std::popcount(next.voters);
    for (int site = 0; site < options.sites && !broken(kDepositOutlivesStrike); ++site) {
      if (next.votes(site)) begin_tenure(site, false);
    }
  }
  plan.writes.push_back(write);
  plan.configs.push_back(next);
  return plan;
}

// The writes that can follow. Sites that no write has named yet are alike, so only the first voter and the
// first outsider among them are tried.
inline std::vector<Write> next_writes(const Config& config, Sites named) {
  std::vector<int> voters;
  std::vector<int> outsiders;
  std::array<bool, 2> has_fresh{};
  for (int site = 0; site < options.sites; ++site) {
    if ((named & bit(site)) == 0 && std::exchange(has_fresh[config.votes(site)], true)) continue;
    (config.votes(site) ? voters : outsiders).push_back(site);
  }
  std::vector<Write> writes;
  const bool has_two = std::popcount(config.voters) > 1;
  for (const int voter : voters) {
    writes.push_back({Kind::kRestart, voter});
    if (has_two) writes.push_back({Kind::kEmpty, voter});
    if (has_two && broken(kStrikeFilledSeat)) writes.push_back({Kind::kStrike, voter});
    for (const int outsider : outsiders) writes.push_back({Kind::kMove, voter, outsider});
  }
  const bool has_room = config.empty_seats() > 0;
  for (const int outsider : outsiders) writes.push_back({has_room ? Kind::kFill : Kind::kGrow, -1, outsider});
  if (has_room) writes.push_back({Kind::kStrike});
  return writes;
}

inline void each_plan(const Plan& plan, Sites named, const std::function<void(const Plan&)>& visit) {
  if (std::ssize(plan.writes) == options.writes) {
    Plan whole = plan;
    for (int site = 0; site < options.size; ++site) {
      if ((named & bit(site)) == 0) whole.alike.push_back(site);
    }
    return visit(whole);
  }
  for (const Write& write : next_writes(plan.configs.back(), named)) {
    if (options.kinds.find(static_cast<char>(write.kind)) == std::string::npos) continue;
    const Sites leaves = write.leaves >= 0 ? bit(write.leaves) : 0;
    const Sites joins = write.joins >= 0 ? bit(write.joins) : 0;
    each_plan(extended(plan, write), named | leaves | joins, visit);
  }
}

}  // namespace ff::spec
