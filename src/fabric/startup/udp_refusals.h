// Refuses the UDP flows that a startup forwarder can neither open nor pass on. An ICMP error would also end a
// live flow, so it leaves only while every host has denied the tuple and bars it (tables/bars.h). A silent
// host may only be cut off from here, so beside one the flow waits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/node.h"
#include "table/pacing.h"

namespace ff {

class UdpRefusals {
 public:
  explicit UdpRefusals(Node& node) : node_(node) {}

  // Called again and again for a packet that waits. The membership has all the hosts of `revision`, unless
  // that is kNone.
  void pursue(const Packet& packet, Time received, Revision revision);
  // Returns whether it has refused the flow.
  bool on_absent(const Peer& host, const msg::Absent& absent);
  bool has_answered(const Flow& flow, Time received) const;
  void tick();

 private:
  struct Search {
    Time barred_until{};
    uint64_t question = 0;
    Revision revision{};
    Time ask_at{};
    std::vector<NodeId> awaited;
    Time refused_at = Time::min();
    Time last_at = Time::min();
  };

  void begin(Search& search, Revision revision);
  bool is_barred(const Search& search) const { return node_.now() < search.barred_until; }

  Node& node_;
  absl::flat_hash_map<Flow, Search> searches_;
  TokenBucket questions_{50'000, 10'000};
  Periodic sweep_{kLongestBar};
};

}  // namespace ff
