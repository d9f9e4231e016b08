// Stages on which a script says where the clients are, and where their connections open.
#pragma once

#include "tests/sim/stage.h"

namespace ff::lab::sim {

// The clients send every `gap`, exactly, and do not leave.
inline Plan punctual_plan(const std::vector<size_t>& forwarders, double udp, Duration gap = 100ms,
                          Kind kind = Kind::kStall) {
  Plan plan = plan_with(forwarders);
  plan.kind = kind;
  plan.traffic.udp = udp;
  plan.traffic.retransmit = gap;
  plan.traffic.punctual = true;
  plan.traffic.longest_life = 1h;
  return plan;
}

// The router also moves clients, when a site's announcement changes.
struct Routed : Stage {
  using Stage::Stage;

  void stay_at(SiteId site, Duration duration) {
    for (SiteId from = 0; from < world.plan.sites.size(); ++from) router.shift(from, site);
    run_for(duration);
  }
  // Between the sites below `first_far` and the others.
  void set_split(SiteId first_far, bool split) {
    for (SiteId near = 0; near < first_far; ++near) {
      for (SiteId far = first_far; far < world.plan.sites.size(); ++far)
        world.network.link(near, far).cuts = world.network.link(far, near).cuts = split ? 1 : 0;
    }
  }
  void place_in(SiteId site) {
    for (Host& host : fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != site);
    run_for(500ms);
  }
};

// Only the script moves the clients.
struct Steered : Routed {
  explicit Steered(Plan plan, uint64_t seed = 1) : Routed(std::move(plan), seed) {
    world.plan.convergence = 1h;
  }
};

using Seeded = testing::TestWithParam<uint64_t>;
inline auto ten_seeds() { return testing::Range<uint64_t>(1, 11); }

}  // namespace ff::lab::sim
