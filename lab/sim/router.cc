#include "lab/sim/router.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace ff::lab::sim {
namespace {

constexpr Duration kListenPeriod = Outages::kSamplePeriod;

}  // namespace

Router::Router(World& world, Fleet& fleet) : world_(world), fleet_(fleet) {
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
    const bool is_staffed = std::ranges::any_of(fleet_.forwarders_of(peer), &Process::running);
    side += is_staffed && world_.network.joined(arrival.meant_for, peer) ? 1 : 0;
  }
  for (size_t index = 0; index < routes_.size() && 2 * side == shifts_.size(); ++index) {
    arrival.is_diverted |= fleet_.forwarders[index].node().site == arrival.meant_for &&
                           routes_[index].heard == Announcement::kLastResort;
  }
  return arrival;
}

bool Router::converged() const {
  return std::ranges::all_of(routes_,
                             [](const Route& route) { return route.heard == Announcement::kPreferred; });
}

void Router::listen() {
  routes_.resize(fleet_.forwarders.size());
  if (best() == Announcement::kWithdrawn) world_.outages.note_no_route();
  for (size_t index = 0; index < routes_.size(); ++index) {
    const Announcement said = fleet_.forwarders[index].announcement();
    if (std::exchange(routes_[index].said, said) == said) continue;
    constexpr std::array kNames{"withdrawn", "a last resort", "preferred"};
    world_.timeline.trace("{} is {}", fleet_.forwarders[index].name(), kNames[static_cast<size_t>(said)]);
    world_.timeline.after(world_.plan.convergence - kListenPeriod,
                          [this, index, said] { routes_[index].heard = said; });
  }
}

}  // namespace ff::lab::sim
