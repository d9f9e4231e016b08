#include "lab/fleet/monitor.h"

#include <fmt/format.h>

#include "io/clock.h"
#include "lab/fleet/http.h"

namespace ff::lab {
namespace {

constexpr Duration kTimeout = 500ms;
// An answer costs the product CPU time, so a round is slow: a second, or longer in a large fabric.
constexpr Duration kRound = 1s;
constexpr Duration kShortestGap = 5ms;
constexpr Duration kCatchUpPoll = 50ms;

CounterTotals flatten(const nlohmann::json& counters) {
  CounterTotals totals;
  for (const auto& [family, value] : counters.items()) {
    if (value.is_number()) {
      totals[family] = value;
      continue;
    }
    for (const auto& [cause, count] : value.items()) totals[fmt::format("{}.{}", family, cause)] = count;
  }
  return totals;
}

bool has_caught_up(const nlohmann::json& status) {
  return status.at("seats") > 0 && status.at("seats") == status.at("seats_caught_up");
}

}  // namespace

bool is_seated(const nlohmann::json& status) {
  return has_caught_up(status) && status.value("panels_in_place", true) &&
         std::ranges::all_of(status.at("sites"),
                             [](const auto& site) { return site.value("settled", false); });
}

Monitor::Monitor(const std::vector<Watched>& nodes, const Processes& processes, bool is_slowed)
    : processes_(processes), is_slowed_(is_slowed) {
  for (const Watched& watched : nodes) nodes_.push_back({watched});
  thread_ = std::jthread([this](const std::stop_token& stop) { patrol(stop); });
}

NodeReading Monitor::reading(size_t node) const {
  const std::scoped_lock lock(mutex_);
  const Node& known = nodes_[node];
  NodeReading reading{.peak_rss_bytes = known.peak_rss_bytes, .longest_catch_up = known.longest_catch_up};
  const Processes::Id process = known.watched.process;
  if (!processes_.is_gone(process) && known.counters_by_run.contains(processes_.runs(process)))
    reading.status = known.status;
  for (const auto& [run, counters] : known.counters_by_run) {
    for (const auto& [name, count] : counters) reading.counters[name] += count;
  }
  return reading;
}

void Monitor::refresh(size_t node) {
  Node& known = nodes_[node];
  const Processes::Id process = known.watched.process;
  const uint32_t run = processes_.runs(process);
  const Usage usage = processes_.usage(process);
  const Time used_at = clock_now();
  auto status = processes_.is_running(process)
                    ? request_json(known.watched.admin, "/status", kTimeout, nullptr, known.watched.token)
                    : std::nullopt;

  const std::scoped_lock lock(mutex_);
  known.peak_rss_bytes = std::max(known.peak_rss_bytes, usage.rss_bytes);
  if (!status || run != processes_.runs(process)) return;
  CounterTotals& counters = known.counters_by_run[run];
  // Two threads' answers may arrive out of order.
  for (const auto& [name, count] : flatten((*status)["counters"]))
    counters[name] = std::max(counters[name], count);
  // An ingress says `busy` only of itself. If its voters or its host are late, it says `timeout`.
  uint64_t late = 0;
  for (auto& [each, counted] : known.counters_by_run)
    late += counted["refused_connections.busy"] + counted["refused_connections.timeout"];
  // In slow motion a node has a core of its own, so a wait for one excuses nothing.
  overloads_.note(node, used_at, usage.cpu_s + (is_slowed_ ? 0 : usage.waited_s), late);
  if (known.behind_since && run == known.last_run) {
    const bool is_forwarder = status->contains("seats");
    if (is_forwarder)
      known.longest_catch_up = std::max(known.longest_catch_up, clock_now() - *known.behind_since);
    if (!is_forwarder || has_caught_up(*status)) known.behind_since.reset();
  }
  status->erase("counters");
  known.status = *std::move(status);
}

uint64_t Monitor::refusals_in_overload() const {
  const std::scoped_lock lock(mutex_);
  return overloads_.excused_refusals();
}

void Monitor::hurry(size_t node) {
  const std::scoped_lock lock(mutex_);
  hurried_.push_back(node);
}

void Monitor::forget_peaks() {
  const std::scoped_lock lock(mutex_);
  for (Node& node : nodes_) {
    node.peak_rss_bytes = processes_.usage(node.watched.process).rss_bytes;
    node.last_run = processes_.runs(node.watched.process);
  }
  follows_starts_ = true;
}

// Has a node that has just started read at every call, until it has caught up.
void Monitor::follow_starts() {
  const std::scoped_lock lock(mutex_);
  if (!follows_starts_) return;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const uint32_t run = processes_.runs(node.watched.process);
    if (std::exchange(node.last_run, run) != run) node.behind_since = clock_now();
    if (node.behind_since) hurried_.push_back(index);
  }
}

void Monitor::patrol(const std::stop_token& stop) {
  Time due = clock_now();
  Time followed = due;

  for (size_t next = 0; !stop.stop_requested(); std::this_thread::sleep_for(kShortestGap)) {
    if (clock_now() >= followed + kCatchUpPoll) {
      followed = clock_now();
      follow_starts();
    }
    std::unique_lock lock(mutex_);
    const std::vector<size_t> hurried = std::exchange(hurried_, {});
    lock.unlock();
    for (const size_t node : hurried) refresh(node);
    if (clock_now() < due) continue;
    do {
      due = std::max(due, clock_now()) + kRound / std::ssize(nodes_);
      next = (next + 1) % nodes_.size();
    } while (next != 0 && processes_.is_gone(nodes_[next].watched.process));
    refresh(next);
  }
}

}  // namespace ff::lab
