// Devices, addresses and routes of the network namespace in which the object was made.
#pragma once

#include <linux/rtnetlink.h>

#include <functional>
#include <memory>
#include <optional>
#include <set>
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
};

struct FoundRoute {
  std::vector<unsigned> devices;  // One for each next hop.
  IpAddress source;               // For sockets that have not chosen one.
  std::vector<unsigned> dark;     // Those that have no carrier. Linux goes on using them.
  std::optional<IpAddress> gateway;

  bool is_dark() const { return dark.size() == devices.size(); }
};

enum class Neighbour : uint8_t { kKnown, kUnknown, kSought, kFailed };

// Adding what is there, or removing what is not, succeeds. Any other refusal throws.
class Netlink {
 public:
  Netlink();

  // It gets no link-local address, so the kernel sends nothing of its own through it.
  void bring_up(unsigned device, uint32_t mtu, uint32_t queue_packets);
  void remove_device(const std::string& name);
  void add_address(unsigned device, const IpAddress& address);
  void add_route(const KernelRoute& route);
  void remove_route(const KernelRoute& route);
  // Unlike add_route(), it leaves one with the same prefix and metric, and so announces no change.
  void add_route_if_absent(const KernelRoute& route);
  // Nothing if packets for `to` would be dropped. They are the host's own, unless a device is named.
  std::optional<FoundRoute> find_route(const IpAddress& to, const std::optional<IpAddress>& from = {},
                                       unsigned forwarded_from = 0);
  Neighbour find_neighbour(unsigned device, const IpAddress& address);
  // The kernel asks for its hardware address, as if it had a packet for it.
  void seek_neighbour(unsigned device, const IpAddress& address);
  // The devices of routes, in any table, that have a gateway or were added for a network, or for a single
  // address that `counts`. A full table of the Internet is only sampled.
  static std::set<unsigned> exit_devices(bool v4, bool (*counts)(const IpAddress&) = nullptr);
  // Only the policy rules that an earlier version of this program made. False if there were none.
  bool remove_rules(bool v4);

 private:
  using Reader = std::function<void(const rtmsg&, const nlattr&)>;

  // False if the kernel answered with one of the `harmless` errors. `read` gets the attributes of a route.
  bool request(nlmsghdr* message, std::initializer_list<int> harmless, std::string_view what,
               Reader read = {});

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

}  // namespace ff
