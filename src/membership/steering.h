// The Maglev tables behind Membership::pick_host: for each service, one over the sites and one in each site.
#pragma once

#include <optional>

#include "hashing/maglev.h"
#include "membership/membership.h"

namespace ff {

// A table with what it was built from. Services and snapshots that would build the same one share it.
struct SteeringTable {
  std::vector<MaglevEntry> entries;
  MaglevTable slots;
  uint64_t total_weight = 0;
};

// The hosts of one site that have a backend for one service.
struct HostPool {
  std::shared_ptr<const SteeringTable> table;
  std::vector<NodeId> hosts;       // In the order of the table's entries.
  std::vector<Stretch> stretches;  // Likewise.
  std::vector<uint16_t> order;     // Of the stretches of those that have weight.
};

struct SiteSteering {
  std::shared_ptr<const std::vector<HostRecord>> source;
  std::vector<HostPool> pools;  // By service, up to the last that has a backend here.
};

// A site's share of the anchors is seldom exactly its share of a service's weight. One with too many anchors
// lets that part of their connections go, to the sites that have too few. Both are in 2^-32ths, by site.
struct Spill {
  std::vector<uint64_t> kept;
  std::vector<uint64_t> lacking_up_to;  // A running sum.
};

class Steering {
 public:
  Steering(const std::vector<SiteMembers>& members, const Panels& panels, const Steering* previous);

  NodeId pick(ServiceId service, uint64_t hash, absl::FunctionRef<bool(NodeId)> usable, Lane lane,
              std::optional<SiteId> anchor) const;
  // The same among one site's hosts.
  NodeId pick_in(SiteId site, ServiceId service, uint64_t hash, absl::FunctionRef<bool(NodeId)> usable,
                 Lane lane) const;

  // Null if the site has no backend for the service, or for any later one.
  const HostPool* pool(size_t site, size_t service) const;

 private:
  uint16_t site_for(ServiceId service, uint32_t hash, std::optional<SiteId> anchor) const;
  NodeId scan(std::optional<SiteId> only, ServiceId service, uint64_t hash,
              absl::FunctionRef<bool(NodeId)> usable) const;

  std::vector<std::shared_ptr<const SiteSteering>> sites_;
  std::vector<std::shared_ptr<const SteeringTable>> site_tables_;  // By service.
  std::vector<Spill> spills_;                                      // Likewise, if there are anchors.
};

}  // namespace ff
