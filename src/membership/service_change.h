// Each node reads new services from etcd in its own time. A forwarder that announced an address too soon
// would draw players to hosts that lack it, and one that read of a port too late would reset that port's
// players. So new services are first only proposed, and come into force when every living node is ready for
// them.
#pragma once

#include "membership/claims.h"
#include "membership/service.h"

namespace ff {

enum class ProposalStep : uint8_t {
  kAsking,   // A host objects if it has a connection or a claim that the proposal would harm.
  kClosing,  // None has. Each now refuses new ones of that kind, and looks again.
  kForcing,  // The operator has agreed to end them.
};

// What etcd has beside the services that are in force.
struct ServiceChange {
  // The revision of the last proposal, or of its end. kNone until this process has read one from etcd.
  EtcdRevision version = EtcdRevision::kNone;
  bool is_applied = false;          // The services in force are etcd's, and not those of the node's file.
  std::vector<Service> proposed{};  // By number. Empty if there is no proposal.
  ProposalStep step = ProposalStep::kAsking;
  // The longest that any earlier service had. A host that is out of touch may still go by it.
  Duration former_udp_timeout{};
};

// A claim that was granted now would be harmed by a proposal to which the hosts are giving their last word.
bool closes_claims_on(const std::vector<Service>& services, const ServiceChange& change, ServicePort port);

// Whether `next` has all the addresses, protocols and ports of `service`.
bool covers(const Service& next, const Service& service);

// Each service with what it has in either list, for a machine's network, which must be ready for both.
std::vector<Service> widened(std::vector<Service> services, const std::vector<Service>& proposed);

}  // namespace ff
