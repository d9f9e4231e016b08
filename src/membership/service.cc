// Matches flows to services. The first service that matches wins.
#include "membership/service.h"

#include <algorithm>

namespace ff {
namespace {

template <typename T>
bool contains(const std::vector<T>& list, const T& wanted) {
  return std::ranges::find(list, wanted) != list.end();
}

bool serves(const Service& service, const Flow& flow) {
  const uint16_t port = flow.service.port;
  return contains(service.addresses, flow.service.address) && contains(service.protocols, flow.protocol) &&
         std::ranges::any_of(service.ports,
                             [&](PortRange range) { return range.first <= port && port <= range.last; });
}

}  // namespace

std::optional<ServiceId> find_service(const std::vector<Service>& services, const Flow& flow) {
  for (size_t id = 0; id < services.size(); ++id) {
    if (serves(services[id], flow)) return static_cast<ServiceId>(id);
  }
  return std::nullopt;
}

bool is_service_address(const std::vector<Service>& services, const IpAddress& address) {
  return std::ranges::any_of(services,
                             [&](const Service& service) { return contains(service.addresses, address); });
}

std::vector<IpAddress> addresses_of(const std::vector<Service>& services) {
  std::vector<IpAddress> addresses;
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses) {
      if (!contains(addresses, address)) addresses.push_back(address);
    }
  }
  return addresses;
}

bool serves_v6(const std::vector<Service>& services) {
  return !std::ranges::all_of(services, [](const Service& service) {
    return std::ranges::all_of(service.addresses, &IpAddress::is_v4);
  });
}

}  // namespace ff
