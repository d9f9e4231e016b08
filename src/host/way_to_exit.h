// A program in the kernel must name a device to send a tunnel by, and nothing fragments what it sends. So the
// agent asks Linux how its own datagrams would go.
#pragma once

#include <sys/socket.h>

#include "fabric/replies/reply_sender.h"
#include "io/descriptor.h"
#include "io/netlink.h"
#include "io/socket_address.h"

namespace ff {

inline ExitMemory::Way find_way_to_exit(Netlink& netlink, const IpAddress& own, const Endpoint& to) {
  const std::optional<FoundRoute> route = netlink.find_route(to.address, own);
  const SocketAddress here = SocketAddress::of({own});
  const SocketAddress there = SocketAddress::of(to);
  const Descriptor trial(socket(there.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool v4 = to.address.is_v4();
  uint32_t mtu = 0;
  socklen_t size = sizeof(mtu);
  if (!route || bind(trial.get(), &here.any, here.size()) != 0 ||
      connect(trial.get(), &there.any, there.size()) != 0 ||
      getsockopt(trial.get(), v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &size) != 0)
    return {};
  return {route->taken.device, mtu};
}

}  // namespace ff
