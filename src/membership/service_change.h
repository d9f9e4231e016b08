// Each node reads new services from etcd in its own time. A forwarder that announced an address too soon
// would draw players to hosts that lack it, and one that read of a port too late would reset that port's
// players. So new services are first only proposed, and come into force when every living node is ready for
// them.
#pragma once

#include "membership/service.h"

namespace ff {

enum class ProposalStep : uint8_t {
  kAsking,   // A host objects if it has a connection that the proposal would end.
  kClosing,  // None has. Each now refuses such connections, and looks again.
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

// Whether each service has all the addresses, protocols and ports that it had before.
bool keeps_everything(const std::vector<Service>& before, const std::vector<Service>& after);

// Each service with what it has in either list, for a machine's network, which must be ready for both.
std::vector<Service> widened(std::vector<Service> services, const std::vector<Service>& proposed);

}  // namespace ff
