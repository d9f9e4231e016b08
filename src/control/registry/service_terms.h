// A service's settings in one spelling, so that nodes can compare theirs with the fabric's.
#pragma once

#include <map>
#include <string>

#include "membership/service.h"

namespace ff {

// By the setting's key in a node's file. One that has its default is left out.
using ServiceTerms = std::map<std::string, std::string>;

ServiceTerms terms_of(const Service& service);
// Such as `ports: 7000 here, but 7001 in etcd`. Empty if there is none.
std::string difference(const ServiceTerms& own, const ServiceTerms& recorded);
// A service with just the addresses, protocols and ports that the terms have.
Service reach_in(const ServiceTerms& terms);
// None if any of the `services` has no terms, as in an earlier release's record.
std::vector<IpAddress> addresses_in(const std::vector<ServiceTerms>& recorded, size_t services);
// Nothing if the service may have UDP flows that never time out, and 0 if it has no UDP.
std::optional<Duration> udp_timeout_in(const ServiceTerms& terms);

}  // namespace ff
