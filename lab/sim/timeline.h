// Virtual time: the event loop, and what every part of a run shares (chance, the trace, the digest).
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <ostream>
#include <queue>
#include <vector>

#include "lab/sim/findings.h"
#include "lab/sim/random.h"
#include "packet/bytes.h"

namespace ff::lab::sim {

using Action = absl::AnyInvocable<void()>;
using Buffer = std::vector<uint8_t>;

inline Buffer copy_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }
uint64_t hash_of(Bytes bytes);
using ff::in_seconds;
inline double in_seconds(Time time) { return in_seconds(time.time_since_epoch()); }

// Each part of a run draws from a stream of its own. So a change that sends one more datagram leaves a seed's
// faults and players as they were.
enum class Chance : uint8_t {
  kPlan,
  kFaults,
  kPlayers,
  kServers,
  kProcesses,
  kEtcd,
  kLinks,
  kPathChecks,
  kRestarts,
  kCount
};

class Timeline {
 public:
  // `trace` may be null.
  Timeline(uint64_t seed, std::ostream* trace);

  Time now() const { return now_; }
  Random& random(Chance part) { return streams_[static_cast<size_t>(part)]; }

  // Actions that are due at the same moment run in the order in which they were added.
  void after(Duration delay, Action action);
  // Runs `action` now and then every `period`.
  void every(Duration period, Action action);
  void run_for(Duration duration);
  // Returns whether `done` came true in time.
  bool run_until(absl::FunctionRef<bool()> done, Duration patience);

  // From now on, more events than this in one second throw. A storm of messages then ends its run.
  void limit_events(size_t in_a_second) { most_events_ = in_a_second; }

  // Folds traffic into the digest, by which two runs are compared.
  void absorb(Bytes bytes);
  uint64_t digest() const { return digest_; }

  bool tracing() const { return trace_ != nullptr; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (tracing()) write_trace(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Time due;
    uint32_t order = 0;
    uint32_t slot = 0;
    bool operator>(const Event& other) const {
      return due != other.due ? due > other.due : order > other.order;
    }
  };

  void count_event();
  void write_trace(const std::string& line);

  std::vector<Random> streams_;
  std::ostream* trace_;
  Time now_{};
  uint32_t added_ = 0;
  size_t most_events_ = SIZE_MAX;
  size_t events_counted_ = 0;
  Time counted_since_{};
  uint64_t digest_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;  // Apart from the heap, which then moves only 16 bytes an event.
  std::vector<uint32_t> free_slots_;
};

}  // namespace ff::lab::sim
