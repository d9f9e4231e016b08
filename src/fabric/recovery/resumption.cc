#include "fabric/recovery/resumption.h"

namespace ff {

Resumption::OrWhyNot Resumption::read(const Settings& settings, NodeInfo self, const Membership& membership,
                                      LedgerMemory* memory) {
  const Bookmark bookmark(memory, settings.shards);
  const Ledger ledger(memory, settings.shards);
  if (!bookmark.allows(membership))
    return "its ledger is new or damaged, its last process left etcd, or its copy of etcd is out of date";
  self.id = bookmark.id();
  const SiteMembers& site = membership.sites[self.site];
  const auto is_own = [&](const ForwarderRecord& one) {
    return one.node == self && one.ledger == ledger.id();
  };
  if (std::ranges::none_of(*site.forwarders, is_own))
    return "its copy of etcd does not list it at this address and with this ledger";
  Resumption resumption{.id = self.id, .life = bookmark.life() + 1};
  for (size_t index = 0; index < site.seating->seats.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const Seat& seat = site.seating->seats[shard];
    if (seat.holder != self.id || !seat.votes() || ledger.has_no_votes_since(shard, seat.since)) continue;
    if (ledger.tenure(shard) != seat.since || !ledger.is_whole(shard))
      return "its ledger lacks some of the votes that it has cast";
    resumption.shards.push_back(shard);
  }
  return resumption;
}

}  // namespace ff
