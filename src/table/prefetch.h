// Starts to load memory that will be needed soon.
#pragma once

#include <cstddef>

namespace ff {

inline void prefetch_lines(const void* start, size_t lines) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t line = 0; line < lines; ++line) {
    __builtin_prefetch(static_cast<const char*>(start) + line * kCacheLineBytes);
  }
  // Without this, GCC finds that a function that only prefetches has no effect, and removes its calls.
  asm volatile("");
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_lines(&object, (sizeof(T) + 63) / 64);
  prefetch_lines(reinterpret_cast<const char*>(&object + 1) - 1, 1);
}

}  // namespace ff
