// One run: a fabric starts, suffers a phase of faults under traffic, and must then recover.
#pragma once

#include <algorithm>
#include <ostream>

#include "fabric/base/counters.h"
#include "lab/sim/check_safety.h"

namespace ff::lab::sim {

struct Count {
  uint64_t cases = 0;
  uint64_t runs = 0;
};
using Breaches = std::array<Count, kBreachNames.size()>;

// What one run did, or many together.
struct Tally {
  std::array<uint64_t, kKindNames.size()> runs{};  // By kind.
  Duration virtual_time{};
  uint64_t connections = 0;
  uint64_t established = 0;
  std::array<uint64_t, kEndNames.size()> ends{};
  Grounds grounds{};
  uint64_t stragglers = 0;
  Breaches under_one_fault{};
  Breaches under_overlap{};
  Counters counters;

  void add(const Tally& other);
};

struct Outcome {
  uint64_t seed = 0;
  Kind kind = Kind::kMixed;
  Shortcuts forgone{};
  uint64_t digest = 0;            // Of every datagram and packet that the product sent, and when.
  std::vector<Finding> findings;  // The first of each sort.
  Tally tally;

  // Under overlapping faults, or without a shortcut that a deadline needs, a missed one is only counted.
  bool fails(const Finding& finding) const {
    return is_wrong_answer(finding.breach) || (has_one_fault(kind) && !may_miss_deadlines(forgone));
  }
  bool held() const {
    return std::ranges::none_of(findings, [this](const Finding& one) { return fails(one); });
  }
};

// The same seed and kind always give the same run. `trace` may be null.
Outcome run(uint64_t seed, std::optional<Kind> kind = std::nullopt, std::ostream* trace = nullptr,
            const Without& without = {});

}  // namespace ff::lab::sim
