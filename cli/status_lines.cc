#include "status_lines.h"

#include <fmt/format.h>

#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

void print_crowded_tables(const json& tables) {
  constexpr size_t kMostShown = 10;
  for (size_t at = 0; at < std::min(tables.size(), kMostShown); ++at) {
    const json& table = tables[at];
    fmt::print("The table of {} {} is {}.", cell_text(table["role"]), cell_text(table["name"]),
               table["table_full"] == true ? "full, and refuses new connections" : "nearly full");
    if (!table["noisiest_address"].is_null())
      fmt::print(" {} has about {} flows in it.", cell_text(table["noisiest_address"]),
                 cell_text(table["noisiest_flows"]));
    fmt::print("\n");
  }
  if (tables.size() > kMostShown)
    fmt::print("--json lists {} more such tables.\n", tables.size() - kMostShown);
}

void print_regions(const json& openings) {
  if (openings.is_null() || openings["in_region"].is_null()) return;
  fmt::print(
      "Openings that stay in their region: {:.1f}% ({} did, {} are mapped to another site, and {} are from "
      "unknown networks).\n",
      100 * openings["in_region"].get<double>(), cell_text(openings["own_site"]),
      cell_text(openings["other_site"]), cell_text(openings["unknown_network"]));
}

}  // namespace

void print_status_lines(const json& report) {
  if (!report["seen_by"].is_null()) {
    fmt::print("Quorum: {} ({} of {} sites vote, and {} must), as forwarder {} sees it.\n",
               cell_text(report["has_quorum"]), cell_text(report["sites_voting"]), cell_text(report["roll"]),
               cell_text(report["quorum"]), cell_text(report["seen_by"]));
    fmt::print("Hosts that take new connections: {} of {}.\n", cell_text(report["hosts_accepting"]),
               cell_text(report["hosts"]));
  }
  print_regions(report["mapped_openings"]);
  if (const json& stage = report["networks_stage"]; !stage.is_null() && stage != "settled") {
    const std::vector<std::string> nodes = report["move_awaits"];
    fmt::print("A move to a new map of networks is at the stage {}{}{}.\n", cell_text(stage),
               nodes.empty() ? "" : ", and waits for ", fmt::join(nodes, ", "));
  }
  for (const auto& [from, to] : report["broken_paths"].items()) {
    fmt::print("Broken path: from forwarder {} to {}.\n", from,
               fmt::join(to.get<std::vector<std::string>>(), ", "));
  }
  if (const std::vector<std::string> hosts = report["awaited_hosts"]; !hosts.empty())
    fmt::print("A rebuild waits for these silent hosts: {}.\n", fmt::join(hosts, ", "));
  for (const json& site : report["sites"]) {
    if (site["standing"] == "absent")
      fmt::print("{} is off the roll until its forwarders are heard.\n", cell_text(site["name"]));
    if (site["standing"] == "leaving" || site["standing"] == "removed")
      fmt::print("{0} is being removed; `flowfabric site remove {0}` finishes that.\n",
                 cell_text(site["name"]));
    if (site["servers_draining"] == true)
      fmt::print("The game servers of {} are draining.\n", cell_text(site["name"]));
  }
  for (const json& name : report["forwarders_without_etcd"])
    fmt::print("{} does not follow etcd, so no change reaches it.\n", cell_text(name));
  if (const json& weakness = report["etcd_depends_on"]; !weakness.is_null())
    fmt::print("etcd would lose its majority with {}.\n", cell_text(weakness));
  if (const std::vector<std::string> urls = report["etcd_members_behind"]; !urls.empty()) {
    fmt::print(
        "etcd's members differ: {} lack writes that another has. Empty them all, and run `flowfabric etcd "
        "rebuild`.\n",
        fmt::join(urls, ", "));
  }
  print_crowded_tables(report["crowded_tables"]);
  fmt::print("Can lose a site now: {}{}.\n",
             report["can_lose_a_site"].is_null() ? "not known" : cell_text(report["can_lose_a_site"]),
             report["reason"].is_null() ? "" : fmt::format(" ({})", cell_text(report["reason"])));
}

}  // namespace ff::cli
