#include "host/host_network.h"

#include <algorithm>
#include <set>

#include "control/config/config.h"
#include "control/config/toml_reader.h"
#include "io/devices.h"
#include "membership/service_index.h"

namespace ff {
namespace {

constexpr uint32_t kBlackholeMetric = 4096;

std::string forwarding_setting(bool v4) {
  return v4 ? "net/ipv4/ip_forward" : "net/ipv6/conf/all/forwarding";
}

void require_forwarding(const std::vector<IpAddress>& addresses) {
  for (const bool v4 : {true, false}) {
    if (std::ranges::count(addresses, v4, &IpAddress::is_v4) == 0 || forwards(v4)) continue;
    throw std::runtime_error("a forwarder with a TUN device needs `sysctl -w " + forwarding_setting(v4) +
                             "=1`");
  }
}

}  // namespace

std::string missing_default_fault(Netlink& netlink, bool v4, bool had_default,
                                  const std::set<unsigned>& exits) {
  if (!had_default && (!exits.empty() || !find_usual_route(netlink, !v4))) return "";
  return std::string("there is no default route for ") + (v4 ? "IPv4" : "IPv6");
}

std::string carrier_fault(const FoundRoute& route) {
  if (route.dark.empty()) return "";
  return "the default route's device " + list_devices()[route.dark.front().device].name + " has no carrier";
}

std::optional<NetworkFault> WayBack::check(unsigned tun) {
  std::optional<NetworkFault> fault;
  for (const bool v4 : {false, true}) {
    const auto anycast = std::ranges::find(anycast_, v4, &IpAddress::is_v4);
    if (anycast == anycast_.end()) continue;
    // A rule may give the anycast address routes of its own.
    std::optional<UsualRoute> route = find_usual_route(netlink_, v4, *anycast, tun);
    if (!route) route = find_usual_route(netlink_, v4);
    EverSeen& had_default = had_default_.at(v4 ? 1 : 0);
    had_default.note(route && route->reaches_nearly_all);
    Exits& exits = exits_.at(v4 ? 1 : 0);
    if (!route) exits.read_on();
    const std::string reason =
        route ? carrier_fault(*route)
              : missing_default_fault(netlink_, v4, bool{had_default}, exits.devices(Exits::kToANetwork));
    if (!reason.empty()) fault = NetworkFault{reason, false};
  }
  return fault;
}

bool forwards(bool v4) { return !read_small_file("/proc/sys/" + forwarding_setting(v4)).starts_with("0"); }

bool RoutesToTun::route(const IpAddress& address, unsigned device) {
  const auto is_routed = [&] {
    const std::optional<FoundRoute> route = netlink_.find_route(address);
    return route && route->devices() == std::set{device};
  };
  if (is_routed()) return false;
  netlink_.add_route({.to = Prefix::host(address), .device = device});
  if (is_routed()) return true;
  if (is_on_this_machine(address)) {
    throw std::runtime_error("the address " + address.to_string() +
                             " is this machine's own, as an agent makes it; a forwarder and an agent cannot "
                             "share a machine");
  }
  throw std::runtime_error("another route, rule or address keeps " + address.to_string() +
                           " from the forwarder's TUN device");
}

void RoutesToTun::unroute(const std::vector<IpAddress>& addresses, const std::vector<Service>& but,
                          unsigned device) {
  const ServiceIndex kept(but);
  for (const IpAddress& address : addresses) {
    if (!kept.has(address)) netlink_.remove_route({.to = Prefix::host(address), .device = device});
  }
}

void RoutesToTun::restore() {
  const unsigned device = tun_.restore();
  const auto mend = [&](const IpAddress& address) {
    const bool was_missing = route(address, device);
    // Until the router notices a forwarder's death, players' packets must neither loop nor draw an ICMP
    // error, which would abort a connect().
    return netlink_.add_route_if_absent({.to = Prefix::host(address), .metric = kBlackholeMetric}) ||
           was_missing;
  };
  require_forwarding(in_force_);
  std::exchange(is_whole_, false) ? checks_.run(in_force_, mend)
                                  : void(std::ranges::for_each(in_force_, mend));
  is_whole_ = true;
}

std::string RoutesToTun::set_services(const MachineServices& services) {
  const unsigned device = tun_.restore();
  const std::vector<Service> both = services.both();
  const std::vector<IpAddress> before = std::exchange(in_force_, addresses_of(services.in_force));
  is_whole_ &= before == in_force_;
  unroute(before, both, device);
  unroute(std::exchange(proposed_, addresses_of(services.proposed)), both, device);
  try {
    require_forwarding(proposed_);
    for (const IpAddress& address : proposed_) route(address, device);
    return "";
  } catch (const std::runtime_error& error) {
    unroute(std::exchange(proposed_, {}), services.in_force, device);
    return error.what();
  }
}

std::vector<Flow> sample_flows(const Service& service, const IpAddress& address) {
  std::vector<Flow> flows;
  for (const Protocol protocol : service.protocols) {
    for (const uint16_t port : std::set{service.ports.front().first, service.ports.back().last})
      flows.push_back({.service = {address, port}, .protocol = protocol});
  }
  return flows;
}

std::vector<Flow> sample_flows(const std::vector<Service>& services, bool v4) {
  std::vector<Flow> flows;
  for (const Service& service : services) {
    const auto address = std::ranges::find(service.addresses, v4, &IpAddress::is_v4);
    if (address != service.addresses.end())
      std::ranges::copy(sample_flows(service, *address), std::back_inserter(flows));
  }
  return flows;
}

}  // namespace ff
