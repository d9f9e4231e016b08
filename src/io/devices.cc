#include "io/devices.h"

#include <ifaddrs.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include <memory>

#include "io/descriptor.h"
#include "io/socket_address.h"

namespace ff {
namespace {

std::optional<IpAddress> routable_address(const sockaddr& any) {
  SocketAddress address{};
  if (any.sa_family != AF_INET && any.sa_family != AF_INET6) return std::nullopt;
  std::memcpy(&address, &any, any.sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  if (any.sa_family == AF_INET6 && IN6_IS_ADDR_LINKLOCAL(&address.v6.sin6_addr)) return std::nullopt;
  return address.endpoint().address;
}

}  // namespace

std::map<unsigned, Device> list_devices() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network devices");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::map<std::string_view, Device> by_name;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const std::string_view label = entry->ifa_name;  // An IPv4 address's may be "eth0:1".
    Device& device = by_name[label.substr(0, label.find(':'))];
    device.is_up = (entry->ifa_flags & IFF_UP) != 0;
    device.is_loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0;
    device.has_arp = (entry->ifa_flags & IFF_NOARP) == 0;
    if (entry->ifa_addr == nullptr) continue;
    if (entry->ifa_addr->sa_family == AF_PACKET) {
      device.hardware_address =
          std::to_array(reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr)->sll_addr);
      if (entry->ifa_data != nullptr)
        device.send_drops = static_cast<const rtnl_link_stats*>(entry->ifa_data)->tx_dropped;
    } else if (const std::optional<IpAddress> address = routable_address(*entry->ifa_addr)) {
      device.addresses.push_back(*address);
    }
  }
  std::map<unsigned, Device> devices;
  const Descriptor any(checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  for (auto& [name, device] : by_name) {
    device.name = name;
    ifreq request{};
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    if (ioctl(any.get(), SIOCGIFMTU, &request) < 0) continue;
    device.mtu = static_cast<uint32_t>(request.ifr_mtu);
    if (ioctl(any.get(), SIOCGIFINDEX, &request) == 0) devices[request.ifr_ifindex] = std::move(device);
  }
  return devices;
}

}  // namespace ff
