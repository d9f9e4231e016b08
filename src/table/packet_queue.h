// After a site's loss, millions of packets wait for a moment each. This keeps them in the order in which they
// came, under ids that are never reused, and with no allocation for each.
#pragma once

#include <deque>
#include <vector>

#include "table/long_queue.h"
#include "wire/archive.h"

namespace ff {

template <typename Item>
class PacketQueue {
 public:
  struct Entry : Item {
    Bytes packet;  // It lasts until the entry is popped.
  };

  PacketQueue(size_t most_packets, size_t most_bytes)
      : most_packets_(most_packets), most_bytes_(most_bytes) {}

  bool empty() const { return entries_.empty(); }
  bool full() const { return entries_.size() >= most_packets_ || bytes_ >= most_bytes_; }
  uint64_t first_id() const { return first_id_; }
  uint64_t end_id() const { return first_id_ + entries_.size(); }

  // Returns its id, which is never 0.
  uint64_t push(const Item& item, Bytes packet) {
    if (blocks_.empty() || blocks_.back().bytes.capacity() - blocks_.back().bytes.size() < packet.size()) {
      blocks_.emplace_back().bytes.reserve(std::max(kBlockBytes, packet.size()));
      bytes_ += blocks_.back().bytes.capacity();
    }
    Block& block = blocks_.back();
    block.bytes.insert(block.bytes.end(), packet.begin(), packet.end());
    block.last_id = end_id();
    entries_.push_back({item, Bytes(block.bytes).last(packet.size())});
    return block.last_id;
  }

  Entry* find(uint64_t id) { return id - first_id_ < entries_.size() ? &entries_[id - first_id_] : nullptr; }
  Entry& front() { return entries_.front(); }

  void pop() {
    entries_.pop_front();
    ++first_id_;
    for (; blocks_.size() > 1 && blocks_.front().last_id < first_id_; blocks_.pop_front())
      bytes_ -= blocks_.front().bytes.capacity();
    if (entries_.empty()) blocks_.front().bytes.clear();
  }

  // Loading is for an empty one.
  void serialize(Archive& archive) {
    archive(first_id_);
    for (size_t index = 0, count = archive.count(entries_.size()); index < count; ++index) {
      Entry entry = archive.loading() ? Entry{} : entries_[index];
      archive(static_cast<Item&>(entry), entry.packet);
      if (archive.loading()) push(entry, entry.packet);
    }
  }

 private:
  static constexpr size_t kBlockBytes = size_t{32} << 10;

  struct Block {
    std::vector<uint8_t> bytes;  // It never grows beyond its first capacity.
    uint64_t last_id = 0;
  };

  size_t most_packets_;
  size_t most_bytes_;
  LongQueue<Entry> entries_;
  std::deque<Block> blocks_;
  uint64_t first_id_ = 1;
  size_t bytes_ = 0;
};

}  // namespace ff
