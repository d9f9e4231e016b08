// A value for each of the latest hashes, of about 65,000. Several share a place, so that one is forgotten
// only after thousands of others, and not by the first that meets it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "table/zeroed_array.h"

namespace ff {

template <typename Value>
class RecentNames {
 public:
  // A new name's is zero.
  Value& operator[](uint64_t name) {
    Bucket& bucket = buckets_[name];
    const auto found = std::ranges::find(bucket, name, &Entry::name);
    if (found != bucket.end()) return found->value;
    std::shift_right(bucket.begin(), bucket.end(), 1);
    bucket.front() = {name, {}};
    return bucket.front().value;
  }

 private:
  struct Entry {
    uint64_t name;
    Value value;
  };
  using Bucket = std::array<Entry, 8>;  // The newest is first.

  static constexpr size_t kBuckets = size_t{1} << 13;

  ZeroedArray<Bucket, kBuckets> buckets_;
};

}  // namespace ff
