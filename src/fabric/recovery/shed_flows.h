// Rule 5. A silent site may only be cut off, with any UDP client sending there, so no flow ends as idle
// meanwhile. Their holds would shut new players out, and so a crowded host sheds them. It keeps their votes,
// which lead a client that does come back to this host, where it is answered as at a closed port.
//
// A Bloom filter says which tuples those are. The table records only that there are some, so the next agent
// must take any tuple for one.
#pragma once

#include "fabric/node.h"
#include "fabric/tables/hold_table.h"
#include "table/recent_names.h"
#include "table/zeroed_array.h"

namespace ff {

class ShedFlows {
 public:
  ShedFlows(const Node& node, HoldTable::Header& header) : node_(node), header_(header) {}

  // Before the hold goes.
  void add(const Key& key);
  void add_unknown() {
    knows_all_ = false;
    begin();
  }
  bool any() const { return header_.has_shed_flows != 0; }
  bool may_have(const Flow& flow) const { return any() && matches(flow); }
  // A client has sent on a tuple with no hold. One that goes on so has been refused, and keeps the shed flows
  // open.
  void on_client(const Key& key);
  // They all end together, when their clients could have been heard for as long as a flow may be idle.
  void tick(bool clients_may_be_unheard);

 private:
  void begin();
  bool matches(const Flow& flow) const;

  const Node& node_;
  HoldTable::Header& header_;
  bool knows_all_ = !any();
  Time end_at_ = node_.clocks.awake() + kUdpIdle;
  RecentNames<Time> first_heard_at_;
  // 32 MiB, in which 16 million flows match one other tuple in 200.
  mutable ZeroedArray<uint64_t, size_t{1} << 22> words_;
};

}  // namespace ff
