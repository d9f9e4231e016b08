// What a monitor keeps of each other monitor, in its own site and in the others.
#pragma once

#include <map>

#include "fabric/cluster/two_way.h"
#include "fabric/node.h"

namespace ff {

struct Colleague {
  SiteId site = 0;
  Speaker speaker;
  Time arrived{};  // On the real clock.
  bool deaf = false;
  msg::Report report{};  // With its whole list.
  uint64_t list_version = 0;

  bool is_fresh(const Clocks& clocks) const { return speaker.speaks(clocks.awake()); }
  bool is_heard(const Clocks& clocks) const { return is_fresh(clocks) && !deaf; }
};

using Colleagues = std::map<NodeId, Colleague>;

}  // namespace ff
