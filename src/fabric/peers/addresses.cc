#include "fabric/peers/addresses.h"

#include <absl/container/flat_hash_set.h>

namespace ff {
namespace {

constexpr size_t kMostDepartures = 4096;

bool same_members(const SiteMembers& a, const SiteMembers& b) {
  return a.forwarders == b.forwarders && a.hosts == b.hosts && a.seating == b.seating;
}

}  // namespace

Addresses::Addresses(const Settings& settings, const NodeInfo& self) : settings_(settings), self_(self) {
  insert(self, true);
}

Peer* Addresses::search(NodeId id) const {
  const auto found = peers_.find(id);
  if (found == peers_.end()) return nullptr;
  found_[static_cast<size_t>(id) % found_.size()] = {id, found->second.get()};
  return found->second.get();
}

Peer& Addresses::insert(const NodeInfo& info, bool introduced) {
  std::unique_ptr<Peer>& peer = peers_[info.id];
  if (!peer) peer = std::make_unique<Peer>(Peer{.info = info});
  if (introduced) {
    peer->info = info;
    peer->introduced = true;
  }
  return *peer;
}

Peer& Addresses::insert_unlisted(const NodeInfo& info, bool introduced) {
  unlisted_.push_back(info.id);
  note_revision(registered_at(info.id));
  return insert(info, introduced);
}

size_t Addresses::adopt(std::shared_ptr<const Membership> membership) {
  const std::shared_ptr<const Membership> before = std::exchange(membership_, std::move(membership));
  tombstones_.clear();
  for (const Retirement& retirement : membership_->retired) tombstones_[retirement.host] = &retirement;
  absl::flat_hash_set<NodeId> gone;
  std::erase_if(unlisted_, [&](NodeId id) { return passed(id) && gone.insert(id).second; });
  for (size_t site = 0; site < settings_.sites; ++site) {
    if (before && same_members(before->sites[site], membership_->sites[site])) continue;
    if (before) each_node(before->sites[site], [&](const NodeInfo& node) { gone.insert(node.id); });
    each_node(membership_->sites[site], [&](const NodeInfo& node) {
      gone.erase(node.id);
      insert(node, true);
    });
    const SiteMembers& members = membership_->sites[site];
    for (const ForwarderRecord& seated : members.seating->forwarders) find(seated.node.id)->replaced = true;
    for (const ForwarderRecord& registered : *members.forwarders) find(registered.node.id)->replaced = false;
    for (const HostRecord& host : *members.hosts) find(host.node.id)->is_host = true;
  }
  gone.erase(self_.id);
  for (const NodeId id : gone) peers_.erase(id);
  if (!gone.empty()) found_ = {};
  if (before) note_departures(*before);
  return gone.size();
}

void Addresses::note_departures(const Membership& before) {
  if (const auto& hosts = before.sites[self_.site].hosts; hosts != membership_->sites[self_.site].hosts) {
    for (const HostRecord& host : *hosts) {
      if (retired(host.node.id)) departures_.emplace_back(host.node.id, membership_->revision);
    }
    while (departures_.size() > kMostDepartures) departures_.pop_front();
  }
  for (const Retirement& retirement : before.retired) {
    if (!tombstones_.contains(retirement.host)) missing_.on_tombstone_gone(retirement.host);
  }
}

bool Addresses::stopped(NodeId id) const {
  return forgotten(id) || (retired(id) && !tombstones_.at(id)->may_run_at);
}

bool Addresses::lapsed(NodeId id) const {
  return forgotten(id) || (retired(id) && tombstones_.at(id)->has_lapsed);
}

bool Addresses::forgotten(NodeId id) const { return retired(id) && !tombstones_.contains(id); }

}  // namespace ff
