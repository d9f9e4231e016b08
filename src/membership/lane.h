// A site's hosts lie on a line, in the order of their names, each as long as its weight. A site of n
// forwarders cuts every such line into n equal lanes.
#pragma once

#include <algorithm>
#include <cstdint>

namespace ff {

// A stretch of a line, which is 2^32 long.
struct Stretch {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t point(uint32_t fraction) const { return begin + ((end - begin) * fraction >> 32); }
  bool overlaps(Stretch other) const { return begin < other.end && other.begin < end; }
};

struct Lane {
  uint32_t index = 0;
  uint32_t count = 1;

  static Lane at(uint64_t point, uint32_t count) {
    return {std::min(static_cast<uint32_t>(point * count >> 32), count - 1), count};
  }
  Stretch stretch() const { return {(uint64_t{index} << 32) / count, (uint64_t{index + 1} << 32) / count}; }
};

}  // namespace ff
