// Devices, addresses and routes of the network namespace in which the object was made.
#pragma once

#include <linux/rtnetlink.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "membership/service.h"
#include "packet/prefix.h"
#include "packet/time.h"

struct mnl_socket;

namespace ff {

constexpr uint32_t kMainTable = 254;

struct KernelRoute {
  Prefix to;
  unsigned device = 0;  // Without one, packets are dropped in silence.
  uint32_t table = kMainTable;
  uint32_t metric = 1;
};

struct NextHop {
  unsigned device = 0;
  std::optional<IpAddress> gateway{};

  bool operator==(const NextHop&) const = default;
};

// An entry of a routing table.
struct RouteEntry {
  Prefix to;
  std::vector<NextHop> hops;
  std::vector<NextHop> dark;  // Those that have no carrier. Linux goes on using them.
  uint32_t object = 0;        // The id of the next-hop object that has the hops, if one does.
  bool was_added = false;     // It does not merely follow from an address.
  uint8_t table = 0;          // RT_TABLE_COMPAT stands for all those above 255.

  std::set<unsigned> devices() const;
};

struct FoundRoute : RouteEntry {
  NextHop taken;                 // By a packet with no ports.
  IpAddress source;              // For sockets that have not chosen one.
  std::vector<uint8_t> message;  // The entry as the kernel has described it.
  uint32_t learnt_mtu = 0;       // Of the path, if an error has taught it lately.
};

struct RouteCopy {
  Prefix to;
  uint32_t table = 0;
  IpAddress source;
  uint32_t ttl = 0;
  uint32_t mtu = 0;  // Or the original's.
  std::optional<NextHop> only_hop{};
};

// For the packets of the host's own sockets.
struct PolicyRule {
  uint32_t priority = 0;
  Prefix from;
  uint32_t table = kMainTable;
  std::optional<PortRange> source_ports{};
  bool skips_default = false;  // The table's default route does not count.
  bool is_only_for_udp = true;
  uint32_t spared_marks = 0;  // It leaves out the packets whose mark has any of these bits.
};

// Linux goes on sending to a neighbour that it probes, and sends nothing to one that it seeks.
enum class Neighbour : uint8_t { kKnown, kUnknown, kProbed, kSought, kFailed };

// The host's end of a link whose other end is a container's or a virtual machine's.
struct GuestLink {
  unsigned bridge = 0;
  uint64_t received = 0;  // Packets, counted ahead of any filter or queue.
};

// A device in another network namespace.
struct GuestDevice {
  int32_t space = 0;  // Our number for that namespace.
  int32_t index = 0;
};

struct TcFilter {
  uint16_t priority = 0;
  uint32_t handle = 0;
};

// Adding what is there, or removing what is not, succeeds. Any other refusal throws.
class Netlink {
 public:
  Netlink();

  // It gets no link-local address, so the kernel sends nothing of its own through it.
  void bring_up(unsigned device, uint32_t mtu, uint32_t queue_packets);
  void remove_device(const std::string& name);
  void add_address(unsigned device, const IpAddress& address);
  void remove_address(unsigned device, const IpAddress& address);
  void add_route(const KernelRoute& route);
  void remove_route(const KernelRoute& route);
  // Unlike add_route(), it leaves one with the same prefix and metric, and so announces no change. True if it
  // was absent.
  bool add_route_if_absent(const KernelRoute& route);
  // Nothing if packets for `to` would be dropped. They are the host's own, unless a device is named.
  std::optional<FoundRoute> find_route(const IpAddress& to, const std::optional<IpAddress>& from = {},
                                       unsigned forwarded_from = 0);
  Neighbour find_neighbour(unsigned device, const IpAddress& address);
  // The hardware address in an entry that Linux takes on trust.
  std::optional<std::array<uint8_t, 6>> find_permanent_neighbour(unsigned device, const IpAddress& address);
  // The kernel asks for its hardware address, as if it had a packet for it.
  void seek_neighbour(unsigned device, const IpAddress& address);
  // A search that is under way, or has failed, begins again with all its tries. Waiting packets are kept.
  void restart_search(unsigned device, const IpAddress& address);
  // The kernel asks a known neighbour again, unless an answer or TCP has confirmed it within `lately`.
  void probe_neighbour(unsigned device, const IpAddress& address, Duration lately);
  // Unless the entry is permanent.
  void forget_neighbour(unsigned device, const IpAddress& address);
  // 0 unless the device is a bridge that has heard this hardware address.
  unsigned find_bridge_port(unsigned device, const std::array<uint8_t, 6>& hardware_address);
  std::optional<GuestLink> find_guest_link(unsigned device);
  // By hardware address, in the namespaces to which ours has moved a device.
  std::multimap<std::array<uint8_t, 6>, GuestDevice> list_guest_macvlans();
  bool has_gone(const GuestDevice& device);
  // That of the other end of a pair of devices, if it is in another namespace.
  std::optional<std::array<uint8_t, 6>> find_peers_hardware_address(unsigned device);
  // Those that IP packets meet, in their order.
  std::vector<TcFilter> list_filters(unsigned device, bool at_ingress, uint32_t chain = 0);
  // The devices that have a qdisc of the kind `ingress`, and so no room for a clsact.
  std::set<unsigned> list_ingress_qdiscs();
  // A device with a clsact qdisc can hold BPF programs by their ids, in filters that no packet meets.
  void hold_program(unsigned device, int program, uint32_t id);
  void release_program(unsigned device, uint32_t id);
  std::set<uint32_t> list_held_programs(unsigned device);
  // The bits that any policy rule looks for in a mark.
  uint32_t routed_marks();
  void add_rule(const PolicyRule& rule);
  void remove_rule(const PolicyRule& rule);
  // Only the policy rules that this program has made.
  void remove_rules(bool v4);
  // Adds a route with the next hops of a FoundRoute's `message`. False if that is empty, or the kernel
  // refuses.
  bool copy_route(Bytes message, const RouteCopy& copy, bool replaces);
  void remove_copy(const Prefix& to, uint32_t table);
  // The single addresses that an IPv4 table has routes for.
  static std::vector<IpAddress> list_addresses_in(uint32_t table);

 private:
  friend class RouteList;
  using Reader = std::function<void(const nlmsghdr&)>;

  // False if the kernel answered with one of the `harmless` errors. `read` gets each message of the answer.
  bool request(nlmsghdr* message, std::initializer_list<int> harmless, std::string_view what,
               Reader read = {});
  // Reads one datagram of an answer, and returns libmnl's verdict.
  int receive(std::string_view what, Reader& read);
  void change_rule(uint16_t type, uint16_t flags, const PolicyRule& rule);
  void add_hops_of_object(uint32_t id, RouteEntry& route);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
};

// The unicast routes of one family in all tables, and with no hops those that drop packets. A host may have a
// million, so they are read in parts.
class RouteList {
 public:
  explicit RouteList(bool v4) : v4_(v4) {}

  // Visits up to a few hundred routes. It returns true after the last, and the next call begins again.
  bool read_on(const std::function<void(const RouteEntry&)>& visit);

 private:
  bool v4_;
  std::optional<Netlink> listing_;  // A socket answers nothing else while it lists.
  Netlink netlink_;
  std::map<uint32_t, std::vector<NextHop>> objects_;
};

}  // namespace ff
