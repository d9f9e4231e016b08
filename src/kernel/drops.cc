// The programs at the kernel's tracepoints that tell a watched packet's fate. They read no packet, and only
// compare its buffer's address.
#include <string_view>
#include <utility>

#include "kernel/question_map.h"
#include "kernel/watched_packets.h"

using namespace ff::bpf;

// The kernel lends bpf_snprintf only to programs that may be used under the GPL, as MIT-licensed ones may.
extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
}

namespace {

enum class Cause : uint8_t { kOther, kFirewall, kClosedPort, kNoRoute, kNoRouteOrTooBig };

}  // namespace

// The kernel's numbers for the reasons that count, which differ between its versions. Zeros if unknown.
BPF_MAP(reasons, uint32_t, DropReasons, BPF_MAP_TYPE_ARRAY, 1);
// Its number for a packet that is too big, or 0. Such a packet's server is within reach.
BPF_MAP(too_big, uint32_t, uint32_t, BPF_MAP_TYPE_ARRAY, 1);
// By address: the kernel's functions that have dropped a watched packet.
BPF_MAP(callers, uint64_t, Cause, BPF_MAP_TYPE_HASH, 256);
// By buffer: the watched packets that have been sent to a device, which may be a shaper's.
BPF_MAP(queued, uint64_t, WatchedPacket, BPF_MAP_TYPE_LRU_HASH, 4096);

namespace {

using Name = std::array<char, 24>;

// The compiler gives some functions a suffix.
[[gnu::always_inline]] inline bool begins(const Name& name, std::string_view prefix) {
  bool is_alike = true;
#pragma unroll
  for (size_t at = 0; at < prefix.size(); ++at) is_alike &= name[at] == prefix[at];
  return is_alike;
}

// A kernel that does not describe its reasons still knows its own functions' names.
Cause cause_by_caller(uint64_t caller) {
  if (const Cause* known = callers.find(caller)) return *known;
  static constexpr std::array<char, 4> kAsSymbol{"%ps"};
  Name name{};
  call<BPF_FUNC_snprintf>(name.data(), name.size(), kAsSymbol.data(), &caller, sizeof(caller));
  Cause cause = Cause::kOther;
  if (begins(name, "nf_hook_slow") || begins(name, "nft_do_chain")) {
    cause = Cause::kFirewall;
  } else if (begins(name, "ip6_forward")) {
    cause = Cause::kNoRouteOrTooBig;
  } else if (begins(name, "ip_rcv_finish_core") || begins(name, "ip_error") || begins(name, "ip6_pkt_") ||
             begins(name, "dst_discard")) {
    cause = Cause::kNoRoute;
  } else if (begins(name, "__udp4_lib_rcv") || begins(name, "__udp6_lib_rcv") || begins(name, "udp_rcv") ||
             begins(name, "udpv6_rcv")) {
    cause = Cause::kClosedPort;
  }
  callers.put(caller, cause);
  return cause;
}

// Routing gives many reasons, or none.
Cause cause_by_reason(uint32_t reason, const DropReasons& known, uint64_t caller) {
  if (reason == known.firewall || reason == known.reverse_path) return Cause::kFirewall;
  if (reason == known.no_socket) return Cause::kClosedPort;
  const Cause cause = cause_by_caller(caller);
  const uint32_t* size_reason = too_big.find(0);
  const bool fits = size_reason != nullptr && *size_reason != 0 && reason != *size_reason;
  return cause == Cause::kNoRoute || (cause == Cause::kNoRouteOrTooBig && fits) ? Cause::kNoRoute
                                                                                : Cause::kOther;
}

}  // namespace

// At `kfree_skb`, whose arguments are the buffer, the caller and the reason.
BPF_PROGRAM("raw_tp") int dropping(const uint64_t* arguments) {
  WatchedPacket* packet = watched.find(0);
  const DropReasons* known = reasons.find(0);
  if (packet == nullptr || known == nullptr || packet->buffer != arguments[0]) return 0;
  packet->buffer = 0;
  if (packet->kind > Watch::kTurned) return 0;
  const Cause cause = known->firewall != 0
                          ? cause_by_reason(static_cast<uint32_t>(arguments[2]), *known, arguments[1])
                          : cause_by_caller(arguments[1]);
  if (cause == Cause::kOther || cause == Cause::kNoRouteOrTooBig) return 0;
  const FlowKey& flow = packet->flow;
  if (Question* question = questions.find(peer_of(flow.client, flow.end, flow.is_tcp != 0, true)))
    question->is_untroubled = false;
  if (cause == Cause::kClosedPort && packet->flow.is_tcp == 0) no_socket.put(packet->flow, true);
  if (cause == Cause::kClosedPort) return 0;
  // A tracepoint has no coarse clock.
  const auto now = static_cast<uint32_t>(call<BPF_FUNC_ktime_get_ns, uint64_t>() / 1'000'000);
  if (Drops* drops = dropped.find(packet->flow)) {
    drops->last_at_ms = now;
    drops->count += std::exchange(drops->has_later_packet, false) ? 1 : 0;
  } else {
    dropped.put(packet->flow, {now, now, 1, packet->is_first});
  }
  return 0;
}

// At `napi_poll` and `netif_receive_skb_exit`, which end a processor's turn at receiving. A server may now
// read the packet, and send another from the same buffer.
BPF_PROGRAM("raw_tp") int received(const uint64_t* /*arguments*/) {
  end_watch();
  return 0;
}

// At `net_dev_queue`. A later packet in the same buffer ends the note here, or at its device's ingress.
BPF_PROGRAM("raw_tp") int queueing(const uint64_t* arguments) {
  const uint64_t buffer = arguments[0];
  const WatchedPacket* packet = watched.find(0);
  packet != nullptr && packet->buffer == buffer ? queued.put(buffer, *packet) : queued.erase(buffer);
  return 0;
}

// At `netif_receive_skb`. A packet that an `ifb` device hands back passes no filter again.
BPF_PROGRAM("raw_tp") int resuming(const uint64_t* arguments) {
  const uint64_t buffer = arguments[0];
  const WatchedPacket* waiting = queued.find(buffer);
  WatchedPacket* packet = watched.find(0);
  if (waiting == nullptr || packet == nullptr) return 0;
  *packet = *waiting;
  queued.erase(buffer);
  return 0;
}
