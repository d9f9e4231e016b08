// A change of the services waits until every living node is ready for it. If each node said so in etcd, every
// forwarder would read a write for each, and a dead node would hold the change up for ever. So readiness goes
// with the heartbeats, and the monitors sum it up.
#pragma once

#include "fabric/cluster/verdicts.h"
#include "fabric/node.h"

namespace ff {

inline void add_to(msg::ServiceVersions& sum, const msg::ServiceVersions& more) {
  sum = {std::min(sum.ready, more.ready), std::max(sum.newest, more.newest)};
}

// A site that is silent, and not yet dead, is ready for nothing.
inline msg::ServiceVersions service_versions(const msg::View& view, const ReportsBySite& reports) {
  msg::ServiceVersions sum{kEveryEtcdRevision, EtcdRevision::kNone};
  for (size_t site = 0; site < view.sites.size(); ++site) {
    if (reports[site].empty() && view.sites[site].contact != Contact::kDead) add_to(sum, {});
    for (const msg::Report* report : reports[site]) add_to(sum, report->services);
  }
  return sum;
}

// A forwarder speaks for the hosts of a dark site. It may be only cut off, with connections that go on.
inline void search_dark_sites(Node& node) {
  if (!node.services.awaits_search()) return;
  const auto is_dark = [&](SiteId site) {
    return node.peers.site_health(site) == Health::kDead &&
           !node.peers.membership()->sites[site].hosts->empty();
  };
  node.services.note_search(node.settings.any_site(is_dark)
                                ? "a site is dark, and its hosts may have connections that would end"
                                : "");
}

}  // namespace ff
