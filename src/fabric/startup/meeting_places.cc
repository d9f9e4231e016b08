#include "fabric/startup/meeting_places.h"

namespace ff {

bool MeetingPlaces::runs(NodeId forwarder) const {
  const auto asked = unanswered_since_.find(forwarder);
  return asked == unanswered_since_.end() || node_.clocks.awake() - asked->second < kReacquaintance;
}

NodeId MeetingPlaces::of(ShardId shard, size_t first_site) const {
  const Membership* membership = node_.peers.membership();
  for (size_t step = 0; membership != nullptr && step < node_.settings.sites; ++step) {
    const auto& forwarders = *membership->sites[(first_site + step) % node_.settings.sites].forwarders;
    for (size_t place = 0; place < forwarders.size(); ++place) {
      const NodeId forwarder = forwarders[(shard + place) % forwarders.size()].node.id;
      if (runs(forwarder)) return forwarder;
    }
  }
  return NodeId::kNone;
}

bool MeetingPlaces::hears_every_site() const {
  const auto answers = [this](const ForwarderRecord& forwarder) { return runs(forwarder.node.id); };
  return std::ranges::all_of(node_.peers.membership()->sites, [&](const SiteMembers& site) {
    return site.forwarders->empty() || std::ranges::any_of(*site.forwarders, answers);
  });
}

void MeetingPlaces::ask_around(bool reprieves) {
  if (!questions_.due(node_.now())) return;
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    for (const ForwarderRecord& forwarder : *site.forwarders) {
      if (forwarder.node.id == node_.self.id) continue;
      unanswered_since_.try_emplace(forwarder.node.id, node_.clocks.awake());
      node_.transport.send(forwarder.node.id, msg::Present{false, reprieves});
    }
  }
}

void MeetingPlaces::on_present(Peer& from, const msg::Present& present) {
  if (!present.is_answer) return node_.transport.send(from, msg::Present{true});
  unanswered_since_.erase(from.info.id);
}

}  // namespace ff
