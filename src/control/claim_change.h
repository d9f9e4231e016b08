// What a request would do to an agent's claims, and who stands in its way. Nothing here waits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/claim_file.h"

namespace ff {

bool is_same_claimant(const ClaimRequest& request, const HeldClaim& held);
// The claims of one owner, or else of one process, get the same name.
uint64_t name_server(const ClaimRequest& request);
// A claim of several processes lasts as long as any of them has asked.
uint32_t ttl_after(const ClaimRequest& request, const HeldClaim& held);
void renew_processes(const ClaimRequest& request, HeldClaim& held);

// The agent cannot see a container's sockets, so only the claims tell who listens at a target. It has one
// claimant, unless all of them say that they share it.
struct TargetRivals {
  std::string refusal;              // If one's claim is in force.
  std::vector<ServicePort> lapsed;  // Their flows must end.
};

// It is decided before the request waits for anything.
class ClaimChange {
 public:
  ClaimChange(ClaimRequest asked, const HeldClaims& claims);

  // It does more than keep up the claims that its server has.
  bool adds_a_port() const { return live.size() + revived.size() < request.ports.size(); }
  TargetRivals rivals_among(const HeldClaims& claims, const std::vector<Service>& services) const;
  bool was_released(const HeldClaims& claims) const;
  void apply(HeldClaims& claims) const;

  ClaimRequest request;
  std::vector<ServicePort> live;
  std::vector<ServicePort> revived;    // Its own server's claims, which have lapsed.
  std::vector<ServicePort> displaced;  // Other servers' claims, which have lapsed.
  std::vector<ServicePort> unwritten;  // etcd may lack them.
  EtcdRevision written = EtcdRevision::kNone;

 private:
  void note_new_targets(ServicePort port, const HeldClaim& own);

  uint64_t server_ = name_server(request);
  absl::flat_hash_map<Endpoint, bool> new_targets_;  // With whether it would share each.
};

}  // namespace ff
