// A host must know by which route it answers most players, but Linux only looks up single addresses. Any one
// address may have a route of its own: a blackhole from a block list, a peering, or none in a table from BGP.
// So the kernel is asked about addresses all over the Internet, and the majority decides.
#pragma once

#include "io/netlink.h"

namespace ff {

struct UsualRoute : FoundRoute {
  // A default route takes what no other does. Without one, any player may have no route.
  bool has_default = false;
  // One prefix more or less cannot take such a host to having no usual route.
  bool reaches_nearly_all = false;
  std::vector<NextHop> hops_in_use{};  // Those that Linux has chosen for some address.
};

// Nothing if most of the Internet has no route, and no default route is in sight. The last two arguments are
// those of Netlink::find_route().
std::optional<UsualRoute> find_usual_route(Netlink& netlink, bool v4,
                                           const std::optional<IpAddress>& from = {},
                                           unsigned forwarded_from = 0);

}  // namespace ff
