// An array that costs no memory and no time until it is touched, a page at a time. All zeros must be a valid
// T.
#pragma once

#include <cstdlib>
#include <memory>
#include <new>

namespace ff {

template <typename T, size_t kSize>
class ZeroedArray {
 public:
  // The index wraps, so a hash can be used as it is.
  T& operator[](size_t index) {
    if (!items_) items_.reset(static_cast<T*>(std::calloc(kSize, sizeof(T))));
    if (!items_) throw std::bad_alloc();
    return items_.get()[index % kSize];
  }
  void release() { items_.reset(); }

 private:
  struct Free {
    void operator()(T* items) const { std::free(items); }
  };
  std::unique_ptr<T, Free> items_;
};

}  // namespace ff
