#include "lab/sim/upgrader.h"

namespace ff::lab::sim {

void Upgrader::start() {
  until_ = world_.now() + world_.plan.fault_phase;
  if (random_.chance(0.25)) hand_over_later();
}

void Upgrader::hand_over_later() {
  const Duration rest = random_.any_scale(20ms, world_.plan.fault_phase / 4);
  if (world_.now() + rest >= until_) return;
  world_.timeline.after(rest, [this] {
    hand_over();
    hand_over_later();
  });
}

// A successor begins by reading etcd.
void Upgrader::hand_over() {
  const auto is_ready = [&](const Process& process) {
    const bool is_so =
        process.running() && process.has_read_etcd() && world_.etcd.reachable(process.node().site);
    if (is_so) world_.timeline.trace("FAULT {} hands over", process.name());
    return is_so;
  };
  if (random_.chance(0.5)) {
    if (Host& host = random_.pick(fleet_.hosts); is_ready(host)) host.hand_over();
  } else if (ForwarderProcess& forwarder = random_.pick(fleet_.forwarders); is_ready(forwarder)) {
    forwarder.hand_over(static_cast<int>(random_.below(3)), 1ms);
  }
}

}  // namespace ff::lab::sim
