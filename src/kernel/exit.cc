// The program on the host of a forwarder that is an exit: see fabric/replies/reply_relay.h. It hands each
// reply to the TUN device as if the forwarder had written it there, so the host's routes and firewall treat
// both alike.
#include "fabric/replies/lent_exit.h"
#include "kernel/skb.h"

using namespace ff;
using namespace ff::bpf;

namespace {

// The stack has no room for it.
struct Reading {
  SkbHeaders outer;
  alignas(8) std::array<uint8_t, ReplyHeader::kBytes> header;
  alignas(8) Flow flow;
};

}  // namespace

BPF_SHARED_ARRAY(control, SlotsControl, 1);  // Only for its counts.
BPF_MAP(machine, uint32_t, ExitMachine, BPF_MAP_TYPE_ARRAY, 1);
// The process's forwarders.
BPF_MAP(keys, NodeId, ExitEntry, BPF_MAP_TYPE_HASH, kMaxForwardersPerSite);
BPF_SHARED_ARRAY(lanes, ReplyLanes, ReplyLanes::kMostExits);
BPF_MAP(readings, uint32_t, Reading, BPF_MAP_TYPE_PERCPU_ARRAY, 1);

namespace {

[[gnu::noinline]] bool read_tunnel(__sk_buff* skb, const ExitMachine& own, Reading& reading) {
  Skb outer(skb);
  if (skb->vlan_present || !outer.read_ip() || outer.destination.address != own.address ||
      outer.protocol != headers::kUdp || outer.is_fragment)
    return false;
  reading.outer = outer;
  return outer.load_whole(outer.udp_payload_at(), reading.header) && ReplyHeader::begins(reading.header);
}

[[gnu::noinline]] bool read_flow(__sk_buff* skb, uint32_t at, Reading& reading) {
  Packet packet;
  if (!Skb(skb, reading.outer).parse(at, Direction::kToClient, packet)) return false;
  reading.flow = packet.flow;
  return true;
}

[[gnu::noinline]] bool is_authentic(const Reading& reading, const ExitKeys& exit) {
  return exit.accepts(ReplyHeader::read(reading.header.data()), reading.flow,
                      SlotTime::of_ns(call<BPF_FUNC_ktime_get_boot_ns, uint64_t>()));
}

// The sealed reply may leave its host a little after the warning, as a fragment follows its first.
[[gnu::noinline]] void heed_warning(ReplyLanes& own, uint32_t lane) {
  own.left_at[load_once(lane) % ReplyLanes::kCount].set(
      own.handling, call<BPF_FUNC_ktime_get_boot_ns, uint64_t>(), /*is_fragment=*/true);
}

[[gnu::noinline]] bool must_follow(ReplyLanes& own, const Flow& flow) {
  LeftAt& left_at = own.left_at[ReplyLanes::of(flow.client.address)];
  if (flow.is_tcp() || !left_at.is_set()) return false;
  const auto now_ns = call<BPF_FUNC_ktime_get_boot_ns, uint64_t>();
  const bool is_pending = left_at.is_pending(own.handling, now_ns);
  is_pending ? left_at.set(own.handling, now_ns) : left_at.clear();
  return is_pending;
}

}  // namespace

// At every device's ingress. What it leaves reaches the forwarder's socket.
BPF_PROGRAM("tc") int relaying(__sk_buff* skb) {
  const ExitMachine* own = machine.find(0);
  Reading* reading = readings.find(0);
  SlotsControl* counts = control.find(0);
  if (own == nullptr || reading == nullptr || counts == nullptr || !read_tunnel(skb, *own, *reading))
    return TC_ACT_UNSPEC;
  const ExitEntry* exit = keys.find(ReplyHeader::read(reading->header.data()).exit);
  ReplyLanes* own_lanes = exit != nullptr ? lanes.find(exit->lanes) : nullptr;
  if (own_lanes == nullptr) return TC_ACT_UNSPEC;
  Skb outer(skb, reading->outer);
  const uint32_t wrapping = outer.udp_payload_at() + ReplyHeader::kBytes;
  if (outer.total_bytes == wrapping) {
    if (const uint32_t lane = ReplyLanes::named(ReplyHeader::read(reading->header.data()).host);
        lane < ReplyLanes::kCount) {
      reading->flow = {};
      if (!is_authentic(*reading, exit->keys)) return TC_ACT_UNSPEC;
      heed_warning(*own_lanes, lane);
      return TC_ACT_SHOT;
    }
    const uint8_t mark = reading->header[ReplyHeader::kKernelsMarkAt] | 1;
    call<BPF_FUNC_skb_store_bytes>(skb, skb->len - ReplyHeader::kBytes + ReplyHeader::kKernelsMarkAt, &mark,
                                   1, uint64_t{0});
    return TC_ACT_UNSPEC;
  }
  if (!read_flow(skb, wrapping, *reading) || !is_authentic(*reading, exit->keys) ||
      must_follow(*own_lanes, reading->flow))
    return TC_ACT_UNSPEC;
  if (!outer.unwrap(wrapping, reading->flow.is_v4())) return TC_ACT_SHOT;
  __sync_fetch_and_add(&counts_of(*counts).to_client, 1);
  return static_cast<int>(call<BPF_FUNC_redirect>(own->tun, BPF_F_INGRESS));
}
