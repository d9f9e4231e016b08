#include "lab/sim/run.h"

#include "lab/sim/check_crowd.h"
#include "lab/sim/check_progress.h"
#include "lab/sim/check_timing.h"
#include "lab/sim/network_mover.h"
#include "lab/sim/site_changer.h"
#include "lab/sim/upgrader.h"
#include "lab/sim/vote_mover.h"

namespace ff::lab::sim {
namespace {

// The verdicts and answers that the last faults set off are still under way for this long.
constexpr Duration kStillUnderWay = 1500ms;
// In a second. Of 200 runs, the busiest had 120,000 in all.
constexpr size_t kMostEventsOfASite = 200'000;

void add_breaches(Breaches& total, const Breaches& more) {
  for (size_t breach = 0; breach < total.size(); ++breach) {
    total[breach].cases += more[breach].cases;
    total[breach].runs += more[breach].runs;
  }
}

class Run {
 public:
  Run(uint64_t seed, std::optional<Kind> kind, std::ostream* trace, const Without& without)
      : world_(seed, kind, trace, without) {}

  void play() {
    world_.findings.collect();
    world_.timeline.limit_events(kMostEventsOfASite * world_.plan.sites.size());
    world_.network.enforce_ceilings();
    try {
      play_phases();
    } catch (const Violation& violation) {
      world_.findings.report(violation.breach, dated(violation), violation.known_issue);
    } catch (const std::exception& error) {
      world_.findings.report(Breach::kMalfunction, dated(error));
    }
  }

  Outcome outcome(uint64_t seed) const {
    Tally tally{.virtual_time = world_.now().time_since_epoch(),
                .grounds = world_.safety.grounds(),
                .stragglers = world_.safety.stragglers(),
                .counters = fleet_.counters()};
    ++tally.runs[static_cast<size_t>(world_.plan.kind)];
    for (const Connection& connection : world_.history.connections()) {
      ++tally.connections;
      if (connection.established) ++tally.established;
      if (connection.ended) ++tally.ends[static_cast<size_t>(connection.end)];
    }
    Outcome outcome{.seed = seed,
                    .kind = world_.plan.kind,
                    .forgone = world_.plan.settings.forgone,
                    .digest = world_.timeline.digest()};
    for (const Finding& finding : world_.findings.all()) {
      Breaches& breaches = world_.plan.has_one_fault() ? tally.under_one_fault : tally.under_overlap;
      Count& count = breaches[static_cast<size_t>(finding.breach)];
      count.runs = 1;
      ++count.cases;
      const auto is_alike = [&](const Finding& other) {
        return other.breach == finding.breach && other.known_issue == finding.known_issue;
      };
      if (std::ranges::none_of(outcome.findings, is_alike)) outcome.findings.push_back(finding);
    }
    outcome.tally = tally;
    return outcome;
  }

 private:
  std::string dated(const std::exception& error) const {
    return fmt::format("at {:.3f} s, {}", in_seconds(world_.now()), error.what());
  }

  void play_phases() {
    world_.timeline.trace("{}", world_.plan.describe());
    progress_.require_started();
    suffer();
    const Time healing = world_.now();
    world_.findings.check([this] { heal(); });
    if (world_.plan.timed()) check_timing(world_, nemesis_.incident(), healing);
    if (world_.plan.has_crowd()) check_crowd(world_, nemesis_.incident(), healing);
  }

  void suffer() {
    world_.timeline.trace("PHASE of faults");
    world_.network.set_weather(world_.plan.weather);
    players_.start();
    nemesis_.start();
    vote_mover_.start();
    site_changer_.start();
    network_mover_.start();
    upgrader_.start();
    world_.timeline.run_for(world_.plan.fault_phase);
  }

  void heal() {
    world_.timeline.trace("PHASE of healing");
    world_.network.set_weather({});
    players_.settle();
    faults_.restore_backends();
    world_.timeline.run_for(kStillUnderWay);
    progress_.require_ready();
    world_.timeline.trace("PHASE of exams");
    if (!world_.plan.rough()) progress_.require_servers_resets_arrive(world_.now() - kStillUnderWay);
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
  VoteMover vote_mover_{world_};
  SiteChanger site_changer_{world_};
  NetworkMover network_mover_{world_};
  Upgrader upgrader_{world_, fleet_};
  Progress progress_{world_, fleet_, router_, players_};
};

}  // namespace

void Tally::add(const Tally& other) {
  for (size_t kind = 0; kind < runs.size(); ++kind) runs[kind] += other.runs[kind];
  for (size_t end = 0; end < ends.size(); ++end) ends[end] += other.ends[end];
  virtual_time += other.virtual_time;
  connections += other.connections;
  established += other.established;
  for (size_t ground = 0; ground < grounds.size(); ++ground) grounds[ground] += other.grounds[ground];
  stragglers += other.stragglers;
  add_breaches(under_one_fault, other.under_one_fault);
  add_breaches(under_overlap, other.under_overlap);
  counters.add(other.counters);
}

Outcome run(uint64_t seed, std::optional<Kind> kind, std::ostream* trace, const Without& without) {
  Run one(seed, kind, trace, without);
  one.play();
  return one.outcome(seed);
}

}  // namespace ff::lab::sim
