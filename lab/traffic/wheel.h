// A timer wheel of two levels, so that the buckets being filled are few enough to stay in the cache.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "lab/check/story.h"
#include "lab/traffic/slots.h"

namespace ff::lab {

inline constexpr Duration kTick = 1ms;

template <typename Item>
class Wheel {
 public:
  explicit Wheel(Time now) : next_tick_(now.time_since_epoch() / kTick), near_(2 * kTurn), far_(kTurns) {}

  // The tick at which an item that is due then comes out: never early, unless it is due past the horizon of
  // 17 minutes.
  uint64_t tick_of(Time due) const {
    const auto us = static_cast<uint64_t>(std::max<int64_t>(due.time_since_epoch().count(), 0));
    const uint64_t tick = (us + kTick.count() - 1) / kTick.count();
    return std::min(std::max(tick, next_tick_), next_tick_ + ((kTurns - 1) * kTurn));
  }

  void add(Time due, const Item& item) { add_at(tick_of(due), item); }
  void add_at(uint64_t tick, const Item& item) {
    if (tick / kTurn <= (next_tick_ / kTurn) + 1) return add_near(tick, item);
    std::vector<Far>& turn = far_[tick / kTurn % kTurns];
    turn.push_back({static_cast<uint8_t>(tick % kTurn), item});
    prefetch_end(turn);
  }

  // Calls `visit(tick, items)` for each bucket that is due.
  template <typename Visit>
  void advance(Time now, Visit&& visit) {
    while (Time{next_tick_ * kTick} <= now) {
      const uint64_t tick = next_tick_++;
      std::vector<Item> items = std::exchange(near_[tick % (2 * kTurn)], {});
      bring_near(tick);
      if (items.empty()) continue;
      visit(Time{tick * kTick}, items);
      items.clear();
      spares_.push_back(std::move(items));
    }
  }

 private:
  static constexpr uint64_t kTurn = 256;  // Ticks.
  static constexpr uint64_t kTurns = 4096;

  struct Far {
    uint8_t tick_in_turn;
    Item item;
  };

  // Hundreds of buckets fill at once, which is more than the processor follows by itself.
  template <typename T>
  static void prefetch_end(const std::vector<T>& bucket) {
    __builtin_prefetch(bucket.data() + std::min(bucket.size() + (64 / sizeof(T)), bucket.capacity()), 1);
  }

  void add_near(uint64_t tick, const Item& item) {
    std::vector<Item>& bucket = near_[tick % (2 * kTurn)];
    if (bucket.capacity() == 0 && !spares_.empty()) {
      bucket = std::move(spares_.back());
      spares_.pop_back();
    }
    bucket.push_back(item);
    prefetch_end(bucket);
  }

  // Spreads the next turn's items over its buckets, a part at each tick, so that no tick is long.
  void bring_near(uint64_t tick) {
    const uint64_t turn = (tick / kTurn) + 1;
    std::vector<Far>& items = far_[turn % kTurns];
    const size_t ticks_left = kTurn - (tick % kTurn);
    for (size_t count = items.size() / ticks_left; count > 0; --count) {
      add_near((turn * kTurn) + items.back().tick_in_turn, items.back().item);
      items.pop_back();
    }
    if (ticks_left == 1) items.shrink_to_fit();
  }

  uint64_t next_tick_;
  std::vector<std::vector<Item>> near_;  // This turn and the next.
  std::vector<std::vector<Far>> far_;
  std::vector<std::vector<Item>> spares_;
};

// A slot's own note of one of its timers.
struct Alarm {
  static constexpr uint32_t kOff = 0x7fffffff;

  uint32_t tick : 31 = kOff;  // At which the wheel will bring the slot up, counted from the timers' start.
  uint32_t is_wanted : 1 = 0;
};

// One timer for each slot of a table. Moving it later or stopping it costs nothing at the time: it then rings
// early, or is passed over after a look at its Alarm alone.
template <typename Item, Alarm Item::* kAlarm>
class SlotTimers {
 public:
  explicit SlotTimers(Time now) : wheel_(now), first_tick_(now.time_since_epoch() / kTick) {}

  void set(uint32_t slot, Item& item, Time due) {
    Alarm& alarm = item.*kAlarm;
    alarm.is_wanted = due != kNever;
    if (due == kNever) return;
    const uint64_t tick = wheel_.tick_of(due);
    if (tick - first_tick_ >= alarm.tick) return;
    alarm.tick = static_cast<uint32_t>(tick - first_tick_);
    wheel_.add_at(tick, slot);
  }

  // Calls `ring(slot)` for each timer that may be due. That must set the timer again.
  template <typename Ring>
  void advance(Time now, Slots<Item>& table, Ring&& ring) {
    wheel_.advance(now, [&](Time tick, std::vector<uint32_t>& slots) {
      keep_wanted(slots, table, (tick.time_since_epoch() / kTick) - first_tick_);
      table.visit_ahead(slots, [&](size_t i) { ring(slots[i]); });
    });
  }

 private:
  // It has no branch on an alarm, since half are not wanted.
  static void keep_wanted(std::vector<uint32_t>& slots, Slots<Item>& table, uint64_t tick) {
    size_t kept = 0;
    constexpr size_t kAhead = 32;
    for (size_t i = 0; i < slots.size() + kAhead; ++i) {
      if (i < slots.size()) __builtin_prefetch(&(table[slots[i]].*kAlarm));
      if (i < kAhead) continue;
      const uint32_t slot = slots[i - kAhead];
      Alarm& alarm = table[slot].*kAlarm;
      const uint32_t is_due = alarm.tick == tick;
      slots[kept] = slot;
      kept += is_due & alarm.is_wanted;
      alarm.tick |= is_due * Alarm::kOff;
    }
    slots.resize(kept);
  }

  Wheel<uint32_t> wheel_;
  uint64_t first_tick_;
};

}  // namespace ff::lab
