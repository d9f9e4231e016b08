#include "fabric/recovery/rebuild_news.h"

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr Duration kEtcdIsMissedAfter = 2s;
// For each view. A lone host tells all shards in 13 s, and each host begins at another.
constexpr size_t kShardsToldAtOnce = 16;

}  // namespace

void RebuildNews::on_view(Peer& monitor, const msg::View& view) {
  const Membership* membership = node_.peers.membership();
  if (membership == nullptr || monitor.info.site >= view.sites.size()) return;
  if (std::exchange(newest_seating_, newest_seating(*membership)) != newest_seating(*membership))
    lagging_.clear();
  const Revision covers = view.sites[monitor.info.site].covers;
  if (covers == Revision::kNone || covers >= newest_seating_) return;
  Lagging& lag = lagging_[monitor.info.id];
  if (lag.covers != covers) lag = {covers, node_.now()};
  if (node_.now() - lag.since < kEtcdIsMissedAfter) return;
  const uint64_t first = remix(static_cast<uint32_t>(node_.self.id));
  for (size_t told = 0; told < kShardsToldAtOnce; ++told) {
    const auto shard = static_cast<ShardId>((first + lag.shards_told++) % node_.settings.shards);
    const auto seats = seats_of(*membership, shard);
    if (covers < table_.minimum(shard) && covers < epoch_of(seats))
      transport_.send(monitor, msg::Config{shard, seats});
  }
}

}  // namespace ff
