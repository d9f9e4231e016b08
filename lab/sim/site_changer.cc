#include "lab/sim/site_changer.h"

namespace ff::lab::sim {

void SiteChanger::start() {
  if (!world_.plan.changes_sites) return;
  const Duration phase = world_.plan.fault_phase;
  for (Duration at{}; at < phase; at += random_.any_scale(50ms, phase / 3))
    world_.timeline.after(at, [this] { change(); });
  world_.timeline.after(phase, [this] {
    for (SiteId site = 0; site < world_.plan.sites.size(); ++site) world_.etcd.add_site(site);
  });
}

void SiteChanger::change() {
  const auto site = static_cast<SiteId>(random_.below(world_.plan.sites.size()));
  const SiteRecord& record = world_.etcd.latest().site_record;
  if (!world_.etcd.reachable(site)) return;
  if (random_.chance(0.25)) {
    world_.etcd.set_panel_terms(
        {random_.between(kFewestCopies, world_.plan.sites.size()), random_.chance(0.2)});
  } else if (!record.members.has(site)) {
    world_.etcd.add_site(site);
  } else if (record.electors() != SiteSet::only(site)) {
    world_.etcd.remove_site(site);
  }
}

}  // namespace ff::lab::sim
