#include "lab/sim/shortcuts.h"

#include <absl/strings/str_split.h>

#include <cstdlib>

namespace ff::lab::sim {

std::optional<Without> Without::parse(std::string_view names) {
  Without without;
  const std::vector<std::string> list = absl::StrSplit(std::string(names), ',', absl::SkipEmpty());
  for (const std::string& name : list) {
    if (const auto* found = std::ranges::find(kShortcutNames, name); found != kShortcutNames.end()) {
      without.named.set(static_cast<size_t>(found - kShortcutNames.begin()));
    } else if (name == "all") {
      without.named.set();
    } else if (name == "drawn") {
      without.draws = true;
    } else {
      return std::nullopt;
    }
  }
  return without;
}

// With few off, most runs still judge deadlines. With most off, the rules stand alone.
Shortcuts Without::choose(Random random) const {
  Shortcuts forgone = named;
  const double share = draws ? random.one_of({0.1, 0.3, 0.6, 1.0}) : 0;
  for (size_t index = 0; index < forgone.size(); ++index) {
    if (random.chance(share)) forgone.set(index);
  }
  return forgone;
}

Shortcuts forgone_by_environment() {
  const char* names = std::getenv("WITHOUT");
  return Without::parse(names != nullptr ? names : "").value().named;
}

std::string names_of(Shortcuts shortcuts) {
  if (shortcuts.all()) return "all";
  std::string names;
  for (size_t index = 0; index < shortcuts.size(); ++index) {
    if (shortcuts[index]) names.append(names.empty() ? "" : ",").append(kShortcutNames[index]);
  }
  return names;
}

bool may_miss_deadlines(Shortcuts forgone) {
  constexpr std::array kNeeded{Shortcut::kPassedOpenings, Shortcut::kBackstop, Shortcut::kLastTries,
                               Shortcut::kNudge};
  return std::ranges::any_of(kNeeded, [&](Shortcut one) { return forgone[static_cast<size_t>(one)]; });
}

}  // namespace ff::lab::sim
