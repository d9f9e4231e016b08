// What all the actors of one run share.
#pragma once

#include "fabric/base/counters.h"
#include "lab/sim/check_safety.h"
#include "lab/sim/etcd.h"
#include "lab/sim/isns.h"

namespace ff::lab::sim {

struct World {
  World(uint64_t seed, std::optional<Kind> kind, std::ostream* trace, const Without& without = {})
      : timeline(seed, trace), plan(draw_plan(timeline.random(Chance::kPlan), kind, without)) {}

  World(uint64_t seed, Plan fixed, std::ostream* trace = nullptr)
      : timeline(seed, trace), plan(std::move(fixed)) {}

  Time now() const { return timeline.now(); }
  // A script has no plan to draw, and uses that stream for its own choices.
  Random& random(Chance part = Chance::kPlan) { return timeline.random(part); }

  Timeline timeline;
  Plan plan;
  History history;
  Network network{timeline, plan};
  Etcd etcd{timeline, plan, network};
  IsnChooser isns{plan};
  Outages outages{timeline, network};
  Findings findings;
  Safety safety{timeline, plan, history, outages, findings};
  absl::AnyInvocable<void(SiteId from, Bytes packet)> send_to_player;
  // If this is set, the hosts are a drill's: their game servers are behind a socket, and their kernels have
  // no programs.
  absl::AnyInvocable<void(size_t host, uint16_t backend, Bytes packet)> send_to_server;
};

}  // namespace ff::lab::sim
