// A change of the services must not end live connections unless the operator has agreed, and only the hosts
// know which there are. A host counts its own a part at a time, since its table may have millions.
#pragma once

#include "fabric/node.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class DoomedConnections {
 public:
  DoomedConnections(Node& node, HoldTable& table) : node_(node), table_(table) {}

  Time tick() {
    constexpr size_t kAtOnce = 2048;
    if (!node_.services.awaits_search()) return Time::max();
    if (node_.now() < due_) return due_;
    if (const EtcdRevision version = node_.settings.service_change.version; version_ != version) {
      version_ = version;
      next_ = found_ = 0;
    }
    const std::span<const Hold> records = table_.records();
    for (const size_t end = std::min(next_ + kAtOnce, records.size()); next_ < end; ++next_)
      found_ += is_live(records[next_]) && node_.services.would_end(records[next_].flow) ? 1 : 0;
    if (next_ >= records.size())
      node_.services.note_search(found_ > 0 ? "live connections that would end: " + std::to_string(found_)
                                            : "");
    return due_ = node_.now() + 1ms;
  }

 private:
  bool is_live(const Hold& hold) const {
    if (hold.id == HoldId::kNone) return false;
    if (!hold.flow.is_tcp()) return !hold.has_lost_server() && !hold.is_at_closed_port();
    return hold.open() || (hold.connecting() && to_seconds(node_.now()) < hold.heard_at + kAfterLastPacket);
  }

  Node& node_;
  HoldTable& table_;
  EtcdRevision version_ = EtcdRevision::kNone;
  size_t next_ = 0;
  size_t found_ = 0;
  Time due_{};
};

}  // namespace ff
