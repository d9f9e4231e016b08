// Each forwarder learns of a claim from etcd in its own time, and until then would send the port's players to
// any host. So the views say how far each site has read the claims, and a claim is not confirmed before
// enough sites have it.
#pragma once

#include <algorithm>

#include "fabric/knowledge.h"

namespace ff {

inline EtcdRevision read_by_majority(std::array<EtcdRevision, kMaxSites> read, Panel panel) {
  for (SiteId site = 0; site < read.size(); ++site) {
    if (!panel.voters.has(site)) read[site] = EtcdRevision::kNone;
  }
  std::ranges::sort(read, std::greater());
  return read[panel.majority() - 1];
}

// A majority of the sites is not enough, since a round needs only a majority of its panel. If some site has
// read a later seating than we have, the panels are not known.
inline EtcdRevision read_by_every_panel(const Knowledge& node,
                                        const std::array<EtcdRevision, kMaxSites>& read) {
  const Membership& membership = *node.peers.membership();
  const auto is_ahead = [&](SiteId site) {
    const msg::SiteView& view = node.peers.site(site).view;
    return std::max(view.settled, view.voting) > membership.revision;
  };
  EtcdRevision least = node.settings.any_site(is_ahead) ? EtcdRevision::kNone : kEveryEtcdRevision;
  for (const Panel panel : membership.panels->distinct)
    least = std::min(least, read_by_majority(read, panel));
  return least;
}

inline ClaimsRead claims_read(const Knowledge& node, NoClaims none = {}) {
  const Membership* membership = node.peers.membership();
  std::array<EtcdRevision, kMaxSites> read{};
  EtcdRevision by_all = kEveryEtcdRevision;
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    // A forwarder reads all the claims when it registers.
    const bool is_empty = membership != nullptr && membership->sites[site].forwarders->empty();
    read[site] = is_empty ? kEveryEtcdRevision : node.peers.site(site).view.claims;
    if (node.peers.site_alive(site)) by_all = std::min(by_all, read[site]);
  }
  EtcdRevision by_quorum = read_by_majority(read, Panel::of(node.settings.roll().sites));
  if (membership != nullptr && membership->panels->are_partial)
    by_quorum = std::min(by_quorum, read_by_every_panel(node, read));
  return {by_quorum, std::min(by_all, by_quorum), none};
}

}  // namespace ff
