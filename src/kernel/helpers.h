// What a BPF program needs of the kernel's interface. libbpf's header for that is not C++.
#pragma once

#include <linux/bpf.h>
#include <linux/pkt_cls.h>

#include <cstdint>

#include "table/shared_slots.h"

#define BPF_PROGRAM(kind) extern "C" [[gnu::section(kind)]]

// Defines a map in the form that libbpf reads from the debug information.
#define BPF_MAP_WITH_FLAGS(name, Key, Value, kind, entries, flags) \
  extern "C" {                                                     \
  [[gnu::section(".maps")]] struct name##_definition {             \
    int (*type)[kind];                                             \
    int (*key_size)[sizeof(Key)];                                  \
    int (*value_size)[sizeof(Value)];                              \
    int (*max_entries)[entries];                                   \
    int (*map_flags)[flags];                                       \
  } name##_map;                                                    \
  }                                                                \
  constexpr ff::bpf::Map<Key, Value> name { &name##_map }
#define BPF_MAP(name, Key, Value, kind, entries) BPF_MAP_WITH_FLAGS(name, Key, Value, kind, entries, 0)
// One that user space maps into its memory.
#define BPF_SHARED_ARRAY(name, Value, entries) \
  BPF_MAP_WITH_FLAGS(name, uint32_t, Value, BPF_MAP_TYPE_ARRAY, entries, BPF_F_MMAPABLE)
#define BPF_QUEUE(name, Value, entries)                \
  extern "C" {                                         \
  [[gnu::section(".maps")]] struct name##_definition { \
    int (*type)[BPF_MAP_TYPE_QUEUE];                   \
    int (*value_size)[sizeof(Value)];                  \
    int (*max_entries)[entries];                       \
  } name##_map;                                        \
  }                                                    \
  constexpr ff::bpf::Queue<Value> name { &name##_map }
// User space reads it with no system call, whenever it looks.
#define BPF_RING(name, Value, bytes)                   \
  extern "C" {                                         \
  [[gnu::section(".maps")]] struct name##_definition { \
    int (*type)[BPF_MAP_TYPE_RINGBUF];                 \
    int (*max_entries)[bytes];                         \
  } name##_map;                                        \
  }                                                    \
  constexpr ff::bpf::Ring<Value> name { &name##_map }

namespace ff::bpf {

// A helper is called through its number.
template <bpf_func_id kHelper, typename Result = long, typename... Arguments>
[[gnu::always_inline]] inline Result call(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(kHelper)(arguments...);  // NOLINT(*-no-int-to-ptr)
}

template <typename Key, typename Value>
struct Map {
  Value* find(const Key& key) const { return call<BPF_FUNC_map_lookup_elem, Value*>(definition, &key); }
  void put(const Key& key, const Value& value) const {
    call<BPF_FUNC_map_update_elem>(definition, &key, &value, uint64_t{BPF_ANY});
  }
  // A lookup takes no lock, and most keys are absent.
  void erase(const Key& key) const {
    if (find(key) != nullptr) call<BPF_FUNC_map_delete_elem>(definition, &key);
  }

  void* definition;
};

template <typename Value>
struct Queue {
  // False if it is full.
  bool push(const Value& value) const {
    return call<BPF_FUNC_map_push_elem>(definition, &value, uint64_t{0}) == 0;
  }

  void* definition;
};

template <typename Value>
struct Ring {
  // False if it is full.
  bool push(const Value& value) const {
    return call<BPF_FUNC_ringbuf_output>(definition, &value, sizeof(Value), uint64_t{BPF_RB_NO_WAKEUP}) == 0;
  }

  void* definition;
};

inline uint32_t seconds_now() {
  return static_cast<uint32_t>(call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() / 1'000'000'000);
}

inline uint32_t milliseconds_now() {
  return static_cast<uint32_t>(call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() / 1'000'000);
}

inline SlotsControl::Counts& counts_of(SlotsControl& control) {
  return control.counts[call<BPF_FUNC_get_smp_processor_id, uint32_t>() % SlotsControl::kCounts];
}

}  // namespace ff::bpf
