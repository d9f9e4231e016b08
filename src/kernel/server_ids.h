// Rule 13: a datagram that names another server must neither pass nor renew its tuple's hold. Only the agent
// can tell an id from other bytes, so it gets every datagram that has something else than this host's.
#pragma once

#include "fabric/offload/lent_hold.h"
#include "kernel/hand.h"

namespace ff::bpf {

// `hand.parsed` is a datagram whose payload ends where the buffer does.
[[gnu::noinline]] static inline bool may_name_another(__sk_buff* skb, const Hand& hand, const OwnId& ours) {
  const uint32_t size = hand.parsed.payload.size();
  const uint32_t length = ours.place.length;
  if (length > IdPlace::kLongest || !ours.place.fits(size)) return false;
  const uint32_t payload_at = skb->len - size;
  uint8_t first = 0;
  uint64_t word = 0;  // It ends with the id.
  if (call<BPF_FUNC_skb_load_bytes>(skb, payload_at, &first, sizeof first) != 0 ||
      call<BPF_FUNC_skb_load_bytes>(skb, payload_at + ours.place.offset + length - sizeof word, &word,
                                    sizeof word) != 0)
    return true;
  const uint64_t id = __builtin_bswap64(word) & (UINT64_MAX >> 8 * (IdPlace::kLongest - length));
  const bool is_matchs =
      static_cast<uint32_t>(id ^ ours.id) == 0 && static_cast<uint8_t>(id >> 32) >= kFirstMatchTag;
  return (first & ours.place.absent_with) == 0 && id != 0 && id != ours.id && !is_matchs;
}

}  // namespace ff::bpf
