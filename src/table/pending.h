// Work in progress: items with ids that are never reused, each with one timer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <queue>
#include <vector>

#include "packet/time.h"
#include "table/item_pool.h"
#include "table/key.h"
#include "table/prefetch.h"
#include "wire/archive.h"

namespace ff {

struct PendingItem {
  uint64_t id = 0;
  Time due = Time::max();
  Time wakes_at = Time::max();  // Its entry among the timers, which is never later than `due`.
  Key key;
};

// `Item` derives from PendingItem. With `kOnePerFlow`, a tuple has one item at most and can be looked up.
template <typename Item, bool kOnePerFlow>
class Pending {
 public:
  size_t size() const { return size_; }

  Item& add(const Key& key) {
    Item& item = enter(pool_.make(size_));
    item.key = key;
    if constexpr (kOnePerFlow) by_flow_.insert(&item);
    return item;
  }

  Item* find(uint64_t id) const {
    return id - first_id_ < by_id_.size() ? by_id_[id - first_id_].get() : nullptr;
  }
  void prefetch(uint64_t id) const {
    if (const Item* item = find(id)) prefetch_lines(item, sizeof(Item) / 64 + 1);
  }

  Item* find(const Flow& flow) const
    requires kOnePerFlow
  {
    if (by_flow_.empty()) return nullptr;
    const auto found = by_flow_.find(flow);
    return found == by_flow_.end() ? nullptr : *found;
  }

  // `visit` may schedule the item, but neither renew nor erase it.
  template <typename Visit>
  void each(Visit&& visit) {
    for (const Pointer& item : by_id_) {
      if (item) visit(*item);
    }
  }

  // Answers to the item's old id will find nothing. Its timer is cleared.
  void renew(Item& item) { enter(extract(item.id)).due = item.wakes_at = Time::max(); }

  void erase(Item& item) {
    if constexpr (kOnePerFlow) by_flow_.erase(item.key.flow);
    extract(item.id);
  }

  void schedule(Item& item, Time due) {
    item.due = due;
    // Most items end before any timer of theirs fires, so one that is put off keeps its entry until then.
    if (due < item.wakes_at) timers_.emplace(item.wakes_at = due, item.id);
  }

  // Calls `fire` for items that are due, a bounded number at a time. Returns when to call again.
  template <typename Fire>
  Time run(Time now, Fire&& fire) {
    if (size_ < kKeptRoom / 2) pool_.trim();
    for (size_t steps = 0; !timers_.empty(); ++steps) {
      const auto [due, id] = timers_.top();
      if (steps == kTimersPerRun) return now;
      Item* item = find(id);
      const bool current = item != nullptr && item->wakes_at == due;
      if (current && due > now) return due;
      timers_.pop();
      if (!timers_.empty()) prefetch(timers_.top().second);
      if (!current) continue;
      item->wakes_at = Time::max();
      if (item->due > due) {
        schedule(*item, item->due);
      } else {
        item->due = Time::max();
        fire(*item);
      }
    }
    if (size_ == 0 && peak_size_ > kKeptRoom) give_back_room();
    return Time::max();
  }

  // `carry_item` carries what `Item` adds to PendingItem. Loading is for an empty one.
  template <typename CarryItem>
  void serialize(Archive& archive, CarryItem&& carry_item) {
    archive(first_id_);
    for (size_t index = 0, count = archive.count(by_id_.size()); index < count; ++index) {
      Pointer& item = archive.loading() ? by_id_.emplace_back() : by_id_[index];
      bool present = item != nullptr;
      archive(present);
      if (!present) continue;
      if (archive.loading()) item = pool_.make(size_);
      archive(item->id, item->due, item->key);
      carry_item(*item);
      if (!archive.loading()) continue;
      ++size_;
      if constexpr (kOnePerFlow) by_flow_.insert(item.get());
      schedule(*item, item->due);
    }
  }

 private:
  static constexpr size_t kTimersPerRun = 1024;
  static constexpr size_t kKeptRoom = 1024;
  using Pointer = ItemPool<Item>::Pointer;
  using Timer = std::pair<Time, uint64_t>;

  // Hashes and compares items by their tuples.
  struct ByFlow {
    using is_transparent = void;

    static const Flow* flow_of(const Flow& flow) { return &flow; }
    static const Flow* flow_of(const Item* item) { return &item->key.flow; }
    size_t operator()(const auto& one) const { return absl::HashOf(*flow_of(one)); }
    bool operator()(const auto& one, const auto& other) const { return *flow_of(one) == *flow_of(other); }
  };

  Item& enter(Pointer item) {
    item->id = first_id_ + by_id_.size();
    peak_size_ = std::max(peak_size_, ++size_);
    return *by_id_.emplace_back(std::move(item));
  }
  Pointer extract(uint64_t id) {
    Pointer item = std::move(by_id_[id - first_id_]);
    --size_;
    for (; !by_id_.empty() && by_id_.front() == nullptr; ++first_id_) by_id_.pop_front();
    return item;
  }
  void give_back_room() {
    by_id_.shrink_to_fit();
    by_flow_.rehash(0);
    timers_ = {};
    peak_size_ = 0;
  }

  ItemPool<Item> pool_;
  // From the oldest item on, with gaps. Items last for seconds, and answers come roughly in this order.
  std::deque<Pointer> by_id_;
  absl::flat_hash_set<Item*, ByFlow, ByFlow> by_flow_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  uint64_t first_id_ = 1;
  size_t size_ = 0;
  size_t peak_size_ = 0;
};

}  // namespace ff
