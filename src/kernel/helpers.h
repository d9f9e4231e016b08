// What a BPF program needs of the kernel's interface. libbpf's header for that is not C++.
#pragma once

#include <linux/bpf.h>
#include <linux/pkt_cls.h>

#include <cstdint>

#define BPF_PROGRAM(kind) extern "C" [[gnu::section(kind)]]

// Defines a map in the form that libbpf reads from the debug information.
#define BPF_MAP(name, Key, Value, kind, entries)       \
  extern "C" {                                         \
  [[gnu::section(".maps")]] struct name##_definition { \
    int (*type)[kind];                                 \
    int (*key_size)[sizeof(Key)];                      \
    int (*value_size)[sizeof(Value)];                  \
    int (*max_entries)[entries];                       \
  } name##_map;                                        \
  }                                                    \
  constexpr ff::bpf::Map<Key, Value> name { &name##_map }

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

inline uint32_t seconds_now() {
  return static_cast<uint32_t>(call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() / 1'000'000'000);
}

}  // namespace ff::bpf
