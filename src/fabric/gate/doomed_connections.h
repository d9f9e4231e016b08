// A change of the services must not end live connections or claims unless the operator has agreed, and only
// the hosts know which there are. A host counts its own a part at a time, since its table may have millions.
#pragma once

#include "fabric/gate/moved_holds.h"

namespace ff {

class DoomedConnections {
 public:
  explicit DoomedConnections(const GateParts& parts)
      : node_(parts.node),
        table_(parts.table),
        lent_(parts.lent),
        ended_flows_(parts.ended_flows),
        backends_(parts.backends),
        moved_(parts) {
    node_.services.set_host({redirects_, std::bind_front(&DoomedConnections::end_udp_flows, this)});
  }

  Time tick() { return std::min(search(), moved_.tick()); }
  // Those that a change has spared.
  const MovedHolds& moved() const { return moved_; }

 private:
  Time search() {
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
    if (next_ >= records.size()) node_.services.note_search(objection());
    return due_ = node_.now() + 1ms;
  }

  std::string objection() const {
    if (found_ > 0) return "live connections that would end: " + std::to_string(found_);
    for (const auto& [port, backend] : backends_.claimed()) {
      if (node_.services.would_end(port))
        return "the claim on port " + std::to_string(port.port) + " would no longer hold";
    }
    return "";
  }

  // At once, since their next datagrams could reach another server. The gate's sweep tells their clients, and
  // resets the TCP connections that have lost their port.
  void end_udp_flows(const ServiceHarms& harms) {
    if (!harms.may_reach_hosts()) return;
    for (Hold& hold : table_.records()) {
      if (hold.id == HoldId::kNone || hold.flow.is_tcp() || hold.has_lost_server() ||
          !harms.to_flow(hold.flow, redirects_))
        continue;
      lent_.take_back(hold);
      hold.lose_server();
    }
  }

  bool is_live(const Hold& hold) const {
    if (hold.id == HoldId::kNone) return false;
    if (!hold.flow.is_tcp())
      return !hold.has_lost_server() && !hold.is_at_closed_port() && !ended_flows_.has_timed_out(hold);
    return hold.open() || (hold.connecting() && to_seconds(node_.now()) < hold.heard_at + kAfterLastPacket);
  }

  Node& node_;
  HoldTable& table_;
  LentHolds& lent_;
  const EndedFlows& ended_flows_;
  const Backends& backends_;
  MovedHolds moved_;
  const ServiceHarms::Redirects redirects_ = std::bind_front(&Backends::redirects, &backends_);
  EtcdRevision version_ = EtcdRevision::kNone;
  size_t next_ = 0;
  size_t found_ = 0;
  Time due_{};
};

}  // namespace ff
