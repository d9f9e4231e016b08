#include "lab/spread/party.h"

#include <fmt/format.h>

#include "control/config/key_file.h"
#include "lab/scenario/timeline.h"
#include "lab/traffic/lab_clock.h"

namespace ff::lab {
namespace {

// For every machine to hear of a meeting, even if a few datagrams are lost.
constexpr Duration kNotice = 500ms;

// Machines that disagree about any of this must not run together.
uint64_t run_of(const Invitation& invitation, const Scenario& scenario, const std::vector<Event>& timeline) {
  std::string text =
      fmt::format("{} {} {} {} {} {}", invitation.start_s, invitation.slowed_by, scenario.name, scenario.seed,
                  scenario.duration_ms, seed_fingerprint(invitation.hosts.keys));
  for (const TrafficGroup& group : scenario.traffic) {
    text += fmt::format(" {} {}", group.connections, group.new_per_s);
  }
  for (const Event& event : timeline) text += describe(event);
  for (const Machine& machine : invitation.hosts.machines) {
    text += fmt::format(" {} {}", machine.client_threads, fmt::join(machine.sites, ","));
  }
  return std::hash<std::string>()(text);
}

}  // namespace

Party::Party(const Invitation& invitation, const Scenario& scenario, const std::vector<Event>& timeline,
             const std::function<void()>& idle)
    : run_(run_of(invitation, scenario, timeline)) {
  if (invitation.hosts.outside) awaited_ = awaited_sightings(timeline);
  while (std::time(nullptr) < invitation.start_s) idle();
  beacon_.emplace(invitation.hosts, invitation.machine, kClaimPort, run_,
                  Observer(awaited_, scenario.topology.sites));
  meet(idle);
}

Time Party::meet(const std::function<void()>& idle) {
  if (!beacon_) return lab_now();
  for (beacon_->arrive();; idle()) {
    if (const std::optional<Time> met = beacon_->met()) return *met + kNotice;
    check();
  }
}

void Party::leave(const std::function<void()>& idle) {
  for (const Time end = meet(idle); lab_now() < end;) idle();
}

void Party::check() const {
  if (beacon_) beacon_->check();
}

void Party::set_zero(Time zero) {
  if (beacon_) beacon_->set_zero(zero);
}

void Party::take_sightings(const std::function<void(const Sighting&, Time)>& visit) {
  if (unseen() == 0 || !beacon_) return;
  for (const std::vector<Time> times = beacon_->sightings(); taken_ < times.size(); ++taken_) {
    visit(awaited_.at(taken_), times[taken_]);
  }
}

}  // namespace ff::lab
