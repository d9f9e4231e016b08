// Work begins and ends roughly in order, so it is cheapest to keep in a queue whose elements are found by
// their serial numbers. A serial is never used twice. A reference lasts until the next push() or trim().
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace ff {

template <typename T>
class SerialRing {
 public:
  explicit SerialRing(uint64_t first = 0) : first_(first), end_(first) {}

  uint64_t first() const { return first_; }
  uint64_t end() const { return end_; }
  size_t size() const { return end_ - first_; }
  bool empty() const { return first_ == end_; }
  bool has(uint64_t serial) const { return serial - first_ < size(); }

  T& operator[](uint64_t serial) { return elements_[serial & mask_]; }
  const T& operator[](uint64_t serial) const { return elements_[serial & mask_]; }
  T& front() { return (*this)[first_]; }

  // The new last element is as an earlier one was left, so memory that is never used is never touched.
  T& push() {
    if (size() > mask_) resize(2 * size());
    return (*this)[end_++];
  }
  void pop() { ++first_; }

  // Gives back the room that a burst has left.
  void trim() {
    constexpr size_t kKeptBytes = 64 << 10;
    if (size() < mask_ / 8 && mask_ * sizeof(T) > kKeptBytes) resize(std::bit_ceil(2 * size() + 1));
  }

 private:
  void resize(size_t room) {
    std::vector<T> resized(room);
    for (uint64_t serial = first_; serial < end_; ++serial)
      resized[serial & (room - 1)] = std::move((*this)[serial]);
    elements_ = std::move(resized);
    mask_ = room - 1;
  }

  std::vector<T> elements_ = std::vector<T>(1);
  uint64_t mask_ = 0;
  uint64_t first_;
  uint64_t end_;
};

}  // namespace ff
