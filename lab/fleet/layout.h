// Where everything in a drill lives: a pure function of the scenario, with no socket or process in it.
#pragma once

#include <string>
#include <vector>

#include "control/config/config.h"
#include "lab/fleet/hosts.h"

namespace ff::lab {

// The drill's ports lie between this one and 16384, where some systems begin to hand out ports by themselves.
constexpr uint16_t kClaimPort = 4100;
constexpr std::string_view kDisksFolder = "disks";
constexpr std::string_view kTablesFolder = "tables";  // The agents' state.

struct NodePlace {
  Role role = Role::kForwarder;
  int site = 0;
  int number = 0;      // Among the site's forwarders, or among its hosts.
  size_t digits = 1;   // In its name, so that a site's hosts sort by their numbers.
  bool later = false;  // An event adds it.
  int first_backend = 0;
  int backends = 0;

  Endpoint address;
  Endpoint wan_address;  // The relay listens here.
  Endpoint admin;
  Endpoint players;
  Endpoint servers;  // Hosts only.
  size_t machine = 0;

  std::string name() const;   // "f0" or "h0".
  std::string label() const;  // "s0-f0".
  bool has_backend(int backend) const {
    return backend >= first_backend && backend < first_backend + backends;
  }
};

struct MemberPlace {
  int site = 0;
  Endpoint client;
  Endpoint peer;
  Endpoint peer_proxy;
  std::vector<Endpoint> client_proxies;  // One for each site's nodes.
  size_t machine = 0;
};

struct Layout {
  std::vector<MemberPlace> members;
  std::vector<NodePlace> nodes;
  // Only on several machines. On one, these take any free ports.
  std::vector<Endpoint> gateways;
  std::vector<Endpoint> routers;          // Each machine with players has one.
  std::vector<IpAddress> node_addresses;  // By machine: that of its nodes and its router.
  std::vector<Endpoint> trunks;           // Each machine has one, or none has.

  size_t count(Role role) const { return std::ranges::count(nodes, role, &NodePlace::role); }
  // The positions in `nodes` that a resolved event acts on: one node, the hosts that it adds, or a whole
  // site.
  std::vector<size_t> targets(const Event& event) const;
};

std::string site_name(int site);
std::string backend_name(int backend);

// It has room for the nodes that `timeline` adds. Throws InputError if the ports run out.
Layout make_layout(const Scenario& scenario, const std::vector<Event>& timeline, const IpAddress& address);
// The nth part of a site's forwarders, and of its hosts, goes to its nth machine.
// On real links, no relay or proxy stands between them.
Layout spread_layout(const Scenario& scenario, const std::vector<Event>& timeline, const Hosts& hosts);

}  // namespace ff::lab
