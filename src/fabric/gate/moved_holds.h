// A hold keeps the backend that admitted it, also when its port goes to another service. A drain of that
// service's backends must wait for it all the same. So such holds are counted, a part of the table at a time.
#pragma once

#include "fabric/gate/gate_parts.h"

namespace ff {

class MovedHolds {
 public:
  explicit MovedHolds(const GateParts& parts)
      : node_(parts.node), table_(parts.table), backends_(parts.backends) {}

  // By the service that has their ports now.
  const std::map<ServiceId, size_t>& counts() const { return counts_; }

  Time tick() {
    constexpr size_t kAtOnce = 2048;
    constexpr Duration kBetweenCounts = 1s;
    if (!node_.settings.service_change.is_applied) return Time::max();
    if (std::exchange(lists_, node_.services.lists()) != node_.services.lists()) {
      found_.clear();
      next_ = 0;
      due_ = {};
    }
    if (node_.now() < due_) return due_;
    const std::span<const Hold> records = table_.records();
    for (const size_t end = std::min(next_ + kAtOnce, records.size()); next_ < end; ++next_)
      count(records[next_]);
    if (next_ < records.size()) return due_ = node_.now() + 1ms;
    counts_ = std::exchange(found_, {});
    next_ = 0;
    return due_ = counts_.empty() ? Time::max() : node_.now() + kBetweenCounts;
  }

 private:
  void count(const Hold& hold) {
    if (hold.id == HoldId::kNone || hold.backend >= backends_.count()) return;
    const std::optional<ServiceId> service = node_.services.find(hold.flow);
    if (service && *service != backends_.service_of(hold.backend)) ++found_[*service];
  }

  const Knowledge& node_;
  HoldTable& table_;
  const Backends& backends_;
  std::optional<uint32_t> lists_;
  std::map<ServiceId, size_t> counts_;
  std::map<ServiceId, size_t> found_;
  size_t next_ = 0;
  Time due_{};
};

}  // namespace ff
