// A host's packets pass through its agent or its kernel. This adds up what both have counted: see
// traffic_counts.h.
#pragma once

#include "fabric/base/status.h"
#include "fabric/knowledge.h"
#include "fabric/offload/traffic_counts.h"

namespace ff {

class TrafficMeter {
 public:
  // `of_kernel` may be null.
  TrafficMeter(const Knowledge& node, TrafficCounts* of_kernel);

  void set_backends(const std::vector<LocalBackend>& backends) {
    std::ranges::transform(backends, service_of_.begin(), &LocalBackend::service);
  }
  template <Direction kDirection>
  void count(uint16_t backend, const Packet& packet) {
    own_->count<kDirection>(0, service_of_[backend], packet.flow, {1, packet.payload.size()},
                            [this] { return SlotTime::ns_of(node_.now()); });
  }

  // By service, since the agent started.
  std::vector<ServiceTraffic> totals();
  // Of the clients' packets in the last few seconds. Each stands for so many packets a second.
  std::vector<SampledFlow> recent_packets() const;
  void serialize(Archive& archive) {
    take_from_kernel();
    archive(own_->by_core.front());
  }

 private:
  void take_from_kernel();

  const Knowledge& node_;
  TrafficCounts* of_kernel_;
  std::unique_ptr<TrafficCounts> own_ = std::make_unique<TrafficCounts>();
  std::array<ServiceTraffic, kMaxServices> taken_{};  // Of the kernel's, and added to its own.
  std::array<ServiceId, kMaxBackendsPerHost> service_of_{};
};

}  // namespace ff
