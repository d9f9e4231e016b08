#include "node/kernel_tunnels.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

extern "C" const uint8_t ff_bpf_forwarder[], ff_bpf_forwarder_end[];

namespace ff {
namespace {

constexpr size_t kFirstSlots = size_t{1} << 16;
constexpr size_t kGrowth = 4;
// The last growth moves half a million routes, and a longer move would hold up the heartbeats.
constexpr size_t kMostSlots = size_t{1} << 22;
constexpr Duration kRetryGap = 10s;

}  // namespace

struct KernelTunnels::Loaded {
  Loaded(size_t slots, const TunnelPorts& ports, const std::atomic<unsigned>& device)
      : programs({ff_bpf_forwarder, ff_bpf_forwarder_end}, {{"routes_map", slots}}, none),
        memory{
            {programs.share<SlotsControl>("control_map").data(), programs.share<LentRoute>("routes_map")},
            programs.share<LentHost>("hosts_map"),
            programs.share<TunnelSource>("source_map").data(),
            [program = programs.program("probing"), &device](const Endpoint& to, const TunnelHeader& header) {
              const TunnelProbe probe{header, to, device};
              run_tc_program(program, to.address.is_v4(),
                             {reinterpret_cast<const uint8_t*>(&probe), sizeof(probe)});
            }} {
    memory.source->ports = ports.ports();
    memory.routes.control->mask = static_cast<uint32_t>(slots - 1);
    randombytes_buf(&memory.routes.control->seed, sizeof(uint64_t));
  }

  Inheritance none;
  BpfObject programs;
  RouteMemory memory;
};

KernelTunnels::KernelTunnels(const Config& config, Attach attach)
    : own_(config.node.address),
      most_slots_(std::min(kMostSlots, 2 * config.settings.max_flows)),
      attach_(std::move(attach)),
      load_at_(config.players.value().in_kernel ? Time{} : Time::max()) {}

void KernelTunnels::serve(LentRoutes& routes, Time now) {
  if (work_.valid()) return finish_work(routes, now);
  if (current_ && must_attach_) return attach_in_background(nullptr);
  const size_t slots = current_ ? current_->memory.routes.slots.size() : 0;
  if (now < load_at_ || (current_ && !(routes.is_crowded() && slots < most_slots_))) return;
  work_ = std::async(std::launch::async, [this, slots] {
    if (!ports_) ports_.emplace(own_);
    return std::make_shared<Loaded>(std::max(kFirstSlots, kGrowth * slots), *ports_, device_);
  });
}

SlotsControl* KernelTunnels::control() const { return current_ ? current_->memory.routes.control : nullptr; }

void KernelTunnels::finish_work(LentRoutes& routes, Time now) {
  if (work_.wait_for(0s) != std::future_status::ready) return;
  try {
    if (std::shared_ptr<Loaded> loaded = work_.get()) {
      routes.use(loaded->memory);
      attach_in_background(std::exchange(current_, std::move(loaded)));
    }
  } catch (const std::runtime_error& error) {
    if (std::exchange(refusal_, error.what()) != refusal_)
      spdlog::warn("all packets pass through user space: {}", refusal_);
    routes.use({});
    current_.reset();
    load_at_ = now + kRetryGap;
  }
}

// The old programs are freed there too, which takes milliseconds.
void KernelTunnels::attach_in_background(std::shared_ptr<Loaded> old) {
  must_attach_ = false;
  work_ = std::async(std::launch::async, [this, fresh = current_, old = std::move(old)]() mutable {
    device_ = attach_(fresh->programs);
    old.reset();
    return std::shared_ptr<Loaded>();
  });
}

}  // namespace ff
