// What the checkers hold against a run: wrong answers, and missed deadlines.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <vector>

namespace ff::lab::sim {

enum class Breach : uint8_t {
  kSecondBackend,
  kWrongBytes,
  kDoubled,
  kWrongTcpReset,
  kWrongUdpReset,
  kStray,
  kCalmRefusal,
  kHang,
  kNoRecovery,
  kMalfunction,  // An exception, a broken invariant, or a datagram for no machine.
  // The rest are deadlines.
  kLateDelivery,
  kLateReset,
  kLateAnswer,
};
inline constexpr std::array<std::string_view, 13> kBreachNames{
    "second backend", "wrong bytes", "doubled datagram", "wrong TCP reset", "wrong UDP reset", "stray",
    "calm refusal",   "hang",        "no recovery",      "malfunction",     "late delivery",   "late reset",
    "late answer"};

constexpr bool is_wrong_answer(Breach breach) { return breach < Breach::kLateDelivery; }
constexpr std::string_view name_of(Breach breach) { return kBreachNames[static_cast<size_t>(breach)]; }

// Thrown by a check. Unless Findings::check() catches it, it ends the run.
struct Violation : std::runtime_error {
  Violation(Breach kind, const std::string& detail, std::string_view known = {})
      : runtime_error(detail), breach(kind), known_issue(known) {}
  Breach breach;
  std::string_view known_issue;
};

struct Finding {
  Breach breach = Breach::kMalfunction;
  std::string detail;
  std::string_view known_issue;  // One of lab/rules/known_issues.h, or empty.
};

class Findings {
 public:
  // A script stops at its first violation. A seeded run calls this, and goes on to count them all.
  void collect() { collecting_ = true; }
  // A script that cannot avoid a known issue goes on past it, and still demands everything else.
  void allow(std::string_view known_issue) { allowed_.push_back(known_issue); }

  void report(Breach breach, std::string detail, std::string_view known_issue = {}) {
    if (!collecting_ && std::ranges::count(allowed_, known_issue) == 0)
      throw Violation(breach, detail, known_issue);
    all_.push_back({breach, std::move(detail), known_issue});
  }
  void check(auto&& checker) {
    try {
      checker();
    } catch (const Violation& violation) {
      report(violation.breach, violation.what(), violation.known_issue);
    }
  }

  const std::vector<Finding>& all() const { return all_; }

 private:
  bool collecting_ = false;
  std::vector<std::string_view> allowed_;
  std::vector<Finding> all_;
};

}  // namespace ff::lab::sim
