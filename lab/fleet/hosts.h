// The hosts file of a drill that is spread over several machines: which does what, and what they must agree
// on.
#pragma once

#include <algorithm>
#include <filesystem>

#include "lab/scenario/scenario.h"
#include "lab/traffic/bands.h"
#include "packet/address.h"
#include "packet/time.h"
#include "wire/keys.h"

namespace ff::lab {

inline constexpr size_t kMostOutsideFaults = 16;

struct Machine {
  IpAddress address;
  int client_threads = 0;  // Its share of the players.
  std::vector<int> sites;  // It runs some of their nodes and game servers.

  bool serves(int site) const { return std::ranges::count(sites, site) > 0; }
};

struct Hosts {
  std::vector<Machine> machines;
  Keys keys;
  MachineLayout layout = MachineLayout::kSites;
  // Whether the links between sites are real: their delays, cuts and losses of power then come from outside.
  bool outside = false;
  bool trunk = false;  // Whether the lab bundles the nodes' datagrams for each machine.
  Duration trunk_gap{};
  int max_datagram = 0;
  Duration batch{};
};

// Throws InputError, also if the scenario cannot run on these machines.
Hosts read_hosts(const std::filesystem::path& path, const Scenario& scenario);

// Whether, on real links, the drill waits for this to be done from outside.
bool comes_from_outside(Action action);

}  // namespace ff::lab
