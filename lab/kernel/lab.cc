#include "lab/kernel/lab.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <iostream>

#include "control/config/key_file.h"
#include "io/clock.h"
#include "lab/fleet/http.h"
#include "lab/scenario/event_reader.h"
#include "lab/traffic/networks.h"
#include "lab/traffic/traffic.h"

namespace ff::lab {
namespace {

constexpr size_t kMostNodes = 300;
constexpr int kSpareForwarders = 4;  // In each site, for `lab do` to add.
constexpr int kSpareBackends = 16;
constexpr Duration kCheckGap = 100ms;
constexpr Duration kEffectPatience = 10s;
constexpr Duration kRoutesPatience = 60s;
constexpr std::string_view kTunName = "flowfabric0";

// A kernel gives a port to one server, so each backend needs a host of its own.
Scenario for_real_programs(Scenario scenario) {
  scenario.topology.backends_per_host = 1;
  scenario.events.clear();
  return scenario;
}

// A drill knows its events beforehand. A lab must be ready for any.
std::vector<Event> possible_events(const Topology& topology) {
  std::vector<Event> events;
  for (int site = 0; site < topology.sites; ++site) {
    events.insert(events.end(), kSpareForwarders, {.action = Action::kForwarderAdd, .site = site});
    events.push_back({.action = Action::kBackendAdd, .site = site, .count = kSpareBackends});
    events.push_back({.action = Action::kClockStep, .site = site});
    events.push_back({.action = Action::kSiteUp, .site = site, .disk = Disk::kOld});
  }
  return events;
}

Layout lay_out(const Scenario& scenario, bool bgp) {
  Layout layout = make_layout(scenario, possible_events(scenario.topology), kRouterAddress);
  if (std::cmp_greater(std::ranges::count(layout.nodes, false, &NodePlace::later), kMostNodes)) {
    throw InputError(fmt::format("{}: topology: a lab holds {} forwarders and backends at most",
                                 scenario.file, kMostNodes));
  }
  for (size_t i = 0; i < layout.nodes.size(); ++i) {
    NodePlace& node = layout.nodes[i];
    if (bgp || node.role == Role::kAgent) node.address.address = node.admin.address = machine_address(i);
  }
  return layout;
}

bool has_machine(const NodePlace& node) { return node.address.address != kRouterAddress; }

}  // namespace

Lab::Lab(Scenario scenario, std::filesystem::path folder, bool bgp, const std::function<void()>& idle)
    : scenario_(for_real_programs(std::move(scenario))),
      folder_(std::move(folder)),
      layout_(lay_out(scenario_, bgp)),
      started_(clock_now()),
      roster_(scenario_),
      internet_(scenario_, machines_, bgp),
      fleet_(scenario_, possible_events(scenario_.topology), layout_, fleet_options()) {
  if (bgp) bgp_.emplace(layout_);
  fleet_.start(idle);
  wait_for_routes(idle);
}

FleetOptions Lab::fleet_options() {
  FleetOptions options{.folder = folder_,
                       .surroundings = {{std::string(kServiceV4), std::string(kServiceV6)}},
                       .relay = {.seed = scenario_.seed, .on_loss = [](Bytes, SiteId) {}},
                       .adapt = std::bind_front(&Lab::adapt, this),
                       .on_host = std::bind_front(&Lab::set_host, this)};
  if (const std::vector<MappedNetwork> listed = networks_of(scenario_); !listed.empty())
    options.networks = {{Prefix::everything(true), listed[0].site},
                        {Prefix::everything(false), listed[0].site}};
  internet_.with_router([&](const SimulatedRouter& router) {
    options.surroundings.gateways = {router.gateway().local()};
    options.surroundings.routers = {router.announcements().local()};
  });
  return options;
}

void Lab::adapt(const NodePlace& node, toml::table& file, Command& command) {
  file["node"].as_table()->erase("max_datagram");  // The lab's links have an ordinary MTU.
  if (!has_machine(node)) {
    internet_.with_router([&](SimulatedRouter& router) {
      router.routes().add_forwarder(node.site, node.number, node.players);
    });
    return;
  }
  const std::string space = machines_.of(node).path();
  command.arguments = in_namespace(space, command.arguments);
  const toml::table tun{{"kind", "tun"}, {"interface", kTunName}};
  if (node.role == Role::kAgent) {
    file.erase("players");
    toml::table& servers = *file["servers"].as_table();
    servers.erase("listen");
    for (const auto& [key, value] : tun) servers.insert_or_assign(key, value);
  } else {
    file.insert_or_assign("players", tun);
    file.insert_or_assign("routing", toml::table{{"kind", "bird"}, {"socket", node.label() + ".bird.sock"}});
    machines_.switch_on(node);
    bgp_.value().add(node, space);
  }
}

void Lab::set_host(const NodePlace& host, HostState state) {
  if (state == HostState::kOff) {
    // The dead agent already silences the host. The rest is slow, and must not delay the other deaths.
    agenda_.add(Time::min(), [this, host] { machines_.switch_off(host); });
    return;
  }
  if (!machines_.is_on(host)) machines_.switch_on(host);
  machines_.of(host).signal_programs(state == HostState::kFrozen ? SIGSTOP : SIGCONT);
}

void Lab::wait_for_routes(const std::function<void()>& idle) {
  internet_.with_router([](SimulatedRouter& router) { router.routes().settle(); });
  const size_t forwarders = std::ranges::count_if(
      layout_.nodes, [](const NodePlace& node) { return node.role == Role::kForwarder && !node.later; });
  for (const Time end = clock_now() + kRoutesPatience; bgp_ && !Bgp::has_converged(forwarders); idle()) {
    bgp_->check();
    if (clock_now() > end)
      throw std::runtime_error("BIRD did not converge; see the logs in " + folder_.string());
  }
}

nlohmann::ordered_json Lab::describe() const {
  nlohmann::ordered_json lab{
      {"vip", kServiceV4}, {"vip6", kServiceV6}, {"config", folder_ / "operator.toml"}};
  lab["admin_token"] = read_token(read_key_file(folder_ / kKeyFile).cluster.front());
  if (bgp_) lab["bird"] = folder_ / kRouterBirdSocket;
  for (const NodePlace& node : layout_.nodes) {
    if (node.later) continue;
    lab[node.role == Role::kForwarder ? "forwarders" : "backends"].push_back(
        {{"site", node.site},
         {"number", node.number},
         {"address", node.address.address.to_string()},
         {"admin", url_of(node.admin)},
         {"config", folder_ / (node.label() + ".toml")}});
  }
  return lab;
}

std::string Lab::find_place(const Words& place) {
  const std::string name = fmt::to_string(fmt::join(place, " "));
  if (std::string path = machines_.path_of(name); !path.empty()) return path;
  for (const NodePlace& node : layout_.nodes) {
    const char* kind = node.role == Role::kAgent ? "backend" : "forwarder";
    if (name == fmt::format("{} {} {}", kind, node.site, node.number) && machines_.is_on(node)) {
      return machines_.of(node).path();
    }
  }
  throw InputError(fmt::format(
      "no machine \"{}\" is running; the places are client, nat-client, nat-router, router, backend SITE N "
      "and, with --bgp, forwarder SITE N",
      name));
}

std::string Lab::apply(const Words& words) {
  Event asked = parse_action(words.at(0), {words.begin() + 1, words.end()}, scenario_.topology.sites);
  if (bgp_ && (asked.action == Action::kRouteShift || asked.action == Action::kFlood)) {
    throw InputError(words[0] + " is the simulated router's doing: start the lab without --bgp");
  }
  asked.at_ms = std::chrono::duration<double, std::milli>(clock_now() - started_).count();
  Roster next = roster_;  // A refused event must leave no trace.
  const std::vector<Event> events = next.resolve(asked);
  if (events.empty()) throw InputError(words[0] + " has nothing to apply to now");
  for (const Event& event : events) {
    const bool adds = event.action == Action::kBackendAdd || event.action == Action::kForwarderAdd;
    if (adds && std::cmp_less(layout_.targets(event).size(), event.count)) {
      throw InputError(fmt::format("a lab adds at most {} forwarders and {} backends to a site",
                                   kSpareForwarders, kSpareBackends));
    }
  }
  roster_ = std::move(next);

  std::string done;
  for (const Event& event : events) {
    begin(fleet_.pin_down(event));
    done += lab::describe(event) + '\n';
  }
  for (const Event& event : events) wait_for_effect(event);
  return done;
}

void Lab::begin(const Event& event) {
  Happening happening{.event = event, .at = clock_now()};
  internet_.with_router([&](SimulatedRouter& router) { router.begin(happening); });
  if (bgp_) bgp_->begin(event);
  fleet_.begin(event);
  agenda_.run_until(Time::min());
  if (!event.for_ms) return;

  happening.end = happening.at + from_ms(*event.for_ms);
  agenda_.add(happening.end, [this, happening] {
    internet_.with_router([&](SimulatedRouter& router) { router.end(happening); });
    if (bgp_) bgp_->end(happening.event);
    fleet_.end(happening.event);
  });
}

// A script's next command counts on an operator's change having been made. If etcd is down it is made later.
void Lab::wait_for_effect(const Event& event) {
  const auto is_ready = [&](size_t node) {
    fleet_.monitor().refresh(node);
    const nlohmann::json status = fleet_.monitor().reading(node).status;
    return !status.is_null() && status.at("ready") == true;
  };
  const auto has_effect = [&] {
    if (event.action == Action::kBackendAdd) return std::ranges::all_of(layout_.targets(event), is_ready);
    const bool is_write = event.action == Action::kBackendDrain || event.action == Action::kBackendWeight ||
                          event.action == Action::kBackendClaim;
    return !is_write || fleet_.unfinished_chores().empty();
  };
  for (const Time end = clock_now() + kEffectPatience; !has_effect() && clock_now() < end; advance()) {
    std::this_thread::sleep_for(5ms);
  }
}

Time Lab::advance() {
  agenda_.run_until(clock_now());
  try {
    fleet_.check();
    if (bgp_) bgp_->check();
  } catch (const std::runtime_error& error) {
    std::cerr << error.what() << '\n';  // Perhaps the user killed it, to see what happens.
  }
  return std::min(agenda_.next(), clock_now() + kCheckGap);
}

}  // namespace ff::lab
