#include "fabric/recovery/route_fetch.h"

#include "fabric/peers/epochs.h"
#include "fabric/tables/pages.h"

namespace ff {
namespace {

constexpr size_t kListsAtOnce = 16384;

}  // namespace

Time FetchSweep::run(const Knowledge& node, Transport& transport, absl::FunctionRef<bool(ShardId)> wanted,
                     Time date) {
  if (next_shard_ == node.settings.shards) return Time::max();
  if (!timer_.due(node.now())) return timer_.next();
  for (size_t asked = 0; next_shard_ < node.settings.shards && asked < kListsAtOnce; ++next_shard_) {
    const auto shard = static_cast<ShardId>(next_shard_);
    if (!wanted(shard)) continue;
    for (const SiteMembers& site : node.peers.membership()->sites) {
      for (const HostRecord& host : *site.hosts) transport.send(host.node.id, route_fetch_of(shard, date));
      asked += site.hosts->size();
    }
  }
  return timer_.next();
}

void RouteFetch::on_membership(const Membership& membership) {
  if (node_.now() - started_at_ > kRestartsTogetherWithin) return;
  if (predecessor_ == NodeId::kNone) predecessor_ = seated_predecessor(membership, node_.self);
  const bool others_unseated = std::ranges::any_of(membership.sites, [&](const SiteMembers& site) {
    return std::ranges::any_of(*site.forwarders, [&](const ForwarderRecord& other) {
      return other.node.site != node_.self.site &&
             seated_predecessor(membership, other.node) != NodeId::kNone;
    });
  });
  begun_ |= others_unseated;
  if (begun_) transfers_.expect_new_seats(started_at_ + kRestartsTogetherWithin, others_unseated);
}

bool RouteFetch::inherits(ShardId shard) const {
  return predecessor_ != NodeId::kNone && shard < node_.settings.shards &&
         seats_.holder(shard, node_.self.site) == predecessor_;
}

Time RouteFetch::tick() {
  if (!begun_ || !node_.settings.takes(Shortcut::kFetchedRoutes)) return Time::max();
  return sweep_.run(node_, transport_,
                    [this](ShardId shard) { return inherits(shard) || transfers_.awaits_homes(shard); });
}

}  // namespace ff
