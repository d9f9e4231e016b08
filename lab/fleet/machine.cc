#include "lab/fleet/machine.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "control/config/toml_reader.h"
#include "lab/traffic/cores.h"

namespace ff::lab {
namespace {

// Few: the estimate leaves out ACKs and resends, and at low rates each datagram wakes a sleeping core.
constexpr double kDatagramsPerRelayThreadS = 8'000;
constexpr double kDatagramsPerOpening = 15;

}  // namespace

std::vector<int> reserve_cores(size_t count) {
  std::vector<int> cores = allowed_cores();
  if (count >= cores.size()) {
    throw InputError(fmt::format(
        "--pin-forwarders needs {} cores, one for each forwarder and one for the rest; there are {}",
        count + 1, cores.size()));
  }
  std::vector<int> reserved(cores.rbegin(), cores.rbegin() + static_cast<ptrdiff_t>(count));
  cores.resize(cores.size() - count);
  confine_this_thread(cores);
  return reserved;
}

size_t relay_threads_for(const Scenario& scenario, double share) {
  double datagrams_per_s = 0;
  for (const TrafficGroup& group : scenario.traffic) {
    const double packets_per_s = group.packets_per_s.mean() + group.server_packets_per_s.mean();
    datagrams_per_s += group.new_per_s * kDatagramsPerOpening;
    if (group.connections > 0) datagrams_per_s += static_cast<double>(group.connections) * packets_per_s;
  }
  // However thin the traffic, a pass may have to wake every node of its thread, so a site gets one at least.
  const double wanted =
      std::max<double>(datagrams_per_s / kDatagramsPerRelayThreadS, scenario.topology.sites);
  return threads_for_job(share * wanted);
}

int outrank_nodes() {
  constexpr int kRaised = 10;
  constexpr int kOtherwise = 5;  // Less, since it also ranks the nodes below the machine's other work.
  return setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - kRaised) == 0 ? kRaised : kOtherwise;
}

bool prefer_this_thread() {
  const sched_param lowest{.sched_priority = 1};
  return sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest) == 0;
}

double own_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double machine_idle_s() {
  double up_s = 0;
  double idle_s = 0;
  std::ifstream("/proc/uptime") >> up_s >> idle_s;
  return idle_s;
}

}  // namespace ff::lab
