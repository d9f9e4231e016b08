// Tells the agent of the errors by which Linux learns a path's MTU: see host/source_rules.h.
#pragma once

#include "kernel/hand.h"

// The addresses to which a datagram has been too long.
BPF_QUEUE(narrow_paths, ff::IpAddress, ff::bpf::kMostNewNarrowPaths);

namespace ff::bpf {

[[gnu::noinline]] static inline void note_if_too_big(__sk_buff* skb, const SkbHeaders& packet) {
  if (!packet.is_error || packet.is_tcp()) return;
  std::array<uint8_t, 2> kind{};
  if (Skb(skb, packet).load_whole(packet.transport_at, kind) &&
      load_be<uint16_t>(kind.data()) == (packet.v4 ? kTooBig : kTooBigV6))
    narrow_paths.push(packet.source.address);
}

}  // namespace ff::bpf
