// What a node can say about itself and the fabric.
#pragma once

#include <map>
#include <vector>

#include "fabric/base/counters.h"
#include "fabric/base/volume.h"
#include "membership/site_set.h"
#include "packet/prefix.h"
#include "packet/time.h"

namespace ff {

enum class Health : uint8_t { kAlive, kSuspect, kDead };

// What the routers should hear.
enum class Announcement : uint8_t { kWithdrawn, kLastResort, kPreferred };

struct SiteStatus {
  Health health = Health::kSuspect;
  SiteId next_hop = 0;  // The site itself, unless the link to it is bypassed.
  Duration round_trip{};
  bool settled = false;  // It hears this site, and its homes have all caught up with the newest seating.
  SiteSet reaches;       // Those that hear it with no relay.
};

// Of a forwarder's votes, or an agent's holds: see limits/crowding.h.
struct TableStatus {
  bool is_crowded = false;
  bool is_full = false;  // For some protocol.
  std::optional<Prefix> noisiest{};
  size_t noisiest_flows = 0;
};

struct ForwarderStatus {
  NodeInfo self;
  Announcement announcement = Announcement::kWithdrawn;
  Revision revision = Revision::kNone;
  std::vector<SiteStatus> sites;
  size_t seats = 0;
  size_t seats_caught_up = 0;
  size_t votes = 0;
  size_t active_votes = 0;  // Those that count against max_flows.
  size_t cached_routes = 0;
  size_t table_bytes = 0;
  size_t hosts = 0;
  size_t hosts_accepting = 0;  // Alive, and taking new connections for some service.
  // With a bit for each of its services that the host takes no new connections for.
  std::vector<std::pair<NodeId, uint64_t>> closed_hosts;
  std::vector<NodeId> shut_hosts{};  // Those of them at which no closed service takes claims either.
  std::vector<std::pair<NodeId, uint64_t>> failing_claims{};  // At the others, the services that take none.
  std::vector<NodeId> closed_forwarders{};  // They drain, or have a fault or a route in doubt.
  std::vector<NodeId> suspect_nodes;        // Of the membership's forwarders and hosts.
  std::vector<NodeId> dead_nodes;
  std::vector<NodeId> hosts_in_grace;  // Dead, but their players may still be waiting for them.
  bool challenging = false;            // New clients must send their first packet again.
  Counters counters;
  std::vector<NodeId> broken_paths;       // Live nodes that it reaches only through a relay, if at all.
  bool in_kernel = false;                 // Open connections' packets do not pass through this process.
  std::vector<NodeId> unheard_tunnels{};  // Hosts whose packets do, since they miss the kernel's tunnels.
  std::string fault{};
  std::string route_doubt{};
  std::vector<NodeId> awaited_hosts{};  // Silent or retired ones, which hold up a rebuild.
  bool panels_in_place = true;          // No change of the roll or of a panel is due.
  TableStatus table{};
  size_t quorum = 0;                  // Of the roll.
  bool relieved = false;              // It is short of CPU, and leaves its duties to others.
  std::vector<NodeId> move_awaits{};  // Nodes that it has asked in vain, as a steward.
};

struct AgentStatus {
  NodeInfo self;
  bool in_touch = false;  // A monitor answers its heartbeats.
  size_t holds = 0;
  std::vector<size_t> holds_by_backend;
  Counters counters;
  std::vector<NodeId> broken_paths;  // Live nodes that it reaches only through a relay, if at all.
  std::string fault;                 // Why its host cannot take players, if it cannot.
  bool in_kernel = false;            // Open connections' packets do not pass through this process.
  bool gate_is_shut = false;         // It is new, and a quorum of sites has yet to know it.
  TableStatus table{};
  std::vector<ServiceTraffic> traffic{};  // By service.
  std::map<ServiceId, size_t> moved_holds{};
};

struct SampledFlow {
  IpAddress client;
  Endpoint service;
  double stands_for = 0;  // So many holds, or packets a second.
};

struct HostSample {
  std::vector<SampledFlow> holds;
  std::vector<SampledFlow> packets;
};

// A home's record of a tuple.
struct VoteStatus {
  NodeId host = NodeId::kNone;
  bool routed = false;    // The host has confirmed that it holds the tuple.
  bool finished = false;  // Its client has closed or, for UDP, has long been quiet.
};

}  // namespace ff
