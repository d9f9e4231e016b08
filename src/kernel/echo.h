// An agent that is paused, starved or restarting cannot say that its host lives. The host's kernel says it
// instead, from a program that outlives the agent: see wire/kernel_echo.h.
#pragma once

#include "fabric/base/timing.h"
#include "kernel/skb.h"
#include "wire/kernel_echo.h"

// The only host to answer for. A new map has kNone and answers for any, since its agent has yet to start.
BPF_MAP(echoed, uint32_t, ff::NodeId, BPF_MAP_TYPE_ARRAY, 1);
// It answers for none until then, in nanoseconds since the boot.
BPF_MAP(muted, uint32_t, uint64_t, BPF_MAP_TYPE_ARRAY, 1);
BPF_MAP(passwords, uint32_t, ff::KernelEcho::Passwords, BPF_MAP_TYPE_ARRAY, 1);

namespace ff::bpf {

// At a device's ingress, with the agent's address. It returns TC_ACT_UNSPEC for any other packet. An answer
// to a monitor puts the host's verdict off, so its connections may go on for as much longer. One to a
// stranger does not.
[[gnu::noinline]] static int echoing(__sk_buff* skb, const Endpoint& agent, SlotsControl* slots) {
  constexpr size_t kLongest = ETH_HLEN + headers::kIpv6Bytes + headers::kUdpBytes + KernelEcho::kBytes;
  Skb packet(skb);
  alignas(4) KernelEcho::Datagram datagram{};
  if (skb->len > kLongest || skb->vlan_present || !packet.read_ip() || packet.is_fragment ||
      !packet.read_udp_ports() || packet.destination != agent ||
      !packet.load_whole(packet.udp_payload_at(), datagram) || !KernelEcho::is(datagram))
    return TC_ACT_UNSPEC;
  const KernelEcho echo = KernelEcho::read(datagram.data());
  const NodeId* host = echoed.find(0);
  const uint64_t* muted_until = muted.find(0);
  const auto now_ns = call<BPF_FUNC_ktime_get_boot_ns, uint64_t>();
  if (!echo.is_question || host == nullptr || (*host != NodeId::kNone && *host != echo.host) ||
      muted_until == nullptr || now_ns < *muted_until)
    return TC_ACT_UNSPEC;

  const KernelEcho::Passwords* known = passwords.find(0);
  if (slots != nullptr && known != nullptr && echo.knows_one_of(*known))
    slots->renew(now_ns, kKernelLease / 1ns);
  KernelEcho::make_answer(datagram.data());
  call<BPF_FUNC_skb_store_bytes>(skb, skb->len - sizeof(datagram), datagram.data(), sizeof(datagram),
                                 uint64_t{0});
  packet.set_end(packet.destination, /*is_source=*/true);
  packet.set_end(packet.source, /*is_source=*/false);
  if (std::array<uint16_t, ETH_ALEN> link{}; packet.read_hardware_addresses(link.data())) {
    const std::array<uint16_t, ETH_ALEN> back{link[3], link[4], link[5], link[0], link[1], link[2]};
    packet.write_hardware_addresses(back.data());
  }
  return static_cast<int>(call<BPF_FUNC_redirect>(skb->ifindex, uint64_t{0}));
}

}  // namespace ff::bpf
