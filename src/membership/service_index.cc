#include "membership/service_index.h"

#include <algorithm>
#include <bit>

namespace ff {

ServiceIndex::ServiceIndex(const std::vector<Service>& services) : services_(&services) {
  constexpr size_t kMostSearched = 8;
  size_t listed = 0;
  for (const Service& service : services) listed += std::max<size_t>(service.addresses.size(), 1);
  for (size_t id = 0; listed > kMostSearched && id < services.size(); ++id) {
    for (const IpAddress& address : services[id].addresses) by_address_[address] |= uint64_t{1} << id;
  }
}

std::optional<ServiceId> ServiceIndex::find_by_address(const Flow& flow) const {
  const auto found = by_address_.find(flow.service.address);
  for (uint64_t left = found != by_address_.end() ? found->second : 0; left != 0; left &= left - 1) {
    const auto id = static_cast<ServiceId>(std::countr_zero(left));
    const Service& service = (*services_)[id];
    if (std::ranges::count(service.protocols, flow.protocol) > 0 && has_port(service, flow.service.port))
      return id;
  }
  return std::nullopt;
}

}  // namespace ff
