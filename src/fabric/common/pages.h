// Serves copies of shards, from a home's votes or an agent's holds, at a pace that leaves room for packets.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <set>

#include "fabric/common/node.h"
#include "table/pacing.h"

namespace ff {

// Forwarders of several sites that restart within this time of each other recall their routes.
constexpr Duration kRestartsTogetherWithin = 1s;

// Asks a host for a shard's routes, as hints. No transfer has such an id, or no epoch.
inline msg::Copy recall_of(ShardId shard) {
  return {(uint64_t{1} << 63) + shard, shard, Revision::kNone, 0, UINT32_MAX};
}

class PageServer {
 public:
  // Appends a whole shard's entries. False if the shard may no longer be served at the request's epoch.
  using List = absl::FunctionRef<bool(const msg::Copy&, std::vector<msg::Listed>&)>;

  explicit PageServer(Node& node) : node_(node) {}

  void request(NodeId from, const msg::Copy& copy);
  Time run(List list);

 private:
  static constexpr int64_t kEntriesPerSecond = 1'000'000;
  using Identity = std::tuple<NodeId, uint64_t, uint32_t>;

  void serve(NodeId to, const msg::Copy& copy, const std::vector<msg::Listed>& entries);

  Node& node_;
  std::deque<std::pair<NodeId, msg::Copy>> queue_;
  std::set<Identity> queued_;
  Allowance allowance_{kEntriesPerSecond, kEntriesPerSecond / 1000};
};

}  // namespace ff
