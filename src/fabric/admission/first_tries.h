// The first packets that an ingress has had no room for. A real client sends its own again, and a flood of
// forged ones does not. Only a hash of each is kept, in memory of a fixed size.
#pragma once

#include <algorithm>
#include <array>

#include "hashing/mix.h"
#include "packet/time.h"
#include "table/key.h"
#include "table/prefetch.h"
#include "table/zeroed_array.h"

namespace ff {

class FirstTries {
 public:
  // False if the table is too full to keep it until its repeat. A UDP flow's `isn` is 0.
  bool add(const Key& key, uint32_t isn, Time now) {
    Group& group = groups_[key.hash];
    Entry& oldest = *std::ranges::max_element(group, {}, [&](Entry entry) { return age(entry, now); });
    if (age(oldest, now) < kKeptAtLeast) return false;
    oldest = {tag_of(key, isn), step_at(now)};
    in_use_until_ = now + kKeptAtMost;
    return true;
  }

  void prefetch(const Key& key, Time now) {
    if (in_use(now)) prefetch_lines(&groups_[key.hash], 2);
  }
  bool has(const Key& key, uint32_t isn, Time now) {
    if (!in_use(now)) return false;
    const uint32_t tag = tag_of(key, isn);
    return std::ranges::any_of(
        groups_[key.hash], [&](Entry entry) { return entry.tag == tag && age(entry, now) < kKeptAtMost; });
  }

  bool in_use(Time now) const { return now < in_use_until_; }
  void tick(Time now) {
    if (!in_use(now)) groups_.release();
  }

 private:
  static constexpr Duration kStep = 250ms;
  static constexpr Duration kKeptAtLeast = 1500ms;  // TCP sends its SYN again after 1 s...
  static constexpr Duration kKeptAtMost = 4s;       // ...or, in old systems, after 3 s.

  struct Entry {
    uint32_t tag : 24;  // 0 in an unused one.
    uint32_t step : 8;
  };
  using Group = std::array<Entry, 16>;

  static uint32_t tag_of(const Key& key, uint32_t isn) { return (remix(key.hash + isn) >> 40) | 1; }
  static uint8_t step_at(Time now) { return static_cast<uint8_t>(now.time_since_epoch() / kStep); }
  static Duration age(Entry entry, Time now) {
    return entry.tag == 0 ? Duration::max() : kStep * static_cast<uint8_t>(step_at(now) - entry.step);
  }

  ZeroedArray<Group, size_t{1} << 17> groups_;  // 8 MiB: about a million a second.
  Time in_use_until_ = Time::min();
};

}  // namespace ff
