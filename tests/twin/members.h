// Where a drill has etcd's members, which of them leads, and so which sites can use etcd.
#pragma once

#include <ranges>

#include "lab/net/network.h"
#include "lab/sim/world.h"

namespace ff::lab::twin {

class Members {
 public:
  Members(sim::World& world, const Network& network, const Scenario& scenario);

  int leader() const { return leader_; }
  // A change is 1 when a reason to be away begins, and -1 when it ends.
  void hold(int member, int change);
  void hold_site(int site, int change);

 private:
  bool are_joined(int site, int other) const;
  bool follows(int member, int leader) const;
  bool has_quorum(int leader) const;
  bool serves(int site) const;
  void elect();

  sim::World& world_;
  const Network& network_;
  std::vector<int> sites_;
  std::vector<int> holds_;
  std::ranges::iota_view<int, int> all_;
  int leader_ = 0;
  Time led_at_{};
};

}  // namespace ff::lab::twin
