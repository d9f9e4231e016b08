// Sites and copies may change at any time, but an operator's command refuses most changes amid faults. This
// one asks nobody: it adds and removes sites, undrained, and changes the copies. In the end it adds every
// site.
#pragma once

#include "lab/sim/world.h"

namespace ff::lab::sim {

class SiteChanger {
 public:
  explicit SiteChanger(World& world) : world_(world), random_(world.plan.settings.keys.hash_seed + 39) {}

  // For the phase of faults, if the plan has changes.
  void start();

 private:
  void change();

  World& world_;
  Random random_;
};

}  // namespace ff::lab::sim
