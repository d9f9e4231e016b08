#include "lab/kernel/machines.h"

#include <fmt/format.h>

#include <csignal>

#include "lab/traffic/traffic.h"

namespace ff::lab {
namespace {

constexpr std::string_view kForward = R"(
  sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
  sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0)";

// Without `nodad`, an IPv6 address waits for a worker of the kernel's. A BGP session that comes up before
// that never has an IPv6 next hop. So the link-local addresses, which Linux would make alike, are added too.
constexpr std::string_view kRouter = R"(
  sysctl -q net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1
  ip link add sites address 02:00:00:00:00:01 type bridge mcast_snooping 0
  ip address add fe80::ff:fe00:1/64 dev sites nodad
  ip link set sites up
  ip address add 198.18.0.1/16 dev sites
  ip address add fd00::1/64 dev sites nodad
  ip route add blackhole {vip} metric 4096
  ip route add blackhole {vip6} metric 4096)";

// A client may bind any address of 203.0.113.0/24.
constexpr std::string_view kClient = R"(
  ip address add 203.0.113.2/24 dev lo
  ip address add 2001:db8:1::2/128 dev lo nodad
  ip link add nat up type veth peer name outer netns {nat_router}
  ip address add 192.0.2.1/24 dev nat
  ip address add 2001:db8:2::1/64 dev nat nodad)";

// Like a home router, it lets in only packets of tracked connections, and neighbour discovery.
constexpr std::string_view kNatRouter = R"(
  ip link set outer up
  ip address add 192.0.2.2/24 dev outer
  ip address add 2001:db8:2::2/64 dev outer nodad
  ip route add default via 192.0.2.1
  ip route add default via 2001:db8:2::1
  ip link add inner up type veth peer name eth0 netns {nat_client}
  ip address add 198.19.0.1/24 dev inner
  ip address add fd01::1/64 dev inner nodad
  nft 'table inet nat {{ chain out {{ type nat hook postrouting priority srcnat; oif outer masquerade random; }}; }}'
  nft 'table inet firewall {{
    chain from_outside {{ ct state established,related accept; icmpv6 type {{ 135, 136 }} accept; drop; }}
    chain to_router {{ type filter hook input priority filter; iif outer jump from_outside; }}
    chain through {{ type filter hook forward priority filter; ct state invalid drop; iif outer jump from_outside; }}
  }}')";

constexpr std::string_view kNatClient = R"(
  ip link set eth0 up
  ip address add 198.19.0.2/24 dev eth0
  ip address add fd01::2/64 dev eth0 nodad
  ip route add default via 198.19.0.1
  ip route add default via fd01::1)";

// The hardware address outlives a reboot, so the neighbours' caches stay right.
constexpr std::string_view kCable = R"(
  ip link add {label} master sites up type veth peer name eth0 address 02:00:00:00:{high:02x}:{low:02x} netns {path})";

constexpr std::string_view kNode = R"(
  sysctl -q net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2
  ip address add fe80::ff:fe00:{high:x}{low:02x}/64 dev eth0 nodad
  ip link set eth0 up
  ip address add {address}/16 dev eth0
  ip address add fd00::{high:x}{low:02x}/64 dev eth0 nodad
  ip route add default via 198.18.0.1
  ip route add default via fd00::1)";

}  // namespace

IpAddress machine_address(size_t node) {
  return IpAddress::v4(kRouterAddress.low32() + 256 + static_cast<uint32_t>(node));
}

Machines::Machines() {
  using fmt::arg;
  const std::string forward(kForward);
  run_script(forward + fmt::format(kRouter, arg("vip", kServiceV4), arg("vip6", kServiceV6)));
  client_.run(forward + fmt::format(kClient, arg("nat_router", nat_router_.path())));
  nat_router_.run(forward + fmt::format(kNatRouter, arg("nat_client", nat_client_.path())));
  nat_client_.run(std::string(kNatClient));
}

Machines::~Machines() { signal_namespace(path_of("router"), SIGKILL); }

void Machines::route_to_internet() const {
  run_script(fmt::format("ip route add default dev {0}; ip -6 route add default dev {0}", kInternetDevice));
  client_.run(fmt::format(
      "ip route add default dev {0} src 203.0.113.2; ip -6 route add default dev {0} src 2001:db8:1::2",
      kInternetDevice));
}

const NetNamespace& Machines::of(const NodePlace& node) { return nodes_[node.label()].space; }

bool Machines::is_on(const NodePlace& node) const {
  const auto machine = nodes_.find(node.label());
  return machine != nodes_.end() && machine->second.is_on;
}

void Machines::switch_on(const NodePlace& node) {
  using fmt::arg;
  Machine& machine = nodes_[node.label()];
  if (std::exchange(machine.is_used, true)) {
    run_script("ip link delete " + node.label());
    machine.space.renew();
  }
  const IpAddress& address = node.address.address;
  const auto high = arg("high", address.bytes[14]);
  const auto low = arg("low", address.bytes[15]);
  run_script(fmt::format(fmt::runtime(kCable), arg("label", node.label()), high, low,
                         arg("path", machine.space.path())));
  machine.space.run(std::string(node.role == Role::kForwarder ? kForward : "") +
                    fmt::format(fmt::runtime(kNode), arg("address", address.to_string()), high, low));
  machine.is_on = true;
}

void Machines::switch_off(const NodePlace& node) {
  if (!is_on(node)) return;
  Machine& machine = nodes_[node.label()];
  machine.is_on = false;
  run_script(fmt::format("ip link set {} nomaster", node.label()));
  machine.space.signal_programs(SIGKILL);
}

std::string Machines::path_of(const std::string& name) const {
  if (name == "client") return client_.path();
  if (name == "nat-router") return nat_router_.path();
  if (name == "nat-client") return nat_client_.path();
  return name == "router" ? fmt::format("/proc/{}/ns/net", getpid()) : "";
}

}  // namespace ff::lab
