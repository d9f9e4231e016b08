#include "lab/sim/fleet.h"

namespace ff::lab::sim {

Fleet::Fleet(World& world) : world_(world) {
  for (SiteId site = 0; site < world.plan.sites.size(); ++site) {
    for (size_t count = 0; count < world.plan.sites[site].forwarders; ++count) add_forwarder(site);
    for (size_t count = 0; count < world.plan.sites[site].hosts; ++count) add_host(site);
  }
  world.timeline.every(Outages::kSamplePeriod, [this] { sample_outages(); });
}

void Fleet::add_forwarder(SiteId site) {
  forwarders.emplace_back(world_, site, static_cast<uint16_t>(forwarders_of(site).size()));
}

std::vector<Process*> Fleet::forwarders_of(SiteId site) {
  std::vector<Process*> found;
  for (ForwarderProcess& forwarder : forwarders) {
    if (forwarder.node().site == site) found.push_back(&forwarder);
  }
  return found;
}

std::vector<Process*> Fleet::processes_of(SiteId site) {
  std::vector<Process*> found = forwarders_of(site);
  for (Host& host : hosts) {
    if (host.node().site == site) found.push_back(&host);
  }
  return found;
}

Counters Fleet::counters() const {
  Counters total;
  for (const Process& forwarder : forwarders) total.add(forwarder.counters());
  for (const Process& host : hosts) total.add(host.counters());
  return total;
}

// For the hosts, as the manual has it.
SiteSet Fleet::sites_that_speak() const {
  SiteSet speaking;
  for (const ForwarderProcess& forwarder : forwarders) {
    const SiteId site = forwarder.node().site;
    if (forwarder.running() || (forwarder.awake() && forwarder.has_had_id())) speaking.add(site);
  }
  return speaking;
}

void Fleet::sample_outages() {
  staffed_.assign(world_.plan.sites.size(), false);
  for (const ForwarderProcess& forwarder : forwarders) {
    if (forwarder.running()) staffed_[forwarder.node().site] = true;
  }
  host_states_.clear();
  const Plan& plan = world_.plan;
  const bool has_exits = !(plan.host_settings ? *plan.host_settings : plan.settings).exit_sites.empty();
  for (const Host& host : hosts)
    host_states_.push_back({host.node().site, host.running() && !host.unplugged(), host.kernel_answers(),
                            has_exits, host.sites_read()});
  const Panel roll = Panel::of(world_.etcd.latest().site_record.roll.sites);
  const SiteSet speaking = sites_that_speak();
  for (size_t index = 0; index < hosts.size(); ++index) {
    Outages::HostState& host = host_states_[index];
    const auto is_joined = [&](SiteId site) { return world_.network.joined(site, host.site); };
    host.is_spoken_for = host.running && hosts[index].has_read_etcd() && roll.voters.has(host.site) &&
                         roll.has_majority_in(speaking) && roll.voters.where(is_joined) == roll.voters;
  }
  const auto works = [](const Process& process) { return process.running() && !process.unplugged(); };
  if (!std::ranges::all_of(forwarders, works)) world_.outages.note_other_fault();
  world_.outages.note_roll(world_.etcd.latest().site_record);
  world_.outages.sample(staffed_, host_states_);
}

}  // namespace ff::lab::sim
