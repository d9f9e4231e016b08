// All the machines of a run.
#pragma once

#include "lab/sim/forwarder_process.h"
#include "lab/sim/host.h"

namespace ff::lab::sim {

class Fleet {
 public:
  explicit Fleet(World& world);

  void add_forwarder(SiteId site);
  void add_host(SiteId site) { hosts.emplace_back(world_, site, hosts.size()); }

  std::vector<Process*> forwarders_of(SiteId site);
  std::vector<Process*> processes_of(SiteId site);
  // Of every process that has run.
  Counters counters() const;

  std::deque<ForwarderProcess> forwarders;
  std::deque<Host> hosts;

 private:
  void sample_outages();
  SiteSet sites_that_speak() const;

  World& world_;
  std::vector<bool> staffed_;
  std::vector<Outages::HostState> host_states_;
};

}  // namespace ff::lab::sim
