#include "lab/drill/standstills.h"

#include <algorithm>

#include "lab/check/series.h"
#include "lab/fleet/machine.h"
#include "lab/traffic/cores.h"
#include "lab/traffic/lab_clock.h"

namespace ff::lab {
namespace {

constexpr Duration kNap = 5ms;
constexpr Duration kShortestGap = 10ms;

void watch(const std::stop_token& stop, int core, Time origin, StandstillWatch::Core& seen) {
  confine_this_thread({core});
  const bool is_real_time = prefer_this_thread();
  while (!stop.stop_requested()) {
    const Time due = lab_now() + kNap;
    std::this_thread::sleep_for(kNap);
    const Time woke = lab_now();
    seen.longest_stall = std::max(seen.longest_stall, woke - due);
    if (is_real_time && woke - due >= kShortestGap) seen.gaps.push_back({due - origin, woke - origin});
  }
}

}  // namespace

std::vector<Gap> common_gaps(const std::vector<Gap>& gaps, int least) {
  std::vector<std::pair<Duration, int>> steps;
  for (const Gap& gap : gaps) steps.insert(steps.end(), {{gap.from, 1}, {gap.to, -1}});
  std::ranges::sort(steps);
  std::vector<Gap> common;
  int stopped = 0;
  for (const auto& [at, step] : steps) {
    stopped += step;
    if (step > 0 && stopped == least) common.push_back({at, at});
    if (step < 0 && stopped == least - 1) common.back().to = at;
  }
  return common;
}

Duration worst_net_delay(const std::vector<Duration>& worst_by_slice, const std::vector<Gap>& standstills) {
  Duration worst{};
  Duration slice_start{};
  for (const Duration delay : worst_by_slice) {
    Duration net = delay;
    for (const Gap& gap : standstills) {
      net -= std::max(Duration{},
                      std::min(gap.to, slice_start + kDelaySlice) - std::max(gap.from, slice_start - delay));
    }
    worst = std::max(worst, net);
    slice_start += kDelaySlice;
  }
  return worst;
}

StandstillWatch::StandstillWatch(Time origin) {
  const std::vector<int> cores = allowed_cores();
  by_core_.resize(cores.size());
  for (size_t i = 0; i < cores.size(); ++i)
    threads_.emplace_back(watch, cores[i], origin, std::ref(by_core_[i]));
}

std::vector<Gap> StandstillWatch::finish() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  std::vector<Gap> gaps;
  for (const Core& core : by_core_) gaps.insert(gaps.end(), core.gaps.begin(), core.gaps.end());
  return common_gaps(gaps, std::max(2, static_cast<int>(by_core_.size() / 2) + 1));
}

Duration StandstillWatch::longest_stall() const {
  return std::ranges::max(by_core_, {}, &Core::longest_stall).longest_stall;
}

}  // namespace ff::lab
