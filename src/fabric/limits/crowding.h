// No fixed number of flows tells a noisy client from a carrier's NAT or a load test. What matters is whether
// it shuts others out. So an address is refused only when a table is crowded, and the address has more of it
// than is left for everybody else.
//
// Such an address stands out in any sample of the table. So nothing is counted as flows come and go, and a
// table with room costs one comparison.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/base/status.h"
#include "fabric/limits/rules.h"
#include "hashing/mix.h"

namespace ff {

constexpr size_t kFewestNoisyFlows = 256;  // A household's, however small the table is.

inline uint64_t hash_of_subscriber(const IpAddress& address, uint64_t seed) {
  const RangePoint point = RangePoint::of(subscriber_of(address).address);
  return remix(remix(remix(seed) ^ point.high) ^ point.low);
}

struct TableUse {
  size_t used = 0;
  size_t capacity = 0;

  size_t free() const { return capacity - std::min(used, capacity); }
  // That is before a host counts as full for nearest placement, at an eighth.
  bool is_crowded() const { return free() * 6 <= capacity; }
};

class TableSample {
 public:
  static constexpr size_t kWanted = 1024;

  TableSample(const LiveServices& services, const Rules& rules) : services_(services), rules_(rules) {}

  // If the sample is old, `draw()` is to add() a new one, and return how many entries it has looked at.
  void refresh(Time now, auto draw) {
    if (now < due_) return;
    size_ = 0;
    by_address_.clear();
    frequent_.clear();
    by_service_ = {};
    const auto work = static_cast<int64_t>(draw());
    due_ = now + std::max<Duration>(kLasts, work * kRestForAnEntry);
  }
  void add(const Flow& flow);

  // These estimate for a table that has `used` entries like the sample's.
  size_t of_service(ServiceId service, size_t used) const { return scaled(by_service_[service], used); }
  // 0 unless the address stands out.
  size_t of_address(const IpAddress& address, size_t used) const;
  // Of all the addresses that stand out, but for this one. 0 if this one does.
  size_t of_others(const IpAddress& address, size_t used) const;
  TableStatus status(size_t used, TableUse tightest) const;

 private:
  static constexpr Duration kLasts = 100ms;
  static constexpr Duration kRestForAnEntry = 1us;

  size_t scaled(size_t hits, size_t used) const { return hits * used / std::max<size_t>(size_, 1); }
  size_t if_outstanding(size_t hits, size_t used) const;

  const LiveServices& services_;
  const Rules& rules_;
  Time due_ = Time::min();
  size_t size_ = 0;
  absl::flat_hash_map<IpAddress, uint32_t> by_address_;
  std::vector<IpAddress> frequent_;
  std::array<uint32_t, kMaxServices> by_service_{};
};

}  // namespace ff
