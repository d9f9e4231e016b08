// Reads what a drill's fabric costs, and what its nodes have counted.
#pragma once

#include "lab/drill/report.h"
#include "lab/fleet/fleet.h"

namespace ff::lab {

// Totals since the start.
struct Meters {
  Time at;
  Nanos real_at{};
  std::vector<double> node_cpu_s;
  Usage etcd;
  double lab_cpu_s = 0;
  double idle_s = 0;
  RelayFigures relay;
};

Meters read_meters(const Fleet& fleet);
// Enters what has been used since `before`.
void measure_costs(Fleet& fleet, const Meters& before, Measurements& measured);
// Enters the busiest node's cores since `last`, if that is the most so far, and reads the nodes' part of it
// anew.
void measure_busiest_node(const Fleet& fleet, Meters& last, Measurements& measured);
// Enters the nodes' counters, and what is left in their tables.
void read_nodes(Fleet& fleet, Measurements& measured);

}  // namespace ff::lab
