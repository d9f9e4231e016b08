// After a site's loss, millions of packets wait for a moment each. This keeps them in the order in which they
// came, under ids that are never reused, and with no allocation for each.
#pragma once

#include <deque>

#include "table/long_queue.h"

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
  uint64_t first_id() const { return entries_.first_id(); }

  // Returns its id, which is never 0.
  uint64_t push(const Item& item, Bytes packet) {
    if (blocks_.empty() || blocks_.back().bytes.size() - blocks_.back().used < packet.size()) {
      const auto size = static_cast<uint32_t>(std::max(kBlockBytes, packet.size()));
      blocks_.push_back({TableArray<uint8_t>(size, /*from_source=*/blocks_.size() > 1)});
      bytes_ += size;
    }
    Block& block = blocks_.back();
    uint8_t* copy = block.bytes.data() + std::exchange(block.used, block.used + packet.size());
    std::ranges::copy(packet, copy);
    block.last_id = entries_.end_id();
    entries_.push_back({item, {copy, packet.size()}});
    return block.last_id;
  }

  Entry* find(uint64_t id) { return entries_.find(id); }
  Entry& front() { return entries_.front(); }
  void prefetch(uint64_t id) const { entries_.prefetch(id); }

  void pop() {
    entries_.pop_front();
    for (; !blocks_.empty() && blocks_.front().last_id < first_id(); blocks_.pop_front())
      bytes_ -= blocks_.front().bytes.size();
  }

  // Loading is for an empty one.
  void serialize(Archive& archive) {
    uint64_t first = first_id();
    archive(first);
    if (archive.loading()) entries_ = LongQueue<Entry>(first);
    for (size_t index = 0, count = archive.count(entries_.size()); index < count; ++index) {
      Entry entry = archive.loading() ? Entry{} : *find(first + index);
      archive(static_cast<Item&>(entry), entry.packet);
      if (archive.loading()) push(entry, entry.packet);
    }
  }

 private:
  static constexpr size_t kBlockBytes = size_t{16} << 10;

  struct Block {
    TableArray<uint8_t> bytes;
    size_t used = 0;
    uint64_t last_id = 0;
  };

  size_t most_packets_;
  size_t most_bytes_;
  LongQueue<Entry> entries_{1};
  std::deque<Block> blocks_;
  size_t bytes_ = 0;
};

}  // namespace ff
