#include "tests/twin/machines.h"

namespace ff::lab::twin {
namespace {

constexpr Duration kLook = 10ms;
constexpr Duration kCaughtUp = Duration::max();
constexpr Duration kReboot = 25ms;  // As in lab/fleet/fleet_events.cc.
constexpr Duration kQuiet = 300ms;  // As in src/node/forwarder_node.cc.

bool has_caught_up(const ForwarderStatus& status) {
  return status.seats > 0 && status.seats == status.seats_caught_up;
}

void add_counters(const Counters& counters, CounterTotals& totals) {
  for (size_t index = 0; const CounterName& name : kCounterNames)
    totals[fmt::format("{}{}{}", name.family, name.cause.empty() ? "" : ".", name.cause)] +=
        counters.values.at(index++);
}

}  // namespace

Machines::Machines(sim::World& world, sim::Fleet& fleet, Network& network, Load& load,
                   const Scenario& scenario, const Layout& layout)
    : world_(world),
      fleet_(fleet),
      network_(network),
      load_(load),
      topology_(scenario.topology),
      layout_(layout),
      members_(world, network, scenario) {
  world.timeline.every(kLook, [this] { follow_catch_ups(); });
}

void Machines::add(size_t node) {
  const NodePlace& place = layout_.nodes[node];
  load_.add(place);
  if (is_host(node)) {
    world_.plan.backends_per_host = place.backends;  // The new host reads it.
    fleet_.add_host(place.site);
    processes_[node] = &fleet_.hosts.back();
  } else {
    fleet_.add_forwarder(place.site);
    processes_[node] = &fleet_.forwarders.back();
    behind_for_.emplace_back();
  }
}

void Machines::launch(Role role) {
  for (size_t node = 0; node < layout_.nodes.size(); ++node) {
    if (layout_.nodes[node].role == role && !layout_.nodes[node].later) add(node);
  }
  longest_catch_up_ = {};
}

bool Machines::are_ready() const {
  const auto forwards = [&](const sim::ForwarderProcess& process) {
    if (process.forwarder() == nullptr) return false;
    const ForwarderStatus status = process.forwarder()->status();
    return has_caught_up(status) && status.panels_in_place &&
           std::ranges::all_of(status.sites, &SiteStatus::settled) &&
           status.hosts_accepting == fleet_.hosts.size() &&
           (fleet_.hosts.empty() || status.announcement == Announcement::kPreferred);
  };
  const auto serves = [](const sim::Host& host) {
    return host.agent() != nullptr && host.agent()->status().in_touch && !host.agent()->status().gate_is_shut;
  };
  return std::ranges::all_of(fleet_.forwarders, forwards) && std::ranges::all_of(fleet_.hosts, serves);
}

Event Machines::pin_down(Event event) const {
  if (event.member == kLeader) event.member = members_.leader();
  return event;
}

void Machines::begin(const Event& event) {
  network_.begin(event);
  switch (event.action) {
    case Action::kSiteDown:
    case Action::kSitePause:
      members_.hold_site(event.site, 1);
      break;
    case Action::kSiteUp:
      members_.hold_site(event.site, -1);
      break;
    case Action::kControlCrash:
      return members_.hold(event.member, 1);
    case Action::kMembershipLag:
      return world_.etcd.add_lag(event.site, from_ms(event.delay_ms));
    case Action::kSiteAdd:
      return add_site(event.site);
    case Action::kSiteRemove:
      return remove_site(event.site);
    case Action::kSetCopies:
      return world_.etcd.set_panel_terms({static_cast<size_t>(event.count), topology_.central_panels});
    default:
      break;
  }
  // An event of a whole site passes over the nodes that have yet to be added.
  const bool adds = event.action == Action::kForwarderAdd || event.action == Action::kBackendAdd;
  for (const size_t node : layout_.targets(event)) {
    if (adds || processes_.contains(node)) begin_at(node, event);
  }
}

void Machines::end(const Event& event) {
  network_.end(event);
  if (event.action == Action::kSitePause) members_.hold_site(event.site, -1);
  if (event.action == Action::kControlCrash) members_.hold(event.member, -1);
  if (event.action == Action::kMembershipLag) world_.etcd.add_lag(event.site, -from_ms(event.delay_ms));
  for (const size_t node : layout_.targets(event)) {
    if (processes_.contains(node)) end_at(node, event);
  }
}

void Machines::begin_at(size_t node, const Event& event) {
  const NodePlace& place = layout_.nodes[node];
  switch (event.action) {
    case Action::kSiteDown:
    case Action::kBackendCrash:
      return process(node).power_off();
    case Action::kAgentRestart:
      return process(node).crash();
    case Action::kSiteUp:
      return world_.timeline.after(is_host(node) ? kReboot : Duration{},
                                   [=, this] { process(node).power_on(); });
    case Action::kSitePause:
    case Action::kForwarderPause:
      return process(node).freeze();
    case Action::kSiteDrain:
      if (!is_host(node)) write_from(place.site, [=, this] { forwarder(node).drain(); });
      return;
    case Action::kForwarderCrash:
      return event.disk == Disk::kEmpty ? process(node).power_off() : process(node).crash();
    case Action::kForwarderRestart:
      return stop_in_order(node);
    case Action::kForwarderUpgrade:
      return forwarder(node).hand_over();
    case Action::kAgentUpgrade:
      return host(node).hand_over();
    case Action::kForwarderAdd:
    case Action::kBackendAdd:
      return add(node);
    case Action::kBackendDrain:
      return change_backend(node, event.backend - place.first_backend, std::nullopt);
    case Action::kBackendWeight:
      return change_backend(node, event.backend - place.first_backend, event.weight);
    case Action::kBackendClaim:
      return write_from(place.site, [=, this] { world_.etcd.claim({0, event.port}, host(node).node().id); });
    case Action::kStarve:
      return process(node).starve(from_ms(event.delay_ms), from_ms(event.run_ms),
                                  world_.now() + from_ms(event.for_ms.value_or(0)));
    case Action::kPathCut:
      return cut_paths(node, event);
    default:
      return;  // It concerns only the network or the players, or the wall clock, which the engine never
               // reads.
  }
}

void Machines::end_at(size_t node, const Event& event) {
  switch (event.action) {
    case Action::kSitePause:
    case Action::kForwarderPause:
      return process(node).thaw();
    case Action::kSiteDrain:
      if (!is_host(node)) write_from(event.site, [=, this] { forwarder(node).undrain(); });
      return;
    case Action::kForwarderCrash:
    case Action::kAgentRestart:
      return process(node).restart();
    case Action::kBackendCrash:
      return world_.timeline.after(kReboot - from_ms(event.for_ms.value_or(0)),
                                   [=, this] { process(node).power_on(); });
    case Action::kForwarderRestart:
      return keep_trying([=, this] {
        const bool has_ended = !forwarder(node).alive();
        if (has_ended) process(node).restart();
        return has_ended;
      });
    default:
      return;
  }
}

void Machines::cut_paths(size_t node, const Event& event) {
  for (const size_t peer : layout_.targets({.site = event.peer, .forwarder = event.peer_forwarder})) {
    if (!is_host(peer))
      network_.break_path(event, process(node).node().wan_address, process(peer).node().wan_address);
  }
}

void Machines::stop_in_order(size_t node) {
  sim::ForwarderProcess& leaver = forwarder(node);
  leaver.drain();
  keep_trying([this, &leaver, packets = uint64_t{0}, heard_at = world_.now()]() mutable {
    const uint64_t so_far = leaver.forwarder()->status().counters[Counter::kPlayerPackets];
    if (std::exchange(packets, so_far) != so_far) heard_at = world_.now();
    if (world_.now() >= heard_at + kQuiet) leaver.leave();
    if (!leaver.forwarder()->has_left()) return false;
    if (world_.etcd.reachable(leaver.node().site)) world_.etcd.remove_forwarder(leaver.node());
    leaver.crash();
    leaver.undrain();
    return true;
  });
}

void Machines::change_backend(size_t node, size_t backend, std::optional<uint32_t> weight) {
  write_from(layout_.nodes[node].site, [=, this] {
    const BackendRecord& record = host(node).backends().at(backend);
    host(node).set_backend(backend, weight.value_or(record.weight), record.draining || !weight);
  });
}

void Machines::add_site(int site) {
  for (const size_t node : layout_.targets({.site = site})) {
    if (!processes_.contains(node)) add(node);
  }
  write_from(site, [=, this] { world_.etcd.add_site(site); });
}

void Machines::remove_site(SiteId site) {
  world_.etcd.remove_site(site);
  for (const size_t node : layout_.targets({.site = site})) {
    if (!is_host(node)) forwarder(node).drain();
    for (int backend = 0; backend < layout_.nodes[node].backends; ++backend) {
      host(node).set_backend(backend, host(node).backends().at(backend).weight, true);
    }
  }
  keep_trying([=, this] { return retire_if_empty(site); });
}

bool Machines::retire_if_empty(SiteId site) {
  const Membership membership = world_.etcd.latest();
  const auto is_outside = [](Seat seat) { return seat.kind == SeatKind::kOutside; };
  const auto has_players = [&](const sim::Host& host) {
    return host.node().site == site && host.agent() != nullptr && host.agent()->status().holds > 0;
  };
  if (membership.site_record.admits(site) ||
      !std::ranges::all_of(membership.sites[site].seating->seats, is_outside) ||
      std::ranges::any_of(fleet_.hosts, has_players))
    return false;
  for (const HostRecord& host : *membership.sites[site].hosts)
    world_.etcd.apply(RetireHost{.host = host.node.id, .has_stopped = true});
  world_.etcd.remove_forwarders(site);
  return true;
}

void Machines::keep_trying(std::function<bool()> step) {
  if (!step()) world_.timeline.after(kLook, [this, again = std::move(step)] { keep_trying(again); });
}

void Machines::write_from(SiteId site, std::function<void()> write) {
  ++writes_due_;
  keep_trying([this, site, write = std::move(write)] {
    if (!world_.etcd.reachable(site)) return false;
    write();
    --writes_due_;
    return true;
  });
}

void Machines::follow_catch_ups() {
  for (size_t index = 0; Duration & behind_for : behind_for_) {
    const sim::ForwarderProcess& process = fleet_.forwarders[index++];
    if (!process.alive()) behind_for = {};
    if (!process.alive() || behind_for == kCaughtUp) continue;
    behind_for += kLook;
    if (process.forwarder() == nullptr) continue;
    longest_catch_up_ = std::max(longest_catch_up_, behind_for);
    if (has_caught_up(process.forwarder()->status())) behind_for = kCaughtUp;
  }
}

void Machines::measure(Measurements& measured) const {
  for (const auto& [node, process] : processes_) {
    RoleCost& cost = is_host(node) ? measured.agents : measured.forwarders;
    const Counters counters = process->counters();
    add_counters(counters, cost.counters);
    cost.most_opened = std::max(cost.most_opened, counters[Counter::kOpened]);
    cost.unused += counters[Counter::kOpened] == 0 ? 1 : 0;
  }
  measured.longest_catch_up = longest_catch_up_;
  measured.unfinished_chores.assign(writes_due_, "a write to etcd");
}

}  // namespace ff::lab::twin
