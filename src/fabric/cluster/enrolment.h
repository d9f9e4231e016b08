// Whether a new host's id is its own. An etcd that was restored gives ids out again, and the fabric would
// take this host's empty table for the first holder's. The forwarders still know that one's registration, so
// the gate opens only once those of a quorum of sites have found ours in their membership.
#pragma once

#include "fabric/node.h"

namespace ff {

class Enrolment {
 public:
  explicit Enrolment(Node& node) : node_(node) {}

  // A forwarder's part.
  static void answer(Node& forwarder, Peer& host, const msg::Enrol& enrol) {
    if (nonce_of(forwarder, host.info) == enrol.nonce)
      forwarder.transport.send(host, msg::Enrolled{enrol.nonce});
  }

  // Each call asks another forwarder of each site that has yet to answer.
  void ask() {
    const std::optional<uint64_t> nonce = nonce_of(node_, node_.self);
    const size_t turn = static_cast<size_t>(node_.self.id) + tries_++;
    for (SiteId site = 0; nonce && site < node_.settings.sites; ++site) {
      const std::vector<ForwarderRecord>& forwarders = *node_.peers.membership()->sites[site].forwarders;
      if (!sites_.has(site) && !forwarders.empty())
        node_.transport.send(forwarders[turn % forwarders.size()].node.id, msg::Enrol{*nonce});
    }
  }
  void on_enrolled(const Peer& from, const msg::Enrolled& enrolled) {
    if (nonce_of(node_, node_.self) == enrolled.nonce) sites_.add(from.info.site);
  }
  bool is_done() const {
    return nonce_of(node_, node_.self) == 0 || Panel::of(node_.settings.roll().sites).has_majority_in(sites_);
  }

 private:
  static std::optional<uint64_t> nonce_of(const Node& node, const NodeInfo& host) {
    const Membership* membership = node.peers.membership();
    if (membership == nullptr) return std::nullopt;
    const std::vector<HostRecord>& hosts = *membership->sites[host.site].hosts;
    const auto found =
        std::ranges::lower_bound(hosts, host.id, {}, [](const HostRecord& one) { return one.node.id; });
    return found != hosts.end() && found->node.id == host.id ? std::optional(found->nonce) : std::nullopt;
  }

  Node& node_;
  SiteSet sites_;
  size_t tries_ = 0;
};

}  // namespace ff
