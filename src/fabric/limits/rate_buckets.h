// A token bucket for each flow or address would add to every connection's memory. But a full bucket needs no
// record, and nearly all are full. So only those in debt have a place, in a table of a fixed size. Whoever
// finds no place goes unlimited: the table never throttles the wrong client. This file compiles for the
// kernel too, where a race between cores only forgives a packet.
#pragma once

#include <array>

#include "table/once.h"

namespace ff {

// A row of the table. Each bucket holds one second's worth.
struct RateBuckets {
  static constexpr uint32_t kRows = 1 << 14;
  static constexpr uint32_t kSecondNs = 1'000'000'000;

  static constexpr uint32_t gap_ns_for(uint32_t per_second) {
    return (kSecondNs + per_second - 1) / per_second;
  }

  struct Bucket {
    bool is_empty(uint64_t now_ns) const { return load_once(full_at_ns) >= now_ns + kSecondNs; }
    bool take(uint32_t gap_ns, uint64_t now_ns) {
      if (is_empty(now_ns)) return false;
      const uint64_t full_at = load_once(full_at_ns);
      store_once(full_at_ns, (full_at > now_ns ? full_at : now_ns) + gap_ns);
      return true;
    }

    uint64_t owner;
    uint64_t full_at_ns;
  };

  // `owner` is the keyed hash that has chosen this row.
  bool take(uint64_t owner, uint32_t gap_ns, uint64_t now_ns) {
    for (Bucket& bucket : buckets) {
      if (load_once(bucket.owner) == owner) return bucket.take(gap_ns, now_ns);
    }
    for (Bucket& bucket : buckets) {
      if (load_once(bucket.full_at_ns) > now_ns) continue;
      store_once(bucket.owner, owner);
      store_once(bucket.full_at_ns, now_ns + gap_ns);
      break;
    }
    return true;
  }

  std::array<Bucket, 4> buckets;
};
static_assert(sizeof(RateBuckets) == 64);

}  // namespace ff
