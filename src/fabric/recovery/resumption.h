// Rule 14. A forwarder that cannot register goes on under its last id, with the same seats, if it has all
// that its last process had promised. The others cannot tell that from a pause, which every rule already
// allows for.
#pragma once

#include <variant>

#include "fabric/base/settings.h"
#include "fabric/tables/bookmark.h"
#include "fabric/tables/ledger.h"

namespace ff {

struct Resumption {
  using OrWhyNot = std::variant<Resumption, std::string_view>;

  // `membership` is the one that was saved, and `self` needs no id.
  static OrWhyNot read(const Settings& settings, NodeInfo self, const Membership& membership,
                       LedgerMemory* memory);

  NodeId id = NodeId::kNone;
  uint32_t life = 0;
  std::vector<ShardId> shards;  // In which it had caught up. The ledger has all their votes.
};

}  // namespace ff
