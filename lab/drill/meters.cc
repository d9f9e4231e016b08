#include "lab/drill/meters.h"

#include "io/clock.h"
#include "lab/fleet/machine.h"

namespace ff::lab {
namespace {

RoleCost& cost_of(const NodePlace& node, Measurements& measured) {
  return node.role == Role::kForwarder ? measured.forwarders : measured.agents;
}

std::vector<double> read_node_cpu(const Fleet& fleet) {
  std::vector<double> cpu_s(fleet.layout().nodes.size());
  for (size_t node = 0; node < cpu_s.size(); ++node) cpu_s[node] = fleet.node_cpu_s(node);
  return cpu_s;
}

}  // namespace

Meters read_meters(const Fleet& fleet) {
  return {.at = clock_now(),
          .real_at = read_real_clock(),
          .node_cpu_s = read_node_cpu(fleet),
          .etcd = fleet.etcd_usage(),
          .lab_cpu_s = own_cpu_s(),
          .idle_s = machine_idle_s(),
          .relay = fleet.relay_figures()};
}

void measure_costs(Fleet& fleet, const Meters& before, Measurements& measured) {
  const Meters after = read_meters(fleet);
  for (size_t node = 0; node < after.node_cpu_s.size(); ++node) {
    RoleCost& cost = cost_of(fleet.layout().nodes[node], measured);
    const double cpu_s = after.node_cpu_s[node] - before.node_cpu_s[node];
    cost.cpu_s += cpu_s;
    cost.busiest_cpu_s = std::max(cost.busiest_cpu_s, cpu_s);
    cost.rss_bytes +=
        std::max(fleet.monitor().reading(node).peak_rss_bytes, fleet.node_usage(node).rss_bytes);
  }
  measured.etcd = {.cpu_s = after.etcd.cpu_s - before.etcd.cpu_s, .rss_bytes = after.etcd.rss_bytes};
  MachineFigures& machine = measured.machines;
  machine.cores = std::thread::hardware_concurrency();
  const auto cores = static_cast<double>(machine.cores);
  const std::chrono::duration<double> real_time = after.real_at - before.real_at;
  machine.busy_cores = std::max(0.0, cores - ((after.idle_s - before.idle_s) / real_time.count()));
  if (const SlowMotion* slow_motion = fleet.slow_motion())
    measured.slow_motion.factor = slow_motion->fixed_factor().value_or(real_time / (after.at - before.at));
  machine.busiest_share = machine.busy_cores / cores;
  measured.lab_cpu_s = after.lab_cpu_s - before.lab_cpu_s;
  std::ranges::transform(after.relay.bytes, before.relay.bytes, measured.wide_area_bytes.begin(),
                         std::minus());
}

void measure_busiest_node(const Fleet& fleet, Meters& last, Measurements& measured) {
  const Time began = std::exchange(last.at, clock_now());
  const std::vector<double> before = std::exchange(last.node_cpu_s, read_node_cpu(fleet));
  const double seconds = in_seconds(clock_now() - began);
  double& most = measured.slow_motion.busiest_node_cores;
  for (size_t node = 0; node < before.size(); ++node)
    most = std::max(most, (last.node_cpu_s[node] - before[node]) / seconds);
}

void read_nodes(Fleet& fleet, Measurements& measured) {
  for (size_t node = 0; node < fleet.layout().nodes.size(); ++node) {
    fleet.monitor().refresh(node);
    const NodeReading reading = fleet.monitor().reading(node);
    RoleCost& cost = cost_of(fleet.layout().nodes[node], measured);
    for (const auto& [name, count] : reading.counters) cost.counters[name] += count;
    const uint64_t opened = CounterTotals(reading.counters)["opened_connections"];
    cost.most_opened = std::max(cost.most_opened, opened);
    cost.unused += opened == 0 ? 1 : 0;
    measured.longest_catch_up = std::max(measured.longest_catch_up, reading.longest_catch_up);
    if (reading.status.is_null()) continue;
    measured.votes_left += reading.status.value("votes", uint64_t{0});
    measured.holds_left += reading.status.value("holds", uint64_t{0});
  }
  measured.refusals_in_overload = fleet.monitor().refusals_in_overload();
  measured.unfinished_chores = fleet.unfinished_chores();
}

}  // namespace ff::lab
