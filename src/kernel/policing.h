// Drops the packets of blocked clients, and of flows that send too fast: see fabric/limits/packet_rules.h.
#pragma once

#include "fabric/limits/packet_rules.h"
#include "kernel/helpers.h"

namespace ff::bpf {

BPF_SHARED_ARRAY(lent_rules, LentRules, 1);
BPF_SHARED_ARRAY(rule_ranges, ServiceRange, RangeList::kMostInAll);
BPF_MAP(rate_buckets, uint32_t, RateBuckets, BPF_MAP_TYPE_ARRAY, RateBuckets::kRows);

// It counts what is to be dropped.
[[gnu::noinline]] static inline bool is_policed(const SlotKey& key, bool is_syn, uint64_t now_ns,
                                                bool at_card) {
  LentRules* lent = lent_rules.find(0);
  const uint32_t version = lent != nullptr ? load_once(lent->version) : 0;
  if (lent == nullptr || (version & 1) == 0) return false;
  order_loads();
  const Policed verdict = lent->rules.judge([](uint32_t index) { return rule_ranges.find(index); },
                                            [](uint32_t row) { return rate_buckets.find(row); },
                                            at_card ? lent->card : lent->device, key, is_syn, now_ns);
  if (verdict == Policed::kNo) return false;
  order_loads();
  if (load_once(lent->version) != version) return false;
  LentRules::Drops& drops = lent->drops[call<BPF_FUNC_get_smp_processor_id, uint32_t>() % lent->drops.size()];
  __sync_fetch_and_add(verdict == Policed::kBlocked ? &drops.blocked : &drops.limited, 1);
  return true;
}

}  // namespace ff::bpf
