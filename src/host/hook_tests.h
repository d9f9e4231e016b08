// Listing a device's filters would not show what the others do, so the agent sends packets to its own. One
// that its program misses is addressed to the device's own hardware address, and goes no further than its
// link.
#pragma once

#include "io/bpf_object.h"
#include "io/devices.h"
#include "io/tun.h"
#include "membership/service.h"

namespace ff {

class HookTests {
 public:
  HookTests(const BpfObject& programs, const std::vector<Service>& services);

  void set_services(const std::vector<Service>& services);
  bool reach_ingress(const TunDevice& tun) const;
  bool reach_egress(unsigned index, const Device& device) const;

  // It tells the programs that share our maps from all others.
  uint32_t generation() const { return generation_; }
  // If another generation has a program at this device's egress, those on all devices let everything pass
  // from now on.
  void dismiss_others(unsigned index, const Device& device) const;

 private:
  using Packets = std::vector<std::vector<uint8_t>>;

  const BpfMap<uint32_t, uint64_t> count_;
  const uint32_t generation_;
  const Descriptor socket_;
  Packets tests_;
  Packets dismissals_;
};

}  // namespace ff
