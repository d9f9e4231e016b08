// Which of the product's shortcuts a run goes without: see fabric/base/shortcuts.h.
#pragma once

#include <optional>
#include <string>

#include "fabric/base/shortcuts.h"
#include "lab/sim/random.h"

namespace ff::lab::sim {

struct Without {
  Shortcuts named{};
  bool draws = false;  // Each run also goes without some that its seed chooses.

  // Names with commas between, among which may be `all` and `drawn`. Nothing if one is unknown.
  static std::optional<Without> parse(std::string_view names);
  Shortcuts choose(Random random) const;
};

// For tests: those that WITHOUT names.
Shortcuts forgone_by_environment();
std::string names_of(Shortcuts shortcuts);
// Whether one fault may make the fabric late without them.
bool may_miss_deadlines(Shortcuts forgone);

}  // namespace ff::lab::sim
