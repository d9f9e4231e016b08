// A forwarder with no news from etcd still has every host that has left since, and takes an unlisted one for
// alive. Its site's monitors cannot list a host that they never knew, as when the whole site has come back.
// So for as long as a site has read further, the forwarder goes through that site's hosts with it.
#pragma once

#include "fabric/cluster/seats.h"

namespace ff {

class StaleHosts {
 public:
  StaleHosts(Node& node, const Seats& seats) : node_(node), seats_(seats) {}

  // Called once a beat. A membership that has just changed is not stale.
  void ask() {
    const Membership& membership = *node_.peers.membership();
    if (std::exchange(revision_, membership.revision) != membership.revision) return;
    const auto shard = static_cast<ShardId>(++turn_ % node_.settings.shards);
    for (SiteId site = 0; site < membership.sites.size(); ++site) {
      const std::vector<HostRecord>& hosts = *membership.sites[site].hosts;
      if (node_.peers.site(site).view.covers <= revision_) continue;
      msg::Departed question{};
      for (size_t step = 0; step < std::min(kHostsAtOnce, hosts.size()); ++step) {
        const NodeId host = hosts[(turn_ * kHostsAtOnce + step) % hosts.size()].node.id;
        if (!node_.peers.has_departed(host)) question.hosts.push_back(host);
      }
      if (!question.hosts.empty()) node_.transport.send(seats_.holder(shard, site), question);
    }
  }

  // Until a quorum knows this forwarder, it may be following a restored etcd.
  void on_message(Peer& from, msg::Departed message) {
    if (message.is_answer) return node_.peers.note_departed(from.info.site, message.hosts);
    std::erase_if(message.hosts, [&](NodeId host) { return !node_.peers.has_departed(host); });
    message.is_answer = true;
    if (!message.hosts.empty() && node_.peers.is_known_to_a_quorum()) node_.transport.send(from, message);
  }

 private:
  static constexpr size_t kHostsAtOnce = 64;  // They fit the smallest datagram.

  Node& node_;
  const Seats& seats_;
  Revision revision_ = Revision::kNone;
  size_t turn_ = 0;
};

}  // namespace ff
