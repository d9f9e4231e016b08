// A new home must have a shard's votes before it gives any. These messages copy them from other homes, from
// hosts and from deposits. A range is of Key::position, both ends included.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct Copy {
  uint64_t id;
  ShardId shard;
  Revision epoch;  // None asks an agent only for hints.
  uint32_t first;
  uint32_t last;
};
struct SoleCopy {  // To be answered only by a forwarder that is witness enough by itself.
  Copy copy;
  Revision line =
      Revision::kNone;  // Asks for its ledger's votes since then. A Behind says that it gave none.
};
struct Listed {
  Flow flow;
  Route route;
  Ballot ballot;
  bool has_isn;
  uint32_t isn;
  bool has_server_isn;  // This and the rest are of the connection that began with `isn`.
  uint32_t server_isn;
  bool finished;
  bool any_isn;  // The host may have had any SYN of the tuple, and not only those with `isn` and these:
  std::vector<uint32_t> earlier_isns;
  bool superseded;
  uint8_t lasts_s;  // If not 0, it is a tombstone: see fabric/tables/tombstones.h.
};
struct Cover {                // The entries include all the votes that a home had for `hosts`, as a deposit.
  Revision held_at;           // A seating of the home's site in which it held the seat.
  std::vector<NodeId> hosts;  // Only in the page that begins at 0, like the next.
  uint16_t doubted_s;         // So long the agent's table may lack flows: see fabric/recovery/kept_votes.h.
};
struct Page {
  uint64_t id;
  ShardId shard;
  uint32_t first;
  uint32_t last;
  std::vector<Listed> entries;
  Cover cover;
};
struct Record {  // From a host to the homes of a shard that its tuples move to: see rule 15.
  uint64_t id;
  ShardId shard;
  Revision epoch;
  std::vector<Listed> entries;
};
struct Recorded {  // It binds the home as a Grant does.
  uint64_t id;
};
struct Deposit {  // From a home to an agent: see fabric/recovery/depositor.h.
  Ballot sent;
  Revision epoch;
  Page page;    // Its range counts pages. The last one's runs to the end. It has no entries.
  Bytes votes;  // Each is a Listed. The agent reads them only for a rebuild.
};
struct DepositKept {  // It has all the pages with this id, or will keep none, and has dropped the earlier
                      // ones.
  uint64_t id;
  ShardId shard;
};
struct Bequest {  // From a deposit's keeper to a new process: will it withhold these hosts too?
  ShardId shard;
  uint64_t id;
  Cover cover;
};
struct Heir {
  ShardId shard;
  uint64_t id;
  bool agrees;
};
struct Behind {  // The home has the Copy's configuration, and has not caught up either.
  uint64_t id;
  ShardId shard;
};
struct LastHold {  // A restarted agent's question, and a forwarder's answer: see fabric/recovery/last_hold.h.
  HoldId hold;     // The last that the table had given, or that the forwarder has lately heard of.
  bool is_doubted = false;  // The table has no watermark.
};

}  // namespace ff::msg
