// A table of flows in memory that one thread shares with BPF programs. Only that thread adds and removes, and
// nobody ever waits: a reader that meets a change treats the flow as absent. This file compiles for both.
#pragma once

#include <algorithm>
#include <span>

#include "packet/flow.h"
#include "packet/time.h"
#include "table/left_at.h"

namespace ff {

// Of CLOCK_BOOTTIME, which both sides read. It comes round in two years.
struct SlotTime {
  static constexpr int kShift = 24;  // A tick is 17 ms.

  static uint32_t of_ns(uint64_t ns) { return static_cast<uint32_t>(ns >> kShift); }
  static uint32_t of(Time time) { return of_ns(ns_of(time)); }
  static uint64_t ns_of(Time time) { return static_cast<uint64_t>(time.time_since_epoch() / 1ns); }
  static constexpr int32_t ticks_in(Duration span) { return static_cast<int32_t>((span / 1ns) >> kShift); }
  // The start of that tick.
  static Time time_of(uint32_t ticks, Time now) {
    const int64_t whole = static_cast<int64_t>(ns_of(now) >> kShift) + static_cast<int32_t>(ticks - of(now));
    return Time{Duration{(whole << kShift) / 1000}};
  }
};

// Programs outlive their process, so they work only until a time that it keeps moving on.
struct SlotsControl {
  struct alignas(64) Counts {
    uint64_t to_server;
    uint64_t to_client;
  };
  static constexpr uint32_t kCounts = 64;

  bool is_leased(uint64_t now_ns) const { return now_ns < load_once(until_ns); }
  // A program may move a lease on that has not ended. The process's own word wins a race.
  void renew(uint64_t now_ns, uint64_t for_ns) {
    const uint64_t before = load_once(until_ns);
    const uint64_t after = std::min(now_ns + for_ns, load_once(last_ns));
    if (now_ns < before && before < after) __sync_val_compare_and_swap(&until_ns, before, after);
  }

  uint64_t until_ns;
  uint64_t last_ns;  // No renewal goes beyond this.
  uint64_t seed;
  uint32_t mask;                       // The number of slots, less one.
  uint32_t table;                      // Where a forwarder's programs find these slots.
  std::array<Counts, kCounts> counts;  // Of packets, by the low bits of the core's number.
  Handling handling;
};

struct SlotKey {
  static SlotKey of(const Flow& flow) {
    SlotKey key;
    __builtin_memcpy(key.words.data(), &flow.client.address, sizeof(IpAddress));
    __builtin_memcpy(&key.words[2], &flow.service.address, sizeof(IpAddress));
    key.ports = flow.client.port | uint32_t{flow.service.port} << 16;
    key.protocol = static_cast<uint8_t>(flow.protocol);
    key.reach = 0;
    key.left_at = {};
    return key;
  }

  Flow flow() const {
    Flow flow{{{}, static_cast<uint16_t>(ports)},
              {{}, static_cast<uint16_t>(ports >> 16)},
              static_cast<Protocol>(protocol)};
    __builtin_memcpy(flow.client.address.bytes.data(), words.data(), sizeof(IpAddress));
    __builtin_memcpy(flow.service.address.bytes.data(), &words[2], sizeof(IpAddress));
    return flow;
  }

  // Tuples that collide only stay in user space, so this need not be strong.
  uint32_t hash(uint64_t seed) const { return static_cast<uint32_t>(wide_hash(seed)); }
  uint64_t wide_hash(uint64_t seed) const {
    const auto mix = [&](uint64_t word) {
      seed = (seed ^ word) * 0x9e3779b97f4a7c15;
      seed ^= seed >> 32;
    };
    for (const uint64_t word : words) mix(word);
    mix(ports | uint64_t{protocol} << 32);
    return seed;
  }

  bool matches(const SlotKey& shared) const {
    return ports == load_once(shared.ports) && protocol == load_once(shared.protocol) &&
           words[1] == load_once(shared.words[1]) && words[3] == load_once(shared.words[3]) &&
           words[0] == load_once(shared.words[0]) && words[2] == load_once(shared.words[2]);
  }

  std::array<uint64_t, 4> words;  // The addresses.
  uint32_t ports;
  uint8_t protocol;
  // These two are no part of the key, and lie here so that a route fits 64 bytes.
  uint8_t reach;   // No flow whose hash names this slot lies more slots further on. It stays with the slot.
  LeftAt left_at;  // Of the client's packets.
};

struct SlotHead {
  bool in_use() const { return (load_once(version) & 1) != 0; }
  // What was read since `seen` was, belongs together.
  bool is_still(uint32_t seen) const {
    order_loads();
    return load_once(version) == seen;
  }

  uint32_t version;   // Odd while the slot is in use. Its key and payload are written while it is even.
  uint32_t heard_at;  // The client's last packet, in SlotTime.
  SlotKey key;
};

// A flow is in one of so many slots from its hash on, or in none.
constexpr uint32_t kSlotChoices = 8;

// `slot_at(index)` may give null. The caller reads what it needs, and then asks `head.is_still(version)`.
template <typename SlotAt>
auto find_slot(uint64_t seed, uint32_t mask, const SlotKey& key, SlotAt slot_at, uint32_t& version)
    -> decltype(slot_at(0)) {
  const uint32_t first = key.hash(seed);
  for (uint32_t step = 0, reach = 0; step < kSlotChoices && step <= reach; ++step) {
    auto* slot = slot_at((first + step) & mask);
    if (slot == nullptr) break;
    version = load_once(slot->head.version);
    order_loads();
    if ((version & 1) != 0 && key.matches(slot->head.key)) return slot;
    if (step == 0) reach = load_once(slot->head.key.reach);
  }
  return nullptr;
}

template <typename SlotAt>
auto find_slot(const SlotsControl& control, const SlotKey& key, SlotAt slot_at, uint32_t& version) {
  return find_slot(control.seed, control.mask, key, slot_at, version);
}

// The writer's side. It owns no memory.
template <typename Slot>
struct SharedSlots {
  explicit operator bool() const { return control != nullptr; }

  uint32_t mask() const { return static_cast<uint32_t>(slots.size() - 1); }

  Slot* find(const SlotKey& key) const {
    uint32_t version = 0;
    return find_slot(control->seed, mask(), key, [this](uint32_t index) { return &slots[index]; }, version);
  }

  // For a key that is absent. It takes a free slot or one that `is_stale`, and returns false if there is
  // none.
  template <typename IsStale>
  bool add(Slot fresh, IsStale is_stale) const {
    const uint32_t first = fresh.head.key.hash(control->seed);
    for (uint32_t step = 0; step < kSlotChoices; ++step) {
      Slot& slot = slots[(first + step) & mask()];
      if (slot.head.in_use() && !is_stale(slot)) continue;
      if (slot.head.in_use()) remove(slot);
      fresh.head.version = slot.head.version;
      fresh.head.key.reach = slot.head.key.reach;
      slot = fresh;
      set_reach(first, step);
      __atomic_store_n(&slot.head.version, fresh.head.version + 1, __ATOMIC_RELEASE);
      return true;
    }
    return false;
  }

  // A removal leaves the reach as it is, so it is shortened here.
  void set_reach(uint32_t first, uint32_t least) const {
    const auto is_needed = [&](uint32_t step) {
      const SlotHead& head = slots[(first + step) & mask()].head;
      return head.in_use() && ((head.key.hash(control->seed) ^ first) & mask()) == 0;
    };
    uint8_t& shared = slots[first & mask()].head.key.reach;
    uint32_t reach = std::max<uint32_t>(shared, least);
    while (reach > least && !is_needed(reach)) --reach;
    store_once(shared, static_cast<uint8_t>(reach));
  }

  // What a program wrote before it found the slot unchanged can be read after this.
  static void remove(Slot& slot) { __atomic_fetch_add(&slot.head.version, 1, __ATOMIC_SEQ_CST); }

  void lease_until(Time time) const { store_once(control->until_ns, SlotTime::ns_of(time)); }

  // The packets that the programs have passed since the last call.
  SlotsControl::Counts take_counts() const {
    SlotsControl::Counts sum{};
    for (SlotsControl::Counts& counts : control->counts) {
      if (load_once(counts.to_server) != 0)
        sum.to_server += __atomic_exchange_n(&counts.to_server, 0, __ATOMIC_RELAXED);
      if (load_once(counts.to_client) != 0)
        sum.to_client += __atomic_exchange_n(&counts.to_client, 0, __ATOMIC_RELAXED);
    }
    return sum;
  }

  SlotsControl* control = nullptr;
  std::span<Slot> slots;
};

}  // namespace ff
