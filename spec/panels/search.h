// Searches one plan breadth first, so that a counter-example is a shortest one. States are stored whole, so
// nothing is approximate.
#pragma once

#include <fmt/format.h>

#include <optional>

#include "rules.h"

namespace ff::spec {

class Search {
 public:
  struct Result {
    size_t states = 0;
    bool opens_at_the_end = false;  // A round of the last epoch can win, so the plan is not vacuous.
    std::optional<std::string> trace;
  };

  Result run(const Plan& plan) {
    State first{};
    first.owner = kNobody;
    for (int site = 0; site < options.size; ++site) first.homes[site].ready = 1;
    add(first, 0);
    Result result;
    for (uint32_t at = 0; at < states_.size() && !result.trace; ++at) {
      const State state = states_[at];
      for (const Host& host : state.hosts)
        result.opens_at_the_end |= host.won && host.epoch == plan.writes.size();
      each_step(plan, state, [&](const State& next, const Step& step) {
        if (step.violation == nullptr) return add(next, at);
        result.trace = step.violation + (" after " + plan.name() + "\n") + trace(plan, at) + text(step);
      });
    }
    result.states = states_.size();
    return result;
  }

 private:
  static bool same(const State& a, const State& b) { return std::memcmp(&a, &b, sizeof a) == 0; }

  static size_t hash(const State& state) {
    std::array<uint64_t, 6> words{};
    std::memcpy(words.data(), &state, sizeof state);
    uint64_t sum = 0;
    for (const uint64_t word : words) sum = std::rotl((sum ^ word) * 0x9e3779b97f4a7c15, 31);
    return (sum ^ sum >> 29) * 0xbf58476d1ce4e5b9 >> 20;
  }

  static std::string text(const Step& step) {
    return "    " + fmt::format(fmt::runtime(step.format), step.a, step.b, step.c) + "\n";
  }

  uint32_t& slot_of(const State& state) {
    size_t at = hash(state);
    while (true) {
      uint32_t& slot = slots_[at++ & (slots_.size() - 1)];
      if (slot == 0 || same(states_[slot - 1], state)) return slot;
    }
  }

  void add(const State& state, uint32_t parent) {
    uint32_t& slot = slot_of(state);
    if (slot != 0) return;
    states_.push_back(state);
    parents_.push_back(parent);
    slot = states_.size();
    if (states_.size() * 2 < slots_.size()) return;
    slots_.assign(slots_.size() * 4, 0);
    for (uint32_t index = 0; index < states_.size(); ++index) slot_of(states_[index]) = index + 1;
  }

  std::string trace(const Plan& plan, uint32_t at) const {
    if (at == 0) return "";
    std::string last;
    each_step(plan, states_[parents_[at]], [&](const State& next, const Step& step) {
      if (same(next, states_[at])) last = text(step);
    });
    return trace(plan, parents_[at]) + last;
  }

  std::vector<State> states_;
  std::vector<uint32_t> parents_;
  std::vector<uint32_t> slots_ = std::vector<uint32_t>(1 << 12);
};

}  // namespace ff::spec
