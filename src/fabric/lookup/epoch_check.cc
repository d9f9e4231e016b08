#include "fabric/lookup/epoch_check.h"

#include "fabric/peers/epochs.h"

namespace ff {

void EpochCheck::ask(Node& node, const Key& key, Revision epoch, msg::Query query) {
  Peer* host = stands_ || node.now() < ask_at_ ? nullptr : next_host(node, key);
  if (host == nullptr) return;
  ask_at_ = node.now() + patience_for(node.peers.round_trip(*host));
  if (questions_ > 0 && !node.load.may_resend()) return;
  ++questions_;
  const Membership& membership = *node.peers.membership();
  const bool is_current = epoch_of(seats_of(membership, key.shard)) == epoch;
  query.relies_on = is_current ? membership.revision : epoch;
  node.transport.send(*host, query);
}

Peer* EpochCheck::next_host(const Node& node, const Key& key) const {
  const auto sites = node.peers.sites_nearest_first();
  for (size_t step = 0; step < sites.size(); ++step) {
    const SiteId site = sites[(questions_ + step) % sites.size()];
    if (!node.peers.site_alive(site)) continue;
    const std::vector<HostRecord>& hosts = *node.peers.membership()->sites[site].hosts;
    for (size_t place = 0; place < hosts.size(); ++place) {
      Peer* host = node.peers.find(hosts[(key.position() + place + questions_) % hosts.size()].node.id);
      if (host != nullptr && node.peers.alive(*host)) return host;
    }
  }
  return nullptr;
}

}  // namespace ff
