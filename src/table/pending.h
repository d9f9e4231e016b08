// Work in progress: items with ids that are never reused, each with one timer.
//
// Nearly every item ends before its timer fires, so setting a timer must cost next to nothing. Items with
// neighbouring ids form a group, and only a group's earliest timer is kept in order among the others'.
#pragma once

#include <array>
#include <queue>
#include <vector>

#include "packet/time.h"
#include "table/item_pool.h"
#include "table/key.h"
#include "table/serial_index.h"
#include "table/serial_ring.h"
#include "wire/archive.h"

namespace ff {

struct PendingItem {
  uint64_t id = 0;
  Time due = Time::max();
  Key key;
};

// `Item` derives from PendingItem. With `kOnePerFlow`, a tuple has one item at most and can be looked up.
template <typename Item, bool kOnePerFlow>
class Pending {
 public:
  // `hasher` has made every key.
  explicit Pending(const Hasher& hasher, uint64_t first_id = 1)
      : hasher_(hasher.seed(), hasher.shards()), groups_(first_id / kGroupIds), next_id_(first_id) {}

  size_t size() const { return size_; }

  Item& add(const Key& key) {
    Pointer item = pool_.make(size_);
    item->key = key;
    return enter(std::move(item));
  }

  Item* find(uint64_t id) const {
    return groups_.has(id / kGroupIds) ? groups_[id / kGroupIds].items[id % kGroupIds].get() : nullptr;
  }
  void prefetch(uint64_t id) const {
    if (const Item* item = find(id)) prefetch_object(*item);
  }

  Item* find(const Key& key) const
    requires kOnePerFlow
  {
    const std::optional<uint64_t> id = by_flow_.find(
        key.hash, groups_.first() * kGroupIds, [&](uint64_t one) { return find(one)->key.flow == key.flow; });
    return id ? find(*id) : nullptr;
  }
  Item* find(const Flow& flow) const
    requires kOnePerFlow
  {
    return size_ == 0 ? nullptr : find(hasher_.key(flow));
  }
  void prefetch(const Key& key) const
    requires kOnePerFlow
  {
    by_flow_.prefetch(key.hash);
  }

  // `visit` may schedule the item, but neither renew nor erase it.
  template <typename Visit>
  void each(Visit&& visit) {
    for (uint64_t id = groups_.first() * kGroupIds; id < next_id_; ++id) {
      if (Item* item = find(id)) visit(*item);
    }
  }

  // Answers to the item's old id will find nothing. Its timer is cleared.
  void renew(Item& item) { enter(extract(item)).due = Time::max(); }
  void erase(Item& item) { extract(item); }

  void schedule(Item& item, Time due) {
    Group& group = groups_[item.id / kGroupIds];
    group.dues[item.id % kGroupIds] = item.due = due;
    if (const Timer timer{due, item.id}; timer < group.timer) timers_.push(group.timer = timer);
  }

  // Calls `fire` for items that are due, a bounded number at a time. Returns when to call again.
  template <typename Fire>
  Time run(Time now, Fire&& fire) {
    give_back_room();
    for (size_t steps = 0; !timers_.empty(); ++steps) {
      if (steps == kTimersPerRun) return now;
      const auto [due, id] = timers_.top();
      const uint64_t serial = id / kGroupIds;
      const bool wakes_group = groups_.has(serial) && groups_[serial].timer == timers_.top();
      const bool current = wakes_group && groups_[serial].dues[id % kGroupIds] == due;
      if (current && due > now) return due;
      timers_.pop();
      if (current) schedule(*find(id), Time::max());
      if (wakes_group) enter_earliest_timer(serial);
      if (current) fire(*find(id));
    }
    return Time::max();
  }

  // `carry_item` carries what `Item` adds to PendingItem. Loading is for an empty one.
  template <typename CarryItem>
  void serialize(Archive& archive, CarryItem&& carry_item) {
    uint64_t first = groups_.first() * kGroupIds;
    archive(first);
    const uint64_t end = first + archive.count(next_id_ - first);
    if (archive.loading()) groups_ = SerialRing<Group>(first / kGroupIds);
    for (next_id_ = first; next_id_ < end; ++next_id_) {
      Item* item = find(next_id_);
      if (archive.count(item != nullptr ? 1 : 0) == 0) continue;
      PendingItem carried = item != nullptr ? *item : PendingItem{};
      archive(carried.due, carried.key);
      if (archive.loading()) {
        item = &add(carried.key);
        next_id_ = item->id;
        schedule(*item, carried.due);
      }
      carry_item(*item);
    }
  }

 private:
  static constexpr size_t kGroupIds = 32;
  static constexpr size_t kTimersPerRun = 512;  // About a millisecond of work.
  static constexpr size_t kKeptItems = 512;
  using Pointer = ItemPool<Item>::Pointer;
  using Timer = std::pair<Time, uint64_t>;
  static constexpr Timer kNever{Time::max(), 0};

  struct Group {
    Group() { dues.fill(Time::max()); }

    size_t size = 0;
    Timer timer = kNever;  // Its entry among the timers, which is never later than any of `dues`.
    std::array<Time, kGroupIds> dues;
    std::array<Pointer, kGroupIds> items;
  };

  Item& enter(Pointer item) {
    item->id = next_id_++;
    while (groups_.end() <= item->id / kGroupIds) groups_.push().timer = kNever;
    if constexpr (kOnePerFlow) by_flow_.add(item->key.hash, item->id);
    Group& group = groups_[item->id / kGroupIds];
    ++group.size;
    ++size_;
    Pointer& place = group.items[item->id % kGroupIds];
    return *(place = std::move(item));
  }

  Pointer extract(const Item& item) {
    if constexpr (kOnePerFlow) by_flow_.erase(item.key.hash, item.id);
    Group& group = groups_[item.id / kGroupIds];
    group.dues[item.id % kGroupIds] = Time::max();
    --group.size;
    --size_;
    return std::move(group.items[item.id % kGroupIds]);
  }

  void enter_earliest_timer(uint64_t serial) {
    Group& group = groups_[serial];
    const auto earliest = std::ranges::min_element(group.dues);
    group.timer = kNever;
    const Timer timer{*earliest, serial * kGroupIds + (earliest - group.dues.begin())};
    if (timer < kNever) timers_.push(group.timer = timer);
  }

  void give_back_room() {
    while (groups_.size() > 1 && groups_.front().size == 0) groups_.pop();
    groups_.trim();
    by_flow_.trim();
    if (size_ < kKeptItems) pool_.trim();
  }

  Hasher hasher_;
  ItemPool<Item> pool_;
  SerialRing<Group> groups_;  // From the oldest item's on. Items last for seconds.
  SerialIndex by_flow_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  uint64_t next_id_;
  size_t size_ = 0;
};

}  // namespace ff
