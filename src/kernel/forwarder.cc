// The programs on a forwarder's host. They tunnel the packets of flows whose routes the forwarder has lent
// them.
#include <linux/if_ether.h>

#include "fabric/offload/lent_route.h"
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

uint16_t port_of(const TunnelSource& sender, const Tunnel& tunnel) {
  return sender.ports[tunnel.header.port % kTunnelPorts];
}

// All that goes before the player's packet. The IP header is aligned.
template <bool kV4>
struct Wrapping {
  static constexpr uint32_t kIpBytes = headers::ip_bytes(kV4);
  static constexpr uint32_t kBytes = kIpBytes + headers::kUdpBytes + TunnelHeader::kBytes;

  // An IPv4 one may be fragmented on its way, as the forwarder's own datagrams may.
  void fill(const TunnelSource& sender, const Tunnel& tunnel, uint32_t packet_bytes, uint8_t dscp) {
    const uint32_t udp_bytes = kBytes - kIpBytes + packet_bytes;
    if constexpr (kV4) {
      store_be(ip.data(), 0x45000000U | dscp << 18 | (kIpBytes + udp_bytes));
      store_be(&ip[4], call<BPF_FUNC_get_prandom_u32, uint32_t>() << 16);
      store_be(&ip[8], uint32_t{kHopLimit} << 24 | headers::kUdp << 16);
      store_be(&ip[12], sender.address.low32());
      store_be(&ip[16], tunnel.to.address.low32());
      headers::seal_ipv4_header(MutableBytes(ip).first(kIpBytes));
    } else {
      store_be(ip.data(), 0x60000000U | dscp << 22);
      store_be(&ip[4], udp_bytes << 16 | headers::kUdp << 8 | kHopLimit);
      __builtin_memcpy(&ip[8], &sender.address, sizeof(IpAddress));
      __builtin_memcpy(&ip[24], &tunnel.to.address, sizeof(IpAddress));
    }
    store_be(&ip[kIpBytes], uint32_t{port_of(sender, tunnel)} << 16 | tunnel.to.port);
    store_be(&ip[kIpBytes + 4], udp_bytes << 16);
    tunnel.header.write(&ip[kIpBytes + headers::kUdpBytes], sender.site, dscp);
  }

  alignas(8) std::array<uint8_t, kBytes> ip;
};

// What the programs know of a packet that they will tunnel.
struct Plan {
  void note_sent() const {
    tunnel.note_use(now_ns);
    __sync_fetch_and_add(&counts_of(*slots).to_server, 1);
  }
  void note_left() const {
    if (is_udp && tunnel.route != nullptr) tunnel.route->head.key.left_at.set(slots->handling, now_ns);
  }

  SlotsControl* slots;
  const TunnelSource* from;
  Tunnel tunnel;
  uint64_t now_ns;
  uint32_t size;
  uint8_t dscp;
  bool is_udp;
};

template <typename Load>
[[gnu::noinline]] void note_if_odd_datagram(Load load) {
  SlotsControl* slots = control.find(0);
  SlotKey key;
  uint32_t version = 0;
  if (slots == nullptr || !find_odd_datagram(load, Direction::kToServer, key)) return;
  if (LentRoute* route = find_slot(*slots, key, [](uint32_t index) { return routes.find(index); }, version))
    route->head.key.left_at.set(slots->handling, call<BPF_FUNC_ktime_get_boot_ns, uint64_t>(),
                                /*is_fragment=*/true);
}

enum class Way : uint8_t { kTunnel, kUserSpace, kNotPlain };

// This and the tunnelling are not inlined, so that they share the 512 bytes of stack. The packet has `size`
// bytes, with any padding.
template <typename Load>
[[gnu::noinline]] Way make_plan(Load load, uint32_t size, bool is_joined, Plan& plan) {
  Packet packet;
  alignas(4) std::array<uint8_t, 4> start{};
  plan.slots = control.find(0);
  plan.from = source.find(0);
  if (plan.slots == nullptr || plan.from == nullptr || !load(0, start.data(), start.size()))
    return Way::kUserSpace;
  if (start[0] == headers::kPlainIpv4 && size == ETH_ZLEN - ETH_HLEN)
    size = std::min<uint32_t>(size, load_be<uint16_t>(&start[2]));
  if (!parse_plain(load, size, Direction::kToServer, packet)) return Way::kNotPlain;
  plan.size = size;
  plan.dscp = dscp_of(start);
  plan.now_ns = call<BPF_FUNC_ktime_get_boot_ns, uint64_t>();
  plan.is_udp = !packet.flow.is_tcp();
  const bool is_found = find_tunnel(
      *plan.slots, [](uint32_t index) { return routes.find(index); },
      [](uint32_t place) { return hosts.find(place); }, packet, plan.now_ns, plan.tunnel);
  if (is_found && is_joined && !plan.is_udp) store_once(plan.tunnel.route->host_tag, LentRoute::kGivenBack);
  plan.tunnel.header.from = plan.from->id;
  if (is_found && !is_joined && size <= plan.from->largest_packet) return Way::kTunnel;
  plan.note_left();
  return Way::kUserSpace;
}

template <typename Load>
bool may_tunnel(Load load, uint32_t size, bool is_joined, Plan& plan) {
  const Way way = make_plan(load, size, is_joined, plan);
  if (way == Way::kNotPlain) note_if_odd_datagram(load);
  return way == Way::kTunnel;
}

// It fails if the next hop's address is not known yet. The forwarder's own datagram then has it looked up.
template <bool kV4>
bool find_next_hop(void* context, uint32_t device, const Plan& plan, bpf_fib_lookup& hop) {
  constexpr uint8_t kInet = 2;
  constexpr uint8_t kInet6 = 10;
  hop.family = kV4 ? kInet : kInet6;
  hop.l4_protocol = headers::kUdp;
  hop.sport = __builtin_bswap16(port_of(*plan.from, plan.tunnel));
  hop.dport = __builtin_bswap16(plan.tunnel.to.port);
  hop.tot_len = static_cast<uint16_t>(plan.size + Wrapping<kV4>::kBytes);
  hop.ifindex = device;
  if constexpr (kV4) {
    hop.ipv4_src = __builtin_bswap32(plan.from->address.low32());
    hop.ipv4_dst = __builtin_bswap32(plan.tunnel.to.address.low32());
  } else {
    __builtin_memcpy(hop.ipv6_src, &plan.from->address, sizeof(IpAddress));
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
    plan.note_left();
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
  plan.note_sent();
  return static_cast<int>(call<BPF_FUNC_redirect>(hop.ifindex, uint64_t{0}));
}

// A program that user space runs has no device to return its packet to, so a copy is sent.
template <bool kV4>
[[gnu::noinline]] int send_probe(__sk_buff* skb, uint32_t device, const Plan& plan) {
  bpf_fib_lookup hop;
  __builtin_memset(&hop, 0, sizeof(hop));
  if (!find_next_hop<kV4>(skb, device, plan, hop)) return TC_ACT_SHOT;
  Wrapping<kV4> wrapping;
  wrapping.fill(*plan.from, plan.tunnel, 0, 0);
  alignas(2) ethhdr ethernet;
  fill_ethernet<kV4>(ethernet, hop);
  if (call<BPF_FUNC_skb_change_tail>(skb, ETH_HLEN + Wrapping<kV4>::kBytes, uint64_t{0}) != 0 ||
      call<BPF_FUNC_skb_store_bytes>(skb, 0, &ethernet, ETH_HLEN, uint64_t{0}) != 0 ||
      call<BPF_FUNC_skb_store_bytes>(skb, ETH_HLEN, wrapping.ip.data(), wrapping.ip.size(), uint64_t{0}) !=
          0) {
    return TC_ACT_SHOT;
  }
  call<BPF_FUNC_clone_redirect>(skb, hop.ifindex, uint64_t{0});
  return TC_ACT_OK;
}

// Null unless the frame has those bytes.
uint8_t* bytes_of(const xdp_md* frame, uint32_t at, uint32_t size) {
  // NOLINTBEGIN(*-no-int-to-ptr)
  auto* start = reinterpret_cast<uint8_t*>(uintptr_t{load_once(frame->data)}) + at;
  return start + size <= reinterpret_cast<uint8_t*>(uintptr_t{load_once(frame->data_end)}) ? start : nullptr;
  // NOLINTEND(*-no-int-to-ptr)
}

// Processors with XDP load words from any address.
void copy_words(void* to, const void* from, uint32_t size) {
  __builtin_memcpy(__builtin_assume_aligned(to, 4), __builtin_assume_aligned(from, 4), size);
}

// It answers only a frame that is addressed to the card, and whose tunnel leaves by the same.
template <bool kV4>
[[gnu::noinline]] int tunnel_frame(xdp_md* frame, const Plan& plan, uint32_t padding) {
  constexpr int kBytes = Wrapping<kV4>::kBytes;
  bpf_fib_lookup hop;
  __builtin_memset(&hop, 0, sizeof(hop));
  if (!find_next_hop<kV4>(frame, frame->ingress_ifindex, plan, hop) || hop.ifindex != frame->ingress_ifindex)
    return XDP_PASS;
  const uint8_t* addressed = bytes_of(frame, 0, ETH_HLEN);
  if (addressed == nullptr || load_be<uint32_t>(addressed) != load_be<uint32_t>(hop.smac) ||
      load_be<uint16_t>(addressed + 4) != load_be<uint16_t>(hop.smac + 4) ||
      (padding != 0 && call<BPF_FUNC_xdp_adjust_tail>(frame, -static_cast<int>(padding)) != 0) ||
      call<BPF_FUNC_xdp_adjust_head>(frame, -kBytes) != 0) {
    return XDP_PASS;
  }
  Wrapping<kV4> wrapping;
  wrapping.fill(*plan.from, plan.tunnel, plan.size, plan.dscp);
  uint8_t* start = bytes_of(frame, 0, ETH_HLEN + kBytes);
  if (start == nullptr) return XDP_DROP;
  fill_ethernet<kV4>(*reinterpret_cast<ethhdr*>(start), hop);
  copy_words(start + ETH_HLEN, wrapping.ip.data(), kBytes);
  plan.note_sent();
  return XDP_TX;
}

}  // namespace

// At the card. What it leaves is routed to the TUN device.
BPF_PROGRAM("xdp") int tunnelling_at_card(xdp_md* frame) {
  const auto load = [frame](uint32_t at, uint8_t* to, uint32_t size) {
    const uint8_t* from = bytes_of(frame, ETH_HLEN + at, size);
    if (from != nullptr) copy_words(to, from, size);
    return from != nullptr;
  };
  const uint8_t* link = bytes_of(frame, 0, ETH_HLEN + 1);
  if (link == nullptr || load_be<uint16_t>(link + offsetof(ethhdr, h_proto)) !=
                             (link[ETH_HLEN] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6))
    return XDP_PASS;
  const uint32_t size = load_once(frame->data_end) - load_once(frame->data) - ETH_HLEN;
  Plan plan;
  if (!may_tunnel(load, size, false, plan) || load_once(plan.tunnel.host->skips_card)) return XDP_PASS;
  return plan.tunnel.to.address.is_v4() ? tunnel_frame<true>(frame, plan, size - plan.size)
                                        : tunnel_frame<false>(frame, plan, size - plan.size);
}

// At the TUN device's egress: the host has routed the packet there, and its firewall has let it pass.
BPF_PROGRAM("tc") int tunnelling(__sk_buff* skb) {
  const auto load = [skb](uint32_t at, uint8_t* to, uint32_t size) {
    return call<BPF_FUNC_skb_load_bytes>(skb, at, to, size) == 0;
  };
  Plan plan;
  if (!may_tunnel(load, skb->len, skb->gso_size != 0, plan)) return TC_ACT_UNSPEC;
  return plan.tunnel.to.address.is_v4() ? tunnel_skb<true>(skb, plan) : tunnel_skb<false>(skb, plan);
}

// The forwarder runs this one itself, on a frame that has a TunnelProbe after its Ethernet header.
BPF_PROGRAM("tc") int probing(__sk_buff* skb) {
  TunnelProbe probe;
  Plan plan{.from = source.find(0)};
  if (plan.from == nullptr || call<BPF_FUNC_skb_load_bytes>(skb, ETH_HLEN, &probe, sizeof(probe)) != 0)
    return TC_ACT_SHOT;
  plan.tunnel = {probe.to, probe.header};
  return probe.to.address.is_v4() ? send_probe<true>(skb, probe.device, plan)
                                  : send_probe<false>(skb, probe.device, plan);
}
