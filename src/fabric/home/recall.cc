#include "fabric/home/recall.h"

#include "fabric/common/epochs.h"

namespace ff {
namespace {

constexpr Duration kTogetherWithin = 1s;
constexpr size_t kListsAtOnce = 16384;
constexpr uint64_t kFirstId = uint64_t{1} << 63;  // No transfer has such an id.

}  // namespace

void Recall::on_membership(const Membership& membership) {
  if (node_.now() - started_at_ > kTogetherWithin) return;
  if (predecessor_ == NodeId::kNone) predecessor_ = seated_predecessor(membership, node_.self);
  if (predecessor_ == NodeId::kNone) return;
  const bool others_unseated = std::ranges::any_of(membership.sites, [&](const SiteMembers& site) {
    return std::ranges::any_of(*site.forwarders, [&](const ForwarderRecord& other) {
      return other.node.site != node_.self.site &&
             seated_predecessor(membership, other.node) != NodeId::kNone;
    });
  });
  begun_ |= others_unseated;
  if (begun_) transfers_.expect_new_seats(started_at_ + kTogetherWithin, others_unseated);
}

bool Recall::inherits(ShardId shard) const {
  return begun_ && shard < node_.settings.shards && seats_.holder(shard, node_.self.site) == predecessor_;
}

Time Recall::tick() {
  if (!begun_ || next_shard_ == node_.settings.shards) return Time::max();
  if (!timer_.due(node_.now())) return timer_.next();
  for (size_t asked = 0; next_shard_ < node_.settings.shards && asked < kListsAtOnce; ++next_shard_) {
    const auto shard = static_cast<ShardId>(next_shard_);
    if (!inherits(shard) && !transfers_.awaits_homes(shard)) continue;
    for (const SiteMembers& site : node_.peers.membership()->sites) {
      for (const HostRecord& host : *site.hosts) {
        node_.post.send(host.node.id, msg::Copy{kFirstId + shard, shard, Revision::kNone, 0, UINT32_MAX});
      }
      asked += site.hosts->size();
    }
  }
  return timer_.next();
}

}  // namespace ff
