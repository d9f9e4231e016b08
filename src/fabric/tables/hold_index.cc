#include "fabric/tables/hold_index.h"

#include <algorithm>

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr size_t kFullestPart = 80;  // Both are percentages.
constexpr size_t kGrownPart = 60;
constexpr size_t kSpareEntries = 8;  // After the last slot.

}  // namespace

void HoldIndex::add(uint64_t hash, uint32_t record) {
  const Order order = order_of(hash);
  Part& part = parts_[order.part];
  if (++part.size * size_t{100} > part.slots * kFullestPart) resize(part, part.size);
  ++size_;
  size_t at = seek(order) - part.entries.data();
  for (Entry carried{order.rank, record}; !carried.is_free(); ++at) std::swap(carried, part.entries[at]);
  if (at + kAtOnce >= part.entries.size()) part.entries.resize(at + kAtOnce + 1);
}

void HoldIndex::erase(uint64_t hash, uint32_t record) {
  const Order order = order_of(hash);
  Part& part = parts_[order.part];
  std::vector<Entry>& entries = part.entries;
  size_t at = seek(order) - entries.data();
  for (; entries[at].record != record; ++at) invariant(!entries[at].is_free(), "every hold is in the index");
  for (; !entries[at + 1].is_free() && slot_of(entries[at + 1].rank, part.slots) <= at; ++at)
    entries[at] = entries[at + 1];
  entries[at] = {};
  --part.size;
  --size_;
}

void HoldIndex::reserve(size_t entries) {
  for (Part& part : parts_) resize(part, std::max<size_t>(part.size, entries / parts_.size()));
}

void HoldIndex::resize(Part& part, size_t entries) {
  part.slots = static_cast<uint32_t>(entries * 100 / kGrownPart + 1);
  const std::vector<Entry> old = std::exchange(part.entries, std::vector<Entry>(part.slots + kSpareEntries));
  size_t next = 0;
  for (const Entry& entry : old) {
    if (entry.is_free()) continue;
    next = std::max(next, slot_of(entry.rank, part.slots));
    part.entries[next++] = entry;
    if (next + kAtOnce >= part.entries.size()) part.entries.emplace_back();
  }
}

}  // namespace ff
