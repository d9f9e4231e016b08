#include "membership/service_change.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "membership/service_harms.h"

namespace ff {
namespace {

bool has_ports(const Service& service, PortRange wanted) {
  for (int port = wanted.first; port <= wanted.last;) {
    const auto range = std::ranges::find_if(
        service.ports, [&](PortRange one) { return one.first <= port && port <= one.last; });
    if (range == service.ports.end()) return false;
    port = range->last + 1;
  }
  return true;
}

// The addresses, protocols and ranges of `service` that `other` lacks.
Service without(Service service, const Service& other) {
  const absl::flat_hash_set<IpAddress> addresses(other.addresses.begin(), other.addresses.end());
  std::erase_if(service.addresses, [&](const IpAddress& one) { return addresses.contains(one); });
  std::erase_if(service.protocols,
                [&](Protocol one) { return std::ranges::count(other.protocols, one) > 0; });
  std::erase_if(service.ports, [&](PortRange one) { return has_ports(other, one); });
  return service;
}

}  // namespace

bool closes_claims_on(const std::vector<Service>& services, const ServiceChange& change, ServicePort port) {
  return change.step == ProposalStep::kClosing && !change.proposed.empty() &&
         ServiceHarms(services, change.proposed).to_claim(port);
}

bool covers(const Service& next, const Service& service) {
  const Service lost = without(service, next);
  return lost.addresses.empty() && lost.protocols.empty() && lost.ports.empty();
}

std::vector<Service> widened(std::vector<Service> services, const std::vector<Service>& proposed) {
  services.resize(std::max(services.size(), proposed.size()));
  for (size_t id = 0; id < proposed.size(); ++id) {
    const Service added = without(proposed[id], services[id]);
    std::ranges::copy(added.addresses, std::back_inserter(services[id].addresses));
    std::ranges::copy(added.protocols, std::back_inserter(services[id].protocols));
    std::ranges::copy(added.ports, std::back_inserter(services[id].ports));
  }
  return services;
}

}  // namespace ff
