#include "lab/drill/stage.h"

#include "lab/fleet/machine.h"
#include "lab/scenario/timeline.h"
#include "lab/traffic/networks.h"

namespace ff::lab {
namespace {

size_t own_count(const Stage& stage, Role role) {
  return std::ranges::count_if(stage.layout.nodes, [&](const NodePlace& node) {
    return node.role == role && node.machine == stage.machine;
  });
}

// Of all nodes with this role, those that run on this machine.
double own_share(const Stage& stage, Role role) {
  return static_cast<double>(own_count(stage, role)) /
         static_cast<double>(std::max<size_t>(1, stage.layout.count(role)));
}

// Returns a host's `servers.link`.
Endpoint plug_in(const NodePlace& node, Traffic& traffic) {
  if (node.role == Role::kAgent) {
    return traffic.add_host(node.site, node.first_backend, node.backends, node.players, node.servers);
  }
  traffic.add_forwarder(node.site, node.number, node.players);
  return {};
}

}  // namespace

Stage set_stage(const Scenario& scenario, const DrillOptions& options, const Workspace& workspace,
                const Invitation* invitation) {
  Stage stage{scenario, options, make_timeline(scenario), workspace.folder(), workspace.address()};
  if (invitation == nullptr) {
    stage.layout = make_layout(scenario, stage.timeline, stage.address);
  } else {
    stage.hosts = &invitation->hosts;
    stage.machine = invitation->machine;
    stage.address = stage.hosts->machines.at(stage.machine).address;
    stage.layout = spread_layout(scenario, stage.timeline, *stage.hosts);
  }
  stage.nicer_by = outrank_nodes();
  if (options.pin_forwarders) stage.forwarder_cores = reserve_cores(stage.layout.count(Role::kForwarder));
  return stage;
}

TrafficOptions traffic_options(const Stage& stage) {
  TrafficOptions traffic{.address = stage.address,
                         .client_workers = stage.options.client_threads,
                         .server_workers = stage.options.server_threads,
                         .opening_per_s = stage.options.opening_per_s,
                         .keep_history = !stage.options.history.empty()};
  if (stage.hosts == nullptr) return traffic;
  const std::vector<Endpoint>& routers = stage.layout.routers;
  const auto router =
      std::ranges::find(routers, stage.layout.node_addresses[stage.machine], &Endpoint::address);
  traffic.bundle_bytes = stage.hosts->max_datagram;
  traffic.share = {.gateways = stage.layout.gateways,
                   .router = router == routers.end() ? Endpoint{stage.address} : *router,
                   .courier = {stage.address, kClaimPort},
                   .game_servers = own_share(stage, Role::kAgent),
                   .hosts = own_count(stage, Role::kAgent),
                   .layout = stage.hosts->layout};
  return traffic;
}

FleetOptions fleet_options(const Stage& stage, Traffic& traffic, std::function<void()> meet) {
  const DrillOptions& options = stage.options;
  FleetOptions fleet{
      .folder = stage.folder,
      .forwarder_cores = stage.forwarder_cores,
      .nicer_by = stage.nicer_by,
      .slow_motion = options.slow_motion,
      .surroundings = {{std::string(kServiceV4), std::string(kServiceV6)},
                       traffic.gateways(),
                       {traffic.router()}},
      .networks = networks_of(stage.scenario),
      .relay = {.threads = options.relay_threads > 0
                               ? options.relay_threads
                               : relay_threads_for(stage.scenario, own_share(stage, Role::kForwarder)),
                .seed = stage.scenario.seed + stage.machine,
                .jumbo_bytes = stage.hosts == nullptr ? size_t{kJumboDatagramBytes} : 0,
                .on_loss = [&traffic](Bytes datagram, SiteId to) { traffic.note_lost(datagram, to); }},
      .adapt =
          [&traffic, hosts = stage.hosts](const NodePlace& node, toml::table& file, Command&) {
            if (hosts != nullptr && hosts->batch > Duration{})
              file["node"].as_table()->insert_or_assign("batch_us", hosts->batch.count());
            const Endpoint link = plug_in(node, traffic);
            if (node.role == Role::kAgent) file["servers"].as_table()->insert("link", link.to_string());
          },
      .machine = stage.machine,
      .announce = [&traffic](const NodePlace& node) { plug_in(node, traffic); },
      .meet = std::move(meet)};
  if (!options.node_program.empty()) fleet.node_program = absolute(options.node_program);
  if (stage.hosts != nullptr) {
    fleet.keys = stage.hosts->keys;
    fleet.trunk_gap = stage.hosts->trunk_gap;
    fleet.surroundings.routers = stage.layout.routers;
    fleet.surroundings.max_datagram =
        stage.hosts->max_datagram - (stage.hosts->trunk ? Trunk::kOverheadBytes : 0);
  }
  return fleet;
}

}  // namespace ff::lab
