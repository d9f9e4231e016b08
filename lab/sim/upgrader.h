// An operator may have any node hand over at any moment, and no promise allows for that. What a successor has
// not been given shows only if a fault needs it, so this does it amid the faults.
#pragma once

#include "lab/sim/fleet.h"

namespace ff::lab::sim {

class Upgrader {
 public:
  // With dice of its own, so that the other faults are those of a run with no handover.
  Upgrader(World& world, Fleet& fleet)
      : world_(world), fleet_(fleet), random_(world.plan.settings.keys.hash_seed + 74) {}

  // For the phase of faults, in a quarter of the runs.
  void start();

 private:
  void hand_over_later();
  void hand_over();

  World& world_;
  Fleet& fleet_;
  Random random_;
  Time until_{};
};

}  // namespace ff::lab::sim
