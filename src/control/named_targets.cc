#include "control/named_targets.h"

#include <algorithm>

#include "control/config/config.h"

namespace ff {

std::string add_target(Targets& targets, std::string_view text, const Service& service) {
  const std::optional<Endpoint> target = Endpoint::parse(text);
  if (!target || target->port == 0) return R"(expected an address and a port, like "172.17.0.2:7000")";
  const auto is_of_family = [&](const IpAddress& other) { return other.is_v4() == target->address.is_v4(); };
  if (std::ranges::none_of(service.addresses, is_of_family))
    return "the service has no address of that family";
  if (std::ranges::any_of(targets, is_of_family, &Endpoint::address))
    return "one for each address family at most";
  if (is_wildcard(target->address) || is_loopback(target->address))
    return "a player's packet cannot go to a wildcard or loopback address";
  targets.push_back(*target);
  return "";
}

}  // namespace ff
