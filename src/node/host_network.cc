#include "node/host_network.h"

#include <algorithm>
#include <thread>

#include "control/config/toml_reader.h"
#include "io/netlink.h"
#include "packet/time.h"

namespace ff {
namespace {

constexpr uint32_t kBlackholeMetric = 4096;
constexpr uint32_t kFirstReplyTable = 7000;  // One for each service.

// Rule priorities, after the kernel's `local` and before its `main`.
constexpr uint32_t kFromAnycast = 7000;
constexpr uint32_t kExemptions = 7001;
constexpr uint32_t kFromServicePort = 7002;
constexpr uint32_t kEnd = 7003;

void require_forwarding(bool v4, const std::string& who) {
  const std::string setting = v4 ? "net/ipv4/ip_forward" : "net/ipv6/conf/all/forwarding";
  if (read_small_file("/proc/sys/" + setting).starts_with("0")) {
    throw std::runtime_error(who + " needs `sysctl -w " + setting + "=1`");
  }
}

// The kernel takes a moment to finish adding an IPv6 address, and until then refuses it as a source.
void add_route_when_source_is_ready(Netlink& netlink, const KernelRoute& route) {
  constexpr int kTries = 1000;
  for (int tries = 1;; ++tries) {
    try {
      netlink.add_route(route);
      return;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::invalid_argument || tries == kTries) throw;
      std::this_thread::sleep_for(2ms);
    }
  }
}

// A UDP server on the wildcard address lets the route choose its replies' source, which would be the host's
// own address. So what leaves a service's port with no source yet takes the route whose source is anycast.
void catch_unbound_udp(Netlink& netlink, const Service& service, bool v4, uint32_t table) {
  netlink.add_rule({.priority = kEnd, .from = Prefix::everything(v4)});
  // A service may claim the ports from which the host asks for names and the time.
  netlink.add_rule({.priority = kExemptions,
                    .from = Prefix::everything(v4),
                    .udp_only = true,
                    .destination_ports = PortRange{1, 1023},
                    .skip_to = kEnd});
  if (!v4) {
    // An IPv6 rule cannot match "no source", but between them these two match every source.
    netlink.add_rule({.priority = kExemptions, .from = {IpAddress{}, 1}, .skip_to = kEnd});
    netlink.add_rule({.priority = kExemptions, .from = {IpAddress{{0x80}}, 1}, .skip_to = kEnd});
  }
  for (const PortRange& ports : service.ports) {
    const bool every_port = ports.first <= 1 && ports.last == UINT16_MAX;
    netlink.add_rule({.priority = kFromServicePort,
                      .from = v4 ? Prefix::host(IpAddress::v4(0)) : Prefix::everything(false),
                      .udp_only = true,
                      .source_ports = every_port ? std::nullopt : std::optional(ports),
                      .table = table});
  }
}

void route_replies_of(Netlink& netlink, unsigned device, const Service& service, bool v4, uint32_t table) {
  std::vector<IpAddress> addresses = service.addresses;
  std::erase_if(addresses, [&](const IpAddress& address) { return address.is_v4() != v4; });
  if (addresses.empty()) return;

  for (const IpAddress& address : addresses) netlink.add_address(device, address);
  add_route_when_source_is_ready(
      netlink, {.to = Prefix::everything(v4), .device = device, .table = table, .source = addresses.front()});
  for (const IpAddress& address : addresses) {
    netlink.add_rule({.priority = kFromAnycast, .from = Prefix::host(address), .table = table});
  }
  if (std::ranges::count(service.protocols, Protocol::kUdp) > 0)
    catch_unbound_udp(netlink, service, v4, table);
}

}  // namespace

void route_players_to(const TunDevice& tun, const std::vector<Service>& services) {
  Netlink netlink;
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses) {
      require_forwarding(address.is_v4(), "a forwarder with a TUN device");
      netlink.add_route({.to = Prefix::host(address), .device = tun.index()});
    }
  }
  drop_unclaimed_players(services);
}

// Until the router notices a forwarder's death, players' packets must neither loop nor draw an ICMP error,
// which would abort a connect().
void drop_unclaimed_players(const std::vector<Service>& services) {
  Netlink netlink;
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses) {
      netlink.add_route({.to = Prefix::host(address), .metric = kBlackholeMetric});
    }
  }
}

void route_replies_to(const TunDevice& tun, const std::vector<Service>& services) {
  Netlink netlink;
  uint32_t table = kFirstReplyTable;
  for (const Service& service : services) {
    for (const bool v4 : {true, false}) route_replies_of(netlink, tun.index(), service, v4, table);
    ++table;
  }
}

void forward_replies_from(const TunDevice& tun, const std::vector<Service>& services) {
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses) require_forwarding(address.is_v4(), "forward_replies");
  }
  Netlink().accept_local_sources(tun.index());
}

void remove_reply_routing(const std::string& interface) {
  Netlink netlink;
  netlink.remove_rules();
  netlink.remove_device(interface);  // Its addresses and routes go with it.
}

}  // namespace ff
