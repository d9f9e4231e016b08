// Rule 14. A forwarder that cannot register goes on under its last id, with the same seats, if it has all
// that its last process had promised. The others cannot tell that from a pause, which every rule already
// allows for.
#pragma once

#include "fabric/base/settings.h"
#include "fabric/tables/bookmark.h"
#include "fabric/tables/ledger.h"

namespace ff {

struct Resumption {
  // Nothing if anything is missing. `membership` is the one that was saved, and `self` needs no id.
  static std::optional<Resumption> read(const Settings& settings, NodeInfo self, const Membership& membership,
                                        LedgerMemory* memory);

  NodeId id = NodeId::kNone;
  uint32_t life = 0;
  std::map<ShardId, std::vector<msg::Listed>> votes;  // Of the shards in which it had caught up.
};

}  // namespace ff
