// Which changes to a node's file can be taken while it runs.
#include <fmt/format.h>

#include <algorithm>

#include "control/config/config.h"
#include "control/config/key_file.h"

namespace ff {
namespace {

// Holds name a backend by its position.
bool keeps_positions(const std::vector<BackendConfig>& before, const std::vector<BackendConfig>& after) {
  const auto same = [](const BackendConfig& a, const BackendConfig& b) {
    return a.name == b.name && a.service_name == b.service_name;
  };
  return std::ranges::mismatch(before, after, same).in1 == before.end();
}

}  // namespace

void check_reload(const Config& running, const Config& next) {
  std::vector<std::string> problems;
  const auto require = [&](bool holds, std::string_view key,
                           std::string_view problem = "changes only with a restart") {
    if (!holds) problems.push_back(fmt::format("{}: {}: {}", next.path.string(), key, problem));
  };
  const Settings& before = running.settings;
  const Settings& after = next.settings;
  require(
      running.sites[running.node.site] == next.sites[next.node.site] && running.node.site == next.node.site,
      "sites", "the node's own site keeps its name and its place");
  require(before.keys.hash_seed == after.keys.hash_seed, "key_file", "is another fabric's key");
  require(are_one_step_apart(before.keys.cluster, after.keys.cluster), "key_file",
          "skips a step of `flowfabric key rotate`");
  require(running.etcd == next.etcd, "etcd");
  const auto listed = [](const Config& one) {
    return one.listed_services.empty() ? one.settings.services : one.listed_services;
  };
  require(before.service_change.is_applied || listed(running) == listed(next), "service",
          "changes only with a restart, or with `flowfabric service apply`");
  require(running.node == next.node && running.admin == next.admin &&
              running.remote_commands == next.remote_commands && before.max_flows == after.max_flows &&
              before.max_datagram == after.max_datagram && before.bundle == after.bundle &&
              running.settings.batch == next.settings.batch,
          "node");
  require(running.players == next.players, "players");
  require(running.role == next.role && running.forwarder_number == next.forwarder_number &&
              running.forwarder_state_dir == next.forwarder_state_dir,
          "forwarder");
  require(running.routing == next.routing, "routing");
  require(running.agent == next.agent && before.nudge == after.nudge &&
              before.tests_replies == after.tests_replies && before.exit_sites == after.exit_sites,
          "agent or servers");
  require(keeps_positions(running.backends, next.backends), "backend",
          "backends keep their order, names and services; add new ones at the end, and drain unwanted ones");
  if (!problems.empty()) throw InputError(fmt::to_string(fmt::join(problems, "\n")));
}

}  // namespace ff
