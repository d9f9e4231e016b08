#include "fabric/placement/host_choice.h"

#include "fabric/cluster/affinity.h"
#include "membership/network_map.h"
#include "membership/steering.h"

namespace ff {
namespace {

using Usable = absl::FunctionRef<bool(NodeId)>;

// The chooser may be in another site than the ingress.
NodeId pick_nearest(const Knowledge& node, NodeId ingress, ServiceId service, uint64_t hash, Usable usable,
                    Lane lane) {
  auto sites = node.peers.sites_nearest_first();
  const Peer* entry = node.peers.find(ingress);
  auto* first = entry != nullptr ? std::ranges::find(sites, entry->info.site) : sites.end();
  if (first != sites.end()) std::rotate(sites.begin(), first, first + 1);
  for (const SiteId site : sites) {
    const NodeId host = node.peers.membership()->steering->pick_in(site, service, hash, usable, lane);
    if (host != NodeId::kNone) return host;
  }
  return NodeId::kNone;
}

// A retired host's claims stay in etcd for some minutes, so that no host leases their ports without a rest.
NodeId owner_of(const Knowledge& node, ServicePort port) {
  const Membership& membership = *node.peers.membership();
  const NodeId owner = membership.claims.owner(port);
  if (owner == NodeId::kNone || node.peers.alive(owner)) return owner;
  return std::ranges::count(membership.retired, owner, &Retirement::host) > 0 ? NodeId::kNone : owner;
}

}  // namespace

NodeId claimant_of(const Knowledge& node, const Flow& flow) {
  const std::optional<ServiceId> service = node.services.find(flow);
  return service ? owner_of(node, {*service, flow.service.port}) : NodeId::kNone;
}

bool is_placed_nearby(const Knowledge& node, const Flow& flow) {
  const std::optional<ServiceId> service = node.services.find(flow);
  return service && node.settings.services[*service].placement == Placement::kNearest &&
         claimant_of(node, flow) == NodeId::kNone;
}

// With address affinity an opening has no time to ask the region first, so such a flow is treated as any
// other.
bool is_mapped(const Knowledge& node, const Flow& flow) {
  const NetworkMap* map = node.hasher.networks();
  return map != nullptr && map->site_of(flow) && !address_key(node, flow);
}

void count_region(const Knowledge& node, Counters& counters, const Flow& flow) {
  const NetworkMap* map = node.hasher.networks();
  if (map == nullptr || !map->covers(flow)) return;
  const std::optional<SiteId> site = map->site_of(flow.client.address);
  const Counter known = site == node.self.site ? Counter::kRegionOwn : Counter::kRegionOther;
  counters.add(site ? known : Counter::kRegionUnknown);
}

NodeId choose_host(const Knowledge& node, const Key& key, NodeId ingress, NodeId known, Usable doubtful) {
  const std::optional<ServiceId> service = node.services.find(key.flow);
  if (!service) return NodeId::kNone;
  // A drain does not keep players from a match that has its port, and they wait for an agent that restarts.
  if (const NodeId owner = owner_of(node, {*service, key.flow.service.port}); owner != NodeId::kNone)
    return node.peers.health(owner) != Health::kDead ? owner : NodeId::kNone;
  if (node.settings.services[*service].placement == Placement::kClaimed) return NodeId::kNone;
  const auto accepts = [&](NodeId host) { return node.peers.accepts(host, *service); };
  if (known != NodeId::kNone && accepts(known)) return known;

  // Flows of an address that open together must agree, whatever their ingresses' lanes and their shards.
  const std::optional<Key> address = address_key(node, key.flow);
  const uint64_t hash = address.value_or(key).hash;
  const Lane lane = address ? Lane{} : node.lanes.lane_of(ingress);
  const ShardId bucket = bucket_of(key.hash, node.settings.shards);  // A mapped shard is not drawn by weight.
  const std::optional<SiteId> anchor =
      address ? std::nullopt : node.peers.membership()->panels->anchor(bucket);
  const auto pick = [&](Usable usable) {
    return node.settings.services[*service].placement == Placement::kNearest
               ? pick_nearest(node, ingress, *service, hash, usable, lane)
               : node.peers.membership()->pick_host(*service, hash, usable, lane, anchor);
  };
  const auto answers = [&](NodeId host) {
    return accepts(host) && !node.peers.may_be_filtered(host, key.flow.service.address);
  };
  const NodeId sure = pick([&](NodeId host) {
    return answers(host) && !doubtful(host) && !node.peers.is_relieved(host) &&
           !node.peers.is_hard_to_reach(host, ingress);
  });
  if (sure != NodeId::kNone) return sure;
  const NodeId able = pick(answers);
  return able != NodeId::kNone ? able : pick(accepts);
}

}  // namespace ff
