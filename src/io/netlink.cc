#include "io/netlink.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/if_link.h>
#include <linux/ip.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <array>

#include "io/descriptor.h"

namespace ff {
namespace {

// Marks our routes and rules. No routing daemon has claimed this number.
constexpr uint8_t kOrigin = 70;

uint8_t family_of(const IpAddress& address) { return address.is_v4() ? AF_INET : AF_INET6; }

class Message {
 public:
  template <typename Header>
  Message(uint16_t type, uint16_t flags, const Header& header) {
    mnl_nlmsg_put_header(start_);
    start_->nlmsg_type = type;
    start_->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(start_, sizeof(header)), &header, sizeof(header));
  }
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;

  nlmsghdr* get() { return start_; }

  template <typename Value>
  void put(uint16_t type, const Value& value) {
    mnl_attr_put(start_, type, sizeof(value), &value);
  }
  void put(uint16_t type, const IpAddress& address) {
    const Bytes bytes = Bytes(address.bytes).last(address.is_v4() ? 4 : 16);
    mnl_attr_put(start_, type, bytes.size(), bytes.data());
  }
  void put(uint16_t type, const PortRange& ports) {
    constexpr uint16_t kHighestRulePort = 65534;
    put(type,
        fib_rule_port_range{std::min(ports.first, kHighestRulePort), std::min(ports.last, kHighestRulePort)});
  }

 private:
  alignas(nlmsghdr) std::array<uint8_t, 512> bytes_{};
  nlmsghdr* start_ = reinterpret_cast<nlmsghdr*>(&bytes_);
};

rtmsg route_header(const KernelRoute& route) {
  return {.rtm_family = family_of(route.to.address),
          .rtm_dst_len = route.to.bits,
          .rtm_protocol = kOrigin,
          .rtm_type = static_cast<uint8_t>(route.device == 0 ? RTN_BLACKHOLE : RTN_UNICAST)};
}

void put_route(Message& message, const KernelRoute& route) {
  message.put(RTA_DST, route.to.address);
  message.put(RTA_TABLE, route.table);
  message.put(RTA_PRIORITY, route.metric);
  if (route.device != 0) message.put(RTA_OIF, route.device);
  if (route.source) message.put(RTA_PREFSRC, *route.source);
}

uint8_t action_of(const PolicyRule& rule) {
  if (rule.table != 0) return FR_ACT_TO_TBL;
  return rule.skip_to != 0 ? FR_ACT_GOTO : FR_ACT_NOP;
}

}  // namespace

Netlink::Netlink() : socket_(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close) {
  checked(socket_ ? mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID) : -1, "cannot open netlink");
}

bool Netlink::request(nlmsghdr* message, int harmless, std::string_view what) {
  checked(mnl_socket_sendto(socket_.get(), message, message->nlmsg_len), what);
  alignas(nlmsghdr) std::array<uint8_t, 4096> answer{};
  const ssize_t size = checked(mnl_socket_recvfrom(socket_.get(), answer.data(), answer.size()), what);
  const int result = mnl_cb_run(answer.data(), static_cast<size_t>(size), 0, 0, nullptr, nullptr);
  if (result < 0 && errno == harmless) return false;
  checked(result, what);
  return true;
}

void Netlink::bring_up(unsigned device, uint32_t mtu, uint32_t queue_packets) {
  // Two requests, because within one the kernel would bring the device up first.
  Message settings(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(device)});
  settings.put(IFLA_MTU, mtu);
  settings.put(IFLA_TXQLEN, queue_packets);
  nlattr* families = mnl_attr_nest_start(settings.get(), IFLA_AF_SPEC);
  nlattr* v6 = mnl_attr_nest_start(settings.get(), AF_INET6);
  settings.put(IFLA_INET6_ADDR_GEN_MODE, uint8_t{IN6_ADDR_GEN_MODE_NONE});
  mnl_attr_nest_end(settings.get(), v6);
  mnl_attr_nest_end(settings.get(), families);
  request(settings.get(), EAFNOSUPPORT, "cannot configure a network device");

  Message up(RTM_NEWLINK, 0,
             ifinfomsg{.ifi_index = static_cast<int>(device), .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  request(up.get(), 0, "cannot bring a network device up");
}

void Netlink::accept_local_sources(unsigned device) {
  Message message(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(device)});
  nlattr* families = mnl_attr_nest_start(message.get(), IFLA_AF_SPEC);
  nlattr* v4 = mnl_attr_nest_start(message.get(), AF_INET);
  nlattr* settings = mnl_attr_nest_start(message.get(), IFLA_INET_CONF);
  message.put(IPV4_DEVCONF_ACCEPT_LOCAL, uint32_t{1});
  for (nlattr* nest : {settings, v4, families}) mnl_attr_nest_end(message.get(), nest);
  request(message.get(), 0, "cannot configure a network device");
}

void Netlink::remove_device(const std::string& name) {
  Message message(RTM_DELLINK, 0, ifinfomsg{});
  mnl_attr_put_strz(message.get(), IFLA_IFNAME, name.substr(0, IFNAMSIZ).c_str());
  request(message.get(), ENODEV, "cannot remove the device " + name);
}

void Netlink::add_address(unsigned device, const IpAddress& address) {
  Message message(RTM_NEWADDR, NLM_F_CREATE | NLM_F_EXCL,
                  ifaddrmsg{.ifa_family = family_of(address),
                            .ifa_prefixlen = Prefix::host(address).bits,
                            .ifa_flags = IFA_F_NODAD,
                            .ifa_index = device});
  message.put(IFA_LOCAL, address);
  request(message.get(), EEXIST, "cannot add the address " + address.to_string());
}

void Netlink::add_route(const KernelRoute& route) {
  Message message(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, route_header(route));
  put_route(message, route);
  request(message.get(), 0,
          fmt::format("cannot add a route to {}/{}", route.to.address.to_string(), route.to.bits));
}

void Netlink::remove_route(const KernelRoute& route) {
  Message message(RTM_DELROUTE, 0, route_header(route));
  put_route(message, route);
  request(message.get(), ESRCH, "cannot remove the route to " + route.to.address.to_string());
}

void Netlink::add_rule(const PolicyRule& rule) {
  Message message(
      RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL,
      fib_rule_hdr{
          .family = family_of(rule.from.address), .src_len = rule.from.bits, .action = action_of(rule)});
  message.put(FRA_PRIORITY, rule.priority);
  message.put(FRA_PROTOCOL, kOrigin);
  mnl_attr_put_strz(message.get(), FRA_IIFNAME, "lo");
  if (rule.from.bits != 0) message.put(FRA_SRC, rule.from.address);
  if (rule.udp_only) message.put(FRA_IP_PROTO, uint8_t{IPPROTO_UDP});
  if (rule.source_ports) message.put(FRA_SPORT_RANGE, *rule.source_ports);
  if (rule.destination_ports) message.put(FRA_DPORT_RANGE, *rule.destination_ports);
  if (rule.table != 0) message.put(FRA_TABLE, rule.table);
  if (rule.skip_to != 0) message.put(FRA_GOTO, rule.skip_to);
  request(message.get(), EEXIST, "cannot add a routing rule");
}

void Netlink::remove_rules() {
  for (const uint8_t family : std::array<uint8_t, 2>{AF_INET, AF_INET6}) {
    Message message(RTM_DELRULE, 0, fib_rule_hdr{.family = family});
    message.put(FRA_PROTOCOL, kOrigin);
    while (request(message.get(), ENOENT, "cannot remove a routing rule")) {
    }
  }
}

}  // namespace ff
