// The programs with which a forwarder tries its host's firewall: see host/firewall_test.h.
#include "kernel/firewall_maps.h"
#include "kernel/skb.h"
#include "packet/parse.h"

using namespace ff;
using namespace ff::bpf;

BPF_MAP(senders, uint32_t, FirewallTrial, BPF_MAP_TYPE_ARRAY, 2);
BPF_MAP(reached, IpAddress, FirewallArrivals, BPF_MAP_TYPE_LRU_HASH, 8192);

// The forwarder runs this one itself. A copy of the packet comes in by the uplink.
BPF_PROGRAM("tc") int injecting(__sk_buff* skb) {
  Skb packet(skb);
  if (!packet.read_ip()) return TC_ACT_SHOT;
  const FirewallTrial* trial = senders.find(packet.v4);
  if (trial == nullptr || !packet.address_to(trial->hardware_address)) return TC_ACT_SHOT;
  skb->tc_index = kSpared;
  call<BPF_FUNC_clone_redirect>(skb, trial->device, uint64_t{BPF_F_INGRESS});
  return TC_ACT_OK;
}

// At the TUN device's egress.
BPF_PROGRAM("tc") int noticing(__sk_buff* skb) {
  Skb outer(skb);
  if (skb->len > headers::kIpv6Bytes + headers::kTcpBytes || !outer.read_ip()) return TC_ACT_UNSPEC;
  const FirewallTrial* trial = senders.find(outer.v4);
  std::array<uint8_t, 2> port{};
  const uint32_t at = headers::ip_bytes(outer.v4);
  if (trial == nullptr || outer.source.address != trial->source.address || !outer.load_whole(at, port) ||
      load_be<uint16_t>(port.data()) != trial->source.port) {
    return TC_ACT_UNSPEC;
  }
  FirewallArrivals* counts = reached.find(outer.destination.address);
  if (counts == nullptr) return TC_ACT_STOLEN;
  constexpr uint32_t kSeqAt = 4;
  constexpr uint32_t kFlagsAt = 13;
  std::array<uint8_t, 4> seq{};
  std::array<uint8_t, 1> flags{};
  if (outer.protocol != headers::kTcp || !outer.load_whole(at + kFlagsAt, flags)) {
    __sync_fetch_and_add(&counts->datagrams, 1);
  } else if ((flags[0] & tcp::kSyn) != 0) {
    if (outer.load_whole(at + kSeqAt, seq) && load_be<uint32_t>(seq.data()) == trial->secret)
      __sync_fetch_and_add(&counts->syns, 1);
  } else {
    __sync_fetch_and_add(&counts->acks, 1);
  }
  return TC_ACT_STOLEN;
}
