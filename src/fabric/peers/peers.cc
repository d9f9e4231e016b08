#include "fabric/peers/peers.h"

namespace ff {

Peer* Peers::learn(const NodeInfo& info, bool introduced) {
  if (!is_site(info.site)) return nullptr;
  if (Peer* known = find(info.id)) return introduced && !known->introduced ? &insert(info, true) : known;
  if (passed(info.id)) return nullptr;
  Peer& peer = insert_unlisted(info, introduced);
  on_newcomer(peer);
  return &peer;
}

void Peers::on_membership(std::shared_ptr<const Membership> membership) {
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
