#include "fabric/startup/fetched_routes.h"

#include "fabric/common/epochs.h"

namespace ff {

bool FetchedRoutes::learn(const Flow& flow, Route route) {
  if (route.hold == HoldId::kNone) return false;
  cache_.put(node_.hasher.key(flow), route);
  waiters_.tell(flow, route);
  return true;
}

std::vector<std::pair<Flow, Route>> FetchedRoutes::list() const {
  std::vector<std::pair<Flow, Route>> listed;
  for (uint32_t shard = 0; shard < node_.settings.shards; ++shard) {
    cache_.table().select(
        static_cast<ShardId>(shard), [](const CachedRoute&) { return true; },
        [&](const auto& flow, const CachedRoute& cached) {
          listed.emplace_back(flow.unpack(), cached.route());
        });
  }
  return listed;
}

void FetchedRoutes::tick() {
  waiters_.tick();
  cache_.tick();
}

bool FetchedRoutes::tunnel(const Packet& packet, const Key& key) {
  CachedRoute* route = cache_.find(key);
  if (route == nullptr) return false;
  node_.post.send(route->host, msg::Data{route->hold, packet.bytes});
  node_.counters.add(Counter::kTunnelled);
  if (!packet.has(tcp::kRst)) cache_.renew(*route);
  return true;
}

bool FetchedRoutes::tell(Peer& asker, const Flow& flow) {
  const CachedRoute* route = cache_.find(node_.hasher.key(flow));
  if (route != nullptr) node_.post.send(asker, msg::Found{flow, route->route()});
  return route != nullptr;
}

Time FetchedRoutes::ask_agents() {
  if (next_sweep_.due(node_.now())) sweep_ = {};
  return sweep_.run(node_, [this](ShardId shard) { return fetches(shard); });
}

void FetchedRoutes::ask_sibling(const Key& key) {
  if (!fetches(key.shard)) node_.post.send(fetcher_of(key.shard), msg::Read{0, key.flow, Revision::kNone});
}

// The process that was last registered with the number of the shard's local home.
NodeId FetchedRoutes::fetcher_of(ShardId shard) const {
  const SiteMembers& site = node_.peers.membership()->sites[node_.self.site];
  if (site.seating->seats.empty()) return NodeId::kNone;
  const NodeId holder = site.seating->seats[shard].holder;
  const NodeId successor = successor_of(site, holder);
  return successor != NodeId::kNone ? successor : holder;
}

bool FetchedRoutes::fetches(ShardId shard) const {
  const Peer* fetcher = node_.peers.find(fetcher_of(shard));
  return fetcher != nullptr && fetcher->info.address == node_.self.address;
}

}  // namespace ff
