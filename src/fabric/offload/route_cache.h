// The routes that an ingress has used lately. A host keeps a tuple for longer after its last packet than a
// route stays here unused, so a cached route never leads to a host that has let go.
#pragma once

#include "fabric/base/marks.h"
#include "fabric/node.h"
#include "fabric/offload/lent_routes.h"
#include "fabric/tables/unconfirmed_shares.h"
#include "table/flow_table.h"
#include "table/pacing.h"

namespace ff {

struct [[gnu::packed]] CachedRoute {
  NodeId host;
  HoldId hold;
  uint16_t used_at;  // In the cache's own ticks.
  Share share;       // In which the flow has a place, until it is confirmed.
  uint16_t mark;     // Of the last packet that had one, or 0. For UDP, 1 while a case may keep its datagrams.

  Route route() const { return {host, hold}; }
};

class RouteCache {
 public:
  // Every packet searches it, and a search that runs past the prefetched lines waits for memory.
  using Table = FlowTable<CachedRoute, 65, KeptBy::kBucket>;

  explicit RouteCache(Node& node)
      : node_(node), table_(node.hasher), sweeper_(node.settings.shards, kLifetime / 3, kScansPerSecond) {}

  void prefetch(const Key& key) const { table_.prefetch(table_.spot_of(key)); }

  // What find() has returned holds for as long as this stays the same.
  uint64_t changes() const { return changes_; }

  CachedRoute* find(const Key& key) const {
    CachedRoute* cached = table_.find(key);
    if (cached != nullptr && lent_.in_use()) note_kernels_use(key.flow, *cached);
    return cached == nullptr || expired(*cached) ? nullptr : cached;
  }
  // Only for a packet that has gone to the host, and will keep its hold too.
  void renew(CachedRoute& cached) const { cached.used_at = ticks(); }
  // At least so long.
  Duration idle(const CachedRoute& cached) const { return std::max(ticks_since_use(cached) - 1, 0) * kTick; }

  // A case keeps datagrams of this UDP flow, and the next must not overtake them, here or in the kernel.
  void hold_back(const Key& key, CachedRoute& cached) const {
    cached.mark = 1;
    lent_.take_back(key.flow);
  }

  // When the cache is full, each packet asks the local home.
  void put(const Key& key, Route route, Duration unused_for = {}) {
    const auto used_at = static_cast<uint16_t>(ticks() - unused_for / kTick);
    ++changes_;
    CachedRoute* cached = table_.find(key);
    if (cached == nullptr || cached->route() != route) lent_.take_back(key.flow);
    if (cached != nullptr) {
      *cached = {route.host, route.hold, used_at, cached->share};
    } else if (table_.size() < node_.settings.max_flows) {
      table_.add(key, {route.host, route.hold, used_at, Share::kNone});
    }
  }

  void erase(const Key& key, Route route) {
    ++changes_;
    lent_.take_back(key.flow);
    table_.erase(key, [&](const CachedRoute& cached) { return cached.route() == route; });
  }

  Time tick() {
    ++changes_;
    elapsed_ = elapsed();
    ticked_at_ = node_.now();
    return std::min(lent_.tick(), sweeper_.run(node_.now(), [this](ShardId shard) {
      const size_t scanned = table_.size(shard);
      table_.sweep(shard, [this](const auto& flow, CachedRoute& cached) {
        if (expired(cached) && lent_.in_use()) note_kernels_use(flow.unpack(), cached);
        return !expired(cached);
      });
      return scanned;
    }));
  }

  LentRoutes& lent() { return lent_; }
  const Table& table() const { return table_; }

 private:
  static constexpr Duration kLifetime = kLinger;
  static constexpr Duration kTick = 16384us;
  static_assert(kMovedPacketLasts + kLifetime + kTick + kDeadline < kLinger + kMargin);
  static constexpr int64_t kScansPerSecond = 2'000'000;

  // A long pause of the process counts for less, so that the ticks cannot come round.
  Duration elapsed() const { return elapsed_ + std::min(node_.now() - ticked_at_, 2 * kLifetime); }
  uint16_t ticks() const { return static_cast<uint16_t>(elapsed() / kTick); }
  int ticks_since_use(const CachedRoute& cached) const {
    return static_cast<uint16_t>(ticks() - cached.used_at);
  }
  bool expired(const CachedRoute& cached) const { return ticks_since_use(cached) > kLifetime / kTick; }
  void note_kernels_use(const Flow& flow, CachedRoute& cached) const {
    const std::optional<Time> used = lent_.last_use(flow);
    if (!used) return;
    if (const int64_t ago = (node_.now() - *used) / kTick; ago < ticks_since_use(cached))
      cached.used_at = static_cast<uint16_t>(ticks() - ago);
  }

  Node& node_;
  LentRoutes lent_{node_};
  Table table_;
  Sweeper sweeper_;
  uint64_t changes_ = 0;
  Time ticked_at_ = node_.now();
  Duration elapsed_{};
};

}  // namespace ff
