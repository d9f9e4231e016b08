// The holds on an anycast address or a port that the operator has removed. No forwarder will answer their
// clients. Applied services are believed once this process has read them from etcd. A node's file, and etcd's
// record of the files, may be only mistyped or out of date, so there it takes both, and only addresses count.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fabric/knowledge.h"
#include "fabric/tables/hold.h"

namespace ff {

class RemovedAddresses {
 public:
  explicit RemovedAddresses(const Knowledge& node) : node_(node) {}

  // `lap` is that of the gate's sweep.
  void set_recorded(const std::vector<IpAddress>& addresses, uint32_t lap) {
    absl::flat_hash_set<IpAddress> recorded(addresses.begin(), addresses.end());
    if (recorded == recorded_) return;
    recorded_ = std::move(recorded);
    first_lap_ = lap;
  }
  void follow_services(uint32_t lap) {
    if (are_applied() && std::exchange(lists_, node_.services.lists()) != node_.services.lists())
      first_lap_ = lap;
  }

  bool are_applied() const {
    const ServiceChange& change = node_.settings.service_change;
    return change.is_applied && change.version != EtcdRevision::kNone;
  }
  bool is_new(uint32_t lap) const { return lap < first_lap_ + 2; }
  bool has(const Hold& hold) const {
    if (are_applied()) return !node_.services.find(hold.flow) && !node_.services.admitting(hold.flow);
    const IpAddress& address = hold.flow.service.address;
    return !recorded_.empty() && !node_.services.has_address(address) && !recorded_.contains(address) &&
           !node_.services.admitting(hold.flow);
  }
  // A TCP client needs the exact number, which its server may have yet to show. A UDP flow keeps its hold, so
  // after a whole lap its client is told only while it sends.
  bool is_due(const Hold& hold, uint32_t lap, Seconds now) const {
    if (!has(hold)) return false;
    return hold.flow.is_tcp() ? hold.open() && !(hold.lagging && is_new(lap))
                              : !hold.has_lost_server() && (is_new(lap) || now <= hold.heard_at + Seconds{1});
  }

 private:
  const Knowledge& node_;
  absl::flat_hash_set<IpAddress> recorded_;  // Empty while unknown.
  std::optional<uint32_t> lists_;
  uint32_t first_lap_ = 0;
};

}  // namespace ff
