#include "fabric/transport/lanes.h"

#include <cmath>

#include "hashing/mix.h"
#include "membership/steering.h"

namespace ff {
namespace {

constexpr Duration kBetweenWeighings = 1s;
// A peer becomes busy with this part of our bytes, and stays so with half as much.
constexpr uint64_t kBusyPart = 24;
constexpr size_t kNeighboursTried = 8;  // To stand in for a suspect forwarder.
// Of the grid. A longer one would spread the relays' work more evenly, but a flush would have more datagrams.
constexpr size_t kLongestSide = 7;

uint32_t spread_of(NodeId a, NodeId b) {
  return static_cast<uint32_t>(remix(static_cast<uint64_t>(a) << 32 | static_cast<uint64_t>(b)));
}

}  // namespace

void Lanes::refresh() const {
  if (std::exchange(seen_version_, peers_.version()) == peers_.version()) return;
  const Membership& membership = *peers_.membership();
  size_t nodes = 0;
  for (const SiteMembers& site : membership.sites) nodes += site.forwarders->size() + site.hosts->size();
  large_ = nodes > settings_.small_fabric_nodes && membership.steering != nullptr;
  if (!large_) return;
  local_by_number_.clear();
  for (SiteId site = 0; site < settings_.sites; ++site) place_nodes(membership, site);
}

void Lanes::place_nodes(const Membership& membership, SiteId site) const {
  std::vector<Peer*>& serving = serving_[site];
  serving.clear();
  for (const ForwarderRecord& record : *membership.sites[site].forwarders) {
    Peer& forwarder = *peers_.find(record.node.id);
    forwarder.place.number = record.number;
    forwarder.place.lane = {};
    // One that is only suspect keeps its lane. To take it away would move every other lane of its site.
    if (forwarder.verdict == Health::kDead) continue;
    if (site == self_.site && forwarder.verdict == Health::kAlive)
      local_by_number_[record.number] = &forwarder;
    if (!forwarder.draining()) serving.push_back(&forwarder);
  }
  for (uint32_t index = 0; Peer * forwarder : serving) {
    forwarder->place.lane = {index++, static_cast<uint32_t>(serving.size())};
    forwarder->place.stretch = forwarder->place.lane.stretch();
  }
  // A host lies where its first service puts it.
  for (size_t service = settings_.services.size(); service-- > 0;) {
    const HostPool* pool = membership.steering->pool(site, service);
    for (size_t at = 0; pool != nullptr && at < pool->hosts.size(); ++at)
      peers_.find(pool->hosts[at])->place.stretch = pool->stretches[at];
  }
}

Lane Lanes::lane_of(NodeId forwarder) const {
  refresh();
  const Peer* peer = peers_.find(forwarder);
  return large_ && peer != nullptr ? peer->place.lane : Lane{};
}

Peer* Lanes::forwarder_at(SiteId site, uint64_t point) const {
  const std::vector<Peer*>& serving = serving_[site];
  if (serving.empty()) return nullptr;
  const size_t first = Lane::at(point, static_cast<uint32_t>(serving.size())).index;
  for (size_t step = 0; step < std::min(serving.size(), kNeighboursTried); ++step) {
    Peer* forwarder = serving[(first + step) % serving.size()];
    if (forwarder->verdict == Health::kAlive) return forwarder;
  }
  return nullptr;
}

Peer* Lanes::forwarder_beside(const Peer& host, uint32_t spread) const {
  refresh();
  return large_ ? forwarder_at(host.info.site, host.place.stretch.point(spread)) : nullptr;
}

Peer* Lanes::relay_to(const Peer& peer) const {
  refresh();
  // One that is newer than our membership has no place yet.
  if (!large_ || peer.place.busy || registered_at(peer.info.id) > peers_.membership()->revision)
    return nullptr;
  const Peer& self = *peers_.find(self_.id);
  Peer* relay = nullptr;
  if (self.is_host) {
    Peer* beside = peers_.find(beside_);
    if (!is_heard(&peer) && is_heard(beside)) relay = beside;
  } else if (peer.is_host) {
    if (self.place.stretch.overlaps(peer.place.stretch)) return nullptr;
    relay = forwarder_at(self_.site, peer.place.stretch.point(spread_of(self_.id, peer.info.id)));
  } else {
    relay = relay_to_forwarder(self, peer);
  }
  return relay != &peer && relay != &self ? relay : nullptr;
}

// The grid begins with the last lane, since a site's first forwarders are its monitors. Those that find no
// room in it share the others' rows and columns, and relay nothing.
Peer* Lanes::corner_toward(const Peer& sibling) const {
  refresh();
  const std::vector<Peer*>& serving = serving_[self_.site];
  const Peer& self = *peers_.find(self_.id);
  // A parcel is no sign of life, and names its sender by the id alone.
  if (!large_ || serving.empty() || self.is_host || sibling.is_host || sibling.info.site != self_.site ||
      self.verdict != Health::kAlive || sibling.verdict != Health::kAlive ||
      registered_at(self_.id) > peers_.site(self_.site).view.known)
    return nullptr;
  const size_t side = std::min(static_cast<size_t>(std::sqrt(serving.size())), kLongestSide);
  const auto place_of = [&](const Peer& peer) { return serving.size() - 1 - peer.place.lane.index; };
  Peer* corner =
      serving[serving.size() - 1 - (place_of(self) / side % side * side + place_of(sibling) % side)];
  return corner != &self && corner != &sibling && &sibling != &self ? corner : nullptr;
}

// Forwarders of one number have the same seats in every site, as far as the sites are of one size.
Peer* Lanes::relay_to_forwarder(const Peer& self, const Peer& forwarder) const {
  if (forwarder.info.site == self_.site || forwarder.place.number == self.place.number) return nullptr;
  const auto namesake = local_by_number_.find(forwarder.place.number);
  if (namesake != local_by_number_.end()) return namesake->second;
  return forwarder_at(self_.site, forwarder.place.stretch.begin);
}

void Lanes::tick(Time now) {
  if (now < weigh_at_) return;
  weigh_at_ = now + kBetweenWeighings;
  ++weighings_;
  const uint64_t total = std::exchange(sent_bytes_, 0);
  peers_.each([&](Peer& peer) {
    const uint64_t part = peer.place.busy ? 2 * kBusyPart : kBusyPart;
    peer.place.busy = std::exchange(peer.place.sent_bytes, 0) * part > total;
  });
}

}  // namespace ff
