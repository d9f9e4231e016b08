// A rule keeps answers right. A shortcut only saves time or refusals, so with any set of them off no answer
// may be wrong. Each has one switch here, by which the simulator checks that, and shows what the shortcut
// gains. A real node takes them all. See docs/internals/code-tour.md and journal/rules-and-shortcuts.md.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <string_view>

namespace ff {

// `early-sacks` switches nothing. It keeps its place so that command lines and seeds keep their meaning.
#define FF_SHORTCUTS(X)                           \
  X(kOffers, "offers")                            \
  X(kOverdueSites, "overdue-sites")               \
  X(kSlowRunners, "slow-runners")                 \
  X(kPassedOpenings, "passed-openings")           \
  X(kLeftSyns, "left-syns")                       \
  X(kBackstop, "backstop")                        \
  X(kLastTries, "last-tries")                     \
  X(kPacketsToEverySite, "packets-to-every-site") \
  X(kPendingResets, "pending-resets")             \
  X(kFewWitnesses, "few-witnesses")               \
  X(kNudge, "nudge")                              \
  X(kShutWindows, "shut-windows")                 \
  X(kEarlySacks, "early-sacks")                   \
  X(kSecondCopies, "second-copies")               \
  X(kDoubledDatagrams, "doubled-datagrams")       \
  X(kGrid, "grid")                                \
  X(kRelief, "relief")                            \
  X(kFetchedRoutes, "fetched-routes")             \
  X(kDeposits, "deposits")                        \
  X(kLateDeposits, "late-deposits")               \
  X(kHeirs, "heirs")                              \
  X(kLentLedgers, "lent-ledgers")                 \
  X(kSoleWitnesses, "sole-witnesses")             \
  X(kEarlyVotes, "early-votes")

#define FF_ENUMERATOR(enumerator, name) enumerator,
#define FF_NAME(enumerator, name) std::string_view(name),
enum class Shortcut : uint8_t { FF_SHORTCUTS(FF_ENUMERATOR) };
inline constexpr std::array kShortcutNames{FF_SHORTCUTS(FF_NAME)};
#undef FF_ENUMERATOR
#undef FF_NAME

using Shortcuts = std::bitset<kShortcutNames.size()>;

}  // namespace ff
