// Keeps the kernel's copy of the rules up to date, and counts what the kernel has dropped by them.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/base/counters.h"
#include "fabric/limits/rules.h"

namespace ff {

class KernelRules {
 public:
  KernelRules() = default;  // It does nothing.
  KernelRules(LentRules* lent, std::span<ServiceRange> ranges) : lent_(lent), ranges_(ranges) {}

  void follow(const Rules& rules) {
    if (lent_ == nullptr || std::exchange(edition_, rules.edition()) == rules.edition()) return;
    const uint32_t paused = (lent_->version | 1) + 1;
    __atomic_exchange_n(&lent_->version, paused, __ATOMIC_SEQ_CST);
    if (!rules.judges_packets() || rules.ranges().size() > ranges_.size()) return;
    lent_->rules = rules.packet_rules();
    std::ranges::copy(rules.ranges(), ranges_.begin());
    lent_->card.seed = remix(rules.seed());
    lent_->device.seed = remix(lent_->card.seed);
    __atomic_store_n(&lent_->version, paused + 1, __ATOMIC_RELEASE);
  }

  void count_drops(Counters& counters, absl::FunctionRef<void(const Flow&)> on_limited) const {
    if (lent_ == nullptr) return;
    const auto take = [](uint64_t& count) {
      return load_once(count) != 0 ? __atomic_exchange_n(&count, 0, __ATOMIC_RELAXED) : 0;
    };
    for (LentRules::Drops& drops : lent_->drops) {
      const uint64_t limited = take(drops.limited);
      const uint64_t blocked = take(drops.blocked);
      counters.add(Counter::kDropLimited, limited);
      counters.add(Counter::kDropBlocked, blocked);
      counters.add(Counter::kPlayerPackets, limited + blocked);
      counters.add(Counter::kKernelPackets, limited + blocked);
    }
    for (SlotKey& sample : lent_->limited) {
      if (load_once(sample.protocol) == 0) continue;
      order_loads();
      on_limited(sample.flow());
      store_once(sample.protocol, decltype(sample.protocol){0});
    }
  }

 private:
  LentRules* lent_ = nullptr;
  std::span<ServiceRange> ranges_;
  uint64_t edition_ = 0;
};

}  // namespace ff
