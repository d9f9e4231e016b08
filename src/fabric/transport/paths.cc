#include "fabric/transport/paths.h"

namespace ff {
namespace {

// If this many of a site's forwarders do not answer us, the rest are unlikely to.
constexpr size_t kTriesInASite = 2;

}  // namespace

Peer* Paths::bypass(const Peer& to) const {
  const NodeId relay = peers_.relay_to(to.info.site);
  return relay == NodeId::kNone ? nullptr : peers_.find(relay);
}

Peer& Paths::next_hop(Peer& to, const Journey& journey) const {
  Peer* hop = bypass(to);
  if (hop != nullptr) return *hop;
  hop = journey.by_lanes ? lanes_.relay_to(to) : nullptr;
  if (hop != nullptr && can_relay(*hop)) {
    note_wanted(*hop);
    if (!hop->sizes.is_narrow() && better_way(*hop, {}) == nullptr) return *hop;
  }
  note_wanted(to);
  hop = way_round(to, journey);
  return hop != nullptr ? *hop : to;
}

void Paths::note_wanted(Peer& to) const {
  if (to.path_is_in_doubt()) to.detours.wanted_at = clocks_.awake();
}

Peer* Paths::way_round(const Peer& to, const Journey& journey) const {
  Peer* hop = better_way(to, journey);
  return hop == nullptr && broken(to) ? detour(to, journey) : hop;
}

uint8_t Paths::loss(const Peer& to) const {
  if (to.sizes.is_narrow()) return msg::kUseless;
  const uint8_t loss = to.losses.loss();
  return loss == 0 && to.sizes.proven() < settings_.max_datagram ? msg::kLossUnknown : loss;
}

uint8_t Paths::loss(const Detours::Candidate& candidate) const {
  const Peer* relay = peers_.find(candidate.relay);
  if (relay == nullptr || !can_relay(*relay)) return msg::kUseless;
  const std::array hops{loss(*relay), candidate.onward_loss};
  if (std::ranges::count(hops, msg::kUseless) > 0) return msg::kUseless;
  if (std::ranges::count(hops, msg::kLossUnknown) > 0) return msg::kLossUnknown;
  return static_cast<uint8_t>(std::min<unsigned>(hops[0] + hops[1], msg::kUseless));
}

Peer* Paths::better_way(const Peer& to, const Journey& journey) const {
  if (!to.path_is_poor()) return nullptr;
  Peer* best = nullptr;
  // One in a third site adds distance, and one that drains may be about to exit.
  const auto cost = [&](const Peer& hop) {
    return std::pair(hop.draining(), hop.info.site != self_.site && hop.info.site != to.info.site);
  };
  for (const Detours::Candidate& way : to.detours.candidates) {
    if (way.relay == journey.origin || way.relay == journey.last_hop || !is_much_less(loss(way), loss(to)))
      continue;
    Peer* hop = peers_.find(way.relay);
    if (best == nullptr || cost(*hop) < cost(*best)) best = hop;
  }
  return best;
}

bool Paths::can_relay(const Peer& peer) const {
  return peer.info.id != self_.id && peers_.alive(peer) && answers(peer) && bypass(peer) == nullptr;
}

// A forwarder beside either end adds no distance, and uses other addresses and ports. A host's own site is
// tried first, since it is there that the host is known to be heard.
Peer* Paths::detour(const Peer& to, const Journey& journey) const {
  const Membership* membership = peers_.membership();
  if (membership == nullptr) return nullptr;
  absl::InlinedVector<SiteId, kMaxSites + 2> sites{to.info.site, self_.site};
  if (peers_.find(self_.id)->is_host) std::swap(sites[0], sites[1]);
  std::ranges::copy(peers_.sites_nearest_first(), std::back_inserter(sites));
  // Two of this site's paths to the peer are broken, and the hops would run out on the others.
  if (journey.is_detour && to.info.site == self_.site)
    std::ranges::stable_partition(sites, [&](SiteId site) { return site != self_.site; });

  const size_t first = static_cast<size_t>(self_.id) + static_cast<size_t>(to.info.id);
  for (const SiteId site : sites) {
    const std::vector<ForwarderRecord>& forwarders = *membership->sites[site].forwarders;
    for (size_t step = 0, tries = 0; step < forwarders.size() && tries < kTriesInASite; ++step) {
      Peer& peer = *peers_.find(forwarders[(first + step) % forwarders.size()].node.id);
      const NodeId id = peer.info.id;
      if (id == self_.id || id == to.info.id || id == journey.origin || id == journey.last_hop ||
          !peers_.alive(peer))
        continue;
      if (can_relay(peer)) return &peer;
      ++tries;
    }
  }
  // A sender that chose us for its lane may have a path of its own.
  Peer* back = peers_.find(journey.last_hop);
  return back != nullptr && !back->is_host && can_relay(*back) ? back : nullptr;
}

Peer* Paths::any_forwarder(SiteId site, const Peer& other, size_t turn) const {
  const std::vector<ForwarderRecord>& forwarders = *peers_.membership()->sites[site].forwarders;
  for (size_t step = 0; step < forwarders.size(); ++step) {
    Peer* peer = peers_.find(forwarders[(turn + step) % forwarders.size()].node.id);
    if (peer->info.id != self_.id && peer != &other && peers_.alive(*peer)) return peer;
  }
  return nullptr;
}

std::vector<NodeId> Paths::broken_paths() const {
  std::vector<NodeId> nodes;
  peers_.each([&](const Peer& peer) {
    const bool is_silent = peer.path.broken(clocks_.awake(), peers_.round_trip(peer)) &&
                           peer.path.silence(clocks_.awake()) >= kDeadAfter;
    const bool is_poor = peer.path_is_poor() && peer.detours.is_wanted(clocks_.awake());
    if (peers_.alive(peer) && (is_silent || is_poor)) nodes.push_back(peer.info.id);
  });
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace ff
