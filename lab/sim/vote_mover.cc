#include "lab/sim/vote_mover.h"

#include "fabric/peers/epochs.h"

namespace ff::lab::sim {

void VoteMover::start() {
  until_ = world_.now() + world_.plan.fault_phase;
  if (world_.plan.has_panels() && world_.plan.rough() && random_.chance(0.5)) move_later();
}

void VoteMover::move_later() {
  const Duration rest = random_.any_scale(20ms, world_.plan.fault_phase / 3);
  if (world_.now() + rest >= until_) return;
  world_.timeline.after(rest, [this] {
    move();
    move_later();
  });
}

void VoteMover::move() {
  const Membership& membership = world_.etcd.latest();
  PanelTable table = membership.panels->table;
  const size_t first = random_.below(table.size());
  for (size_t shard = first; shard < table.size(); shard += random_.between(1, 3)) {
    SiteSet& voters = table[shard].panel.voters;
    const SiteSet outside = membership.site_record.roll.sites & ~voters;
    if (outside.empty()) continue;
    const SiteId heir = one_of(outside);
    voters.remove(one_of(voters));
    voters.add(heir);
  }
  world_.etcd.request(one_of(SiteSet::all()),
                      DealPanels{std::move(table), newest_seating(membership), world_.plan.settings.panels});
}

SiteId VoteMover::one_of(SiteSet sites) {
  for (;;) {
    const auto site = static_cast<SiteId>(random_.below(world_.plan.sites.size()));
    if (sites.has(site)) return site;
  }
}

}  // namespace ff::lab::sim
