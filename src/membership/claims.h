// The ports that game servers have claimed, each with its host. Copies share what neither has changed.
#pragma once

#include <array>
#include <compare>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "membership/ids.h"

namespace ff {

// On all of the service's addresses and protocols.
struct ServicePort {
  ServiceId service = 0;
  uint16_t port = 0;

  auto operator<=>(const ServicePort&) const = default;
};

// A forwarder has read these revisions, and none was a claim of this host's. So if the host has been told of
// a claim at one of them, the etcd that told it is not the fabric's.
struct NoClaims {
  EtcdRevision after = EtcdRevision::kNone;
  EtcdRevision up_to = EtcdRevision::kNone;

  bool covers(EtcdRevision written) const { return after < written && written <= up_to; }
  bool operator==(const NoClaims&) const = default;
};

// How far the sites' forwarders have read the claims.
struct ClaimsRead {
  EtcdRevision by_quorum = EtcdRevision::kNone;  // No round can then be won against a claim.
  EtcdRevision by_all = EtcdRevision::kNone;     // By a quorum, and by every site that is heard.
  NoClaims none{};

  bool operator==(const ClaimsRead&) const = default;
};

using LastClaims = std::map<NodeId, EtcdRevision>;  // When each host last wrote one.

class Claims {
 public:
  // kNone if nobody has claimed it.
  NodeId owner(ServicePort port) const;
  void set(ServicePort port, NodeId host);
  std::vector<ServicePort> ports_of(NodeId host) const;
  void each(const std::function<void(ServicePort, NodeId)>& visit) const;

  // They are complete up to here. kNone in a fabric that has never had a claim.
  EtcdRevision read_to() const { return read_to_; }
  void reach(EtcdRevision revision) { read_to_ = revision; }

 private:
  static constexpr size_t kBlockPorts = 1024;
  using Block = std::array<NodeId, kBlockPorts>;

  std::vector<std::shared_ptr<const Block>> blocks_;  // Null where there never was a claim.
  EtcdRevision read_to_ = EtcdRevision::kNone;
};

}  // namespace ff
