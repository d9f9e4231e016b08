// A tunnel needs headers before the player's packet, and a next hop. Linux takes longer to find that hop than
// the programs take for all else, so they remember each host's for a moment.
#pragma once

#include <linux/if_ether.h>

#include "fabric/offload/lent_route.h"
#include "kernel/glance.h"
#include "kernel/helpers.h"

namespace ff::bpf {

constexpr uint32_t wrapping_bytes(bool v4) {
  return headers::ip_bytes(v4) + headers::kUdpBytes + TunnelHeader::kBytes;
}

// The address must be aligned.
inline const Word* words_of(const IpAddress& address) { return reinterpret_cast<const Word*>(&address); }

inline bool is_over_ipv4(const Tunnel& tunnel) {
  const Word* to = words_of(tunnel.to.address);
  return (to[0] | to[1]) == 0 && to[2] == 0xffff0000;
}

// An IPv4 tunnel may be fragmented on its way, as the forwarder's own datagrams may.
template <bool kV4>
void write_wrapping(Word* ip, const TunnelSource& sender, const Tunnel& tunnel, const Glance& packet,
                    uint16_t id) {
  constexpr uint32_t kHopLimit = 64;
  constexpr uint32_t kIpBytes = headers::ip_bytes(kV4);
  const uint32_t udp_bytes = wrapping_bytes(kV4) - kIpBytes + packet.size;
  const Word* from = words_of(sender.address);
  const Word* to = words_of(tunnel.to.address);
  if constexpr (kV4) {
    constexpr uint32_t kThird = kHopLimit | headers::kUdp << 8;
    uint64_t sum = kThird;
    sum += ip[0] = __builtin_bswap32(0x45000000U | packet.dscp << 18 | (kIpBytes + udp_bytes));
    sum += ip[1] = __builtin_bswap16(id);
    sum += ip[3] = from[3];
    sum += ip[4] = to[3];
    ip[2] = kThird | ~fold_sum(sum) << 16;
  } else {
    ip[0] = __builtin_bswap32(0x60000000U | packet.dscp << 22);
    ip[1] = __builtin_bswap32(udp_bytes << 16 | headers::kUdp << 8 | kHopLimit);
    for (size_t at = 0; at < 4; ++at) {
      ip[2 + at] = from[at];
      ip[6 + at] = to[at];
    }
  }
  Word* udp = &ip[kIpBytes / 4];
  udp[0] =
      __builtin_bswap32(uint32_t{sender.ports[tunnel.header.port % kTunnelPorts]} << 16 | tunnel.to.port);
  udp[1] = __builtin_bswap32(udp_bytes << 16);
  const auto header = tunnel.header.words(sender.site, packet.dscp);
  for (size_t at = 0; at < header.size(); ++at) udp[2 + at] = __builtin_bswap32(header[at]);
}

// Cores share one without a lock. They write the same unless the hop has just changed, and a frame with parts
// of both is only lost.
struct alignas(32) NextHop {
  static constexpr uint32_t kLastsTicks = 4;  // Of SlotTime: 50 to 67 ms.

  bool serves(uint32_t tag, uint32_t device, uint32_t size, uint32_t now) const {
    return host_tag == tag && came_by == device && size <= fitting_size && now - found_at < kLastsTicks;
  }
  bool is_own_address(const Word* frame) const {
    return frame[0] == (addresses[1] >> 16 | addresses[2] << 16) && (frame[1] & 0xffff) == addresses[2] >> 16;
  }
  void write_ethernet(Word* frame, bool v4) const {
    for (size_t at = 0; at < addresses.size(); ++at) frame[at] = addresses[at];
    reinterpret_cast<uint16_t*>(frame)[ETH_ALEN] = __builtin_bswap16(v4 ? ETH_P_IP : ETH_P_IPV6);
  }

  uint32_t host_tag;
  uint32_t came_by;
  uint32_t fitting_size;
  uint32_t found_at;
  uint32_t leaves_by;
  std::array<uint32_t, 3> addresses;  // As a frame begins.
};

// For a player's packet of `size` bytes that came by `device`. It is the hop of the sealed datagrams,
// whatever the tunnel's port. It fails if the hop's address is not known yet. The forwarder's own datagram
// then has it looked up.
template <bool kV4>
bool look_up_hop(void* context, uint32_t device, const TunnelSource& sender, const Tunnel& tunnel,
                 uint32_t size, NextHop& hop) {
  constexpr uint8_t kInet = 2;
  constexpr uint8_t kInet6 = 10;
  bpf_fib_lookup route;
  __builtin_memset(&route, 0, sizeof(route));
  route.family = kV4 ? kInet : kInet6;
  route.l4_protocol = headers::kUdp;
  route.sport = __builtin_bswap16(sender.ports[0]);
  route.dport = __builtin_bswap16(tunnel.to.port);
  route.tot_len = static_cast<uint16_t>(size + wrapping_bytes(kV4));
  route.ifindex = device;
  for (size_t at = 0; at < (kV4 ? 1 : 4); ++at) {
    route.ipv6_src[at] = words_of(sender.address)[kV4 ? 3 : at];
    route.ipv6_dst[at] = words_of(tunnel.to.address)[kV4 ? 3 : at];
  }
  if (call<BPF_FUNC_fib_lookup>(context, &route, sizeof(route), 0) != BPF_FIB_LKUP_RET_SUCCESS) return false;
  static_assert(offsetof(bpf_fib_lookup, dmac) == offsetof(bpf_fib_lookup, smac) + ETH_ALEN);
  const Word* found = reinterpret_cast<const Word*>(&route) + offsetof(bpf_fib_lookup, smac) / sizeof(Word);
  hop.addresses = {found[1] >> 16 | found[2] << 16, found[2] >> 16 | found[0] << 16,
                   found[0] >> 16 | found[1] << 16};
  hop.leaves_by = route.ifindex;
  hop.came_by = device;
  hop.fitting_size = size;
  return true;
}

}  // namespace ff::bpf
