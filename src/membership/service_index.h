// A fabric may have thousands of anycast addresses, and each new connection asks several times which service
// it is for. A search through the lists would then cost more than the rest of the opening.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "membership/service.h"

namespace ff {

class ServiceIndex {
 public:
  // The list must outlive it, and stay as it is.
  explicit ServiceIndex(const std::vector<Service>& services);

  std::optional<ServiceId> find(const Flow& flow) const {
    return by_address_.empty() ? find_service(*services_, flow) : find_by_address(flow);
  }
  bool has(const IpAddress& address) const {
    return by_address_.empty() ? is_service_address(*services_, address) : by_address_.contains(address);
  }

 private:
  std::optional<ServiceId> find_by_address(const Flow& flow) const;

  const std::vector<Service>* services_;
  // A bit for each service. It is empty if the addresses are so few that a search is quicker.
  absl::flat_hash_map<IpAddress, uint64_t> by_address_;
};

}  // namespace ff
