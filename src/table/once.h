// Loads and stores of memory that a process shares with BPF programs. This file compiles for both.
#pragma once

#include <cstdint>

namespace ff {

template <typename T>
T load_once(const T& shared) {
  return *static_cast<const volatile T*>(&shared);
}

template <typename T>
void store_once(T& shared, T value) {
  *static_cast<volatile T*>(&shared) = value;
}

// What was stored before this is in memory before anything stored after it, should the process be killed.
inline void order_stores() { asm volatile("" ::: "memory"); }

// No load passes it. BPF has no fence but an atomic operation.
inline void order_loads() {
#ifdef __x86_64__
  asm volatile("" ::: "memory");
#elif defined(__bpf__)
  uint64_t word = 0;
  asm volatile("" ::"r"(__sync_fetch_and_add(&word, 1)) : "memory");
#else
  __atomic_thread_fence(__ATOMIC_ACQUIRE);
#endif
}

}  // namespace ff
