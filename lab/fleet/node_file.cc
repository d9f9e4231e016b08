#include "lab/fleet/node_file.h"

#include <algorithm>
#include <ranges>

#include "control/config/config.h"
#include "lab/fleet/http.h"

namespace ff::lab {
namespace {

constexpr std::string_view kService = "game";

template <typename Range, typename Text>
toml::array texts(const Range& range, Text text_of) {
  toml::array array;
  for (const auto& element : range) array.push_back(std::invoke(text_of, element));
  return array;
}

// A drill's etcd has no TLS, even when the drill spans machines.
toml::table etcd_section(const toml::array& endpoints) {
  toml::table section{{"endpoints", endpoints}};
  const auto is_open = [](const toml::node& url) { return is_open_to_the_network(url.ref<std::string>()); };
  if (std::ranges::any_of(endpoints, is_open)) section.insert("insecure", true);
  return section;
}

toml::array etcd_endpoints(const Topology& topology, std::vector<MemberPlace> members, int site) {
  std::ranges::stable_sort(members, {}, [&](const MemberPlace& member) {
    return std::pair(member.site != site, topology.site_rtt_ms[site][member.site]);
  });
  return texts(members, [&](const MemberPlace& member) { return url_of(member.client_proxies[site]); });
}

toml::table node_section(const Topology& topology, const NodePlace& node, int max_datagram) {
  toml::table section{{"site", site_name(node.site)},
                      {"address", node.address.to_string()},
                      {"wan_address", node.wan_address.to_string()},
                      {"admin", node.admin.to_string()},
                      {"bundle", topology.bundle}};
  if (topology.bundle) section.insert("max_datagram", max_datagram);
  if (node.role == Role::kForwarder && topology.max_flows_per_forwarder > 0) {
    section.insert("max_flows", static_cast<int64_t>(topology.max_flows_per_forwarder));
  }
  if (topology.batch_ms > 0) section.insert("batch_us", topology.batch_ms * 1000);
  return section;
}

void add_host_sections(const NodePlace& host, toml::table& file) {
  file.insert("agent", toml::table{{"name", host.name()},
                                   {"state_dir", disk_of(host).string()},
                                   {"boot_id_file", boot_id_file_of(host).string()}});
  file.insert("servers", toml::table{{"kind", "udp"}, {"listen", host.servers.to_string()}});
  toml::array backends;
  for (int i = 0; i < host.backends; ++i) {
    backends.push_back(toml::table{{"name", backend_name(host.first_backend + i)}, {"service", kService}});
  }
  file.insert("backend", std::move(backends));
}

}  // namespace

std::filesystem::path disk_of(const NodePlace& host) {
  return std::filesystem::path(kTablesFolder) / host.label();
}
std::filesystem::path boot_id_file_of(const NodePlace& host) { return disk_of(host) += ".boot_id"; }

toml::table node_file(const Topology& topology, const Layout& layout, const NodePlace& node,
                      const Surroundings& surroundings) {
  toml::array sites;
  // The founders' files name no spare site, and are never brought up to date.
  for (int site = 0; site < std::max(topology.founders(), node.site + 1); ++site)
    sites.push_back(site_name(site));
  toml::table service{{"name", kService},
                      {"addresses", texts(surroundings.service_addresses, std::identity())},
                      {"protocols", toml::array{"tcp", "udp"}},
                      {"ports", toml::array{"1-65535"}}};
  if (topology.nearest) service.insert("placement", "nearest");
  if (topology.address_affinity) service.insert("affinity", "address");
  if (!topology.udp_goodbye.empty()) service.insert("udp_goodbye", topology.udp_goodbye);
  if (topology.udp_timeout_ms > 0) service.insert("udp_timeout_ms", topology.udp_timeout_ms);
  if (topology.reset_after_ms != Topology{}.reset_after_ms)
    service.insert("reset_after_ms", topology.reset_after_ms);
  toml::table file{
      {"sites", std::move(sites)},
      {"key_file", kKeyFile},
      {"etcd", etcd_section(etcd_endpoints(topology, layout.members, node.site))},
      {"service", toml::array{std::move(service)}},
      {"node", node_section(topology, node, surroundings.max_datagram)},
      {"players", toml::table{{"kind", "udp"},
                              {"listen", node.players.to_string()},
                              {"gateways", texts(surroundings.gateways, &Endpoint::to_string)}}}};
  if (topology.copies > 0) file.insert("copies", topology.copies);
  if (topology.central_panels) file.insert("panels", "central");
  if (node.role == Role::kAgent) {
    add_host_sections(node, file);
    if (!topology.nudge) file["agent"].as_table()->insert("nudge", false);
    if (topology.replies_by_forwarder) file["servers"].as_table()->insert("replies", "forwarder");
  } else {
    file.insert("forwarder", toml::table{{"number", node.number}, {"state_dir", disk_of(node).string()}});
    file.insert("routing",
                toml::table{{"kind", "udp"}, {"routers", texts(surroundings.routers, &Endpoint::to_string)}});
  }
  return file;
}

toml::table operator_file(const Topology& topology, const Layout& layout, const Surroundings& surroundings) {
  toml::table file = node_file(topology, layout, layout.nodes.front(), surroundings);
  file.insert_or_assign("sites", texts(std::views::iota(0, topology.sites), site_name));
  const auto direct = [](const MemberPlace& member) { return url_of(member.client); };
  file.insert_or_assign("etcd", etcd_section(texts(layout.members, direct)));
  return file;
}

}  // namespace ff::lab
