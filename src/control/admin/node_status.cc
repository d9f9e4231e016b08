#include "control/admin/node_status.h"

#include <fmt/format.h>

#include <bitset>

#include "control/announce.h"
#include "control/config/key_file.h"
#include "fabric/base/server_ids.h"

namespace ff {
namespace {

using nlohmann::json;

constexpr std::array kHealthNames{"alive", "suspect", "dead"};

json counters_json(const Counters& counters) {
  json families = json::object();
  for (size_t i = 0; i < kCounterNames.size(); ++i) {
    const auto [family, cause] = kCounterNames[i];
    (cause.empty() ? families[family] : families[family][cause]) = counters.values[i];
  }
  return families;
}

json service_counters_json(const Counters& counters, const std::vector<Service>& services) {
  json by_name = json::object();
  for (size_t id = 0; id < services.size(); ++id) {
    for (size_t i = 0; i < kCounterNames.size(); ++i) {
      const auto [family, cause] = kCounterNames[i];
      const auto counter = static_cast<Counter>(i);
      if (!family.ends_with("_connections") || cause.empty() || counter == Counter::kRefusedNoService)
        continue;
      const auto found = counters.by_service.find({static_cast<ServiceId>(id), counter});
      json& count = by_name[services[id].name][family][cause];  // A removed service may have the same name.
      count = (count.is_null() ? 0 : count.get<uint64_t>()) +
              (found != counters.by_service.end() ? found->second : 0);
    }
  }
  return by_name;
}

// Those that no host has claimed or leased, of the services whose ports must be claimed.
json free_ports_json(const ControlStatus& control) {
  json by_name = json::object();
  const std::vector<Service>& services = control.config->settings.services;
  for (size_t id = 0; id < services.size(); ++id) {
    if (services[id].placement != Placement::kClaimed || services[id].addresses.empty()) continue;
    std::bitset<UINT16_MAX + 1> free;
    for (const auto [first, last] : services[id].ports) {
      for (uint32_t port = first; port <= last; ++port) {
        free[port] = control.registry.membership->claims.owner(
                         {static_cast<ServiceId>(id), static_cast<uint16_t>(port)}) == NodeId::kNone;
      }
    }
    by_name[services[id].name] = free.count();
  }
  return by_name;
}

json common_json(const NodeInfo& self, const Counters& counters, const ControlStatus& control) {
  const Config& config = *control.config;
  json keys = json::array();
  for (const ClusterKey& key : config.settings.keys.cluster) keys.push_back(fingerprint(key));
  const bool agent = config.role == Role::kAgent;
  const auto networks = control.registry.maps.leading();
  return {{"role", agent ? "agent" : "forwarder"},
          {"name", node_name(config)},
          {"version", FLOWFABRIC_VERSION},
          {"self",
           {{"id", self.id},
            {"site", self.site},
            {"address", self.address.to_string()},
            {"wan_address", self.wan_address.to_string()}}},
          {"revision", control.registry.membership ? control.registry.membership->revision : Revision::kNone},
          {"etcd_revision", control.registry.etcd_revision},
          {"etcd_reachable", control.registry.membership && control.registry.trouble.empty()},
          {"etcd_trouble", control.registry.trouble},
          {"reload_refused", !control.reload_refusal.empty()},
          {"reload_refusal", control.reload_refusal},
          {"service_differs", !control.registry.service_difference.empty()},
          {"service_difference", control.registry.service_difference},
          {"services_version", config.settings.service_change.version},
          {"services_proposed", !config.settings.service_change.proposed.empty()},
          {"networks", networks ? fmt::format("{:016x}", networks->digest) : ""},
          {"networks_stage", kMoveStageNames[static_cast<size_t>(control.registry.maps.stage())]},
          {"keys", keys},
          {"max_flows", config.settings.max_flows},
          {"flow_log_left_out", control.lines_left_out},
          {"counters", counters_json(counters)},
          {"counters_by_service", service_counters_json(counters, config.settings.services)}};
}

json table_json(const TableStatus& table) {
  return {{"table_crowded", table.is_crowded},
          {"table_full", table.is_full},
          {"noisiest_address", table.noisiest ? json(table.noisiest->to_string()) : json()},
          {"noisiest_flows", table.noisiest_flows}};
}

json traffic_json(const std::vector<ServiceTraffic>& traffic, const std::vector<Service>& services) {
  json by_name = json::object();
  for (size_t id = 0; id < std::min(traffic.size(), services.size()); ++id) {
    if (services[id].addresses.empty()) continue;  // It has been removed.
    const auto [delivered, replies] = traffic[id];
    by_name[services[id].name] = {{"delivered_packets", delivered.packets},
                                  {"delivered_bytes", delivered.bytes},
                                  {"reply_packets", replies.packets},
                                  {"reply_bytes", replies.bytes}};
  }
  return by_name;
}

SiteSet voting_sites(const ForwarderStatus& status) {
  return SiteSet::first(status.sites.size()).where([&](SiteId site) {
    return status.sites[site].health == Health::kAlive && status.sites[site].settled;
  });
}

const SiteRecord& site_record(const ControlStatus& control) {
  return control.registry.membership->site_record;
}

json sites_json(const ForwarderStatus& status, const ControlStatus& control) {
  json sites = json::array();
  for (const SiteStatus& site : status.sites) {
    const auto id = static_cast<SiteId>(sites.size());
    const SiteMembers& members = control.registry.membership->sites[id];
    sites.push_back({{"name", site_record(control).names[id]},
                     {"standing", site_record(control).standing(id)},
                     {"health", kHealthNames.at(static_cast<size_t>(site.health))},
                     {"next_hop", site.next_hop},
                     {"reaches", site.reaches.bits()},
                     {"round_trip_us", site.round_trip.count()},
                     {"settled", site.settled},
                     {"forwarders", members.forwarders->size()},
                     {"hosts", members.hosts->size()}});
  }
  return sites;
}

// One row for each pair of an anchor and its voters.
json panels_json(const ForwarderStatus& status, const ControlStatus& control) {
  std::vector<std::pair<ShardPanel, size_t>> counts;
  for (const ShardPanel& entry : control.registry.membership->panels->table) {
    auto known = std::ranges::find(counts, entry, &std::pair<ShardPanel, size_t>::first);
    ++(known != counts.end() ? *known : counts.emplace_back(entry, 0)).second;
  }
  std::ranges::stable_sort(counts, {}, [](const auto& count) { return count.first.anchor; });
  const std::vector<std::string>& names = site_record(control).names;
  json rows = json::array();
  for (const auto& [entry, shards] : counts) {
    json voters = json::array();
    for (SiteId site = 0; site < names.size(); ++site) {
      if (entry.panel.voters.has(site)) voters.push_back(names[site]);
    }
    rows.push_back({{"anchor", entry.anchor ? names[*entry.anchor] : ""},
                    {"voters", std::move(voters)},
                    {"shards", shards},
                    {"voting", (entry.panel.voters & voting_sites(status)).size()},
                    {"quorum", entry.panel.majority()}});
  }
  return rows;
}

// How many more sites any shard can lose. It is negative if some shard has no quorum now.
int spare_votes(const ForwarderStatus& status, const ControlStatus& control) {
  const auto spare_in = [&](Panel panel) {
    return static_cast<int>((panel.voters & voting_sites(status)).size()) -
           static_cast<int>(panel.majority());
  };
  int spare = spare_in(Panel::of(site_record(control).roll.sites));
  for (const Panel panel : control.registry.membership->panels->distinct)
    spare = std::min(spare, spare_in(panel));
  return spare;
}

size_t copies_in_force(const ControlStatus& control) {
  const std::vector<Panel>& panels = control.registry.membership->panels->distinct;
  return panels.empty() ? 0 : std::ranges::min(panels, {}, &Panel::size).size;
}

// As "site/number" or "site/host".
json node_names(const std::vector<NodeId>& nodes, const ControlStatus& control) {
  json names = json::array();
  const Membership* membership = control.registry.membership.get();
  for (size_t site = 0; membership != nullptr && site < membership->sites.size(); ++site) {
    const auto note = [&](NodeId id, const auto& name) {
      if (std::ranges::count(nodes, id) > 0)
        names.push_back(fmt::format("{}/{}", membership->site_record.names[site], name));
    };
    for (const ForwarderRecord& record : *membership->sites[site].forwarders)
      note(record.node.id, record.number);
    for (const HostRecord& record : *membership->sites[site].hosts) note(record.node.id, record.name);
  }
  return names;
}

// etcd keeps no name of a retired host.
json awaited_names(const std::vector<NodeId>& sorted, const ControlStatus& control) {
  json names = node_names(sorted, control);
  if (!control.registry.membership) return names;
  for (const Retirement& retirement : control.registry.membership->retired) {
    if (std::ranges::binary_search(sorted, retirement.host))
      names.push_back(fmt::format("retired node {}", fmt::underlying(retirement.host)));
  }
  return names;
}

// Both are empty if the node is ready.
std::string why_not_ready(const ForwarderStatus& status, const ControlStatus& control) {
  if (std::min(status.announcement, control.in_force) == Announcement::kPreferred) return "";
  if (!status.fault.empty()) return status.fault;
  if (status.announcement == Announcement::kPreferred) return "its route has not been announced yet";
  if (control.registry.draining) return "it is drained";
  if (status.announcement == Announcement::kWithdrawn) return "it is stopping, or has been replaced";
  if (status.relieved) return "it is short of CPU, and has lowered its route";
  return "it has lowered its route, because it is not in touch with the other nodes or cannot keep up with "
         "them";
}

std::string why_not_ready(const AgentStatus& status, const ControlStatus& control) {
  if (!status.fault.empty()) return status.fault;
  if (control.registry.misfit)
    return "a service in its file differs from the fabric's, so it takes no new players";
  if (!status.in_touch) return "no forwarder that watches this host answers its heartbeats";
  return status.gate_is_shut ? "most sites have yet to read its registration" : "";
}

}  // namespace

json status_json(const ForwarderStatus& status, const ControlStatus& control) {
  const auto by_host = [](const std::vector<std::pair<NodeId, uint64_t>>& hosts) {
    json all = json::object();
    for (const auto& [host, services] : hosts) all[fmt::to_string(fmt::underlying(host))] = services;
    return all;
  };
  json result = common_json(status.self, status.counters, control);
  result.update(table_json(status.table));
  if (control.registry.membership) {
    result.update({{"copies", copies_in_force(control)},
                   {"sites_revision", site_record(control).revision},
                   {"panels", panels_json(status, control)},
                   {"free_ports", free_ports_json(control)},
                   {"spare_votes", spare_votes(status, control)}});
  }
  const Announcement announcement = std::min(status.announcement, control.in_force);
  result.update({{"ready", announcement == Announcement::kPreferred},
                 {"why_not_ready", why_not_ready(status, control)},
                 {"draining", control.registry.draining},
                 {"announcement", announcement_name(announcement)},
                 {"first_thread", control.config->forwarder_number - control.config->thread},
                 {"threads", control.config->threads},
                 {"revision", status.revision},
                 {"quorum", status.quorum},
                 {"sites", sites_json(status, control)},
                 {"panels_in_place", status.panels_in_place},
                 {"seats", status.seats},
                 {"seats_caught_up", status.seats_caught_up},
                 {"votes", status.votes},
                 {"active_votes", status.active_votes},
                 {"cached_routes", status.cached_routes},
                 {"table_bytes", status.table_bytes},
                 {"hosts", status.hosts},
                 {"hosts_accepting", status.hosts_accepting},
                 {"closed_hosts", by_host(status.closed_hosts)},
                 {"failing_claims", by_host(status.failing_claims)},
                 {"shut_hosts", status.shut_hosts},
                 {"closed_forwarders", status.closed_forwarders},
                 {"suspect_nodes", status.suspect_nodes},
                 {"dead_nodes", status.dead_nodes},
                 {"hosts_in_grace", status.hosts_in_grace},
                 {"awaited_hosts", awaited_names(status.awaited_hosts, control)},
                 {"move_awaits", awaited_names(status.move_awaits, control)},
                 {"broken_paths", node_names(status.broken_paths, control)},
                 {"packet_path", status.in_kernel ? "kernel" : "user_space"},
                 {"unheard_tunnels", node_names(status.unheard_tunnels, control)},
                 {"fault", status.fault},
                 {"route_doubt", status.route_doubt},
                 {"relieved", status.relieved},
                 {"challenging", status.challenging}});
  return result;
}

json status_json(const AgentStatus& status, const ControlStatus& control) {
  const Config& config = *control.config;
  json backends = json::array();
  std::array<size_t, kMaxServices> ranks{};
  bool all_draining = !config.backends.empty();
  for (const BackendRecord& backend :
       overridden(backend_records(config.backends), control.registry.overrides)) {
    const size_t i = backends.size();
    const BackendConfig& own = config.backends[i];
    const Service& service = config.settings.services[backend.service];
    backends.push_back({{"name", backend.name},
                        {"service", own.has_service ? service.name : own.service_name},
                        {"weight", backend.weight},
                        {"draining", backend.draining},
                        {"healthy", control.healthy[i]},
                        {"claims", control.claimed.contains(i) ? control.claimed.at(i).size() : 0},
                        {"holds", i < status.holds_by_backend.size() ? status.holds_by_backend[i] : 0}});
    // Behind a TUN device, whoever has the port has its players.
    if (config.agent.servers.kind == LinkKind::kTun && !own.is_former() &&
        status.moved_holds.contains(own.service))
      backends.back()["inherited_holds"] = status.moved_holds.at(own.service);
    const IdPlace place = own.has_service ? service.id_place : IdPlace{};
    const size_t rank = has_own_server(config, own) ? ranks[backend.service]++ : 0;
    if (const auto id = server_id(config.settings, place, status.self.id, rank))
      backends.back()["server_id"] = fmt::format("{:0{}x}", *id, 2 * place.length);
    all_draining &= backend.draining;
  }
  json result = common_json(status.self, status.counters, control);
  result.update(table_json(status.table));
  const std::string hindrance = why_not_ready(status, control);
  result.update({{"ready", hindrance.empty()},
                 {"why_not_ready", hindrance},
                 {"fault", status.fault},
                 {"draining", all_draining || control.is_cordoned},
                 {"in_touch", status.in_touch},
                 {"holds", status.holds},
                 {"traffic", traffic_json(status.traffic, config.settings.services)},
                 {"broken_paths", node_names(status.broken_paths, control)},
                 {"packet_path", status.in_kernel ? "kernel" : "user_space"},
                 {"holds_by_backend", status.holds_by_backend},
                 {"backends", backends}});
  return result;
}

}  // namespace ff
