// Which changes to a node's file can be taken while it runs.
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "control/config/config.h"
#include "control/config/key_file.h"

namespace ff {
namespace {

// Holds name a backend by its position.
bool keeps_positions(const std::vector<BackendConfig>& before, const std::vector<BackendConfig>& after) {
  const auto same = [](const BackendConfig& a, const BackendConfig& b) {
    const bool is_renamed = a.has_service && b.has_service && a.service == b.service;
    return a.name == b.name && (a.service_name == b.service_name || is_renamed);
  };
  return std::ranges::mismatch(before, after, same).in1 == before.end();
}

}  // namespace

const BackendConfig* targeted_heir(const BackendConfig& old, const std::vector<BackendConfig>& next) {
  const auto heir = std::ranges::find_if(next, [&](const BackendConfig& one) {
    return !one.is_former() && one.service == old.service && !one.targets.empty();
  });
  return heir != next.end() ? &*heir : nullptr;
}

bool loses_its_target(const BackendConfig& old, const std::vector<BackendConfig>& next) {
  const BackendConfig* heir = targeted_heir(old, next);
  return !old.targets.empty() && heir != nullptr && heir->targets != old.targets;
}

void check_reload(const Config& running, const Config& next, const OperatorsWord& word) {
  const std::optional<PanelTerms>& panels = word.panels;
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
  const auto [own, founding] = std::ranges::mismatch(next.sites, word.founding_sites);
  require(own == next.sites.end() || founding == word.founding_sites.end(), "sites",
          fmt::format("the fabric has, in this order: {}", fmt::join(word.founding_sites, ", ")));
  require(before.keys.hash_seed == after.keys.hash_seed, "key_file", "is another fabric's key");
  require(are_one_step_apart(before.keys.cluster, after.keys.cluster), "key_file",
          "skips a step of `flowfabric key rotate`");
  require(before.panels.copies == after.panels.copies || (panels && panels->copies == after.panels.copies),
          "copies", "changes only with `flowfabric site copies`; run that first");
  require(
      before.panels.central == after.panels.central || (panels && panels->central == after.panels.central),
      "panels", "changes only with `flowfabric site copies --panels`; run that first");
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
  for (size_t at = 0; at < std::min(running.backends.size(), next.backends.size()); ++at) {
    const BackendConfig& old = running.backends[at];
    require(
        !old.has_service || (old.is_superseded && targeted_heir(old, running.backends) != nullptr) ||
            !next.backends[at].is_superseded || word.drained_backends.contains(old.name) ||
            !loses_its_target(old, next.backends),
        "backend",
        fmt::format("{} serves the renamed service at another target, and its players would move; drain it "
                    "with --wait first",
                    old.name));
  }
  if (!problems.empty()) throw InputError(fmt::to_string(fmt::join(problems, "\n")));
}

std::string digest_of_file(const std::filesystem::path& path) {
  const std::string text = read_small_file(path);
  std::array<uint8_t, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace ff
