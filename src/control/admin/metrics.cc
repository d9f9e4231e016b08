// Prometheus metrics, made from a node's status.
#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include "control/admin/node_status.h"

namespace ff {
namespace {

using nlohmann::json;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

struct Gauge {
  const char* field;
  const char* help;
};

// A node has those whose field is in its status.
constexpr std::array kNodeGauges{
    Gauge{"ready", "A forwarder is announced as preferred, or an agent is in touch with its monitors."},
    Gauge{"draining", "The operator has drained this forwarder, or all of this agent's backends."},
    Gauge{"etcd_reachable", "The node follows etcd."},
    Gauge{"reload_refused", "The last reload of the configuration was refused."},
    Gauge{"service_differs", "A service in the node's file differs from the fabric's record."},
    Gauge{"services_version", "The revision of the applied services that the node has read from etcd."},
    Gauge{"services_proposed", "A change of the services is proposed, and not yet in force."},
    Gauge{"revision", "The revision of the node's membership."},
    Gauge{"max_flows", "The most votes or holds that the table takes."},
    Gauge{"table_crowded", "Five sixths of the table are in use, so it refuses noisy addresses."},
    Gauge{"table_full", "The table refuses every new connection of some protocol."},
    Gauge{"quorum", "The sites that a new connection needs."},
    Gauge{"copies", "The sites that vote on each shard."},
    Gauge{"spare_votes", "How many more sites every shard can lose. Below 0, some refuse new connections."},
    Gauge{"seats", "Shards whose home in this site is this forwarder."},
    Gauge{"seats_caught_up", "Seats that have their shard's votes."},
    Gauge{"votes", "Votes in this forwarder's table."},
    Gauge{"active_votes", "The votes that count against max_flows."},
    Gauge{"cached_routes", "Routes that this forwarder keeps as an ingress."},
    Gauge{"table_bytes", "Memory of this forwarder's tables."},
    Gauge{"hosts", "Registered hosts."},
    Gauge{"hosts_accepting", "Hosts that are alive and take new connections."},
    Gauge{"relieved", "The forwarder is short of CPU, and leaves its duties to others."},
    Gauge{"challenging", "New clients must send their first packet again."},
    Gauge{"holds", "Connections that this agent holds."}};
constexpr std::array kBackendGauges{Gauge{"weight", "The backend's weight."},
                                    Gauge{"draining", "The operator has drained the backend."},
                                    Gauge{"healthy", "The backend passes its health check, or has none."},
                                    Gauge{"holds", "The backend's connections."}};

class Families {
 public:
  void begin(std::string_view name, std::string help, MetricType type = MetricType::Gauge) {
    families_.push_back({fmt::format("flowfabric_{}", name), std::move(help), type, {}});
  }
  void add(const json& value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = metric.counter.value = value.is_boolean() ? (value ? 1 : 0) : value.get<double>();
  }
  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<MetricFamily> families_;
};

// Each count stands in one series only, so that their sum is the node's.
void add_by_service(const json& services, const std::string& family, const std::string& cause, uint64_t total,
                    Families& families) {
  bool is_divided = false;
  for (const auto& [service, counters] : services.items()) {
    if (!counters.contains(family) || !counters[family].contains(cause)) continue;
    families.add(counters[family][cause], {{"cause", cause}, {"service", service}});
    total -= counters[family][cause].get<uint64_t>();
    is_divided = true;
  }
  if (!is_divided || total > 0) families.add(total, {{"cause", cause}});
}

void add_counters(const json& status, Families& families) {
  for (const auto& [family, value] : status["counters"].items()) {
    std::string words = family;
    std::ranges::replace(words, '_', ' ');
    families.begin(family + "_total", fmt::format("Count of {} since the node started.", words),
                   MetricType::Counter);
    if (!value.is_object()) {
      families.add(value);
      continue;
    }
    for (const auto& [cause, count] : value.items())
      add_by_service(status["counters_by_service"], family, cause, count, families);
  }
}

void add_sites(const json& sites, Families& families) {
  const auto add = [&](const char* name, const char* help, auto value_of) {
    families.begin(name, help);
    for (const json& site : sites) {
      if (site.value("standing", "") != "removed") families.add(value_of(site), {{"peer", site["name"]}});
    }
  };
  add("site_alive", "This forwarder hears the site.",
      [](const json& site) { return site["health"] == "alive"; });
  add("site_dead", "The site is declared dead.", [](const json& site) { return site["health"] == "dead"; });
  add("site_settled", "The site hears this one, and its homes have all caught up.",
      [](const json& site) { return site["settled"]; });
  add("site_bypassed", "The site is reached through a third.",
      [&](const json& site) { return sites.at(site["next_hop"].get<size_t>())["name"] != site["name"]; });
  add("site_round_trip_seconds", "The round trip to the site.",
      [](const json& site) { return site["round_trip_us"].get<double>() / 1e6; });
}

void add_backends(const json& backends, Families& families) {
  for (const auto& [field, help] : kBackendGauges) {
    families.begin(fmt::format("backend_{}", field), help);
    for (const json& backend : backends) {
      families.add(backend[field], {{"backend", backend["name"]}, {"service", backend["service"]}});
    }
  }
}

void add_traffic(const json& services, Families& families) {
  for (const auto& [field, help] :
       {Gauge{"delivered_packets", "Packets given to the service's servers."},
        Gauge{"delivered_bytes", "Bytes of payload given to the service's servers."},
        Gauge{"reply_packets", "Packets from the service's servers."},
        Gauge{"reply_bytes", "Bytes of payload from the service's servers."}}) {
    families.begin(fmt::format("service_{}_total", field), help, MetricType::Counter);
    for (const auto& [name, traffic] : services.items()) families.add(traffic[field], {{"service", name}});
  }
}

}  // namespace

std::string metrics_text(const json& status) {
  Families families;
  const std::string node = status["name"];
  families.begin("info", "Always 1.");
  families.add(1, {{"role", status["role"]},
                   {"site", node.substr(0, node.find('/'))},
                   {"node", node},
                   {"version", status["version"]}});
  for (const auto& [field, help] : kNodeGauges) {
    if (!status.contains(field)) continue;
    families.begin(field, help);
    families.add(status[field]);
  }
  if (status.contains("broken_paths")) {
    families.begin("broken_paths", "Nodes that this one reaches only through another.");
    families.add(status["broken_paths"].size());
  }
  add_counters(status, families);
  families.begin("flow_log_left_out_total", "Endings that were not written to node.flow_log.",
                 MetricType::Counter);
  families.add(status["flow_log_left_out"]);
  if (status.contains("free_ports")) {
    families.begin("free_ports",
                   "Ports that no host has claimed or leased, of a service with placement = \"claimed\".");
    for (const auto& [service, count] : status["free_ports"].items())
      families.add(count, {{"service", service}});
  }
  if (status.contains("sites")) add_sites(status["sites"], families);
  if (status.contains("can_lose_site")) {
    families.begin("can_lose_site",
                   "The fabric would go on serving without the site, by the rule of `status`.");
    for (const auto& [site, verdict] : status["can_lose_site"].items())
      families.add(verdict, {{"site", site}});
  }
  if (status.contains("backends")) add_backends(status["backends"], families);
  if (status.contains("traffic")) add_traffic(status["traffic"], families);
  return families.text();
}

}  // namespace ff
