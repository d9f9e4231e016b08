// The programs on a forwarder's host. They tunnel the packets of flows whose routes the forwarder has lent
// them, and shed floods. Most maps have an entry, or a run of entries, for each of the process's threads.
#include "fabric/admission/flood_sieve.h"
#include "kernel/firewall_maps.h"
#include "kernel/forwarder_maps.h"
#include "kernel/plain_packet.h"
#include "kernel/policing.h"
#include "kernel/wrapping.h"

using namespace ff;
using namespace ff::bpf;

// The kernel lends bpf_fib_lookup only to programs that may be used under the GPL, as MIT-licensed ones may.
extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

BPF_SHARED_ARRAY(choice, ThreadChoice, 1);
BPF_SHARED_ARRAY(cards, Cards, 1);
BPF_SHARED_ARRAY(control, SlotsControl, 1);
BPF_SHARED_ARRAY(source, TunnelSource, 1);
BPF_SHARED_ARRAY(hosts, LentHost, LentHost::kPlaces);
BPF_SHARED_ARRAY(sieves, FloodSieve, 1);
BPF_SHARED_ARRAY(guarded, GuardedAddresses, 1);
BPF_SHARED_ARRAY(shed_tuples, ShedTuples, ShedTuples::kRows);
BPF_MAP(hops, uint32_t, NextHop, BPF_MAP_TYPE_ARRAY, LentHost::kPlaces);
BPF_MAP(routes, uint32_t, uint32_t, BPF_MAP_TYPE_ARRAY_OF_MAPS, kPiecesOfAThread);
// The stack has no room for a packet's headers.
using Headers = std::array<uint32_t, wrapping_bytes(false) / sizeof(Word)>;
BPF_MAP(scratch, uint32_t, Headers, BPF_MAP_TYPE_PERCPU_ARRAY, 1);
// By a datagram's addresses and id, the hash by which its first fragment chose a queue.
constexpr uint32_t kFirstFragments = 1 << 14;
BPF_MAP(first_fragments, uint32_t, uint32_t, BPF_MAP_TYPE_ARRAY, kFirstFragments);
BPF_MAP(readings, uint32_t, Readings, BPF_MAP_TYPE_PERCPU_ARRAY, 1);

namespace {

uint64_t exact_ns() { return call<BPF_FUNC_ktime_get_boot_ns, uint64_t>(); }

Readings* recent_readings() {
  Readings* last = readings.find(0);
  if (const auto jiffy = call<BPF_FUNC_jiffies64, uint64_t>(); last != nullptr && jiffy != last->jiffy)
    *last = {jiffy, exact_ns(), call<BPF_FUNC_get_prandom_u32, uint32_t>()};
  return last;
}

LentRoute* find_route(const SlotsControl& slots, uint64_t seed, const SlotKey& key, uint32_t& version) {
  const auto slot_at = [first = load_once(slots.table)](uint32_t index) {
    const Map<uint32_t, LentRoute> piece{routes.find(first + index / kSlotsOfAPiece)};
    return piece.definition != nullptr ? piece.find(index % kSlotsOfAPiece) : nullptr;
  };
  return find_slot(seed, slots.mask, key, slot_at, version);
}

// What the programs know of a packet that they will tunnel.
struct Plan {
  template <bool kV4>
  const NextHop* find_hop(void* context, uint32_t device) const {
    NextHop* hop = hops.find(thread * LentHost::kPlaces + LentHost::place_of(tunnel.host_tag));
    const uint32_t now = SlotTime::of_ns(recent->ns);
    if (hop == nullptr || hop->serves(tunnel.host_tag, device, packet.size, now)) [[likely]]
      return hop;
    if (!look_up_hop<kV4>(context, device, *from, tunnel, packet.size, *hop)) return nullptr;
    order_stores();
    hop->host_tag = tunnel.host_tag;
    hop->found_at = now;
    return hop;
  }
  template <bool kV4>
  void wrap(Word* ip) const {
    write_wrapping<kV4>(ip, *from, tunnel, packet, static_cast<uint16_t>(recent->next_ip_id++));
  }

  Glance packet;
  uint32_t thread;
  const TunnelSource* from;
  Tunnel tunnel;
  Readings* recent;
};

// A packet at the card. What is left there is routed to the TUN device.
class AtCard {
 public:
  static constexpr int kLeft = XDP_PASS;
  static constexpr int kDropped = XDP_DROP;
  static constexpr int kSent = XDP_TX;

  explicit AtCard(xdp_md* frame) : frame_(frame) {}

  uint32_t size() const { return load_once(frame_->data_end) - load_once(frame_->data) - ETH_HLEN; }
  static bool is_spared() { return false; }
  static bool may_be_shed() { return true; }
  uint16_t type() const {
    const Word* link = words_at(0, ETH_HLEN + 2);
    return link != nullptr ? __builtin_bswap16(link[3]) : 0;
  }
  const Word* reach(uint32_t size) const { return words_at(ETH_HLEN, size); }
  auto loader() const {
    return [*this](uint32_t at, uint8_t* to, uint32_t size) {
      const Word* from = words_at(ETH_HLEN + at, size);
      if (from != nullptr) __builtin_memcpy(__builtin_assume_aligned(to, 4), from, size);
      return from != nullptr;
    };
  }

  // It answers only a frame that is addressed to the card, and whose tunnel leaves by the same.
  template <bool kV4>
  int send(const Plan& plan) const {
    constexpr int kBytes = wrapping_bytes(kV4);
    if (load_once(plan.tunnel.host->skips_card)) return kLeft;
    const NextHop* hop = plan.find_hop<kV4>(frame_, frame_->ingress_ifindex);
    const Word* addressed = words_at(0, ETH_HLEN);
    const auto padding = static_cast<int>(size() - plan.packet.size);
    if (hop == nullptr || hop->leaves_by != frame_->ingress_ifindex || addressed == nullptr ||
        !hop->is_own_address(addressed) ||
        (padding != 0 && call<BPF_FUNC_xdp_adjust_tail>(frame_, -padding) != 0) ||
        call<BPF_FUNC_xdp_adjust_head>(frame_, -kBytes) != 0) {
      return kLeft;
    }
    Word* link = words_at(0, ETH_HLEN);
    Word* ip = words_at(ETH_HLEN, kBytes);
    if (link == nullptr || ip == nullptr) return kDropped;
    hop->write_ethernet(link, kV4);
    plan.wrap<kV4>(ip);
    return kSent;
  }

 private:
  // Null unless the frame has those bytes.
  Word* words_at(uint32_t at, uint32_t size) const {
    // NOLINTBEGIN(*-no-int-to-ptr)
    auto* start = reinterpret_cast<uint8_t*>(uintptr_t{load_once(frame_->data)}) + at;
    const auto* end = reinterpret_cast<uint8_t*>(uintptr_t{load_once(frame_->data_end)});
    // NOLINTEND(*-no-int-to-ptr)
    return start + size <= end ? reinterpret_cast<Word*>(start) : nullptr;
  }

  xdp_md* frame_;
};

// A packet at the TUN device: the host has routed it there, and its firewall has let it pass.
class AtDevice {
 public:
  static constexpr int kLeft = TC_ACT_UNSPEC;
  static constexpr int kDropped = TC_ACT_SHOT;
  static constexpr int kSent = TC_ACT_REDIRECT;

  // The headers need not lie in one piece, so they are copied.
  AtDevice(__sk_buff* skb, Headers& head, uint32_t link_bytes = 0)
      : skb_(skb), link_bytes_(link_bytes), head_(head) {
    // Linux 6.1's verifier follows only plain comparisons of the very register that is passed.
    uint64_t size = skb->len - link_bytes;
    asm volatile("if %0 <= %1 goto +1; %0 = %1; if %0 > 0 goto +1; %0 = 1" : "+r"(size) : "i"(sizeof(head_)));
    copied_ = call<BPF_FUNC_skb_load_bytes>(skb, link_bytes, head_.data(), size) == 0 ? size : 0;
  }

  uint32_t size() const { return skb_->len - link_bytes_; }
  bool is_spared() const { return skb_->tc_index == kSpared; }
  // Not if a program at its card has seen it, or this host has sent it.
  bool may_be_shed() const {
    Cards* known = cards.find(0);
    const uint32_t card = skb_->ingress_ifindex;
    if (known == nullptr || card == 0 || card == known->with_xdp || is_spared()) return false;
    if (uint32_t& noted = known->with_players[card % known->with_players.size()]; noted != card) noted = card;
    skb_->tc_index = kSpared;
    return true;
  }
  uint16_t type() const { return __builtin_bswap16(skb_->protocol); }
  const Word* reach(uint32_t size) const { return size <= copied_ ? head_.data() : nullptr; }
  auto loader() const {
    return [skb = skb_, start = link_bytes_](uint32_t at, uint8_t* to, uint32_t size) {
      return call<BPF_FUNC_skb_load_bytes>(skb, start + at, to, size) == 0;
    };
  }

  template <bool kV4>
  int send(const Plan& plan) {
    constexpr uint64_t kFlags =
        BPF_F_ADJ_ROOM_ENCAP_L4_UDP | (kV4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6);
    constexpr uint32_t kBytes = wrapping_bytes(kV4);
    const NextHop* hop = plan.find_hop<kV4>(skb_, skb_->ifindex);
    if (hop == nullptr || call<BPF_FUNC_skb_adjust_room>(skb_, kBytes, BPF_ADJ_ROOM_MAC, kFlags) != 0)
      return kLeft;
    if (call<BPF_FUNC_skb_change_head>(skb_, ETH_HLEN, uint64_t{0}) != 0 || !write_headers<kV4>(plan, *hop))
      return kDropped;
    return static_cast<int>(call<BPF_FUNC_redirect>(hop->leaves_by, uint64_t{0}));
  }

  // A program that user space runs has no device to return its packet to, so a copy is sent. It is cut
  // before it is padded, which leaves only zeros.
  template <bool kV4>
  void send_probe(uint32_t device, const Plan& plan) {
    NextHop hop;
    if (look_up_hop<kV4>(skb_, device, *plan.from, plan.tunnel, plan.packet.size, hop) &&
        call<BPF_FUNC_skb_change_tail>(skb_, ETH_HLEN + wrapping_bytes(kV4), uint64_t{0}) == 0 &&
        call<BPF_FUNC_skb_change_tail>(skb_, ETH_HLEN + wrapping_bytes(kV4) + plan.packet.size,
                                       uint64_t{0}) == 0 &&
        write_headers<kV4>(plan, hop)) {
      call<BPF_FUNC_clone_redirect>(skb_, hop.leaves_by, uint64_t{0});
    }
  }

 private:
  template <bool kV4>
  bool write_headers(const Plan& plan, const NextHop& hop) {
    const auto store = [&](uint32_t at, uint32_t size) {
      return call<BPF_FUNC_skb_store_bytes>(skb_, at, head_.data(), size, uint64_t{0}) == 0;
    };
    hop.write_ethernet(head_.data(), kV4);
    if (!store(0, ETH_HLEN)) return false;
    plan.wrap<kV4>(head_.data());
    return store(ETH_HLEN, wrapping_bytes(kV4));
  }

  __sk_buff* skb_;
  uint32_t link_bytes_;
  uint64_t copied_;
  Headers& head_;
};

// A packet at a card's tc ingress. It has yet to pass the firewall, so it is only sifted.
struct BeforeRouting : AtDevice {
  BeforeRouting(__sk_buff* skb, Headers& head) : AtDevice(skb, head, ETH_HLEN) {}
};

template <typename Load>
[[gnu::noinline]] bool find_odd_key(Load load, SlotKey& key) {
  return find_odd_datagram(load, Direction::kToServer, key);
}

// False unless it is IP. A datagram that is not plain gets its whole key too, if it names its flow.
template <bool kV4, typename Hook>
bool look_at(const Hook& hook, Glance& packet) {
  if (!glance_at<kV4>([&](uint32_t size) { return hook.reach(size); }, hook.size(), packet)) return false;
  if (SlotKey key; !packet.is_plain && find_odd_key(hook.loader(), key)) packet.key = key;
  return true;
}

// For a packet whose flow has a slot. `is_joined` if it is several segments long.
template <typename Hook>
int tunnel(Hook& hook, SlotsControl& slots, LentRoute& route, uint32_t version, bool is_joined, Plan& plan) {
  const bool is_udp = plan.packet.key.protocol == headers::kUdp;
  const auto host_at = [&](uint32_t place) { return hosts.find(plan.thread * LentHost::kPlaces + place); };
  int verdict = Hook::kLeft;
  if (plan.from != nullptr && plan.packet.is_plain &&
      find_tunnel(slots, route, version, host_at, plan.packet.flags, plan.recent->ns, exact_ns,
                  plan.tunnel)) {
    plan.tunnel.header.from = plan.from->id;
    if (is_joined && !is_udp) store_once(route.host_tag, LentRoute::kGivenBack);
    if (!is_joined && plan.packet.size <= plan.from->largest_packet)
      verdict = is_over_ipv4(plan.tunnel) ? hook.template send<true>(plan) : hook.template send<false>(plan);
  }
  if (verdict == Hook::kSent) {
    plan.tunnel.note_use(plan.recent->ns);
    __sync_fetch_and_add(&counts_of(slots).to_server, 1);
  } else if (is_udp) {
    route.head.key.left_at.set(slots.handling, exact_ns(), /*is_fragment=*/!plan.packet.is_plain);
  }
  return verdict;
}

// For a packet that would open a connection, or has no route.
bool is_shed(uint32_t thread, FloodSieve::Kind kind, const SlotKey& key, uint64_t hash) {
  FloodSieve* sieve = sieves.find(thread);
  const GuardedAddresses* addresses = guarded.find(thread);
  if (sieve == nullptr || addresses == nullptr || !addresses->has(key)) return false;
  const auto find_row = [&] {
    return shed_tuples.find(thread * ShedTuples::kRows + ShedTuples::row_of(hash));
  };
  sieve->charge(kind, network_of(key));
  return !sieve->passes(kind, network_of(key), hash, find_row,
                        call<BPF_FUNC_get_smp_processor_id, uint32_t>());
}

template <bool kV4, typename Hook>
int take_family(Hook& hook, bool is_joined) {
  const ThreadChoice* threads = choice.find(0);
  Plan plan;
  if (threads == nullptr || !look_at<kV4>(hook, plan.packet)) return Hook::kLeft;
  const uint64_t seed = threads->seed;
  const uint32_t thread = plan.thread = threads->readers[threads->queue_of(plan.packet.key.hash(seed))];
  SlotsControl* slots = control.find(thread);
  plan.from = source.find(thread);
  plan.recent = recent_readings();
  if (slots == nullptr || plan.recent == nullptr) return Hook::kLeft;
  if (slots->is_leased(plan.recent->ns) && !hook.is_spared() &&
      is_policed(plan.packet.key, (plan.packet.flags & tcp::kSyn) != 0, plan.recent->ns,
                 !std::is_same_v<Hook, AtDevice>))
    return Hook::kDropped;
  uint32_t version = 0;
  const SlotKey& key = plan.packet.key;
  const auto kind =
      plan.packet.is_plain ? FloodSieve::kind_of(key, plan.packet.flags) : FloodSieve::kOddPacket;
  if (LentRoute* route = kind != FloodSieve::kSyn ? find_route(*slots, seed, key, version) : nullptr) {
    return std::is_same_v<Hook, BeforeRouting> ? Hook::kLeft
                                               : tunnel(hook, *slots, *route, version, is_joined, plan);
  }
  return hook.may_be_shed() && is_shed(thread, kind, key, key.wide_hash(seed)) ? Hook::kDropped : Hook::kLeft;
}

template <typename Hook>
int take(Hook hook, bool is_joined) {
  const uint16_t type = hook.type();
  if (type == ETH_P_IP) return take_family<true>(hook, is_joined);
  return type == ETH_P_IPV6 ? take_family<false>(hook, is_joined) : Hook::kLeft;
}

// Only a datagram's first fragment names its flow. The others follow it, so that one thread joins them in
// their flow's order.
uint32_t hash_for_queue(const Headers& head, bool v4, SlotKey key, uint64_t seed) {
  using namespace headers;
  const uint32_t own = key.hash(seed);
  const uint32_t word = __builtin_bswap32(v4 ? head[1] : head[kIpv6Bytes / sizeof(Word)]);
  if (v4 ? (word & (kMoreFragments | kFragmentOffset)) == 0 : (head[1] >> 16 & 0xff) != kFragment) return own;
  key.ports = v4 ? word >> 16 : head[kIpv6Bytes / sizeof(Word) + 1];
  key.protocol = 0;
  const uint32_t datagram = key.hash(seed);
  uint32_t* first = first_fragments.find(datagram % kFirstFragments);
  if (first == nullptr) return own;
  if ((word & (v4 ? kFragmentOffset : kFragmentOffset << 3)) != 0) return load_once(*first) ^ datagram;
  store_once(*first, own ^ datagram);  // So those with no first one are spread over the queues.
  return own;
}

}  // namespace

BPF_PROGRAM("xdp") int tunnelling_at_card(xdp_md* frame) { return take(AtCard(frame), false); }

// At the TUN device's egress.
BPF_PROGRAM("tc") int tunnelling(__sk_buff* skb) {
  Headers* head = scratch.find(0);
  return head != nullptr ? take(AtDevice(skb, *head), skb->gso_size != 0) : TC_ACT_UNSPEC;
}

// At the ingress of a card that has no XDP program.
BPF_PROGRAM("tc") int shedding(__sk_buff* skb) {
  const Cards* known = cards.find(0);
  Headers* head = known != nullptr && known->flooded_threads != 0 ? scratch.find(0) : nullptr;
  return head != nullptr ? take(BeforeRouting(skb, *head), false) : TC_ACT_UNSPEC;
}

// Chooses the queue for a packet that is left to a process with several threads.
BPF_PROGRAM("socket") int steering(__sk_buff* skb) {
  const ThreadChoice* threads = choice.find(0);
  Headers* head = scratch.find(0);
  if (threads == nullptr || head == nullptr) return 0;
  const AtDevice hook(skb, *head);
  Glance packet;
  const bool v4 = look_at<true>(hook, packet);
  if (!v4 && !look_at<false>(hook, packet)) return 0;
  return static_cast<int>(threads->queue_of(hash_for_queue(*head, v4, packet.key, threads->seed)));
}

// The forwarder runs this one itself, on a frame that has a TunnelProbe after its Ethernet header.
BPF_PROGRAM("tc") int probing(__sk_buff* skb) {
  TunnelProbe probe;
  if (call<BPF_FUNC_skb_load_bytes>(skb, ETH_HLEN, &probe, sizeof(probe)) != 0) return TC_ACT_SHOT;
  const Plan plan{.packet = {.size = probe.padding},
                  .from = source.find(probe.thread),
                  .tunnel = {probe.to, probe.header},
                  .recent = recent_readings()};
  Headers* head = scratch.find(0);
  if (plan.from == nullptr || plan.recent == nullptr || head == nullptr) return TC_ACT_SHOT;
  AtDevice hook(skb, *head);
  is_over_ipv4(plan.tunnel) ? hook.send_probe<true>(probe.device, plan)
                            : hook.send_probe<false>(probe.device, plan);
  return TC_ACT_OK;
}
