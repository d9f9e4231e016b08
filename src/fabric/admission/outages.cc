#include "fabric/admission/outages.h"

namespace ff {

void Outages::note_new_troubles() {
  const Peers& peers = node_.peers;
  for (SiteId site = 0; site < node_.settings.sites; ++site)
    latest_ = std::max(latest_, peers.site(site).troubled_since);
  for (const ForwarderRecord& record : *peers.membership()->sites[node_.self.site].forwarders) {
    const Peer& peer = *peers.find(record.node.id);
    if (peer.verdict != Health::kAlive) troubled_since_.try_emplace(peer.info.id, peer.troubled_since);
  }
}

void Outages::tick() {
  const Peers& peers = node_.peers;
  const Time awake = node_.clocks.awake();
  const auto has_lasted = [&](Time since) {
    if (awake - since < kDeadline - kSuspectAfter) return false;
    latest_ = std::max(latest_, since);
    return true;
  };
  if (node_.now() - std::exchange(ticked_at_, node_.now()) >= kDeadline) latest_ = awake;
  if (!peers.has_lost_views() || has_lasted(had_views_at_)) had_views_at_ = awake;
  if (std::exchange(failures_seen_, peers.failures()) != peers.failures()) note_new_troubles();
  absl::erase_if(troubled_since_, [&](const auto& trouble) {
    return has_lasted(trouble.second) || peers.alive(trouble.first);
  });
}

}  // namespace ff
