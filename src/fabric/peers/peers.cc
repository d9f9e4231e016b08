#include "fabric/peers/peers.h"

namespace ff {

Peer* Peers::learn(const NodeInfo& info, bool introduced) {
  // The fabric may have outgrown the node's file, and only a later site be left to say so.
  if (own_settings_.heard_roll.sites.empty() && membership() == nullptr && info.site < kMaxSites)
    own_settings_.sites = std::max(own_settings_.sites, size_t{info.site} + 1);
  if (!is_site(info.site)) return nullptr;
  if (Peer* known = find(info.id)) return introduced && !known->introduced ? &insert(info, true) : known;
  if (passed(info.id)) return nullptr;
  Peer& peer = insert_unlisted(info, introduced);
  on_newcomer(peer);
  return &peer;
}

// The first word replaces what the node's file says, which may name sites that the fabric does not have.
void Peers::hear_of(msg::RollCall roll, size_t sites) {
  if (roll.sites.empty() || sites > kMaxSites || !SiteSet::first(sites).includes(roll.sites)) return;
  Roll& known = own_settings_.heard_roll;
  own_settings_.sites = std::max(sites, known.sites.empty() ? size_t{own_site_} + 1 : own_settings_.sites);
  if (roll.since >= known.since) known = {roll.sites, roll.since};
}

void Peers::on_membership(std::shared_ptr<const Membership> membership) {
  const Roll roll = membership->site_record.roll;
  hear_of({roll.sites, roll.since}, membership->sites.size());
  on_members_changed(adopt(std::move(membership)));
}

void Peers::apply(const msg::View& view, const std::vector<msg::Exception>& exceptions, bool is_whole) {
  note_quorum();
  const bool has_changed = begin_view(view, exceptions, is_whole);
  learn_relays(view);
  on_view(view);
  end_view(has_changed);
}

void Peers::follow_bypass(SiteId site, const msg::View& theirs) {
  learn_relays(theirs);
  adopt_bypass(site, theirs);
}

void Peers::learn_relays(const msg::View& view) {
  for (const NodeInfo& relay : view.relays) learn(relay, false);
}

void Peers::serialize(Archive& archive) {
  msg::RollCall roll{own_settings_.heard_roll.sites, own_settings_.heard_roll.since};
  archive(roll);
  hear_of(roll, archive.count(own_settings_.sites));
  const size_t peers = archive.count(count());
  if (!archive.loading()) each([&](Peer& peer) { archive(peer.info, peer.introduced, peer); });
  for (size_t index = 0; archive.loading() && index < peers; ++index) {
    Peer loaded;
    archive(loaded.info, loaded.introduced);
    Peer* peer = learn(loaded.info, loaded.introduced);
    archive(peer != nullptr ? *peer : loaded);  // The successor may know that it is retired.
  }
  serialize_addresses(archive);
  serialize_reach(archive);
  serialize_health(archive);
}

}  // namespace ff
