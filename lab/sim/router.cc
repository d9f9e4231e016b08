#include "lab/sim/router.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace ff::lab::sim {
namespace {

constexpr Duration kListenPeriod = Outages::kSamplePeriod;
constexpr Duration kLongGap = 1s;
constexpr Duration kReturnSeenWithin = 300ms;

}  // namespace

Router::Router(World& world, Fleet& fleet)
    : world_(world), fleet_(fleet), staffing_(world.plan.sites.size()) {
  for (SiteId site = 0; site < world.plan.sites.size(); ++site) shifts_.push_back(site);
  world.timeline.every(kListenPeriod, [this] { listen(); });
}

ForwarderProcess* Router::route(const Flow& flow, SiteId site) {
  const Announcement wanted = best();
  if (wanted == Announcement::kWithdrawn) return nullptr;
  absl::InlinedVector<ForwarderProcess*, 32> near;
  absl::InlinedVector<ForwarderProcess*, 32> far;
  for (size_t index = 0; index < routes_.size(); ++index) {
    ForwarderProcess& forwarder = fleet_.forwarders[index];
    if (routes_[index].heard == wanted)
      (forwarder.node().site == shifts_[site] ? near : far).push_back(&forwarder);
  }
  const auto& choices = near.empty() ? far : near;
  return choices[(flow.client.address.low32() + flow.client.port) % choices.size()];
}

Arrival Router::arrival(SiteId site, const ForwarderProcess& forwarder, Time at) const {
  Arrival arrival{at, forwarder.node().site, shifts_[site]};
  arrival.is_lost = !forwarder.running();
  if (world_.network.joined(arrival.site, arrival.meant_for)) return arrival;
  size_t side = 0;
  for (SiteId peer = 0; peer < shifts_.size(); ++peer) {
    const Staffing& staffing = staffing_[peer];
    const bool counts = !staffing.none_since && world_.now() >= staffing.missed_until;
    side += counts && world_.network.joined(arrival.meant_for, peer) ? 1 : 0;
  }
  for (size_t index = 0; index < routes_.size() && 2 * side == shifts_.size(); ++index) {
    arrival.is_diverted |= fleet_.forwarders[index].node().site == arrival.meant_for &&
                           routes_[index].heard == Announcement::kLastResort;
  }
  return arrival;
}

bool Router::converged() const {
  for (size_t index = 0; index < routes_.size(); ++index) {
    const bool is_member = world_.etcd.latest().site_record.members.has(fleet_.forwarders[index].node().site);
    if (is_member && routes_[index].heard != Announcement::kPreferred) return false;
  }
  return true;
}

// A half that has lacked a site for over a second was right to send its players away, and the router takes
// its time to bring them back.
void Router::note_staffing() {
  for (SiteId site = 0; site < staffing_.size(); ++site) {
    Staffing& staffing = staffing_[site];
    const Time since = staffing.none_since.value_or(world_.now());
    const bool is_staffed = std::ranges::any_of(fleet_.forwarders_of(site), &Process::running);
    staffing.none_since = is_staffed ? std::nullopt : std::optional(since);
    if (world_.now() - since > kLongGap)
      staffing.missed_until = world_.now() + kReturnSeenWithin + world_.plan.convergence;
  }
}

void Router::listen() {
  note_staffing();
  routes_.resize(fleet_.forwarders.size());
  if (best() == Announcement::kWithdrawn) world_.outages.note_no_route();
  for (size_t index = 0; index < routes_.size(); ++index) {
    const Announcement said = fleet_.forwarders[index].announcement();
    if (std::exchange(routes_[index].said, said) == said) continue;
    constexpr std::array kNames{"withdrawn", "a last resort", "preferred"};
    world_.timeline.trace("{} is {}", fleet_.forwarders[index].name(), kNames[static_cast<size_t>(said)]);
    if (world_.plan.slow_withdrawal && !fleet_.forwarders[index].running()) {
      world_.timeline.after(*world_.plan.slow_withdrawal - kListenPeriod, [this, index, said] {
        if (routes_[index].said == said) routes_[index].heard = said;
      });
      continue;
    }
    world_.timeline.after(world_.plan.convergence - kListenPeriod,
                          [this, index, said] { routes_[index].heard = said; });
  }
}

}  // namespace ff::lab::sim
