// The holds on an anycast address that the operator has removed. No forwarder will answer their clients. The
// node's file or etcd's record may be only mistyped or out of date, so it takes both.
#pragma once

#include <algorithm>

#include "fabric/base/settings.h"
#include "fabric/tables/hold.h"

namespace ff {

class RemovedAddresses {
 public:
  explicit RemovedAddresses(const Settings& settings) : settings_(settings) {}

  // `lap` is that of the gate's sweep.
  void set_recorded(const std::vector<IpAddress>& addresses, uint32_t lap) {
    if (addresses == recorded_) return;
    recorded_ = addresses;
    first_lap_ = lap;
  }

  bool is_new(uint32_t lap) const { return lap < first_lap_ + 2; }
  bool has(const Hold& hold) const {
    const IpAddress& address = hold.flow.service.address;
    return !recorded_.empty() && std::ranges::count(recorded_, address) == 0 &&
           !is_service_address(settings_.services, address);
  }
  // A TCP client needs the exact number, which its server may have yet to show. A UDP flow keeps its hold, so
  // after a whole lap its client is told only while it sends.
  bool is_due(const Hold& hold, uint32_t lap, Seconds now) const {
    if (!has(hold)) return false;
    return hold.flow.is_tcp() ? hold.open() && !(hold.lagging && is_new(lap))
                              : is_new(lap) || now <= hold.heard_at + Seconds{1};
  }

 private:
  const Settings& settings_;
  std::vector<IpAddress> recorded_;  // Empty while unknown.
  uint32_t first_lap_ = 0;
};

}  // namespace ff
