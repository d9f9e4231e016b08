// Small timers that spread background work, so that it never holds up a packet for long.
#pragma once

#include <algorithm>

#include "membership/ids.h"
#include "packet/time.h"

namespace ff {

class Periodic {
 public:
  explicit Periodic(Duration period) : period_(period) {}

  // True once a period. Missed periods are not made up.
  bool due(Time now) {
    if (now < next_) return false;
    next_ = now - next_ < period_ ? next_ + period_ : now + period_;
    return true;
  }
  Time next() const { return next_; }

 private:
  Duration period_;
  Time next_{};
};

// Allows `per_s` units of work a second, and `burst` at once. One piece of work may overdraw it.
class TokenBucket {
 public:
  TokenBucket(int64_t per_s, int64_t burst)
      : unit_(std::chrono::nanoseconds(1s) / per_s), burst_(unit_ * burst) {}

  bool open(Time now) const { return now >= opens_at(); }
  void spend(Time now, size_t units) {
    spent_until_ = std::max<FineTime>(spent_until_, now - burst_) + unit_ * static_cast<int64_t>(units);
  }
  bool take(Time now) {
    if (!open(now)) return false;
    spend(now, 1);
    return true;
  }
  Time opens_at() const { return std::chrono::ceil<Duration>(spent_until_); }

 private:
  using FineTime = std::chrono::time_point<Time::clock, std::chrono::nanoseconds>;

  std::chrono::nanoseconds unit_;
  std::chrono::nanoseconds burst_;
  FineTime spent_until_ = FineTime{} - 24h;
};

// Walks the shards of a table once a `lap`, or more slowly if that would pass `entries_per_s`.
class Sweeper {
 public:
  Sweeper(uint32_t shards, Duration lap, int64_t entries_per_s)
      : shards_(shards), step_(lap / shards), allowance_(entries_per_s, entries_per_s / kBurstsPerSecond) {}

  // `visit(shard)` returns how many entries it looked at.
  template <typename Visit>
  Time run(Time now, Visit&& visit) {
    next_ = std::max(next_, now - kRest - step_);
    while (next_ <= now && allowance_.open(now)) {
      allowance_.spend(now, visit(static_cast<ShardId>(shard_)));
      next_ += step_;
      shard_ = (shard_ + 1) % shards_;
      if (shard_ == 0) ++laps_;
    }
    return next_ <= now ? allowance_.opens_at() + kBusyRest : std::max(next_, now + kRest);
  }
  uint32_t laps() const { return laps_; }

 private:
  static constexpr int64_t kBurstsPerSecond = 500;
  static constexpr Duration kRest = 100ms;
  static constexpr Duration kBusyRest = 1ms;

  uint32_t shards_;
  Duration step_;
  TokenBucket allowance_;
  Time next_{};
  uint32_t shard_ = 0;
  uint32_t laps_ = 0;
};

}  // namespace ff
