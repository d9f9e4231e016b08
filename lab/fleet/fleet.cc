// Setting the fleet up and starting it. Its events are in fleet_events.cc.
#include "lab/fleet/fleet.h"

#include <fmt/format.h>

#include <fstream>

#include "control/config/key_file.h"
#include "control/registry/network_record.h"
#include "io/clock.h"
#include "lab/fleet/text_file.h"

namespace ff::lab {
namespace {

constexpr size_t kMostStarting = 36;
constexpr Duration kPatience = 60s;
constexpr Duration kPatiencePerNode = 200ms;

// Forwarders carry the most, so they come first and spread evenly over the relay's threads.
std::vector<RelayRoute> relay_routes(const Layout& layout, size_t machine) {
  std::vector<RelayRoute> routes;
  for (const Role role : {Role::kForwarder, Role::kAgent}) {
    for (const NodePlace& node : layout.nodes) {
      if (node.role != role || node.machine != machine || node.wan_address == node.address) continue;
      routes.push_back({node.wan_address, node.address, node.site});
    }
  }
  return routes;
}

std::vector<TrunkStop> trunk_stops(const Layout& layout) {
  std::vector<TrunkStop> stops;
  for (const NodePlace& node : layout.nodes) {
    stops.push_back({node.address, node.machine});
    stops.push_back({node.wan_address, node.machine});
  }
  for (const Endpoint& router : layout.routers) {
    const auto address = std::ranges::find(layout.node_addresses, router.address);
    stops.push_back({router, static_cast<size_t>(address - layout.node_addresses.begin())});
  }
  return stops;
}

std::string last_lines(const std::filesystem::path& log) {
  constexpr size_t kLines = 6;
  std::deque<std::string> lines;
  std::ifstream file(log);
  for (std::string line; std::getline(file, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, ""));
}

}  // namespace

Fleet::Fleet(const Scenario& scenario, const std::vector<Event>& timeline, Layout layout,
             FleetOptions options)
    : topology_(scenario.topology),
      layout_(std::move(layout)),
      options_(std::move(options)),
      drains_(topology_.sites),
      doubtful_(layout_.members.size()),
      network_(topology_),
      relay_(network_, relay_routes(layout_, options_.machine), options_.relay),
      processes_(options_.nicer_by),
      etcd_(scenario, layout_.members, options_.folder, network_, processes_, options_.machine,
            options_.slow_motion) {
  if (!layout_.trunks.empty()) {
    trunk_.emplace(layout_.trunks, options_.machine, trunk_stops(layout_),
                   options_.surroundings.max_datagram + Trunk::kOverheadBytes, options_.trunk_gap);
  }
  create_directories(options_.folder / kDisksFolder);
  write_key_file(options_.folder / kKeyFile, options_.keys.value_or(generate_keys()));
  write_text(options_.folder / "operator.toml", operator_file(topology_, layout_, options_.surroundings));
  operator_config_ = read_config(options_.folder / "operator.toml");

  for (const Event& event : timeline) {
    if (event.action == Action::kClockStep) clocks_.try_emplace(event.site);
    if (event.action == Action::kSiteUp && event.disk == Disk::kOld) old_disk_sites_.insert(event.site);
  }
  // The hardest case is the usual one: the first site to lose power holds etcd's leader.
  const auto first_loss = std::ranges::find(timeline, Action::kSiteDown, &Event::action);
  if (first_loss != timeline.end() && !members_in(first_loss->site).empty())
    first_leader_ = members_in(first_loss->site).front();

  std::vector<Monitor::Watched> watched;
  for (const NodePlace& place : layout_.nodes) {
    nodes_.push_back({processes_.add({})});
    if (place.machine != options_.machine) processes_.hold(nodes_.back().process);
    watched.push_back(
        {place.admin, nodes_.back().process, read_token(operator_config_.settings.keys.cluster.front())});
  }
  monitor_.emplace(watched, processes_, options_.slow_motion != nullptr);
  chores_.emplace();
}

// With etcd gone, no chore is left waiting for its answer.
Fleet::~Fleet() {
  for (const Node& node : nodes_) processes_.hold(node.process);
  for (size_t member = 0; member < etcd_.size(); ++member) processes_.hold(etcd_.process(member));
}

void Fleet::prepare(size_t node) {
  if (std::exchange(nodes_[node].prepared, true)) return;
  const NodePlace& place = layout_.nodes[node];
  if (!is_here(node)) return options_.announce(place);
  const std::filesystem::path stem = options_.folder / place.label();
  const std::string path = stem.string() + ".toml";
  Command command{.arguments = {options_.node_program, place.role == Role::kAgent ? "agent" : "forwarder",
                                "--config", path},
                  .log = stem.string() + ".log"};
  if (clocks_.contains(place.site)) clocks_.at(place.site).install(command);
  if (options_.slow_motion != nullptr) options_.slow_motion->install_in_node(command);
  if (place.role == Role::kAgent) {
    create_directories(options_.folder / disk_of(place));
    renew_boot_id(node);
  } else if (!options_.forwarder_cores.empty()) {
    const auto before = std::span(layout_.nodes).first(node);
    command.cores = {
        options_.forwarder_cores.at(std::ranges::count(before, Role::kForwarder, &NodePlace::role))};
  }
  toml::table file = node_file(topology_, layout_, place, options_.surroundings);
  options_.adapt(place, file, command);
  write_text(path, file);
  processes_.set_command(nodes_[node].process, std::move(command));
}

// A few at a time, across the sites. Every registration goes to every forwarder, and a thousand at once swamp
// etcd. In slow motion it has the time for more.
void Fleet::launch(Role role, const std::function<void()>& idle) {
  std::vector<size_t> order;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (layout_.nodes[node].role == role && !layout_.nodes[node].later) order.push_back(node);
  }
  std::ranges::stable_sort(order, {}, [&](size_t node) { return layout_.nodes[node].number; });
  const size_t own = std::ranges::count_if(order, [&](size_t node) { return is_here(node); });
  const size_t most = std::max(kMostStarting, options_.slow_motion != nullptr ? order.size() / 4 : 0);
  const size_t most_starting = std::max<size_t>(1, most * own / std::max<size_t>(1, order.size()));
  std::deque<size_t> starting;
  const auto await_all_but = [&](size_t left) {
    for (; starting.size() > left; starting.pop_front()) {
      await("a node did not register", [&] { return unregistered(starting.front()); }, idle);
    }
  };
  for (const size_t node : order) {
    if (is_here(node)) {
      await_all_but(most_starting - 1);
      starting.push_back(node);
    }
    prepare(node);
    switch_on(node);
  }
  await_all_but(0);
  options_.meet();
}

std::string Fleet::unregistered(size_t node) {
  monitor_->refresh(node);
  return monitor_->reading(node).status.is_null() ? layout_.nodes[node].label() + " does not answer" : "";
}

void Fleet::start(const std::function<void()>& idle) {
  await(
      "etcd did not start",
      [&] { return etcd_.try_to_start(first_leader_) ? "" : "its members have no leader"; }, idle);
  options_.meet();
  if (!options_.networks.empty()) {
    const std::string map =
        StoredMap::encode(NetworkMap::lay_out(options_.networks, operator_config_.settings.services));
    Config founder = operator_config_;
    founder.sites.resize(topology_.founders());
    if (options_.machine == 0) apply_map(founder, *StoredMap::of(map), kPatience);
    options_.meet();
  }
  launch(Role::kForwarder, idle);
  await("the forwarders were not seated", [&] { return unready_node(false); }, idle);
  options_.meet();
  launch(Role::kAgent, idle);
  await("the fabric did not get ready", [&] { return unready_node(true); }, idle);
  copy_old_disks();
}

void Fleet::await(std::string_view what, const std::function<std::string()>& obstacle,
                  const std::function<void()>& idle) {
  const Duration patience = kPatience + (kPatiencePerNode * std::ssize(nodes_));
  const Time deadline = clock_now() + patience;
  for (std::string why = obstacle(); !why.empty(); why = obstacle()) {
    check();
    if (clock_now() > deadline)
      throw std::runtime_error(fmt::format("{} within {} s: {}", what, patience / 1s, why));
    idle();
  }
}

std::string Fleet::unready_node(bool with_hosts) {
  const auto hosts = std::ranges::count_if(
      layout_.nodes, [](const NodePlace& place) { return place.role == Role::kAgent && !place.later; });
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const NodePlace& place = layout_.nodes[node];
    if (!is_here(node) || place.later || (place.role == Role::kAgent && !with_hosts)) continue;
    if (std::string why = unregistered(node); !why.empty()) return why;
    const nlohmann::json status = monitor_->reading(node).status;
    const bool serves =
        status.at("ready") == true && (place.role == Role::kAgent || status.at("hosts_accepting") == hosts);
    if ((with_hosts && !serves) || (place.role == Role::kForwarder && !is_seated(status))) {
      return fmt::format("{} says {}", place.label(), status.dump());
    }
  }
  return "";
}

std::vector<std::filesystem::path> Fleet::disks_of(int site) const {
  std::vector<std::filesystem::path> disks;
  for (const size_t member : members_in(site)) {
    if (etcd_.is_here(member)) disks.push_back(etcd_.disk(member));
  }
  for (const NodePlace& place : layout_.nodes) {
    if (place.site != site || place.role != Role::kAgent || place.machine != options_.machine) continue;
    disks.push_back(options_.folder / disk_of(place));
  }
  return disks;
}

// An agent's table is a huge sparse file, which std::filesystem would fill in.
void Fleet::copy_disk(const std::filesystem::path& from, const std::filesystem::path& to) {
  run_command({.arguments = {"cp", "-a", "--sparse=always", from, to}});
}

// An "old" disk is a backup from before the load began.
void Fleet::copy_old_disks() {
  for (const int site : old_disk_sites_) {
    for (const std::filesystem::path& disk : disks_of(site)) {
      if (exists(disk)) copy_disk(disk, disk.string() + ".old");
    }
  }
}

void Fleet::check() {
  for (const Processes::Exit& exit : processes_.take_exits()) {
    size_t member = 0;
    while (member < etcd_.size() && etcd_.process(member) != exit.id) ++member;
    if (member < etcd_.size() && doubtful_[member]) {
      replace_member(member);
      continue;
    }
    const auto node = std::ranges::find(nodes_, exit.id, &Node::process);
    if (node != nodes_.end() && removed_sites_.contains(layout_.nodes[node - nodes_.begin()].site) &&
        last_lines(processes_.command(exit.id).log).find("this forwarder was removed") != std::string::npos) {
      processes_.release(exit.id);  // As its service manager would. It then waits for its site.
      continue;
    }
    const std::filesystem::path log = processes_.command(exit.id).log;
    throw std::runtime_error(fmt::format("{} {}, unasked; see {}{}", log.stem().string(), exit.how,
                                         log.string(), last_lines(log)));
  }
}

RelayFigures Fleet::relay_figures() const {
  RelayFigures figures = relay_.figures();
  if (trunk_) figures += trunk_->figures();
  return figures;
}

Usage Fleet::etcd_usage() const {
  Usage total;
  for (size_t member = 0; member < etcd_.size(); ++member) {
    const Usage usage = processes_.usage(etcd_.process(member));
    total.cpu_s += usage.cpu_s;
    total.rss_bytes += usage.rss_bytes;
  }
  return total;
}

}  // namespace ff::lab
