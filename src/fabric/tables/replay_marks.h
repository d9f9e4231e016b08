// How far each sender's sequence numbers have come, kept in the agent's table. An agent that follows a crash
// has no replay windows, and takes everything below these marks as seen.
#pragma once

#include <span>

#include "fabric/peers/peers.h"
#include "table/shared_slots.h"

namespace ff {

class ReplayMarks {
 public:
  // Part of the agent's table format. Records are used in order. Until the last is, its first number
  // counts the others, or is 0 in the tables of earlier releases.
  struct Record {
    NodeId sender;
    std::array<uint64_t, kChannels> next;
  };

  ReplayMarks(std::span<Record> records, const Peers& peers) : records_(records), peers_(peers) {
    for (; used_ < records.size() && records[used_].sender != NodeId::kNone; ++used_)
      by_sender_[records[used_].sender] = &records[used_];
    const Record& last = records.back();
    has_lost_records_ = used_ < (last.sender != NodeId::kNone ? records.size() : last.next[0]);
  }

  // Some have been wiped out, as by a fault of the disk.
  bool has_lost_records() const { return has_lost_records_; }
  // Called once a beat. The count lags by one, so that it reaches a disk only after its records.
  void count() {
    if (used_ < records_.size() && records_.back().next[0] < counted_) records_.back().next[0] = counted_;
    counted_ = used_;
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
  size_t counted_ = 0;
  bool has_lost_records_ = false;
  absl::flat_hash_map<NodeId, Record*> by_sender_;
};

}  // namespace ff
