// The kernel and the process must agree on which services a client is blocked from, and on which service a
// packet is for. Both are maps from ranges to sets of services, kept as sorted lists that either can search.
// This file compiles for both.
#pragma once

#include "packet/flow.h"
#include "table/once.h"

namespace ff {

struct RangePoint {
  static RangePoint of(const IpAddress& address) {
    return {load_be<uint64_t>(address.bytes.data()), load_be<uint64_t>(&address.bytes[8])};
  }
  static RangePoint of(Protocol protocol, uint16_t port) { return {static_cast<uint8_t>(protocol), port}; }

  bool operator<(const RangePoint& other) const {
    return high < other.high || (high == other.high && low < other.low);
  }
  bool operator==(const RangePoint&) const = default;

  uint64_t high;
  uint64_t low;
};

// A range lasts until the next one begins. The first of a list begins at zero.
struct ServiceRange {
  RangePoint from;
  uint64_t services;  // A bit for each.
};

// Several lists share one array.
struct RangeList {
  static constexpr int kMostHalvings = 17;
  static constexpr uint32_t kMostInAll = 1U << kMostHalvings;

  // `range_at(index)` may give null.
  template <typename RangeAt>
  uint64_t services_at(RangeAt range_at, RangePoint point) const {
    uint32_t found = load_once(first);
    uint32_t left = load_once(count);
    for (int halvings = 0; halvings < kMostHalvings && left > 1; ++halvings, left -= left / 2) {
      const ServiceRange* middle = range_at(found + left / 2);
      if (middle == nullptr) return 0;
      if (!(point < middle->from)) found += left / 2;
    }
    const ServiceRange* range = range_at(found);
    return range != nullptr ? range->services : 0;
  }

  uint32_t first;
  uint32_t count;
};

}  // namespace ff
