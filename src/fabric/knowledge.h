// What a node knows. A class that is given this can read all of it, but can neither change it nor send
// anything. It takes the other parts of the Node one by one, as it needs them.
#pragma once

#include "fabric/base/counters.h"
#include "fabric/base/live_services.h"
#include "fabric/base/load.h"
#include "fabric/limits/rules.h"
#include "fabric/transport/lanes.h"
#include "table/key.h"

namespace ff {

struct Knowledge {
  Knowledge(Settings given, const NodeInfo& info, uint32_t life, Time start)
      : settings(std::move(given)), self(info), first_id((uint64_t{life} << 40) + 1), clocks(start) {}

  Time now() const { return clocks.now(); }

  Settings settings;  // Only `services` and `peers` change it.
  const NodeInfo self;
  const uint64_t first_id;  // Of its requests, so that no answer to an earlier process matches one.
  Hasher hasher{settings.keys.hash_seed, settings.shards, settings.mapping};
  Clocks clocks;
  LiveServices services{settings, clocks};
  Load load{clocks};
  Counters counters;
  Peers peers{settings, self, clocks};
  Lanes lanes{settings, self, peers};
  Rules rules{settings, services};
};

}  // namespace ff
