// Each forwarder learns of a claim from etcd in its own time, and until then would send the port's players to
// any host. So the views say how far each site has read the claims, and a claim is not confirmed before
// enough sites have it.
#pragma once

#include <algorithm>

#include "fabric/node.h"

namespace ff {

inline ClaimsRead claims_read(const Node& node) {
  const Membership* membership = node.peers.membership();
  std::array<EtcdRevision, kMaxSites> read{};
  EtcdRevision by_all = kEveryEtcdRevision;
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    // A forwarder reads all the claims when it registers.
    const bool is_empty = membership != nullptr && membership->sites[site].forwarders->empty();
    read[site] = is_empty ? kEveryEtcdRevision : node.peers.site(site).view.claims;
    if (node.peers.site_alive(site)) by_all = std::min(by_all, read[site]);
  }
  std::ranges::sort(read, std::greater());
  const EtcdRevision by_quorum = read[node.settings.roll().majority() - 1];
  return {by_quorum, std::min(by_all, by_quorum)};
}

}  // namespace ff
