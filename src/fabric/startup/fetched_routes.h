// The routes by which a startup forwarder tunnels. It fetches its predecessor's from the agents, and asks its
// siblings for the others. All are mere hints, which the gate checks.
#pragma once

#include "fabric/home/route_fetch.h"
#include "fabric/home/route_waiters.h"
#include "fabric/ingress/route_cache.h"
#include "packet/parse.h"

namespace ff {

class FetchedRoutes {
 public:
  explicit FetchedRoutes(Node& node) : node_(node) {}

  // False if it is only a vote.
  bool learn(const Flow& flow, Route route);
  void forget(const Flow& flow, Route route) { cache_.erase(node_.hasher.key(flow), route); }
  std::vector<std::pair<Flow, Route>> list() const;
  void tick();

  // These two return false if it has no route.
  bool tunnel(const Packet& packet, const Key& key);
  bool tell(Peer& asker, const Flow& flow);
  void tell_when_learnt(const Peer& asker, const Flow& flow) { waiters_.add(asker, flow); }

  // These two need a membership.
  Time ask_agents();
  void ask_sibling(const Key& key);

 private:
  NodeId fetcher_of(ShardId shard) const;
  bool fetches(ShardId shard) const;

  Node& node_;
  RouteCache cache_{node_};
  RouteWaiters waiters_{node_};
  FetchSweep sweep_;
  Periodic next_sweep_{3s};
};

}  // namespace ff
