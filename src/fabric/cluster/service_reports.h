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

// A host may be dead by its verdict, and yet come back to players who wait for it.
inline bool has_grace_left(const Knowledge& node, const Peer& host) {
  const Duration longest = node.services.graces().back();
  return longest > Duration{} && !host.departed && node.peers.trouble(host) < longest + kTroubleAtVerdict;
}

// A forwarder speaks for the hosts that cannot be asked. A dark site may be only cut off, with connections
// that go on, and a host keeps its claims until it is retired. A verdict ends the wait for a host, so this
// looks again for as long as the proposal stands, and is not ready while such a verdict may be on its way.
inline void speak_for_silent_hosts(Node& node) {
  const Membership* membership = node.peers.membership();
  if (!node.services.may_end_connections() || membership == nullptr) return;
  std::optional<std::string> objection = "";
  const auto note = [&](Health health, const std::string& what) {
    if (health == Health::kDead) objection = what;
    if (health == Health::kSuspect && objection == "") objection.reset();
  };
  bool has_silent_host = false;
  for (SiteId site = 0; site < membership->sites.size(); ++site) {
    const std::vector<HostRecord>& hosts = *membership->sites[site].hosts;
    for (const HostRecord& host : hosts) {
      const Peer& peer = *node.peers.find(host.node.id);
      if (node.peers.health(peer) == Health::kAlive) continue;
      has_silent_host = true;
      if (has_grace_left(node, peer))
        note(node.peers.health(peer), host.name + " is silent, and its players may still be waiting for it");
    }
    if (!hosts.empty())
      note(node.peers.site_health(site), "a site is dark, and its hosts may have connections that would end");
  }
  if (has_silent_host && objection.value_or("").empty()) {
    membership->claims.each([&](ServicePort claim, NodeId host) {
      if (objection.value_or("").empty() && !node.peers.alive(host) && !node.peers.retired(host) &&
          node.services.would_end(claim))
        note(node.peers.health(host),
             "a host is silent, and its claim on port " + std::to_string(claim.port) + " would end");
    });
  }
  node.services.note_search(objection);
}

}  // namespace ff
