// The ports that game servers have claimed, each with its host. Copies share what neither has changed.
#pragma once

#include <array>
#include <compare>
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

class Claims {
 public:
  // kNone if nobody has claimed it.
  NodeId owner(ServicePort port) const;
  void set(ServicePort port, NodeId host);
  std::vector<ServicePort> ports_of(NodeId host) const;

 private:
  static constexpr size_t kBlockPorts = 1024;
  using Block = std::array<NodeId, kBlockPorts>;

  std::vector<std::shared_ptr<const Block>> blocks_;  // Null where there never was a claim.
};

}  // namespace ff
