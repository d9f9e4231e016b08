#include "lab/fleet/hosts.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "control/config/key_file.h"
#include "control/config/toml_reader.h"
#include "lab/fleet/node_file.h"
#include "lab/net/trunk.h"
#include "lab/scenario/milliseconds.h"
#include "lab/scenario/timeline.h"

namespace ff::lab {
namespace {

constexpr size_t kMostMachines = 1000;
constexpr int kMostThreads = 64;
constexpr double kLongestBatchMs = 10;

IpAddress read_address(const TomlValue& value) {
  using boost::asio::ip::udp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto found =
      udp::resolver(context).resolve(udp::v4(), value.text(), "", udp::resolver::flags{}, error);
  if (!error) return IpAddress::v4(found.begin()->endpoint().address().to_v4().to_uint());
  value.fail("no IPv4 address is known by that name");
  return {};
}

Machine read_machine(const TomlValue& table, int sites, MachineLayout layout) {
  Machine machine{read_address(table["address"]),
                  static_cast<int>(table["client_threads"].integer(0, kMostThreads, 0))};
  for (const TomlValue& site : table["sites"].list()) {
    machine.sites.push_back(static_cast<int>(site.integer(0, sites - 1)));
  }
  if (layout == MachineLayout::kSites) return machine;
  for (int site = 0; site < sites; ++site) {
    if (machine.serves(site)) continue;
    if (table["sites"].present()) table["sites"].fail("a column has a part of every site, so leave this out");
    machine.sites.push_back(site);
  }
  return machine;
}

void check_machines(const Hosts& hosts, const TomlValue& list, int sites) {
  const std::vector<Machine>& machines = hosts.machines;
  if (machines.front().client_threads == 0) list.fail("the first machine needs client_threads");
  for (int site = 0; site < sites; ++site) {
    if (std::ranges::none_of(machines, [&](const Machine& machine) { return machine.serves(site); })) {
      list.fail(fmt::format("no machine has site {}", site));
    }
  }
  for (const Machine& machine : machines) {
    if (std::ranges::count(machines, machine.address, &Machine::address) > 1) {
      list.fail(fmt::format("{} is listed twice", machine.address.to_string()));
    }
    if (hosts.outside && machine.sites.size() + (machine.client_threads > 0 ? 1 : 0) != 1) {
      list.fail("with `outside`, each machine has either players or one site");
    }
  }
}

void check_outside(const Scenario& scenario, const TomlValue& outside) {
  constexpr std::array kNeedEmulatedLinks{Action::kSiteUp,  Action::kLinkCut,        Action::kLinkDegrade,
                                          Action::kPathCut, Action::kReplicationLag, Action::kMembershipLag};
  size_t awaited = 0;
  for (const Event& event : make_timeline(scenario)) {
    if (std::ranges::count(kNeedEmulatedLinks, event.action) > 0) {
      outside.fail(fmt::format("the scenario's {} needs emulated links", action_name(event.action)));
    }
    if (comes_from_outside(event.action)) ++awaited;
  }
  if (awaited > kMostOutsideFaults) {
    outside.fail(fmt::format("at most {} faults can come from outside", kMostOutsideFaults));
  }
}

}  // namespace

bool comes_from_outside(Action action) {
  return action == Action::kSiteDown || action == Action::kSiteIsolate || action == Action::kPartition;
}

Hosts read_hosts(const std::filesystem::path& path, const Scenario& scenario) {
  const TomlFile file(path);
  const TomlValue root = file.root();
  Hosts hosts{
      .layout = static_cast<MachineLayout>(root["layout"].choice({"sites", "columns"}, 0)),
      .outside = root["outside"].flag(false),
      .trunk = root["trunk"].flag(false),
      .trunk_gap = Duration(root["trunk_gap_us"].integer(10, 1000, Trunk::kUsualGap.count())),
      .max_datagram = static_cast<int>(root["max_datagram"].integer(512, 65'000, kJumboDatagramBytes)),
      .batch = from_ms(root["batch_ms"].number(0, kLongestBatchMs, 0))};
  const std::string key_file = root["key_file"].text();
  for (const TomlValue& table : root["machine"].list(1, kMostMachines)) {
    hosts.machines.push_back(read_machine(table, scenario.topology.sites, hosts.layout));
  }
  if (hosts.outside && hosts.layout == MachineLayout::kColumns) {
    root["layout"].fail("with `outside`, each machine has one site, so it cannot be a column");
  }
  file.stop_on_mistakes();
  check_machines(hosts, root["machine"], scenario.topology.sites);
  if (hosts.outside) check_outside(scenario, root["outside"]);
  if (hosts.outside && hosts.trunk) root["trunk"].fail("a trunk would hide the real links of `outside`");
  file.finish();
  hosts.keys = read_key_file(path.parent_path() / key_file);
  return hosts;
}

}  // namespace ff::lab
