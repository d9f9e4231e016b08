// One forwarder's use of the programs in the kernel. Loading them, and clearing a large table for them, takes
// too long for the packet thread, so each such step is done in the background.
#pragma once

#include <future>

#include "control/config/config.h"
#include "io/ipsec_policies.h"
#include "node/forwarder_programs.h"
#include "node/tunnel_ports.h"

namespace ff {

class KernelTunnels {
 public:
  // `attach` puts the programs in place of any earlier ones, and returns the TUN device's index. It is called
  // in the background, and may throw.
  KernelTunnels(const Config& config, ForwarderPrograms& programs, std::function<unsigned()> attach);

  // Call it at every tick. While the kernel refuses the programs, all packets pass through user space.
  void serve(LentRoutes& routes, FloodGuard& guard, Time now);
  // For one packet of each batch from the TUN device.
  void note_read(Bytes packet) const;
  // Null while they are not loaded.
  SlotsControl* control() const { return table_ ? memory_.routes.control : nullptr; }
  // If the programs have been removed. Any thread may call it.
  void attach_again() { must_attach_ = true; }

 private:
  using Table = ForwarderPrograms::Table;

  void find_memory();
  void finish_work(LentRoutes& routes, FloodGuard& guard, Time now);

  ForwarderPrograms& programs_;
  uint16_t thread_;
  Endpoint own_;
  std::optional<TunnelPorts> ports_;  // Taken late, when the nodes' own ports have been.
  std::optional<IpsecPolicies> ipsec_;
  size_t most_slots_;
  std::function<unsigned()> attach_;
  RouteMemory memory_;
  Table table_;
  Table retired_;
  uint32_t generation_ = 0;
  std::atomic<bool> must_attach_ = false;
  std::atomic<unsigned> device_ = 0;
  Time load_at_;
  std::string refusal_;
  std::future<Table> work_;
};

}  // namespace ff
