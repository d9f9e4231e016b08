// An LRU map gets all its memory when it is made, and a host with more busy flows than it has room for would
// lose each note before its next use. So the agent may add larger maps: see host/growing_map.h. A key is in
// at most one of them, and is put in the largest.
#pragma once

#include "kernel/helpers.h"
#include "kernel/host_maps.h"

#define BPF_GROWING_MAP(name, Key, Value)                                                         \
  BPF_MAP(first_##name, Key, Value, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kFirstKnownFlows);            \
  BPF_MAP(more_##name, uint32_t, uint32_t, BPF_MAP_TYPE_ARRAY_OF_MAPS, ff::bpf::kMostLargerMaps); \
  BPF_SHARED_ARRAY(count_##name, uint32_t, 1);                                                    \
  constexpr ff::bpf::GrowingMap<Key, Value, first_##name##_map, more_##name##_map, count_##name##_map> name

namespace ff::bpf {
// libbpf can call only functions that are local to the file.
namespace {

template <typename Key, typename Value, auto& kFirst, auto& kMore, auto& kCount>
struct GrowingMap {
  [[gnu::noinline]] static Value* find(const Key& key) {
    const uint32_t in_use = count();
#pragma nounroll
    for (uint32_t number = 0; number < kMostLargerMaps && number < in_use; ++number) {
      const Plain map = larger(in_use - 1 - number);
      if (Value* found = map.definition != nullptr ? map.find(key) : nullptr) return found;
    }
    return Plain{&kFirst}.find(key);
  }
  [[gnu::noinline]] static void put(const Key& key, const Value& value) {
    const uint32_t newest = count() - 1;
    const Plain map = larger(newest);
    if (map.definition == nullptr) return Plain{&kFirst}.put(key, value);
    map.put(key, value);
    erase_older(key, newest);
  }
  [[gnu::noinline]] static void erase(const Key& key) { erase_older(key, count()); }

 private:
  using Plain = Map<Key, Value>;

  [[gnu::always_inline]] static uint32_t count() {
    const uint32_t* shared = Map<uint32_t, uint32_t>{&kCount}.find(0);
    return shared != nullptr ? load_once(*shared) : 0;
  }
  [[gnu::always_inline]] static Plain larger(uint32_t number) {
    return {Map<uint32_t, uint32_t>{&kMore}.find(number)};
  }
  [[gnu::always_inline]] static void erase_older(const Key& key, uint32_t than) {
    Plain{&kFirst}.erase(key);
#pragma nounroll
    for (uint32_t number = 0; number < kMostLargerMaps && number < than; ++number) {
      if (const Plain map = larger(number); map.definition != nullptr) map.erase(key);
    }
  }
};

}  // namespace
}  // namespace ff::bpf
