// Drops the packets of blocked clients, and of flows that send too fast: see fabric/limits/packet_rules.h.
#pragma once

#include "fabric/limits/packet_rules.h"
#include "kernel/helpers.h"

namespace ff::bpf {

BPF_SHARED_ARRAY(lent_rules, LentRules, 1);
BPF_SHARED_ARRAY(rule_ranges, ServiceRange, RangeList::kMostInAll);
BPF_MAP(rate_buckets, uint32_t, RateBuckets, BPF_MAP_TYPE_ARRAY, RateBuckets::kRows);

[[gnu::noinline]] static inline bool breaks_a_rule(LentRules& lent, Checkpoint& at, const SlotKey& key,
                                                   bool is_syn, uint64_t now_ns) {
  const uint32_t version = load_once(lent.version);
  order_loads();
  const Policed verdict =
      lent.rules.judge([](uint32_t index) { return rule_ranges.find(index); },
                       [](uint32_t row) { return rate_buckets.find(row); }, at, key, is_syn, now_ns);
  if (verdict == Policed::kNo) return false;
  order_loads();
  if ((version & 1) == 0 || load_once(lent.version) != version) return false;
  LentRules::Drops& drops = lent.drops[call<BPF_FUNC_get_smp_processor_id, uint32_t>() % lent.drops.size()];
  __sync_fetch_and_add(verdict == Policed::kBlocked ? &drops.blocked : &drops.limited, 1);
  SlotKey& sample = lent.limited[(now_ns >> 6) % lent.limited.size()];
  if (verdict == Policed::kLimited && load_once(sample.protocol) == 0) {
    sample.words = key.words;
    sample.ports = key.ports;
    order_stores();
    store_once(sample.protocol, key.protocol);
  }
  return true;
}

// It counts what is to be dropped. The key is copied so that the caller's can stay in registers.
[[gnu::always_inline]] inline bool is_policed(const SlotKey& key, bool is_syn, uint64_t now_ns,
                                              bool at_card) {
  LentRules* lent = lent_rules.find(0);
  if (lent == nullptr || (load_once(lent->version) & 1) == 0) [[likely]]
    return false;
  return breaks_a_rule(*lent, at_card ? lent->card : lent->device, SlotKey(key), is_syn, now_ns);
}

}  // namespace ff::bpf
