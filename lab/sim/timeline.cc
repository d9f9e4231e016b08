#include "lab/sim/timeline.h"

#include <string_view>

namespace ff::lab::sim {

uint64_t hash_of(Bytes bytes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Timeline::Timeline(uint64_t seed, std::ostream* trace) : trace_(trace) {
  constexpr int kStreamShift = 56;
  for (uint64_t stream = 0; stream < static_cast<uint64_t>(Chance::kCount); ++stream) {
    streams_.emplace_back(seed ^ (stream << kStreamShift));
  }
}

void Timeline::after(Duration delay, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(actions_.size()));
    actions_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  events_.push({now_ + std::max(delay, Duration{}), added_++, slot});
}

void Timeline::every(Duration period, Action action) {
  action();
  after(period, [this, period, again = std::move(action)]() mutable { every(period, std::move(again)); });
}

void Timeline::count_event() {
  if (now_ - counted_since_ >= 1s) {
    counted_since_ = now_;
    events_counted_ = 0;
  }
  if (++events_counted_ > most_events_)
    throw Violation(Breach::kMalfunction, fmt::format("a storm of over {} events in a second", most_events_));
}

void Timeline::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!events_.empty() && events_.top().due <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.due;
    count_event();
    Action action = std::move(actions_[event.slot]);
    free_slots_.push_back(event.slot);
    action();
  }
  now_ = end;
}

bool Timeline::run_until(absl::FunctionRef<bool()> done, Duration patience) {
  constexpr Duration kStep = 100ms;
  const Time deadline = now_ + patience;
  while (!done()) {
    if (now_ >= deadline) return false;
    run_for(kStep);
  }
  return true;
}

void Timeline::absorb(Bytes bytes) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  digest_ = (std::rotl(digest_, 5) ^ hash_of(bytes) ^ now_.time_since_epoch().count()) * kOddMultiplier;
}

void Timeline::write_trace(const std::string& line) {
  *trace_ << fmt::format("{:11.6f} {}\n", in_seconds(now_), line);
}

}  // namespace ff::lab::sim
