// A dead host's silent clients are probed for a minute, which for a forged SYN is 70 times its bytes. So a
// gate tells the homes of each handshake that is overdue, and those get only a trickle of probes. This keeps
// a hash of about the last million. One that is forgotten is probed in full.
#pragma once

#include <algorithm>

#include "hashing/mix.h"
#include "table/key.h"
#include "table/zeroed_array.h"
#include "wire/fields.h"

namespace ff {

class HalfOpenHolds {
 public:
  void set(const Key& key, Route route, bool is_half_open) {
    Row& row = rows_[key.hash];
    std::ranges::replace(row, tag_of(key, route), 0U);
    if (!is_half_open) return;
    row = {tag_of(key, route), row[0], row[1], row[2]};
    has_any_ = true;
  }
  bool has_any() const { return has_any_; }
  bool has(const Key& key, Route route) {
    return std::ranges::count(rows_[key.hash], tag_of(key, route)) > 0;
  }

 private:
  using Row = std::array<uint32_t, 4>;

  static uint32_t tag_of(const Key& key, Route route) {
    return static_cast<uint32_t>(remix(key.hash + (static_cast<uint64_t>(route.host) << 32) +
                                       static_cast<uint64_t>(route.hold))) |
           1;
  }

  ZeroedArray<Row, size_t{1} << 18> rows_;
  bool has_any_ = false;
};

}  // namespace ff
