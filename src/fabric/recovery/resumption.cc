#include "fabric/recovery/resumption.h"

namespace ff {

std::optional<Resumption> Resumption::read(const Settings& settings, NodeInfo self,
                                           const Membership& membership, LedgerMemory* memory) {
  const Bookmark bookmark(memory, settings.shards);
  const Ledger ledger(memory, settings.shards);
  if (!bookmark.allows(membership)) return std::nullopt;
  self.id = bookmark.id();
  const SiteMembers& site = membership.sites[self.site];
  const auto is_own = [&](const ForwarderRecord& one) {
    return one.node == self && one.ledger == ledger.id();
  };
  if (std::ranges::none_of(*site.forwarders, is_own)) return std::nullopt;
  Resumption resumption{.id = self.id, .life = bookmark.life() + 1};
  for (size_t index = 0; index < site.seating->seats.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const Seat& seat = site.seating->seats[shard];
    if (seat.holder != self.id || !seat.votes() || ledger.has_no_votes_since(shard, seat.since)) continue;
    std::optional<std::vector<msg::Listed>> votes =
        ledger.tenure(shard) == seat.since ? ledger.read(shard) : std::nullopt;
    if (!votes) return std::nullopt;
    resumption.votes[shard] = std::move(*votes);
  }
  return resumption;
}

}  // namespace ff
