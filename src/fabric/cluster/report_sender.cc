#include "fabric/cluster/report_sender.h"

#include "fabric/cluster/member.h"

namespace ff {
namespace {

// A site's first forwarders may be gone, and the monitors in their place not know us. So while a site has too
// few, reports try this many in turn.
constexpr size_t kCandidates = 12;
constexpr size_t kFurtherTriedAtOnce = 4;  // In a silent site that has more.

}  // namespace

void ReportSender::send(ExceptionFeed& feed) {
  ++rounds_;
  report_.clock = node_.clocks.ballot();
  report_.sent = to_wire(node_.now());
  std::set<NodeId> targets;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const std::vector<ForwarderRecord>& forwarders = *node_.peers.membership()->sites[site].forwarders;
    for (size_t rank = 0; rank < std::min(kMonitors, forwarders.size()); ++rank) {
      targets.insert(forwarders[rank].node.id);
    }
    const auto heard = static_cast<size_t>(std::ranges::count_if(colleagues_, [&](const auto& entry) {
      return entry.second.site == site && entry.second.is_fresh(node_.clocks);
    }));
    if (heard + (site == node_.self.site ? 1 : 0) < std::min(kMonitors, forwarders.size()))
      add_candidates(site, targets);
  }
  for (const auto& [id, colleague] : colleagues_) {
    targets.insert(id);
    if (colleague.site == node_.self.site) continue;
    node_.transport.send(
        id, msg::Echo{to_wire(from_wire(colleague.report.sent) + (node_.now() - colleague.arrived))});
  }
  targets.erase(node_.self.id);
  const Relays relays = choose_relays();
  Exceptions list = std::exchange(report_.exceptions, {});
  for (const NodeId id : targets) {
    Peer* peer = node_.peers.find(id);
    if (peer == nullptr) continue;
    feed.send(*peer, report_);
    go_round_to(*peer, relays);
  }
  report_.exceptions = std::move(list);
}

// Dead forwarders stay registered, so a site's monitors may be anywhere in its list. While it is heard they
// are the first that live. Otherwise they are likely the first that are seated, but etcd may be down.
void ReportSender::add_candidates(SiteId site, std::set<NodeId>& targets) const {
  const SiteMembers& members = node_.peers.membership()->sites[site];
  const std::vector<ForwarderRecord>& forwarders = *members.forwarders;
  targets.insert(forwarders[rounds_ % std::min(kCandidates, forwarders.size())].node.id);
  if (forwarders.size() <= kCandidates) return;
  const bool is_heard = node_.peers.site_alive(site);
  size_t found = 0;
  for (const ForwarderRecord& forwarder : is_heard ? forwarders : members.seating->forwarders) {
    if (is_heard && !node_.peers.alive(forwarder.node.id)) continue;
    targets.insert(forwarder.node.id);
    if (++found == kMonitors) break;
  }
  for (size_t step = 0; !is_heard && step < kFurtherTriedAtOnce; ++step) {
    const size_t turn = rounds_ * kFurtherTriedAtOnce + step;
    targets.insert(forwarders[kCandidates + turn % (forwarders.size() - kCandidates)].node.id);
  }
}

// One monitor of each other site that reports, in turn.
ReportSender::Relays ReportSender::choose_relays() const {
  std::array<absl::InlinedVector<Peer*, kMonitors>, kMaxSites> by_site;
  for (const auto& [id, colleague] : colleagues_) {
    Peer* peer = colleague.site != node_.self.site && colleague.is_fresh(node_.clocks) ? node_.peers.find(id)
                                                                                       : nullptr;
    if (peer != nullptr) by_site[colleague.site].push_back(peer);
  }
  Relays relays;
  for (const auto& monitors : by_site) {
    if (!monitors.empty()) relays.push_back(monitors[rounds_ % monitors.size()]);
  }
  return relays;
}

// Ways round are found by reports, so these cannot wait for one. A monitor that had lost its siblings would
// bury the site's hosts on its word alone, and a link that is cut one way may hide which others are whole.
void ReportSender::go_round_to(Peer& monitor, const Relays& relays) {
  const SiteId site = monitor.info.site;
  const bool is_sibling = site == node_.self.site;
  if (!is_sibling && (report_.reaches.has(site) || view_.sites[site].next_hop != site)) return;
  for (size_t step = 0; step < relays.size(); ++step) {
    Peer& relay = *relays[(rounds_ + step) % relays.size()];
    if (relay.info.site == site || (is_sibling && !report_.reaches.has(relay.info.site))) continue;
    // A copy goes straight to its relay, and would take the relay's own report along into the cut link.
    if (view_.sites[relay.info.site].next_hop != relay.info.site) continue;
    node_.transport.copy_through(relay, monitor);
    if (is_sibling) return;
  }
}

}  // namespace ff
