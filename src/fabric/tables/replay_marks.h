// How far each sender's sequence numbers have come, kept in the agent's table. An agent that follows a crash
// has no replay windows, and takes everything below these marks as seen.
#pragma once

#include <span>

#include "fabric/peers/peers.h"
#include "table/shared_slots.h"

namespace ff {

class ReplayMarks {
 public:
  // Part of the agent's table format. Records are used in order.
  struct Record {
    NodeId sender;
    std::array<uint64_t, kChannels> next;
  };

  ReplayMarks(std::span<Record> records, const Peers& peers) : records_(records), peers_(peers) {
    for (; used_ < records.size() && records[used_].sender != NodeId::kNone; ++used_)
      by_sender_[records[used_].sender] = &records[used_];
  }

  // Null if every record is a sender's that is not known to be retired.
  uint64_t* find(NodeId sender, Channel channel) {
    const auto known = by_sender_.find(sender);
    Record* record = known != by_sender_.end() ? known->second : give_record(sender);
    return record != nullptr ? &record->next[static_cast<size_t>(channel)] : nullptr;
  }

 private:
  // A sender that has only just gone may still have datagrams on their way, so the oldest gives way.
  Record* give_record(NodeId sender) {
    const auto worth = [&](const Record& old) { return std::pair(!peers_.retired(old.sender), old.sender); };
    const bool is_full = used_ == records_.size();
    const auto record = is_full ? std::ranges::min_element(records_, {}, worth)
                                : records_.begin() + static_cast<ptrdiff_t>(used_++);
    if (record == records_.end() || (is_full && !peers_.retired(record->sender))) return nullptr;
    by_sender_.erase(record->sender);
    record->next = {};
    order_stores();
    record->sender = sender;
    return by_sender_[sender] = &*record;
  }

  std::span<Record> records_;
  const Peers& peers_;
  size_t used_ = 0;
  absl::flat_hash_map<NodeId, Record*> by_sender_;
};

}  // namespace ff
