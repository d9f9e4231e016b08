#include "fabric/cluster/peer_status.h"

#include "fabric/cluster/failing_claims.h"
#include "fabric/cluster/service_reports.h"
#include "fabric/peers/epochs.h"

namespace ff {
namespace {

SiteStatus status_of_site(const Node& node, SiteId id) {
  const Membership& membership = *node.peers.membership();
  const SiteState& site = node.peers.site(id);
  // A site's view leaves out the homes that it misses.
  const std::vector<ForwarderRecord>& seated = membership.sites[id].seating->forwarders;
  const bool is_staffed = !seated.empty() && std::ranges::none_of(seated, [&](const ForwarderRecord& one) {
    const Peer& holder = *node.peers.find(one.node.id);
    return holder.replaced || node.peers.health(holder) == Health::kDead;
  });
  const Revision newest = newest_seating(membership);
  const Seating& seating = *membership.sites[id].seating;
  const bool votes_without_etcd =
      site.view.known < newest &&
      (site.view.voting >= seating.revision || site.view.tenures == digest_of_tenures(seating));
  const bool settled = is_staffed && site.view.hears_us && site.view.settled != Revision::kNone &&
                       (site.view.settled >= newest || votes_without_etcd);
  return {node.peers.site_health(id), site.view.next_hop < membership.sites.size() ? site.view.next_hop : id,
          site.round_trip, settled, site.view.reaches};
}

void count_host(const Peers& peers, const HostRecord& host, ForwarderStatus& status) {
  uint64_t open = 0;
  uint64_t closed = 0;
  for (const BackendRecord& backend : host.backends)
    (peers.accepts(host.node.id, backend.service) ? open : closed) |= uint64_t{1} << backend.service;
  ++status.hosts;
  const bool takes_claims = peers.takes_only_claims(*peers.find(host.node.id));
  if (closed != 0 && !takes_claims) status.shut_hosts.push_back(host.node.id);
  const uint64_t failing =
      takes_claims ? marked_in(peers.find(host.node.id)->closed, open | closed) & closed : 0;
  if (failing != 0) status.failing_claims.emplace_back(host.node.id, failing);
  status.hosts_accepting += open != 0 || takes_claims ? 1 : 0;
  if (closed != 0) status.closed_hosts.emplace_back(host.node.id, closed);
}

}  // namespace

void describe_peers(const Node& node, ForwarderStatus& status) {
  const Membership& membership = *node.peers.membership();
  const auto note_health = [&](NodeId other) {
    const Health health = node.peers.health(other);
    if (health != Health::kAlive)
      (health == Health::kDead ? status.dead_nodes : status.suspect_nodes).push_back(other);
  };
  for (SiteId id = 0; id < membership.sites.size(); ++id) {
    status.sites.push_back(status_of_site(node, id));
    for (const ForwarderRecord& forwarder : *membership.sites[id].forwarders) {
      note_health(forwarder.node.id);
      if (const Peer& peer = *node.peers.find(forwarder.node.id); peer.excepted && peer.closed != 0)
        status.closed_forwarders.push_back(forwarder.node.id);
    }
    for (const HostRecord& host : *membership.sites[id].hosts) {
      note_health(host.node.id);
      if (const Peer& peer = *node.peers.find(host.node.id);
          node.peers.health(peer) == Health::kDead && has_grace_left(node, peer))
        status.hosts_in_grace.push_back(host.node.id);
      count_host(node.peers, host, status);
    }
  }
}

}  // namespace ff
