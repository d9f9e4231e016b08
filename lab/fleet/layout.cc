#include "lab/fleet/layout.h"

#include <fmt/format.h>

#include <numeric>
#include <ranges>

#include "control/config/toml_reader.h"
#include "lab/scenario/timeline.h"

namespace ff::lab {
namespace {

constexpr uint16_t kLastPort = 16383;
constexpr uint32_t kFirstTrunkAddress = 0x7f400001;  // 127.64.0.1, and a /24 for each machine.

class Planner {
 public:
  Planner(const Scenario& scenario, const Hosts& hosts)
      : scenario_(scenario),
        is_direct_(hosts.outside),
        has_trunk_(hosts.trunk),
        sites_(scenario.topology.sites) {
    for (const Machine& machine : hosts.machines) {
      for (const int site : machine.sites) sites_[site].machines.push_back(last_.size());
      last_.push_back({machine.address, kClaimPort});
    }
  }

  void add_lab(size_t machine, int threads, Layout& layout) {
    if (has_trunk_) layout.trunks.push_back(next(machine));
    if (threads > 0) layout.routers.push_back(on_trunk(next(machine), machine));
    layout.node_addresses.push_back(on_trunk(last_[machine], machine).address);
    for (int i = 0; i < threads; ++i) layout.gateways.push_back(next(machine));
  }

  // On the site's last machine that has the fewest members.
  MemberPlace member(int site, const Layout& layout) {
    const size_t machine = std::ranges::min(sites_[site].machines | std::views::reverse, {}, [&](size_t one) {
      return std::ranges::count(layout.members, one, &MemberPlace::machine);
    });
    MemberPlace place{.site = site, .client = next(machine), .peer = next(machine), .machine = machine};
    place.peer_proxy = in_front_of(place.peer, machine);
    while (place.client_proxies.size() < sites_.size()) {
      place.client_proxies.push_back(in_front_of(place.client, machine));
    }
    return place;
  }

  void add_forwarders(int site, int count, bool later, Layout& layout) {
    for (int i = 0; i < count; ++i) {
      layout.nodes.push_back(node(Role::kForwarder, site, sites_[site].forwarders++, later));
    }
  }

  void add_backends(int site, int count, bool later, Layout& layout) {
    while (count > 0) {
      NodePlace host = node(Role::kAgent, site, sites_[site].hosts++, later);
      host.servers = next(host.machine);
      host.first_backend = sites_[site].backends;
      host.backends = std::min(count, scenario_.topology.backends_per_host);
      sites_[site].backends += host.backends;
      count -= host.backends;
      layout.nodes.push_back(host);
    }
  }

 private:
  struct Counts {
    int forwarders = 0;
    int hosts = 0;
    int backends = 0;
    std::vector<size_t> machines;
  };

  NodePlace node(Role role, int site, int number, bool later) {
    const Topology& topology = scenario_.topology;
    const size_t at_first = role == Role::kForwarder
                                ? topology.forwarders_per_site[site]
                                : (topology.backends_per_site[site] + topology.backends_per_host - 1) /
                                      topology.backends_per_host;
    const std::vector<size_t>& machines = sites_[site].machines;
    const size_t machine =
        machines[later ? number % machines.size() : ((2 * number) + 1) * machines.size() / (2 * at_first)];
    const Endpoint address = next(machine);
    return {.role = role,
            .site = site,
            .number = number,
            .digits = role == Role::kAgent && at_first > 0 ? std::to_string(at_first - 1).size() : 1,
            .later = later,
            .address = on_trunk(address, machine),
            .wan_address = on_trunk(in_front_of(address, machine), machine),
            .admin = next(machine),
            .players = next(machine),
            .machine = machine};
  }

  Endpoint on_trunk(const Endpoint& real, size_t machine) const {
    return has_trunk_ ? Endpoint{IpAddress::v4(kFirstTrunkAddress + (machine << 8)), real.port} : real;
  }

  Endpoint in_front_of(const Endpoint& real, size_t machine) { return is_direct_ ? real : next(machine); }

  Endpoint next(size_t machine) {
    Endpoint& last = last_[machine];
    if (last.port == kLastPort) {
      throw InputError(
          fmt::format("{}: topology: one machine has ports for about 2,500 forwarders and hosts; "
                      "use fewer, or raise backends_per_host",
                      scenario_.file));
    }
    ++last.port;
    return last;
  }

  const Scenario& scenario_;
  bool is_direct_;
  bool has_trunk_;
  std::vector<Endpoint> last_;  // By machine.
  std::vector<Counts> sites_;
};

bool is_target(const NodePlace& node, const Event& event) {
  if (node.site != event.site) return false;
  if (event.forwarder >= 0) return node.role == Role::kForwarder && node.number == event.forwarder;
  if (event.action == Action::kBackendAdd) {
    return node.role == Role::kAgent && node.first_backend >= event.backend &&
           node.first_backend < event.backend + event.count;
  }
  return event.backend < 0 || node.has_backend(event.backend);
}

}  // namespace

std::string site_name(int site) { return fmt::format("s{}", site); }
std::string backend_name(int backend) { return fmt::format("b{}", backend); }

std::string NodePlace::name() const {
  return fmt::format("{}{:0{}}", role == Role::kForwarder ? 'f' : 'h', number, digits);
}
std::string NodePlace::label() const { return fmt::format("{}-{}", site_name(site), name()); }

std::vector<size_t> Layout::targets(const Event& event) const {
  std::vector<size_t> found;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (is_target(nodes[i], event)) found.push_back(i);
  }
  return found;
}

Layout make_layout(const Scenario& scenario, const std::vector<Event>& timeline, const IpAddress& address) {
  Machine only{.address = address, .sites = std::vector<int>(scenario.topology.sites)};
  std::iota(only.sites.begin(), only.sites.end(), 0);
  return spread_layout(scenario, timeline, {.machines = {only}});
}

Layout spread_layout(const Scenario& scenario, const std::vector<Event>& timeline, const Hosts& hosts) {
  Planner planner(scenario, hosts);
  Layout layout;
  for (size_t machine = 0; machine < hosts.machines.size(); ++machine) {
    planner.add_lab(machine, hosts.machines[machine].client_threads, layout);
  }
  for (const int site : etcd_sites(scenario)) layout.members.push_back(planner.member(site, layout));
  for (int site = 0; site < scenario.topology.sites; ++site) {
    planner.add_forwarders(site, scenario.topology.forwarders_per_site[site], false, layout);
    planner.add_backends(site, scenario.topology.backends_per_site[site], false, layout);
  }
  for (NodePlace& node : layout.nodes) node.later = node.site >= scenario.topology.founders();
  for (const Event& event : timeline) {
    if (event.action == Action::kForwarderAdd) planner.add_forwarders(event.site, 1, true, layout);
    if (event.action == Action::kBackendAdd) planner.add_backends(event.site, event.count, true, layout);
  }
  return layout;
}

}  // namespace ff::lab
