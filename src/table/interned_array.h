// An array of large values, most of which are equal, would fill the processor's cache with copies. This one
// keeps each distinct value once. A reference lasts until its element is set.
#pragma once

#include <absl/container/node_hash_map.h>

#include <utility>
#include <vector>

#include "table/prefetch.h"

namespace ff {

template <typename T>
class InternedArray {
 public:
  InternedArray(size_t size, const T& value) : uses_{{value, size}}, elements_(size, &uses_.begin()->first) {}
  InternedArray(const InternedArray&) = delete;

  size_t size() const { return elements_.size(); }
  size_t distinct() const { return uses_.size(); }
  const T& operator[](size_t index) const { return *elements_[index]; }
  // Most of those that are asked for often are in the cache.
  void prefetch(size_t index) const { prefetch_lines(static_cast<const void*>(&elements_[index]), 1); }

  void set(size_t index, const T& value) {
    auto& [kept, uses] = *uses_.try_emplace(value).first;
    ++uses;
    const auto before = uses_.find(*std::exchange(elements_[index], &kept));
    if (--before->second == 0) uses_.erase(before);
  }

 private:
  absl::node_hash_map<T, size_t> uses_;
  std::vector<const T*> elements_;
};

}  // namespace ff
