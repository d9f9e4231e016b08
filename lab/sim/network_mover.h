// An operator who applies one map of networks after another, amid the faults.
#pragma once

#include "lab/sim/world.h"
#include "membership/network_map.h"

namespace ff::lab::sim {

class NetworkMover {
 public:
  // With dice of its own, so that the other faults are those of a run with no moves.
  explicit NetworkMover(World& world) : world_(world), random_(world.plan.settings.keys.hash_seed + 16) {}

  void start() {
    const Plan& plan = world_.plan;
    if (plan.later_maps.empty()) return;
    for (Duration at = random_.any_scale(10ms, 2s); at < plan.fault_phase;
         at += random_.any_scale(200ms, plan.fault_phase / 3))
      world_.timeline.after(at, [this] { apply(); });
  }

 private:
  void apply() {
    const std::vector<ShardMapping::Map>& maps = world_.plan.later_maps;
    const ShardMapping::Map& map = maps[applied_ % maps.size()];
    if (world_.etcd.reachable(0) && world_.etcd.stage_map(world_.plan.rough() ? map : fitted(*map)))
      ++applied_;
  }

  // As `networks apply` lays it out. Otherwise most panels change too.
  ShardMapping::Map fitted(const NetworkMap& map) const {
    const Membership& latest = world_.etcd.latest();
    NetworkMap::Contents contents = map.contents();
    const SiteSet named = SiteSet::first(contents.pools.size()).where([&](SiteId site) {
      return !contents.pools[site].empty();
    });
    contents.pools =
        pools_for(named, contents.shards, places_of_shards(latest.mapping.map.get(), *latest.panels));
    return std::make_shared<NetworkMap>(std::move(contents));
  }

  World& world_;
  Random random_;
  size_t applied_ = 0;
};

}  // namespace ff::lab::sim
