// The programs at the kernel's tracepoints that tell a watched packet's fate. They read no packet, and only
// compare its buffer's address.
#include <utility>

#include "kernel/watched_packets.h"

using namespace ff::bpf;

// The kernel's numbers for the reasons that count, which differ between its versions.
BPF_MAP(reasons, uint32_t, DropReasons, BPF_MAP_TYPE_ARRAY, 1);
// By buffer: the watched packets that have been sent to a device, which may be a shaper's.
BPF_MAP(queued, uint64_t, WatchedPacket, BPF_MAP_TYPE_LRU_HASH, 4096);

// At `kfree_skb`, whose arguments are the buffer, the caller and the reason.
BPF_PROGRAM("raw_tp") int dropping(const uint64_t* arguments) {
  WatchedPacket* packet = watched.find(0);
  const DropReasons* known = reasons.find(0);
  if (packet == nullptr || known == nullptr || packet->buffer != arguments[0]) return 0;
  packet->buffer = 0;
  const auto reason = static_cast<uint32_t>(arguments[2]);
  if (reason != known->firewall && reason != known->reverse_path) return 0;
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
