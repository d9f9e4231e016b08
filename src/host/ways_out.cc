#include "host/ways_out.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>

#include "control/config/toml_reader.h"
#include "host/host_network.h"

namespace ff {
namespace {

constexpr uint32_t kScratchTable = 7101;

bpf::Uplink uplink_at(unsigned index, const IpAddress& anycast, const std::map<unsigned, Device>& devices) {
  const auto found = devices.find(index);
  if (found == devices.end()) return {};
  const Device& device = found->second;
  const auto source = std::ranges::find(device.addresses, anycast.is_v4(), &IpAddress::is_v4);
  return {index, source != device.addresses.end() ? *source : anycast, device.hardware_address};
}

NextHop choose_hop(const RouteEntry& route, const std::vector<NextHop>& silent) {
  for (const NextHop& hop : route.hops) {
    if (PlayerRoutes::is_sound(hop, route, silent)) return hop;
  }
  return route.hops.front();
}

bpf::Uplink::Gateway gateway_of(const NextHop& hop) {
  if (!hop.gateway) return {};
  const bool v4 = hop.gateway->is_v4();
  bpf::Uplink::Gateway gateway{.family = static_cast<uint32_t>(v4 ? AF_INET : AF_INET6)};
  std::ranges::copy(Bytes(hop.gateway->bytes).last(v4 ? 4 : 16), gateway.address.begin());
  return gateway;
}

// 0 if the name is empty.
unsigned find_named_uplink(const std::string& name, const std::map<unsigned, Device>& devices) {
  if (name.empty()) return 0;
  for (const auto& [index, device] : devices) {
    if (device.name == name && device.is_up) return index;
  }
  throw std::runtime_error("`servers.uplink` is " + name + ", but no such device is up");
}

// Without this setting Linux goes on sending to a failed gateway among several, and nothing shows which
// players' replies those are. Returns a fault, or nothing.
std::string have_failed_gateways_avoided() {
  constexpr const char* kSetting = "/proc/sys/net/ipv4/fib_multipath_use_neigh";
  if (!read_small_file(kSetting).starts_with("0")) return "";
  if (!(std::ofstream(kSetting) << "1" << std::flush))
    return "a route with several gateways needs `sysctl -w net.ipv4.fib_multipath_use_neigh=1`";
  spdlog::info("the default route has several gateways, so net.ipv4.fib_multipath_use_neigh is now 1");
  return "";
}

}  // namespace

std::pair<WayOut, WayOut> WaysOut::look(unsigned tun, const std::map<unsigned, Device>& devices) {
  WayOut v4 = look_at(v4_, tun, devices);
  WayOut v6 = look_at(v6_, tun, devices);
  // Beside any other way out, a route for a single address most likely leads to a container.
  if (v4.exits.empty() && v6.exits.empty()) {
    v4.exits = v4_.exits.devices(Exits::kToAnAddress);
    v6.exits = v6_.exits.devices(Exits::kToAnAddress);
  }
  return {std::move(v4), std::move(v6)};
}

WayOut WaysOut::look_at(Family& family, unsigned tun, const std::map<unsigned, Device>& devices) {
  const auto anycast = std::ranges::find(anycast_, family.v4, &IpAddress::is_v4);
  if (anycast == anycast_.end()) return {};
  unsigned named = 0;
  try {
    const std::vector<IpAddress>& listed = devices.at(tun).addresses;
    const absl::flat_hash_set<IpAddress> present(listed.begin(), listed.end());
    for (const IpAddress& address : anycast_) {
      if (address.is_v4() == family.v4 && !present.contains(address)) netlink_.add_address(tun, address);
    }
    named = find_named_uplink(uplink_, devices);
  } catch (const std::runtime_error& error) {
    routes_.set(family.v4, Routing::kNone);
    return {.fault = error.what()};
  }
  WayOut way = follow_routes(family, *anycast, named, devices);
  if (named != 0 && named != way.uplink.device) way.uplink = uplink_at(named, *anycast, devices);
  return way;
}

WayOut WaysOut::follow_routes(Family& family, const IpAddress& anycast, unsigned named,
                              const std::map<unsigned, Device>& devices) {
  const bool v4 = family.v4;
  WayOut way;
  const std::optional<UsualRoute> own = find_usual_route(netlink_, v4);
  const std::optional<UsualRoute> replies = find_usual_route(netlink_, v4, anycast);
  if (own) way.usual_exits = own->devices();
  if (replies) way.usual_exits.merge(replies->devices());
  family.exits.read_on();
  const std::vector<Prefix>& holes = family.exits.holes();
  if (!holes.empty()) routes_.set_routes_by_marks(netlink_.routed_marks() != 0);
  routes_.set_holes(v4, holes);
  // A host that does not forward has no routed containers.
  way.exits = family.exits.devices(replies || forwards(v4) ? Exits::kToANetwork : Exits::kToAPublicAddress);
  way.exits.insert(way.usual_exits.begin(), way.usual_exits.end());
  if (family.exits.devices(Exits::kToAnAddress).contains(named)) way.exits.insert(named);

  if (replies) {
    family.had_default |= replies->reaches_nearly_all;
    way.fault = check_hops(family, *replies, anycast);
    way.detour = family.detour.hop();
    const NextHop hop = choose_hop(*replies, family.silent);
    way.uplink =
        family.last = {hop.device, own ? own->source : anycast, devices.at(hop.device).hardware_address};
    if (!family.silent.empty() && replies->hops.size() > 1) way.uplink.gateway = gateway_of(hop);
    return way;
  }
  family.gateways.lose_sight();
  family.detour.lift(netlink_, anycast_);
  way.fault = missing_default_fault(netlink_, v4, family.had_default, way.exits);
  way.uplink = devices.contains(family.last.device)
                   ? family.last
                   : uplink_at(guess_uplink(way.exits, devices), anycast, devices);
  routes_.set(v4, way.uplink.device != 0 || named != 0 ? Routing::kByPlayer : Routing::kNone);
  return way;
}

// A failed gateway is no fault while Linux goes round it. Returns a fault, or nothing.
std::string WaysOut::check_hops(Family& family, const UsualRoute& route, const IpAddress& anycast) {
  const std::vector<NextHop> silent =
      family.gateways.find_silent(netlink_, route, routes_.replies_seem_lost());
  const bool is_sound = route.has_default && PlayerRoutes::has_sound_hop(route, silent);
  routes_.set(family.v4, is_sound ? Routing::kDefault : Routing::kByPlayer, silent);
  const auto in_use = std::ranges::find_first_of(silent, route.hops_in_use);
  // Once laid it stays, since Linux may avoid a gateway only until it asks that one again.
  const std::optional<NextHop> before = family.detour.hop();
  const bool goes_round = is_sound && (!family.v4 || route.object != 0) &&
                          (in_use != silent.end() || (before && !silent.empty())) &&
                          family.detour.lay(netlink_, route, choose_hop(route, silent), anycast_);
  if (!goes_round) family.detour.lift(netlink_, anycast_);
  const bool is_news = std::exchange(family.silent, silent) != silent || family.detour.hop() != before;
  if (is_news && route.hops.size() > 1) {
    // A connected socket keeps its next hop until some route changes.
    const KernelRoute any{.to = Prefix::host(anycast), .table = kScratchTable};
    netlink_.add_route(any);
    netlink_.remove_route(any);
  }
  if (!route.dark.empty()) return carrier_fault(route);
  // The addresses were looked up before the gateway was, and the caller tries again after a fault.
  if (in_use != silent.end() && !goes_round)
    return "the gateway " + in_use->gateway.value().to_string() + " does not answer";
  // A group of next-hop objects avoids them with no setting.
  return family.v4 && route.hops.size() > 1 && route.object == 0 ? have_failed_gateways_avoided() : "";
}

// The device with the fabric's address, or else any way out.
unsigned WaysOut::guess_uplink(const std::set<unsigned>& exits,
                               const std::map<unsigned, Device>& devices) const {
  for (const auto& [index, device] : devices) {
    if (!device.is_loopback && std::ranges::count(device.addresses, own_) > 0) return index;
  }
  return exits.empty() ? 0 : *exits.begin();
}

}  // namespace ff
