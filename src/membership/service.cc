// Matches flows to services. The first service that matches wins.
#include "membership/service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace ff {
namespace {

template <typename T>
bool contains(const std::vector<T>& list, const T& wanted) {
  return std::ranges::find(list, wanted) != list.end();
}

bool serves(const Service& service, const Flow& flow) {
  return contains(service.addresses, flow.service.address) && contains(service.protocols, flow.protocol) &&
         has_port(service, flow.service.port);
}

}  // namespace

bool has_port(const Service& service, uint16_t port) {
  return std::ranges::any_of(service.ports,
                             [&](PortRange range) { return range.first <= port && port <= range.last; });
}

bool overlap(const Service& a, const Service& b) {
  const auto meet = [](const auto& left, const auto& right, auto same) {
    return std::ranges::find_first_of(left, right, same) != left.end();
  };
  return meet(a.protocols, b.protocols, std::equal_to()) && meet(a.addresses, b.addresses, std::equal_to()) &&
         meet(a.ports, b.ports,
              [](PortRange x, PortRange y) { return x.first <= y.last && y.first <= x.last; });
}

std::optional<ServiceId> find_named(const std::vector<Service>& services, const std::string& name) {
  std::optional<ServiceId> removed;
  for (size_t id = 0; id < services.size(); ++id) {
    if (services[id].name != name && !contains(services[id].former_names, name)) continue;
    if (!services[id].addresses.empty()) return static_cast<ServiceId>(id);
    if (!removed) removed = static_cast<ServiceId>(id);
  }
  return removed;
}

std::vector<std::string> token_names_of(const Service& service) {
  if (!service.token_names.empty()) return service.token_names;
  std::vector<std::string> names = service.former_names;
  names.push_back(service.name);
  return names;
}

std::optional<ServiceId> find_service(const std::vector<Service>& services, const Flow& flow) {
  for (size_t id = 0; id < services.size(); ++id) {
    if (serves(services[id], flow)) return static_cast<ServiceId>(id);
  }
  return std::nullopt;
}

std::optional<Duration> udp_timeout_of(const std::vector<Service>& services, const Flow& flow) {
  const std::optional<ServiceId> service = find_service(services, flow);
  return service ? services[*service].udp_timeout : std::nullopt;
}

bool has_untimed_flows(const std::vector<Service>& services) {
  return std::ranges::any_of(services, [](const Service& service) {
    return !service.udp_timeout && std::ranges::count(service.protocols, Protocol::kUdp) > 0;
  });
}

bool is_service_address(const std::vector<Service>& services, const IpAddress& address) {
  return std::ranges::any_of(services,
                             [&](const Service& service) { return contains(service.addresses, address); });
}

std::vector<IpAddress> addresses_of(const std::vector<Service>& services) {
  std::vector<IpAddress> addresses;
  absl::flat_hash_set<IpAddress> seen;
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses) {
      if (seen.insert(address).second) addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace ff
