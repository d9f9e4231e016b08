// A vote may move to another site at any time, but stewards move few, and mostly in the calm. So amid rough
// faults this moves votes at random, and the stewards then move them back.
#pragma once

#include "lab/sim/world.h"

namespace ff::lab::sim {

class VoteMover {
 public:
  // With dice of its own, so that the other faults are those of a run with no panels.
  explicit VoteMover(World& world) : world_(world), random_(world.plan.settings.keys.hash_seed + 12) {}

  // For the phase of faults, in half of the rough runs that have panels.
  void start();

 private:
  void move_later();
  void move();
  SiteId one_of(SiteSet sites);

  World& world_;
  Random random_;
  Time until_{};
};

}  // namespace ff::lab::sim
