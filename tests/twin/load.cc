#include "tests/twin/load.h"

namespace ff::lab::twin {
namespace {

Plan plan_with_history(const Scenario& scenario) {
  Plan plan(scenario, 1);
  plan.keep_history = true;
  return plan;
}

}  // namespace

Load::Load(sim::World& simulation, sim::Fleet& fleet, const Scenario& scenario)
    : simulation_(simulation),
      fleet_(fleet),
      plan_(plan_with_history(scenario)),
      world_(scenario),
      clients_(plan_, 0, world_, *this, now()),
      servers_(plan_, 1, world_, *this, now()) {
  simulation.send_to_player = [this](SiteId site, Bytes packet) { clients_.receive(site, packet, now()); };
  simulation.send_to_server = [this](size_t host, uint16_t backend, Bytes packet) {
    servers_.receive(static_cast<int>(host), backend, packet, now());
    servers_.advance(now());
  };
  simulation.timeline.every(kTick, [this] { tick(); });
}

void Load::add(const NodePlace& node) {
  if (node.role == Role::kAgent) {
    world_.add_host(node.site, node.first_backend, node.backends, node.players, node.servers);
  } else {
    world_.add_forwarder(node.site, node.number, node.players);
    forwarder_of_.emplace(node.players, forwarder_of_.size());
  }
}

void Load::note_lost(Bytes datagram, SiteId to_site) {
  std::ranges::copy(lost_between_sites(datagram, to_site, now()), std::back_inserter(mail_));
}

void Load::send(const Endpoint& to, uint16_t /*channel*/, Bytes packet) {
  if (const auto host = world_.host_of.find(to); host != world_.host_of.end())
    return fleet_.hosts[host->second].receive_from_server(sim::copy_of(packet));
  // Not at once, since an answer would reach the clients in the middle of their work.
  simulation_.timeline.after({}, [this, to, bytes = sim::copy_of(packet)]() mutable {
    fleet_.forwarders[forwarder_of_.at(to)].receive_from_player(std::move(bytes));
  });
}

void Load::hear_announcements() {
  for (uint32_t index = 0; const sim::ForwarderProcess& process : fleet_.forwarders) {
    const Routes::Forwarder& known = world_.routes.forwarder(index++);
    if (process.alive() && world_.routes.is_news(known.site, known.number, process.announcement()))
      world_.routes.announce(known.site, known.number, process.announcement(), now());
  }
}

void Load::tick() {
  hear_announcements();
  clients_.set_world(world_);
  servers_.advance(now());
  read_mail();
  clients_.advance(now());
}

Outcome Load::finish() {
  world_.settled = now();
  for (bool is_done = false; !is_done;) is_done = servers_.finish(1024);
  read_mail();
  clients_.finish(now());
  Tally tally{.figures = clients_.judge().figures(),
              .breakdown = clients_.breakdown(),
              .timed_part = world_.stop - world_.zero};
  tally.figures.merge(servers_.figures());
  std::vector<std::vector<uint64_t>> accepted = servers_.accepted();
  accepted.resize(fleet_.hosts.size());
  for (int host = 0; host < std::ssize(accepted); ++host)
    tally.breakdown.add_host(host, accepted[host], world_.record, world_.zero, world_.stop);
  return outcome_of(tally, world_.record.sites());
}

void Load::write_history(const std::filesystem::path& directory) {
  clients_.judge().history().write(directory, plan_.scenario, world_.record, world_.zero);
}

}  // namespace ff::lab::twin
