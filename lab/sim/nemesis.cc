#include "lab/sim/nemesis.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kLongestStall = 950ms;
constexpr Duration kCrowdGathers = 2s;
constexpr Duration kPlayAfterReturn = 1500ms;  // A site that comes back must cost no newcomer its place.

}  // namespace

void Nemesis::start() {
  end_ = world_.now() + world_.plan.fault_phase;
  if (world_.plan.kind == Kind::kCut) return plan_cut();
  if (world_.plan.timed()) return plan_incident();
  if (world_.plan.has_crowd()) {
    gather_crowd();
    if (world_.plan.kind == Kind::kBrokenPath)
      return aim({}, &Faults::break_path, world_.random(Chance::kFaults).between(300ms, 7s));
    if (world_.plan.kind == Kind::kLossyPath)
      return aim({}, &Faults::degrade_path, world_.random(Chance::kFaults).between(300ms, 7s));
    return world_.plan.has_one_fault() ? plan_one_fault() : plan_overlap();
  }
  if (world_.plan.settings.tests_replies) check_sources();
  if (world_.plan.kind != Kind::kMixed && world_.plan.kind != Kind::kStorm) keep_hashes_apart();
  if (world_.plan.kind == Kind::kAmbush) return plan_ambush();
  choose_repertoire();
  plan_restarts_without_etcd();
  plan_burst();
}

// An operator leaves a site out of `exit_sites` because of such a check.
void Nemesis::check_sources() {
  const SiteSet checked = SiteSet::first(world_.plan.sites.size()).where([&](SiteId site) {
    return !world_.plan.settings.exit_sites.has(site) && world_.random(Chance::kFaults).chance(0.5);
  });
  world_.timeline.trace("FAULT the sites {:b} have a source check", checked.bits());
  world_.network.check_sources_at(checked);
  world_.timeline.after(world_.plan.fault_phase, [this] { world_.network.check_sources_at({}); });
}

// The promises hold whatever membership does meanwhile, so a timed run has that in the background.
void Nemesis::plan_incident() {
  Random& random = world_.random(Chance::kFaults);
  const Duration delay = random.between(1200ms, 1800ms);
  const Duration to_the_end = world_.plan.fault_phase;
  incident_.at = world_.now() + delay;
  if (world_.plan.kind == Kind::kStall) {
    incident_.stall = random.chance(0.5) ? kLongestStall : random.between(50ms, kLongestStall);
    const Fault stall = random.one_of({&Faults::pause_forwarder, &Faults::crash_forwarder,
                                       &Faults::pause_agent, &Faults::crash_agent, &Faults::pause_site,
                                       &Faults::isolate_site, &Faults::cut_link, &Faults::partition});
    strike_after(delay, stall, incident_.stall);
  } else if (const std::optional<Duration> slow = world_.plan.slow_withdrawal) {
    const Duration dark =
        random.chance(0.5) ? random.between(2s, *slow) : to_the_end - delay - kPlayAfterReturn;
    strike_after(delay, &Faults::power_off_site, dark);
    incident_.route_moves_at = incident_.at + std::min(*slow, dark + world_.plan.convergence);
  } else {
    const bool site = world_.plan.kind == Kind::kSiteLoss;
    const bool reboots = !site && random.chance(0.5);
    if (site) {
      strike_after(delay, &Faults::power_off_site, to_the_end - delay - kPlayAfterReturn);
    } else {
      strike_after(delay, &Faults::crash_host, reboots ? random.any_scale(50ms, 2s) : to_the_end);
    }
    if (random.chance(0.3)) strike_after(random.up_to(delay), &Faults::stop_etcd, to_the_end);
    if (random.chance(0.3)) strike_after(random.up_to(delay), &Faults::lag_membership, to_the_end);
  }
  for (const Fault harmless : {&Faults::swing_weights, &Faults::drain_backend, &Faults::shift_route}) {
    if (random.chance(0.5)) strike_after(random.up_to(2 * delay), harmless, 1s);
  }
}

// Meanwhile routes move, by themselves or because a site's table messages are held up.
void Nemesis::plan_cut() {
  Random& random = world_.random(Chance::kFaults);
  const Duration delay = random.between(1200ms, 1800ms);
  const size_t sites = world_.plan.sites.size();
  const bool splits = sites % 2 == 0 && random.chance(0.8);
  incident_ = {.at = world_.now() + delay, .cut = random.between(1100ms, 4s)};
  strike_after(delay, splits ? &Faults::partition : &Faults::cut_link, incident_.cut);
  if (splits) note_sides(delay, incident_.cut);
  for (const Fault background : {&Faults::lag_table, &Faults::shift_route, &Faults::swing_weights}) {
    if (!random.chance(0.5)) continue;
    const Duration length = random.between(200ms, 3s);
    const Duration after = random.up_to(2 * delay);
    strike_after(after, background, length);
    if (background != &Faults::lag_table) continue;
    incident_.lag_from = world_.now() + after;
    incident_.lag_until = incident_.lag_from + length;
  }
}

void Nemesis::note_sides(Duration after, Duration duration) {
  const Time from = world_.now() + after;
  world_.timeline.after(after + 1ms, [this, from, duration] {
    Division division{from, from + duration, {}, world_.plan.longest_delay()};
    for (SiteId site = 0; site < world_.plan.sites.size(); ++site)
      division.side.push_back(world_.network.joined(0, site));
    if (incident_.cut > Duration{}) incident_.side = division.side;
    incident_.division = std::move(division);
  });
}

// Talking and silent connections stand. New ones come thick around the faults, and then now and again.
void Nemesis::gather_crowd() {
  constexpr size_t kStanding = 30;
  players_.settle();
  players_.connect_newcomers(kStanding);
  players_.connect_newcomers(kStanding, std::nullopt);
  for (Duration at = kCrowdGathers - 500ms; at < world_.plan.fault_phase - 1s;) {
    world_.timeline.after(at, [this] { players_.connect_newcomers(1); });
    at += world_.random(Chance::kFaults).between(5ms, at < kCrowdGathers + 3500ms ? 55ms : 250ms);
  }
}

void Nemesis::plan_one_fault() {
  Random& random = world_.random(Chance::kFaults);
  const Fault fault =
      random.one_of({&Faults::power_off_site, &Faults::power_off_site, &Faults::crash_host,
                     &Faults::pause_site, &Faults::crash_agent, &Faults::isolate_site, &Faults::isolate_site,
                     &Faults::partition, &Faults::partition, &Faults::partition, &Faults::cut_link,
                     &Faults::crash_forwarder, &Faults::lag_table, &Faults::pause_forwarder});
  const Duration duration = short_or_long();
  aim({}, fault, duration);
  if (fault == &Faults::partition && world_.plan.sites.size() % 2 == 0 && duration > 1s)
    incident_.cut = duration;
  if (fault == &Faults::partition || fault == &Faults::isolate_site) note_sides(kCrowdGathers, duration);
  if (fault != &Faults::power_off_site) return;
  const auto about_then = [&] { return kCrowdGathers - 500ms + random.up_to(1s); };
  strike_after(about_then(), &Faults::swing_weights, {});
  strike_after(about_then(), &Faults::add_host, {});
  if (random.chance(0.5)) strike_after(about_then(), &Faults::lag_membership, 3s);
  if (!random.chance(0.5)) return;
  const Duration lag_after = about_then();
  strike_after(lag_after, &Faults::lag_table, 2s);
  incident_.lag_from = world_.now() + lag_after;
  incident_.began = std::min(incident_.began, incident_.lag_from);
  incident_.over = incident_.lag_until = incident_.lag_from + 2s;
}

void Nemesis::plan_overlap() {
  Random& random = world_.random(Chance::kFaults);
  const auto aim_within = [&](Duration spread, Fault fault, Duration duration) {
    aim(random.up_to(spread), fault, duration);
  };
  if (random.chance(0.4)) {
    aim_within(800ms, &Faults::pause_site, random.between(500ms, kLongestStall));
    aim_within(800ms, &Faults::partition, short_or_long());
    return;
  }
  for (size_t left = random.between(2, 3); left > 0; --left) {
    const Fault fault =
        random.one_of({&Faults::power_off_site, &Faults::crash_host, &Faults::pause_site,
                       &Faults::crash_agent, &Faults::isolate_site, &Faults::isolate_site, &Faults::partition,
                       &Faults::partition, &Faults::cut_link, &Faults::crash_forwarder, &Faults::lag_table,
                       &Faults::pause_forwarder, &Faults::shift_route, &Faults::shift_route});
    aim_within(1200ms, fault, short_or_long());
  }
}

// What loses power stays dark to the end of the phase.
void Nemesis::aim(Duration after, Fault fault, Duration duration) {
  const Time at = world_.now() + kCrowdGathers + after;
  const bool is_loss = fault == &Faults::power_off_site || fault == &Faults::crash_host;
  strike_after(at - world_.now(), fault, is_loss ? world_.plan.fault_phase : duration);
  const bool passes_at_once = is_loss || fault == &Faults::break_path || fault == &Faults::degrade_path;
  dark_sites_ += fault == &Faults::power_off_site ? 1 : 0;
  if (is_loss) last_loss_ = std::max(last_loss_, at);
  if (fault == &Faults::crash_forwarder && !world_.plan.ledgers) crashes_.push_back(at);
  const auto is_too_soon = [&](Time crash) { return crash < last_loss_ + 500ms; };
  incident_.has_lost_votes = dark_sites_ + std::ranges::count_if(crashes_, is_too_soon) >
                             std::min(world_.plan.settings.panels.copies, world_.plan.sites.size()) / 2;
  const bool most_live = 2 * dark_sites_ < world_.plan.sites.size();
  incident_.at = std::max(incident_.at, at);
  incident_.began = std::min(incident_.began, at);
  incident_.over = std::max(incident_.over, !most_live ? end_ : passes_at_once ? at : at + duration);
}

Duration Nemesis::short_or_long() {
  Random& random = world_.random(Chance::kFaults);
  return random.chance(0.5) ? random.between(400ms, kLongestStall) : random.between(1100ms, 3500ms);
}

// Each run uses only some of the faults: with all of them at once, the fabric would mostly just be down.
void Nemesis::choose_repertoire() {
  const std::vector<Fault> seats{&Faults::crash_forwarder,
                                 &Faults::pause_forwarder,
                                 &Faults::add_forwarder,
                                 &Faults::crash_many_forwarders,
                                 &Faults::crash_all_forwarders_but_one,
                                 &Faults::unseat_forwarder_unawares};
  const std::vector<Fault> views{&Faults::lag_membership, &Faults::lag_table,        &Faults::cut_link,
                                 &Faults::isolate_site,   &Faults::partition,        &Faults::shift_route,
                                 &Faults::stall_watches,  &Faults::hold_back_tunnels};
  const std::vector<Fault> rest{&Faults::crash_agent,    &Faults::pause_agent, &Faults::crash_host,
                                &Faults::retire_host,    &Faults::add_host,    &Faults::drain_backend,
                                &Faults::swing_weights,  &Faults::pause_site,  &Faults::drain_site,
                                &Faults::power_off_site, &Faults::stop_etcd,   &Faults::degrade_link,
                                &Faults::flood};
  const auto take = [this](const std::vector<Fault>& faults, double share) {
    for (const Fault fault : faults) {
      if (world_.random(Chance::kFaults).chance(share)) repertoire_.push_back(fault);
    }
  };
  const bool race = world_.plan.kind == Kind::kRace;
  if (world_.plan.kind == Kind::kStorm) {
    repertoire_ = {&Faults::cut_link,
                   world_.random(Chance::kFaults).one_of({&Faults::partition, &Faults::isolate_site})};
    take(seats, 0.25);
    take(views, 0.3);
    take(rest, 0.15);
  }
  while (repertoire_.empty()) {
    take(seats, race ? 0.4 : 0.25);
    take(views, 0.3);
    take(rest, race ? 0.08 : 0.25);
  }
}

// Two bursts would seldom overlap for long enough.
void Nemesis::plan_restarts_without_etcd() {
  Random& random = world_.random(Chance::kRestarts);
  if (!random.chance(world_.plan.kind == Kind::kLong ? 0.5 : 0.2)) return;
  const Duration phase = world_.plan.fault_phase;
  const Duration delay = random.up_to(phase / 3);
  strike_after(delay, &Faults::restart_without_etcd, random.between(phase / 2, phase));
}

// Half of the bursts wait for a connection to begin, and so hit its round.
void Nemesis::plan_burst() {
  world_.timeline.after(world_.random(Chance::kFaults).up_to(world_.plan.longest_calm), [this] {
    if (world_.now() >= end_) return;
    if (world_.random(Chance::kFaults).chance(0.5)) {
      players_.on_next_connection([this] { strike_burst(); });
    } else {
      strike_burst();
    }
    plan_burst();
  });
}

void Nemesis::strike_burst() {
  Random& random = world_.random(Chance::kFaults);
  const Duration spread = random.any_scale(10ms, 1s);
  for (size_t count = random.between(1, 3); count > 0; --count) {
    const Duration delay = random.up_to(spread);
    const Duration duration = world_.plan.kind == Kind::kStorm
                                  ? random.between(200ms, 2500ms)
                                  : random.any_scale(50ms, world_.plan.longest_fault);
    strike_after(delay, random.pick(repertoire_), duration);
  }
}

// Coincidences that chance alone would seldom bring about.
void Nemesis::plan_ambush() {
  const auto ambush = world_.random(Chance::kFaults)
                          .one_of({&Nemesis::wake_a_sleeper, &Nemesis::admit_late, &Nemesis::forget_mid_round,
                                   &Nemesis::move_seats_unseen, &Nemesis::die_after_a_stall});
  (this->*ambush)();
}

// Forwarders sleep on the packets of connections that open, close and are released meanwhile.
void Nemesis::wake_a_sleeper() {
  for (int count = 0; count < 2; ++count) {
    strike_after(world_.random(Chance::kFaults).up_to(1s), &Faults::pause_forwarder, world_.plan.fault_phase);
  }
}

// An ADMIT arrives after its votes have been audited away.
void Nemesis::admit_late() {
  Random& random = world_.random(Chance::kFaults);
  for (Duration at = random.up_to(1s); at < world_.plan.fault_phase; at += random.between(2s, 8s)) {
    strike_after(at, &Faults::hold_back_tunnels, random.between(1s, 15s));
  }
}

// An ADMIT is under way, and still above the floor, while its votes are lost and the shard is rebuilt.
void Nemesis::forget_mid_round() {
  Random& random = world_.random(Chance::kFaults);
  for (Duration at = random.up_to(1s); at < world_.plan.fault_phase; at += random.between(2s, 3s)) {
    strike_after(at, &Faults::hold_back_tunnels, random.between(1200ms, 1900ms));
    const Duration crash = at + random.between(100ms, 500ms);
    strike_after(crash, &Faults::crash_all_forwarders_but_one, 10ms);
    strike_after(crash, &Faults::swing_weights, {});
  }
}

// Seats move away from homes that go on voting, because they have not heard of it.
void Nemesis::move_seats_unseen() {
  Random& random = world_.random(Chance::kFaults);
  strike_after(random.up_to(1s), &Faults::add_forwarder, {});
  for (int count = 0; count < 3; ++count) {
    strike_after(random.between(1s, 10s), &Faults::unseat_forwarder_unawares, world_.plan.fault_phase);
  }
}

// A host that has been deposited for takes new connections, and then dies together with the homes.
void Nemesis::die_after_a_stall() {
  Random& random = world_.random(Chance::kFaults);
  for (Duration at = random.up_to(1s); at < world_.plan.fault_phase; at += random.between(8s, 12s)) {
    strike_after(at, &Faults::pause_site, random.between(400ms, kLongestStall));
    const Duration crash = at + random.between(2s, 5s);
    strike_after(crash, &Faults::crash_host, 3s);
    strike_after(crash, &Faults::crash_all_forwarders_but_one, 10ms);
  }
}

void Nemesis::strike_after(Duration delay, Fault fault, Duration duration) {
  const Duration left = end_ - world_.now() - delay;
  if (left <= Duration{}) return;
  world_.timeline.after(delay,
                        [this, fault, length = std::min(duration, left)] { (faults_.*fault)(length); });
}

// A broken rule shows only if the hash would now send a connection somewhere else.
void Nemesis::keep_hashes_apart() {
  Random& random = world_.random(Chance::kFaults);
  const Duration longest_gap = world_.plan.fault_phase / 8;
  for (Duration at{}; at < world_.plan.fault_phase; at += random.between(longest_gap / 8, longest_gap)) {
    strike_after(at, &Faults::swing_weights, {});
  }
}

}  // namespace ff::lab::sim
