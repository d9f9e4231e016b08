#include "fabric/connection/home_limits.h"

namespace ff {

void HomeLimits::on_membership(const Membership& membership) {
  const size_t own = std::max<size_t>(membership.sites[node_.self.site].seating->forwarders.size(), 1);
  size_t fewest = own;
  for (const SiteMembers& site : membership.sites) {
    if (!site.seating->forwarders.empty()) fewest = std::min(fewest, site.seating->forwarders.size());
  }
  has_larger_majority_ = node_.settings.count_sites([&](SiteId site) {
    return site < membership.sites.size() && membership.sites[site].seating->forwarders.size() > own;
  }) >= node_.settings.roll().majority();
  usable_ = static_cast<double>(fewest) / static_cast<double>(own);
}

bool HomeLimits::has_too_much(const Flow& flow, TableUse use) {
  if (use.is_crowded() && sample_of(flow.protocol).of_address(flow.client.address, use.used) > use.free())
    return true;
  const auto service = node_.rules.shares_tables() ? node_.services.find(flow) : std::nullopt;
  if (!service) return false;
  // Of its own table, or a site that has lost most of its forwarders would shut the service out everywhere.
  const auto most = static_cast<size_t>(node_.settings.services[*service].limits.table_share *
                                        static_cast<double>(votes_.limit(flow.protocol)));
  return use.used >= most && sample_of(flow.protocol).of_service(*service, use.used) >= most;
}

// The hash that chooses a tuple's shard is keyed, so any shard is a fair sample.
const TableSample& HomeLimits::sample_of(Protocol protocol) {
  TableSample& sample = protocol == Protocol::kTcp ? tcp_ : udp_;
  sample.refresh(node_.now(), [&] {
    size_t drawn = 0;
    size_t scanned = 0;
    for (uint32_t left = node_.settings.shards; left > 0 && drawn < TableSample::kWanted; --left) {
      const auto shard = static_cast<ShardId>(next_shard_++ % node_.settings.shards);
      const size_t stride = 1 + votes_.table().size(shard) / (4 * TableSample::kWanted);
      size_t seen = 0;
      scanned += votes_.table().size(shard);
      votes_.table().select(
          shard,
          [&](const Vote& vote) {
            return (protocol == Protocol::kUdp || !vote.finished) && seen++ % stride == 0;
          },
          [&](const auto& flow, const Vote& /*vote*/) {
            if (flow.protocol != protocol) return;
            sample.add(flow.unpack());
            ++drawn;
          });
    }
    return scanned;
  });
  return sample;
}

TableStatus HomeLimits::status() {
  TableStatus worst;
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const TableUse use{votes_.active(protocol), votes_.limit(protocol)};
    if (use.is_crowded() && !worst.is_full) worst = sample_of(protocol).status(use.used, use);
  }
  return worst;
}

}  // namespace ff
