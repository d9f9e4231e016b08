#include "node/kernel_tunnels.h"

#include <spdlog/spdlog.h>

#include "io/start_work.h"

namespace ff {
namespace {

constexpr size_t kFirstSlots = bpf::kSlotsOfAPiece;
constexpr size_t kGrowth = 4;
// The last growth moves half a million routes, and a longer move would hold up the heartbeats.
constexpr size_t kMostSlots = kFirstSlots * bpf::kPiecesOfATable;
constexpr Duration kRetryGap = 10s;

}  // namespace

KernelTunnels::KernelTunnels(const Config& config, ForwarderPrograms& programs,
                             std::function<unsigned()> attach)
    : programs_(programs),
      thread_(config.thread),
      own_(config.node.address),
      most_slots_(std::min(kMostSlots, 2 * config.settings.max_flows)),
      attach_(std::move(attach)),
      load_at_(config.players.value().in_kernel ? Time{} : Time::max()) {}

void KernelTunnels::serve(LentRoutes& routes, FloodGuard& guard, Time now) {
  if (table_) programs_.note_flood(thread_, guard.is_flooded());
  if (work_.valid()) return finish_work(routes, guard, now);
  if (const bool attaches = table_ && must_attach_ && must_attach_.exchange(false); attaches || retired_) {
    work_ = start_work([this, attaches, old = std::move(retired_)]() mutable {
      old.reset();
      if (attaches) device_ = attach_();
      return Table();
    });
    return;
  }
  const size_t slots = table_ ? table_->slots.size() : 0;
  if (now < load_at_ || (table_ && !(routes.is_crowded() && slots < most_slots_))) return;
  work_ = start_work([this, slots] {
    if (!ports_) find_memory();
    return programs_.make_table(thread_, generation_++, std::max(kFirstSlots, kGrowth * slots));
  });
}

void KernelTunnels::find_memory() {
  memory_ = programs_.memory_of(thread_);
  memory_.probe = [this, program = programs_.object().program("probing")](
                      const Endpoint& to, const TunnelHeader& header, uint32_t padding) {
    const TunnelProbe probe{header, to, device_, thread_, padding};
    run_tc_program(program, to.address.is_v4(), {reinterpret_cast<const uint8_t*>(&probe), sizeof(probe)});
  };
  ipsec_.emplace(own_);
  memory_.needs_socket = [this](const Endpoint& host) { return ipsec_->cover(host); };
  memory_.source->ports = ports_.emplace(own_).ports();
}

void KernelTunnels::note_read(Bytes packet) const {
  if (table_) programs_.note_reader(thread_, packet);
}

void KernelTunnels::finish_work(LentRoutes& routes, FloodGuard& guard, Time now) {
  if (work_.wait_for(0s) != std::future_status::ready) return;
  try {
    Table made = work_.get();
    if (!made) return;
    if (!table_) {
      routes.use(memory_);
      guard.use(programs_.sieve_of(thread_));
      must_attach_ = true;
    }
    routes.move_to(*made);
    retired_ = std::exchange(table_, std::move(made));
  } catch (const std::runtime_error& error) {
    if (std::exchange(refusal_, error.what()) != refusal_)
      spdlog::warn("all packets pass through user space: {}", refusal_);
    routes.use({});
    guard.use({});
    retired_ = std::move(table_);
    load_at_ = now + kRetryGap;
  }
}

}  // namespace ff
