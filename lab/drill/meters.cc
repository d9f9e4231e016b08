#include "lab/drill/meters.h"

#include "lab/fleet/machine.h"

namespace ff::lab {
namespace {

RoleCost& cost_of(const NodePlace& node, Measurements& measured) {
  return node.role == Role::kForwarder ? measured.forwarders : measured.agents;
}

}  // namespace

Meters read_meters(const Fleet& fleet) {
  Meters meters{.etcd = fleet.etcd_usage(),
                .lab_cpu_s = own_cpu_s(),
                .idle_s = machine_idle_s(),
                .relay = fleet.relay_figures()};
  for (size_t node = 0; node < fleet.layout().nodes.size(); ++node)
    meters.node_cpu_s.push_back(fleet.node_usage(node).cpu_s);
  return meters;
}

void measure_costs(Fleet& fleet, const Meters& before, double duration_ms, Measurements& measured) {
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
  machine.busy_cores = std::max(0.0, cores - ((after.idle_s - before.idle_s) * 1000 / duration_ms));
  machine.busiest_share = machine.busy_cores / cores;
  measured.lab_cpu_s = after.lab_cpu_s - before.lab_cpu_s;
  std::ranges::transform(after.relay.bytes, before.relay.bytes, measured.wide_area_bytes.begin(),
                         std::minus());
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
