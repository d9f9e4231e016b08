// Serves copies of shards, from a home's votes or an agent's holds, at a pace that leaves room for packets.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <set>

#include "fabric/node.h"
#include "table/pacing.h"

namespace ff {

// Forwarders of several sites that restart within this time of each other fetch their routes.
constexpr Duration kRestartsTogetherWithin = 1s;

// An id that tells how old its answer can be, by the asker's clock. No transfer has such an id.
inline uint64_t dated_id(Time asked_at, uint16_t tag) {
  return (uint64_t{1} << 63) | (static_cast<uint64_t>(asked_at.time_since_epoch() / 1ms) << 16) | tag;
}
inline Time date_of(uint64_t id) { return Time{1ms * static_cast<int64_t>((id << 1) >> 17)}; }

// Asks a host for a shard's routes, as hints. No transfer lacks an epoch.
inline msg::Copy route_fetch_of(ShardId shard, Time asked_at = {}) {
  return {dated_id(asked_at, shard), shard, Revision::kNone, 0, UINT32_MAX};
}

// Whether the seat's holder is known to have caught up. A site's view leaves out the homes that it misses.
inline bool has_caught_up(const Peers& peers, SiteId site, Seat seat) {
  const Peer* holder = peers.find(seat.holder);
  return holder != nullptr && !holder->replaced && holder->verdict == Health::kAlive &&
         peers.site(site).view.settled >= seat.since;
}

constexpr int64_t kCopiedPerSecond = 1'000'000;
constexpr size_t kPageOverheadBytes = 120;  // The envelope, and the page's own fields.

// The parts of a shard whose pages have yet to come.
class MissingRanges {
 public:
  using Range = std::pair<uint32_t, uint32_t>;

  void receive(uint32_t first, uint32_t last);
  bool has(uint32_t position) const;
  bool empty() const { return ranges_.empty(); }
  std::span<const Range> ranges() const { return ranges_; }

 private:
  absl::InlinedVector<Range, 1> ranges_{Range{0, UINT32_MAX}};
};

class PageServer {
 public:
  // Fills in a whole shard's entries. False if the shard may no longer be served at the request's epoch.
  using List = absl::FunctionRef<bool(SiteId asker, const msg::Copy&, msg::Page& whole)>;

  explicit PageServer(Node& node) : node_(node) {}

  void request(const Peer& from, const msg::Copy& copy);
  Time run(List list);

 private:
  using Identity = std::tuple<NodeId, uint64_t, uint32_t>;

  void serve(NodeId to, const msg::Page& whole);

  Node& node_;
  std::deque<std::tuple<NodeId, SiteId, msg::Copy>> queue_;
  std::set<Identity> queued_;
  TokenBucket allowance_{kCopiedPerSecond, kCopiedPerSecond / 1000};
};

}  // namespace ff
