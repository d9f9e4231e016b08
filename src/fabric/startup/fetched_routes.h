// The routes by which a startup forwarder tunnels. It fetches its predecessor's from the agents, and asks its
// siblings for the others. It hears of no host's trouble, so a route's use does not show that its hold lasts:
// only the host's recent answer does.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fabric/recovery/route_fetch.h"
#include "packet/parse.h"
#include "table/flow_table.h"

namespace ff {

class FetchedRoutes {
 public:
  explicit FetchedRoutes(Node& node);

  // A host's answer to a question with a dated id. False if it is only a vote.
  bool learn(const Flow& flow, Route route, uint64_t question);
  // A startup forwarder has no map of networks, so it asks for a route by its bucket. This passes a fetched
  // route on to the sibling that will be asked.
  void share(const msg::Page& page);
  // Another forwarder's word.
  void check(const Flow& flow, Route hint);
  void take_over(const FetchedRoutes& earlier);
  void forget(const Flow& flow, Route route);
  std::vector<std::pair<Flow, Route>> list() const;
  void tick();

  // kNone if a packet would not be tunnelled.
  NodeId host_of(const Key& key) const;
  void ask_host(const Flow& flow, NodeId host);

  // These two return false if it has no route. A hint will do for the second.
  bool tunnel(const Packet& packet, const Key& key);
  void tell(Peer& asker, const Flow& flow);

  // These need a membership.
  // False if too many have been asked lately.
  bool ask_every_host(const Flow& flow);
  Time ask_agents();
  // There may be more hosts.
  void ask_agents_again() { asks_again_ = true; }
  void ask_about(const Key& key);

 private:
  struct [[gnu::packed]] Entry {
    Entry() = default;
    Entry(Route route, Time at, bool is_given)
        : host(route.host), hold(route.hold), at_us(to_wire(at)), given(is_given) {}

    Route route() const { return {host, hold}; }
    Time at() const { return from_wire(at_us); }

    NodeId host;
    HoldId hold;
    uint64_t at_us : 63;  // When the host was asked, or the hint came.
    bool given : 1;
  };

  bool put(const Flow& flow, const Entry& entry);
  bool lasts(const Entry& entry) const;
  const Entry* find(const Key& key) const;
  void each(absl::FunctionRef<void(const Flow&, const Entry&)> visit) const;
  NodeId fetcher_of(ShardId shard) const;
  bool fetches(ShardId shard) const;

  Node& node_;
  FlowTable<Entry> table_;
  Sweeper sweeper_;
  FetchSweep sweep_;
  TokenBucket questions_{50'000, 10'000};
  Time asked_at_{};
  absl::flat_hash_set<Flow> asked_;  // Those that were asked about then.
  bool asks_again_ = false;
  Periodic next_sweep_{3s};
};

}  // namespace ff
