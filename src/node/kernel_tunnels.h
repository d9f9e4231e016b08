// A forwarder's programs in the kernel, and the memory that it shares with them. They are loaded in the
// background, since a large table takes long to clear, and again whenever that is to grow.
#pragma once

#include <future>

#include "control/config/config.h"
#include "fabric/offload/lent_routes.h"
#include "io/bpf_object.h"
#include "node/tunnel_ports.h"

namespace ff {

class KernelTunnels {
 public:
  // `attach` puts the programs in place of any earlier ones, and returns the TUN device's index. It is called
  // in the background, and may throw.
  using Attach = std::function<unsigned(const BpfObject&)>;

  KernelTunnels(const Config& config, Attach attach);

  // Call it at every tick. While the kernel refuses the programs, all packets pass through user space.
  void serve(LentRoutes& routes, Time now);
  // Null while they are not loaded.
  SlotsControl* control() const;
  // If the programs have been removed. Any thread may call it.
  void attach_again() { must_attach_ = true; }

 private:
  struct Loaded;

  void finish_work(LentRoutes& routes, Time now);
  void attach_in_background(std::shared_ptr<Loaded> old);

  Endpoint own_;
  std::optional<TunnelPorts> ports_;  // Taken late, when the nodes' own ports have been.
  size_t most_slots_;
  Attach attach_;
  std::shared_ptr<Loaded> current_;
  std::atomic<bool> must_attach_ = false;
  std::atomic<unsigned> device_ = 0;
  Time load_at_;
  std::string refusal_;
  std::future<std::shared_ptr<Loaded>> work_;
};

}  // namespace ff
