// Devices, addresses, routes and policy rules of the network namespace in which the object was made.
#pragma once

#include <linux/netlink.h>

#include <memory>
#include <optional>
#include <string>

#include "membership/service.h"

struct mnl_socket;

namespace ff {

struct Prefix {
  IpAddress address;
  uint8_t bits = 0;  // Of the address in its own family: at most 32 for IPv4.

  static Prefix host(const IpAddress& address) { return {address, uint8_t(address.is_v4() ? 32 : 128)}; }
  static Prefix everything(bool v4) { return {v4 ? IpAddress::v4(0) : IpAddress{}, 0}; }
};

constexpr uint32_t kMainTable = 254;

struct KernelRoute {
  Prefix to;
  unsigned device = 0;  // Without one, packets are dropped in silence.
  uint32_t table = kMainTable;
  uint32_t metric = 1;
  std::optional<IpAddress> source;  // For sockets that have not chosen one.
};

// It applies only to what this host sends. With neither `table` nor `skip_to` it does nothing.
struct PolicyRule {
  uint32_t priority = 0;
  Prefix from;
  bool udp_only = false;
  std::optional<PortRange> source_ports;
  std::optional<PortRange> destination_ports;
  uint32_t table = 0;
  uint32_t skip_to = 0;  // A later priority.
};

// Adding what is there, or removing what is not, succeeds. Any other refusal throws.
class Netlink {
 public:
  Netlink();

  // It gets no link-local address, so the kernel sends nothing of its own through it.
  void bring_up(unsigned device, uint32_t mtu, uint32_t queue_packets);
  // IPv4 packets that come in by it may have one of the host's own addresses as their source, as IPv6's may.
  void accept_local_sources(unsigned device);
  void remove_device(const std::string& name);
  void add_address(unsigned device, const IpAddress& address);
  void add_route(const KernelRoute& route);
  void remove_route(const KernelRoute& route);
  void add_rule(const PolicyRule& rule);
  // Only those that add_rule() made, in any process.
  void remove_rules();

 private:
  // False if the kernel answered with the error `harmless`.
  bool request(nlmsghdr* message, int harmless, std::string_view what);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace ff
