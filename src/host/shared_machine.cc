#include "host/shared_machine.h"

#include <fmt/format.h>

#include "control/config/toml_reader.h"
#include "io/devices.h"
#include "io/netlink.h"

namespace ff {

// A forwarder routes each address by itself to a TUN device that has no address, and that ends with it.
void require_no_forwarder(const std::vector<Service>& services) {
  Netlink netlink;
  std::map<unsigned, Device> devices = list_devices();
  for (const IpAddress& address : addresses_of(services)) {
    const std::optional<FoundRoute> route = netlink.find_route(address);
    if (!route || route->to.bits != Prefix::host(address).bits) continue;
    const Device& device = devices[route->taken.device];
    if (device.has_arp || device.is_loopback || !device.addresses.empty()) continue;
    throw InputError(fmt::format(
        "a forwarder runs on this machine, and an agent would take {} from its device {}; give the agent a "
        "machine or a network namespace of its own",
        address.to_string(), device.name));
  }
}

}  // namespace ff
