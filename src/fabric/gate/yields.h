// Rule 6. To end a tie, or after a refusal, a host that does not hold a tuple raises that tuple's floor to
// the present, so that its votes can go at once. The table keeps only the latest such time, which after a
// restart is every tuple's floor. A handover carries them all.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/node.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class Yields {
 public:
  // Earlier releases left the field's bytes undefined.
  Yields(Node& node, HoldTable::Header& header) : node_(node), header_(header) {
    Clocks restored(node.now());
    restored.restore_ballot_offset(header.ballot_offset_ms);
    before_start_ = header.yielded_at = std::min(header.yielded_at, restored.ballot());
  }

  // The tuple's new floor, or kNone if there is no room for it.
  Ballot add(const Flow& flow) {
    if (floors_.size() >= kMost) return Ballot::kNone;
    header_.ballot_offset_ms = node_.clocks.ballot_offset_ms();
    return floors_[flow] = header_.yielded_at = node_.clocks.ballot();
  }
  bool rejects(const Flow& flow, Ballot ballot) const {
    if (ballot > header_.yielded_at) return false;
    const auto floor = floors_.find(flow);
    return ballot <= (floor != floors_.end() ? floor->second : before_start_);
  }
  Ballot highest() const { return header_.yielded_at; }
  void drop_up_to(Ballot common_floor) {
    if (!floors_.empty() && timer_.due(node_.now()))
      absl::erase_if(floors_, [&](const auto& one) { return one.second <= common_floor; });
  }
  void serialize(Archive& archive) { archive(before_start_, floors_); }

 private:
  static constexpr size_t kMost = 65536;

  Node& node_;
  HoldTable::Header& header_;
  Ballot before_start_;
  absl::flat_hash_map<Flow, Ballot> floors_;
  Periodic timer_{kFloorLag};
};

}  // namespace ff
