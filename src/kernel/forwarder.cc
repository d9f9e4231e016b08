// The programs on a forwarder's host. They tunnel the packets of flows whose routes the forwarder has lent
// them.
#include <linux/if_ether.h>

#include "fabric/ingress/lent_route.h"
#include "kernel/helpers.h"
#include "kernel/plain_packet.h"
#include "packet/dscp.h"

using namespace ff;
using namespace ff::bpf;

// The kernel lends bpf_fib_lookup only to programs that may be used under the GPL, as MIT-licensed ones may.
extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

BPF_SHARED_ARRAY(control, SlotsControl, 1);
BPF_SHARED_ARRAY(source, TunnelSource, 1);
BPF_SHARED_ARRAY(routes, LentRoute, 1);
BPF_SHARED_ARRAY(hosts, LentHost, LentHost::kPlaces);

namespace {

constexpr uint8_t kHopLimit = 64;

// All that goes before the player's packet. The IP header is aligned.
template <bool kV4>
struct Wrapping {
  static constexpr uint32_t kIpBytes = headers::ip_bytes(kV4);
  static constexpr uint32_t kBytes = kIpBytes + headers::kUdpBytes + TunnelHeader::kBytes;

  // An IPv4 one may be fragmented on its way, as the forwarder's own datagrams may.
  void fill(const TunnelSource& sender, const Tunnel& tunnel, uint32_t packet_bytes, uint8_t dscp) {
    const Endpoint& from = sender.endpoint;
    const uint32_t udp_bytes = kBytes - kIpBytes + packet_bytes;
    if constexpr (kV4) {
      store_be(ip.data(), 0x45000000U | dscp << 18 | (kIpBytes + udp_bytes));
      store_be(&ip[4], call<BPF_FUNC_get_prandom_u32, uint32_t>() << 16);
      store_be(&ip[8], uint32_t{kHopLimit} << 24 | headers::kUdp << 16);
      store_be(&ip[12], from.address.low32());
      store_be(&ip[16], tunnel.to.address.low32());
      headers::seal_ipv4_header(MutableBytes(ip).first(kIpBytes));
    } else {
      store_be(ip.data(), 0x60000000U | dscp << 22);
      store_be(&ip[4], udp_bytes << 16 | headers::kUdp << 8 | kHopLimit);
      __builtin_memcpy(&ip[8], &from.address, sizeof(IpAddress));
      __builtin_memcpy(&ip[24], &tunnel.to.address, sizeof(IpAddress));
    }
    store_be(&ip[kIpBytes], uint32_t{from.port} << 16 | tunnel.to.port);
    store_be(&ip[kIpBytes + 4], udp_bytes << 16);
    tunnel.header.write(&ip[kIpBytes + headers::kUdpBytes], sender.site, dscp);
  }

  alignas(8) std::array<uint8_t, kBytes> ip;
};

// What the programs know of a packet that they will tunnel.
struct Plan {
  SlotsControl* slots;
  const TunnelSource* from;
  Tunnel tunnel;
  uint64_t now_ns;
  uint32_t size;
  uint8_t dscp;
};

// This and the tunnelling are not inlined, so that they share the 512 bytes of stack.
template <typename Load>
[[gnu::noinline]] bool make_plan(Load load, uint32_t size, bool is_joined, Plan& plan) {
  Packet packet;
  std::array<uint8_t, 2> start{};
  plan.slots = control.find(0);
  plan.from = source.find(0);
  if (plan.slots == nullptr || plan.from == nullptr || !load(0, start.data(), start.size())) return false;
  if (!parse_plain(load, size, Direction::kToServer, packet)) return false;
  plan.size = size;
  plan.dscp = dscp_of(start);
  plan.now_ns = call<BPF_FUNC_ktime_get_boot_ns, uint64_t>();
  if (!find_tunnel(
          *plan.slots, [](uint32_t index) { return routes.find(index); },
          [](uint32_t place) { return hosts.find(place); }, packet, plan.now_ns, plan.tunnel)) {
    return false;
  }
  if (is_joined) store_once(plan.tunnel.route->host_tag, LentRoute::kGivenBack);
  plan.tunnel.header.from = plan.from->id;
  return !is_joined && size <= plan.from->largest_packet;
}

// It fails if the next hop's address is not known yet. The forwarder's own datagram then has it looked up.
template <bool kV4>
bool find_next_hop(void* context, uint32_t device, const Plan& plan, bpf_fib_lookup& hop) {
  constexpr uint8_t kInet = 2;
  constexpr uint8_t kInet6 = 10;
  hop.family = kV4 ? kInet : kInet6;
  hop.l4_protocol = headers::kUdp;
  hop.sport = __builtin_bswap16(plan.from->endpoint.port);
  hop.dport = __builtin_bswap16(plan.tunnel.to.port);
  hop.tot_len = static_cast<uint16_t>(plan.size + Wrapping<kV4>::kBytes);
  hop.ifindex = device;
  if constexpr (kV4) {
    hop.ipv4_src = __builtin_bswap32(plan.from->endpoint.address.low32());
    hop.ipv4_dst = __builtin_bswap32(plan.tunnel.to.address.low32());
  } else {
    __builtin_memcpy(hop.ipv6_src, &plan.from->endpoint.address, sizeof(IpAddress));
    __builtin_memcpy(hop.ipv6_dst, &plan.tunnel.to.address, sizeof(IpAddress));
  }
  return call<BPF_FUNC_fib_lookup>(context, &hop, sizeof(hop), 0) == BPF_FIB_LKUP_RET_SUCCESS;
}

template <bool kV4>
void fill_ethernet(ethhdr& header, const bpf_fib_lookup& hop) {
  __builtin_memcpy(header.h_dest, hop.dmac, ETH_ALEN);
  __builtin_memcpy(header.h_source, hop.smac, ETH_ALEN);
  header.h_proto = __builtin_bswap16(kV4 ? ETH_P_IP : ETH_P_IPV6);
}

template <bool kV4>
[[gnu::noinline]] int tunnel_skb(__sk_buff* skb, const Plan& plan) {
  constexpr uint64_t kFlags =
      BPF_F_ADJ_ROOM_ENCAP_L4_UDP | (kV4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6);
  bpf_fib_lookup hop;
  __builtin_memset(&hop, 0, sizeof(hop));
  if (!find_next_hop<kV4>(skb, skb->ifindex, plan, hop) ||
      call<BPF_FUNC_skb_adjust_room>(skb, Wrapping<kV4>::kBytes, BPF_ADJ_ROOM_MAC, kFlags) != 0) {
    return TC_ACT_UNSPEC;
  }
  Wrapping<kV4> wrapping;
  wrapping.fill(*plan.from, plan.tunnel, plan.size, plan.dscp);
  alignas(2) ethhdr ethernet;
  fill_ethernet<kV4>(ethernet, hop);
  if (call<BPF_FUNC_skb_store_bytes>(skb, 0, wrapping.ip.data(), wrapping.ip.size(), uint64_t{0}) != 0 ||
      call<BPF_FUNC_skb_change_head>(skb, ETH_HLEN, uint64_t{0}) != 0 ||
      call<BPF_FUNC_skb_store_bytes>(skb, 0, &ethernet, ETH_HLEN, uint64_t{0}) != 0) {
    return TC_ACT_SHOT;
  }
  plan.tunnel.note_use(plan.now_ns);
  __sync_fetch_and_add(&counts_of(*plan.slots).to_server, 1);
  return static_cast<int>(call<BPF_FUNC_redirect>(hop.ifindex, uint64_t{0}));
}

}  // namespace

// At the TUN device's egress: the host has routed the packet there, and its firewall has let it pass.
BPF_PROGRAM("tc") int tunnelling(__sk_buff* skb) {
  const auto load = [skb](uint32_t at, uint8_t* to, uint32_t size) {
    return call<BPF_FUNC_skb_load_bytes>(skb, at, to, size) == 0;
  };
  Plan plan;
  if (!make_plan(load, skb->len, skb->gso_size != 0, plan)) return TC_ACT_UNSPEC;
  return plan.tunnel.to.address.is_v4() ? tunnel_skb<true>(skb, plan) : tunnel_skb<false>(skb, plan);
}
