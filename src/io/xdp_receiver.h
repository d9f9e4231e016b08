// Takes the IP packets for some addresses straight from an Ethernet interface, with an AF_XDP socket on each
// of its queues.
#pragma once

#include <memory>

#include "io/poller.h"
#include "io/xdp_filter.h"

namespace ff {

class XdpReceiver {
 public:
  XdpReceiver(const std::string& interface, const std::vector<IpAddress>& addresses, bool generic);
  ~XdpReceiver();

  int fd() const { return poller_.fd(); }
  // One batch from each queue, perhaps empty. The bytes are valid until the next call. `now` is read from the
  // clock before the call.
  std::span<const MutableBytes> receive(Time now);
  // Nothing that is still to be received arrived before this.
  Time earliest() const;
  // Whether the last receive() left every queue empty.
  bool drained() const { return drained_; }
  // The packets that found their queue full.
  uint64_t drops() const;

 private:
  class Queue;

  std::vector<std::unique_ptr<Queue>> queues_;
  std::unique_ptr<XdpFilter> filter_;
  Poller poller_;
  std::vector<MutableBytes> packets_;
  bool drained_ = true;
};

}  // namespace ff
