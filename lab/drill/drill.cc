#include "lab/drill/drill.h"

#include <fmt/format.h>

#include <iostream>

#include "lab/drill/meters.h"
#include "lab/drill/page.h"
#include "lab/drill/report.h"
#include "lab/drill/stage.h"
#include "lab/fleet/agenda.h"
#include "lab/fleet/machine.h"
#include "lab/fleet/text_file.h"
#include "lab/fleet/workspace.h"
#include "lab/scenario/timeline.h"

namespace ff::lab {
namespace {

constexpr Duration kPoll = 10ms;
constexpr Duration kForesight = 50ms;
constexpr Duration kOpeningStall = 15s;

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

void sleep_unless_interrupted(Duration time) {
  const sigset_t signals = stop_signals();
  const timespec timeout{.tv_sec = 0, .tv_nsec = std::max(time, Duration::zero()) / 1ns};
  if (const int signal = sigtimedwait(&signals, nullptr, &timeout); signal > 0) throw Interrupted(signal);
}

void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

void doze() { sleep_unless_interrupted(2 * kPoll); }

class Drill {
 public:
  Drill(const Stage& stage, Party& party)
      : stage_(stage),
        scenario_(stage.scenario),
        party_(party),
        traffic_(scenario_, traffic_options(stage)),
        fleet_(scenario_, stage.timeline, stage.layout,
               fleet_options(stage, traffic_, [this] { party_.meet(doze); })) {}

  Part run() {
    start_fabric();
    const RelayFigures unloaded = fleet_.relay_figures();
    const Time opening = traffic_.open_standing();
    std::optional<StandstillWatch> watch;
    // A clock with no fixed pace has itself waited for the stalls.
    const SlowMotion* slow_motion = stage_.options.slow_motion;
    if (stage_.hosts == nullptr && (slow_motion == nullptr || slow_motion->fixed_factor()))
      watch.emplace(opening);
    await_standing(opening);
    run_timed_part();
    while (!traffic_.settled()) advance();
    if (watch) {
      measured_.standstills = watch->finish();
      measured_.longest_stall = watch->longest_stall();
    }

    meet();
    measured_.relay = fleet_.relay_figures();
    measured_.relay -= unloaded;
    measured_.unseen_faults = party_.unseen();
    measured_.machines.clock_error = party_.clock_error();
    traffic_.stop_servers();
    party_.meet(doze);
    const Outcome outcome = traffic_.finish();
    if (const std::string reason = void_reason(outcome, measured_);
        !reason.empty() && stage_.hosts != nullptr) {
      measured_.void_reason = fmt::format("on machine {}, {}", stage_.machine, reason);
    }
    read_nodes(fleet_, measured_);
    fleet_.check();
    party_.leave(doze);
    if (!stage_.options.history.empty()) traffic_.write_history(stage_.options.history);
    return {.run = party_.run(), .seed = scenario_.seed, .tally = outcome.tally, .measurements = measured_};
  }

 private:
  Time meet() {
    return party_.meet([this] { advance(); });
  }

  void start_fabric() {
    const Time began = lab_now();
    fleet_.start([this] {
      party_.check();
      doze();
    });
    // A router that knew only its own machine's forwarders would give displaced players an easier way.
    for (const Time end = lab_now() + kOpeningStall; !traffic_.router_hears_all(); doze()) {
      if (lab_now() > end) throw std::runtime_error("the router does not hear every forwarder");
    }
    meet();
    measured_.machines.start_time = lab_now() - began;
    say(fmt::format("the fabric is ready after {:.1f} s", in_seconds(measured_.machines.start_time)));
  }

  void await_standing(Time began) {
    Time last_gain = began;
    Time last_said = began;
    uint64_t most = 0;
    for (Progress p = traffic_.progress(); p.standing_open < p.standing_wanted; p = traffic_.progress()) {
      advance();
      const Time now = lab_now();
      if (p.standing_open > most) std::tie(most, last_gain) = std::pair(p.standing_open, now);
      if (now - last_said < 2s) continue;
      last_said = now;
      const std::string state = fmt::format("{} of {} standing connections open, {} refused", p.standing_open,
                                            p.standing_wanted, p.refused);
      if (now - last_gain > kOpeningStall) throw std::runtime_error("the fabric takes no more: " + state);
      say(state);
    }
    say(fmt::format("{} standing connections are open after {:.1f} s", traffic_.progress().standing_open,
                    in_seconds(lab_now() - began)));
  }

  void run_timed_part() {
    prefer_this_thread();
    fleet_.monitor().forget_peaks();
    zero_ = meet();
    while (lab_now() < zero_) sleep_unless_interrupted(std::min(kPoll, zero_ - lab_now()));
    const Meters before = read_meters(fleet_);
    zero_ = traffic_.start_clock(stage_.hosts == nullptr ? lab_now() : zero_);
    party_.set_zero(zero_);
    for (const Event& event : stage_.timeline) {
      if (!party_.awaits(event)) schedule(event);
    }
    const Time end = zero_ + from_ms(scenario_.duration_ms);
    show_progress(zero_, traffic_.progress(), end);
    last_meters_ = before;
    watch_busiest_node(zero_, end);
    bool over = false;
    agenda_.add(end, [&] { over = true; });
    while (!over) advance();
    traffic_.stop_clock();
    measure_costs(fleet_, before, measured_);
  }

  void advance() {
    sleep_unless_interrupted(std::min(kPoll, agenda_.next() - lab_now()));
    agenda_.run_until(lab_now());
    party_.take_sightings(std::bind_front(&Drill::record, this));
    party_.check();
    fleet_.check();
  }

  void record(const Sighting& sighting, Time at) {
    if (sighting.is_end) {
      traffic_.end(outside_fault_, at);
    } else {
      ++measured_.events;
      outside_fault_ = traffic_.begin(sighting.event, at);
    }
    say(fmt::format("{:7.2f} s  seen {:.0f} ms later: {}{}", in_seconds(at - zero_), to_ms(lab_now() - at),
                    sighting.is_end ? "the end of " : "", describe(sighting.event)));
  }

  // The end is scheduled at once, so that it comes before a later event that begins at the same time.
  void schedule(const Event& planned) {
    const auto running = std::make_shared<std::pair<Event, Traffic::EventId>>();
    const Time due = zero_ + from_ms(planned.at_ms);
    agenda_.add(due - kForesight, [this, &planned] { fleet_.prepare_for(planned); });
    agenda_.add(due, [this, &planned, running, due] {
      ++measured_.events;
      auto& [event, id] = *running;
      event = fleet_.pin_down(planned);
      id = traffic_.begin(event);
      fleet_.begin(event);
      note_lateness(due);
      say(fmt::format("{:7.2f} s  {}", in_seconds(lab_now() - zero_), describe(event)));
    });
    if (!planned.for_ms) return;
    const Time end = zero_ + from_ms(planned.at_ms + *planned.for_ms);
    agenda_.add(end, [this, running, end] {
      traffic_.end(running->second);
      fleet_.end(running->first);
      note_lateness(end);
    });
  }

  void note_lateness(Time due) {
    measured_.worst_event_lateness = std::max(measured_.worst_event_lateness, lab_now() - due);
  }

  // Second by second. The last takes in what is left over.
  void watch_busiest_node(Time from, Time end) {
    const Time to = from + 2s > end ? end - 1us : from + 1s;
    agenda_.add(to, [=, this] {
      measure_busiest_node(fleet_, last_meters_, measured_);
      if (to + 1s <= end) watch_busiest_node(to, end);
    });
  }

  // Prints what happens in the next period, and so on until the end.
  void show_progress(Time from, const Progress& before, Time end) {
    const Duration period = scenario_.duration_ms > 120'000 ? 10s : 1s;
    if (from + period > end) return;
    agenda_.add(from + period, [=, this] {
      const Progress now = traffic_.progress();
      const auto rate = [&](uint64_t Progress::* count) {
        return (now.*count - before.*count) / (period / 1s);
      };
      say(fmt::format(
          "{:7.2f} s  open {:>8}  new/s {:>6}  packets/s {:>8} offered {:>8} delivered  refused {}  reset {}",
          in_seconds(from + period - zero_), now.open, rate(&Progress::opened),
          rate(&Progress::packets_offered), rate(&Progress::packets_delivered), now.refused, now.reset));
      show_progress(from + period, now, end);
    });
  }

  const Stage& stage_;
  const Scenario& scenario_;
  Party& party_;
  Traffic traffic_;
  Fleet fleet_;
  Agenda agenda_;
  Time zero_;
  Traffic::EventId outside_fault_ = 0;
  Meters last_meters_;
  Measurements measured_;
};

std::string heading(const Scenario& scenario, const Layout& layout) {
  return fmt::format("{}, seed {}: {} sites, {} forwarders, {} hosts and {} etcd members", scenario.name,
                     scenario.seed, scenario.topology.sites, layout.count(Role::kForwarder),
                     layout.count(Role::kAgent), layout.members.size());
}

void keep_logs(Workspace& workspace) {
  workspace.keep_logs();
  say(fmt::format("the nodes' logs are kept in {}", workspace.folder().string()));
}

// A machine cannot tell from its own part whether the promises held, so it keeps the logs if it saw a
// violation.
Part run_on(const Scenario& scenario, const DrillOptions& options, const Invitation* invitation) {
  const sigset_t signals = stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  check_expectation_keys(scenario);

  Workspace workspace;
  const Stage stage = set_stage(scenario, options, workspace, invitation);
  say(fmt::format("{}, on {}{}", heading(scenario, stage.layout), stage.address.to_string(),
                  options.slow_motion != nullptr ? ", in slow motion" : ""));
  Party party = invitation != nullptr ? Party(*invitation, scenario, stage.timeline, doze) : Party();
  try {
    Part part = Drill(stage, party).run();
    const bool has_held = invitation != nullptr ? part.tally.figures.violations() == 0
                                                : judge_drill(scenario, part, {}).at("verdict") == "held";
    if (options.keep_logs || !has_held) keep_logs(workspace);
    return part;
  } catch (const Interrupted&) {
    if (options.keep_logs) keep_logs(workspace);
    throw;
  } catch (const std::exception&) {
    keep_logs(workspace);
    throw;
  }
}

}  // namespace

std::string plan_drill(const Scenario& scenario) {
  const std::vector<Event> timeline = make_timeline(scenario);
  check_expectation_keys(scenario);
  std::string text = heading(scenario, make_layout(scenario, timeline, {})) + "\n";
  for (const TrafficGroup& group : scenario.traffic) {
    text += fmt::format("{}: {} connections and {} new a second, with a mean life of {:.1f} s\n", group.name,
                        group.connections, group.new_per_s, group.lifetime_ms.mean() / 1000);
  }
  return text + list_events(timeline) + fmt::format("{:7.2f} s  the end\n", scenario.duration_ms / 1000);
}

nlohmann::ordered_json run_drill(const Scenario& scenario, const DrillOptions& options) {
  return judge_drill(scenario, run_on(scenario, options, nullptr), options.html);
}

Part run_part(const Scenario& scenario, const DrillOptions& options, const Invitation& invitation) {
  Part part = run_on(scenario, options, &invitation);
  const Hosts& hosts = invitation.hosts;
  part.machine = invitation.machine;
  part.machines = hosts.machines.size();
  for (const Event& event : make_timeline(scenario)) {
    for (size_t machine = 0; machine < part.machines; ++machine) {
      const bool is_lost = event.action == Action::kSiteDown && hosts.machines[machine].serves(event.site);
      if (hosts.outside && is_lost) part.dark_machines.push_back(machine);
    }
  }
  return part;
}

nlohmann::ordered_json judge_drill(const Scenario& scenario, const Part& whole,
                                   const std::filesystem::path& html) {
  const Outcome outcome = outcome_of(whole.tally, scenario.topology.sites);
  nlohmann::ordered_json report = make_report(scenario, outcome, whole.measurements);
  if (!html.empty()) write_text(html, render_page(report, outcome, make_timeline(scenario)));
  return report;
}

}  // namespace ff::lab
