#include "io/tun_arrivals.h"

#include <net/if.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "packet/headers.h"

namespace ff {
namespace {

constexpr Duration kMarkerGap = 50ms;
// The group 224.0.0.254 is kept for experiments. No router forwards it, so no player can send a marker.
constexpr uint32_t kMarkerGroup = 0xe00000fe;
constexpr size_t kMarkerDateAt = headers::kIpv4Bytes + headers::kUdpBytes;

bool is_marker(Bytes packet) {
  return packet.size() == kMarkerDateAt + sizeof(uint64_t) && packet[0] >> 4 == 4 &&
         load_be<uint32_t>(&packet[16]) == kMarkerGroup;
}

}  // namespace

TunArrivals::TunArrivals(TunDevice& tun, size_t queues, Time created)
    : tun_(tun),
      queues_(queues),
      // The device has a ring, and a queueing discipline before it.
      bound_(size_t{3} * TunDevice::kQueuePackets, created),
      socket_(
          checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a socket")) {
  const int off = 0;
  checked(setsockopt(socket_.get(), IPPROTO_IP, IP_MULTICAST_LOOP, &off, sizeof(off)),
          "cannot set up a socket");
}

TunArrivals::Batch TunArrivals::receive(Time now) {
  const Time received = bound_.earliest();
  packets_.clear();
  for (const MutableBytes packet : tun_.receive()) {
    if (is_marker(packet)) {
      const Duration date{static_cast<int64_t>(load_be<uint64_t>(&packet[kMarkerDateAt]))};
      bound_.note_marker(std::min(Time{date}, now));
    } else {
      packets_.push_back(packet);
    }
  }
  bound_.after_read(now, tun_.dequeued(), tun_.drained());
  if (now - std::max(bound_.earliest(), marked_at_) >= kMarkerGap) send_markers(now);
  return {packets_, received};
}

// The kernel chooses a marker's queue by its port. One that is lost only leaves the ages less well known.
void TunArrivals::send_markers(Time now) {
  marked_at_ = now;
  const ip_mreqn way{.imr_ifindex = static_cast<int>(if_nametoindex(tun_.name().c_str()))};
  if (way.imr_ifindex == 0 || setsockopt(socket_.get(), IPPROTO_IP, IP_MULTICAST_IF, &way, sizeof(way)) < 0)
    return;
  std::array<uint8_t, sizeof(uint64_t)> date{};
  store_be(date.data(), static_cast<uint64_t>(now.time_since_epoch().count()));
  for (size_t sent = 0; sent < queues_; ++sent) {
    port_ = port_ % 1024 + 1;
    const sockaddr_in to{AF_INET, htons(port_), {htonl(kMarkerGroup)}};
    sendto(socket_.get(), date.data(), date.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to));
  }
}

}  // namespace ff
