// Chooses initial sequence numbers. By chance alone, a tuple's connections would hardly ever have numbers
// that a gate could confuse.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/sim/history.h"
#include "lab/sim/plan.h"

namespace ff::lab::sim {

class IsnChooser {
 public:
  explicit IsnChooser(const Plan& plan) : steps_(plan.isn_steps) {}

  // A server's second socket for one connection keeps the number that was drawn for it.
  uint32_t choose(const Connection& connection, Direction direction, uint32_t drawn) {
    if (!steps_) return drawn;
    const auto [chosen, is_first] = chosen_.try_emplace({&connection, direction}, drawn);
    if (!is_first) return drawn;
    const int32_t step = direction == Direction::kToServer ? steps_->client : steps_->server;
    if (const auto last = chosen_.find({connection.previous, direction}); last != chosen_.end())
      chosen->second = last->second + static_cast<uint32_t>(step);
    return chosen->second;
  }

  uint32_t of(const Connection& connection, Direction direction) const {
    return chosen_.at({&connection, direction});
  }

 private:
  std::optional<IsnSteps> steps_;
  absl::flat_hash_map<std::pair<const Connection*, Direction>, uint32_t> chosen_;
};

}  // namespace ff::lab::sim
