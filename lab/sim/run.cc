#include "lab/sim/run.h"

#include "lab/sim/check_progress.h"
#include "lab/sim/check_timing.h"

namespace ff::lab::sim {
namespace {

// The verdicts and answers that the last faults set off are still under way for this long.
constexpr Duration kAftermath = 1500ms;

class Run {
 public:
  Run(uint64_t seed, std::optional<Kind> kind, std::ostream* trace) : world_(seed, kind, trace) {}

  void play() {
    world_.timeline.trace("{}", world_.plan.describe());
    progress_.require_ready();
    suffer();
    const Time healing = world_.now();
    heal();
    if (world_.plan.timed()) check_timing(world_, nemesis_.incident(), healing);
  }

  Outcome outcome(uint64_t seed) const {
    Tally tally{.virtual_time = world_.now().time_since_epoch(),
                .excuses = world_.safety.excuses(),
                .counters = fleet_.counters()};
    ++tally.runs[static_cast<size_t>(world_.plan.kind)];
    for (const Connection& connection : world_.history.connections()) {
      ++tally.connections;
      if (connection.established) ++tally.established;
      if (connection.ended) ++tally.ends[static_cast<size_t>(connection.end)];
    }
    return {.seed = seed, .kind = world_.plan.kind, .digest = world_.timeline.digest(), .tally = tally};
  }

  Time now() const { return world_.now(); }

 private:
  void suffer() {
    world_.timeline.trace("PHASE of faults");
    world_.network.set_weather(world_.plan.weather);
    players_.start();
    nemesis_.start();
    world_.timeline.run_for(world_.plan.fault_phase);
  }

  void heal() {
    world_.timeline.trace("PHASE of healing");
    world_.network.set_weather({});
    players_.settle();
    faults_.restore_backends();
    world_.timeline.run_for(kAftermath);
    progress_.require_ready();
    world_.timeline.trace("PHASE of exams");
    progress_.require_open_connections_work();
    progress_.require_new_connections();
    if (world_.plan.kind == Kind::kLong) progress_.require_empty_tables();
  }

  World world_;
  Fleet fleet_{world_};
  Router router_{world_, fleet_};
  Players players_{world_, router_};
  Faults faults_{world_, fleet_, router_, players_};
  Nemesis nemesis_{world_, faults_, players_};
  Progress progress_{world_, fleet_, router_, players_};
};

}  // namespace

void Tally::add(const Tally& other) {
  for (size_t kind = 0; kind < runs.size(); ++kind) runs[kind] += other.runs[kind];
  for (size_t end = 0; end < ends.size(); ++end) ends[end] += other.ends[end];
  virtual_time += other.virtual_time;
  connections += other.connections;
  established += other.established;
  excuses.long_outage += other.excuses.long_outage;
  excuses.late_refusal += other.excuses.late_refusal;
  counters.add(other.counters);
}

Outcome run(uint64_t seed, std::optional<Kind> kind, std::ostream* trace) {
  Run one(seed, kind, trace);
  try {
    one.play();
    return one.outcome(seed);
  } catch (const std::exception& error) {
    const auto* violation = dynamic_cast<const Violation*>(&error);
    Outcome outcome = one.outcome(seed);
    outcome.promise = violation != nullptr ? violation->promise : "no exception";
    outcome.detail = fmt::format("at {:.3f} s, {}", in_seconds(one.now()), error.what());
    return outcome;
  }
}

}  // namespace ff::lab::sim
