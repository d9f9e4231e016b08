#include "lab/scenario/reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lab/scenario/event_reader.h"
#include "membership/panels.h"
#include "membership/service.h"

namespace ff::lab {
namespace {

constexpr int64_t kMaxConnections = 1'000'000'000;
constexpr double kMaxRoundTripMs = 10'000;
constexpr double kMaxLifetimeMs = 1e13;
constexpr double kMaxPacketsPerS = 1e6;
constexpr double kMaxPayloadBytes = 60'000;
constexpr double kMaxShape = 100;
constexpr size_t kMaxGroups = 64;
constexpr size_t kMaxEvents = 10'000;

Distribution read_law(const TomlValue& table, double lowest, double highest) {
  using Law = Distribution::Law;
  if (table["exponential"].present())
    return Distribution::exponential(table["exponential"].number(lowest, highest));
  for (const auto& [key, law] :
       {std::pair{"uniform", Law::kUniform}, {"lognormal", Law::kLognormal}, {"pareto", Law::kPareto}}) {
    const TomlValue value = table[key];
    if (!value.present()) continue;
    const std::vector<TomlValue> pair = value.list(2, 2);
    if (pair.size() != 2) return Distribution::constant(lowest);
    const double first = pair[0].number(law == Law::kUniform ? 0 : lowest, highest);
    if (law == Law::kUniform) return {law, first, pair[1].number(std::max(first, lowest), highest)};
    return {law, first, pair[1].number(law == Law::kPareto ? 1 / kMaxShape : 0, kMaxShape)};
  }
  const auto members = table.members();
  (members.empty() ? table : members.front().second)
      .fail("expected `uniform`, `exponential`, `lognormal` or `pareto`");
  return Distribution::constant(lowest);
}

void read_distribution(const TomlValue& value, double lowest, double highest, Distribution& distribution) {
  if (value.is_table()) {
    distribution = read_law(value, lowest, highest);
    distribution.max = value["max"].number(lowest, std::numeric_limits<double>::max(), distribution.max);
  } else if (value.present()) {
    distribution = Distribution::constant(value.number(lowest, highest));
  }
}

// One entry for each site, or none after a mistake.
std::vector<TomlValue> read_site_list(const TomlValue& value, int sites) {
  std::vector<TomlValue> entries = value.list();
  if (std::ssize(entries) == sites) return entries;
  value.fail(fmt::format("expected {} entries, one for each site, found {}", sites, entries.size()));
  return {};
}

std::vector<int> read_counts(const TomlValue& value, int sites, int lowest, int highest, int fallback) {
  std::vector<int> counts(sites, fallback);
  if (!value.is_list()) {
    std::ranges::fill(counts, static_cast<int>(value.integer(lowest, highest, fallback)));
    return counts;
  }
  std::ranges::transform(read_site_list(value, sites), counts.begin(), [&](const TomlValue& count) {
    return static_cast<int>(count.integer(lowest, highest));
  });
  return counts;
}

std::vector<std::vector<double>> read_round_trips(const TomlValue& value, int sites) {
  constexpr double kDefaultMs = 40;
  const double all_ms = value.is_list() ? 0 : value.number(0, kMaxRoundTripMs, kDefaultMs);
  std::vector matrix(sites, std::vector(sites, all_ms));
  if (value.is_list()) {
    std::ranges::transform(read_site_list(value, sites), matrix.begin(), [&](const TomlValue& entries) {
      std::vector<double> row(sites);
      std::ranges::transform(read_site_list(entries, sites), row.begin(),
                             [](const TomlValue& entry) { return entry.number(0, kMaxRoundTripMs); });
      return row;
    });
  }
  for (int site = 0; site < sites; ++site) matrix[site][site] = 0;
  return matrix;
}

std::vector<double> read_shares(const TomlValue& value, int sites) {
  std::vector<double> shares(sites, 1);
  if (value.present()) {
    std::ranges::transform(read_site_list(value, sites), shares.begin(),
                           [](const TomlValue& share) { return share.number(0, kMaxConnections); });
  }
  const double total = std::reduce(shares.begin(), shares.end());
  if (total == 0) value.fail("at least one site needs a share above 0");
  for (double& share : shares) share /= total;
  return shares;
}

Topology read_topology(const TomlValue& table) {
  Topology t;
  t.sites = static_cast<int>(table["sites"].integer(kMinSites, kMaxSites, t.sites));
  t.spare_sites = static_cast<int>(table["spare_sites"].integer(0, t.sites - 1, 0));
  t.forwarders_per_site = read_counts(table["forwarders_per_site"], t.sites, 1, kMaxForwardersPerSite, 2);
  t.backends_per_site = read_counts(table["backends_per_site"], t.sites, 0, kMaxBackendsPerSite, 4);
  t.backends_per_host = static_cast<int>(table["backends_per_host"].integer(1, kMaxBackendsPerHost, 1));
  t.site_rtt_ms = read_round_trips(table["site_rtt_ms"], t.sites);
  read_distribution(table["client_rtt_ms"], 0, kMaxRoundTripMs, t.client_rtt_ms);
  t.site_share = read_shares(table["site_share"], t.sites);
  t.displaced = static_cast<Topology::Displaced>(table["displaced"].choice({"spread", "nearest"}, 0));
  read_distribution(table["convergence_ms"], 0, kMaxTimeMs, t.convergence_ms);
  t.ecmp = static_cast<Topology::Ecmp>(table["ecmp"].choice({"rehash", "resilient"}, 0));
  t.bundle = table["bundle"].flag(t.bundle);
  t.nudge = table["nudge"].flag(t.nudge);
  t.replies_by_forwarder = table["replies"].choice({"direct", "forwarder"}, 0) == 1;
  t.batch_ms = static_cast<int>(table["batch_ms"].integer(0, 10, 0));
  t.loss = table["loss"].number(0, 1, 0);
  t.duplicate = table["duplicate"].number(0, 1, 0);
  t.jitter_ms = table["jitter_ms"].number(0, kMaxRoundTripMs, 0);
  t.max_flows_per_forwarder = table["max_flows_per_forwarder"].integer(0, kMaxConnections, 0);
  t.nearest = table["placement"].choice({"anywhere", "nearest"}, 0) == 1;
  t.copies =
      static_cast<int>(table["copies"].integer(std::min<int64_t>(kFewestCopies, t.sites), kMaxSites, 0));
  t.central_panels = table["panels"].choice({"anchored", "central"}, 0) == 1;
  t.network_map = table["network_map"].flag(false);
  t.mapped_wrongly = table["mapped_wrongly"].number(0, 1, 0);
  if (t.mapped_wrongly > 0 && (!t.network_map || t.founders() < 2))
    table["mapped_wrongly"].fail("it needs network_map = true, and two sites");
  t.address_affinity = table["affinity"].choice({"flow", "address"}, 0) == 1;
  t.udp_timeout_ms = static_cast<int>(table["udp_timeout_ms"].integer(1000, 140000, 0));
  t.reset_after_ms = static_cast<int>(table["reset_after_ms"].integer(1000, 30000, t.reset_after_ms));
  t.udp_goodbye = table["udp_goodbye"].text("");
  if (t.udp_goodbye.size() > kMaxGoodbyeBytes)
    table["udp_goodbye"].fail(fmt::format("expected {} bytes at most", kMaxGoodbyeBytes));
  return t;
}

TrafficGroup read_group(const TomlValue& table, double duration_ms) {
  TrafficGroup g;
  g.name = table["name"].text(g.name);
  g.protocol = static_cast<TrafficGroup::Protocol>(table["protocol"].choice({"tcp", "udp"}, 0));
  g.ip = static_cast<int>(table["ip"].integer(4, 6, 4));
  if (g.ip == 5) table["ip"].fail("expected 4 or 6");
  g.connections = table["connections"].integer(0, kMaxConnections, static_cast<int64_t>(g.connections));
  g.new_per_s = table["new_per_s"].number(0, kMaxRatePerS, g.new_per_s);
  g.start_ms = table["start_ms"].number(0, kMaxTimeMs, 0);
  g.stop_ms = std::min(duration_ms, table["stop_ms"].number(g.start_ms, kMaxTimeMs, duration_ms));
  read_distribution(table["lifetime_ms"], 0, kMaxLifetimeMs, g.lifetime_ms);
  read_distribution(table["packets_per_s"], 0, kMaxPacketsPerS, g.packets_per_s);
  read_distribution(table["server_packets_per_s"], 0, kMaxPacketsPerS, g.server_packets_per_s);
  read_distribution(table["payload_bytes"], 0, kMaxPayloadBytes, g.payload_bytes);
  g.retransmit_ms = table["retransmit_ms"].number(0, kMaxTimeMs, 0);
  g.loss_probe = table["loss_probe"].flag(g.loss_probe);
  g.marks = table["marks"].flag(g.marks);
  g.client_addresses = table["client_addresses"].integer(0, kMaxConnections, 0);
  g.address_zipf = table["address_zipf"].number(0, kMaxShape, g.address_zipf);
  g.port_reuse = table["port_reuse"].number(0, 1, 0);
  read_distribution(table["port_reuse_after_ms"], 0, kMaxTimeMs, g.port_reuse_after_ms);
  g.vanish = table["vanish"].number(0, 1, 0);
  g.reconnect = table["reconnect"].flag(false);
  read_distribution(table["reconnect_after_ms"], 0, kMaxTimeMs, g.reconnect_after_ms);
  return g;
}

Event read_event(const TomlValue& table, const Scenario& scenario) {
  Event event = read_action(table, scenario.topology.sites);
  event.line = static_cast<int>(table.line());
  if (event.forwarder >= 0) event.line = static_cast<int>(table["forwarder"].line());
  if (event.backend >= 0) event.line = static_cast<int>(table["backend"].line());
  event.at_ms = table["at_ms"].number(0, scenario.duration_ms);
  event.every_ms = table["every_ms"].number(1, kMaxTimeMs, 0);
  event.until_ms = table["until_ms"].number(event.at_ms, kMaxTimeMs, scenario.duration_ms);
  if (table["until_ms"].present() && !table["every_ms"].present()) table["until_ms"].fail("needs `every_ms`");
  return event;
}

// A dotted key may be quoted or not; unquoted, TOML makes nested tables of it.
// toml++ bounds the depth.
void read_expectations(const TomlValue& table, const std::string& prefix, std::vector<Expectation>& all) {
  constexpr double kHuge = std::numeric_limits<double>::max();
  for (const auto& [name, value] : table.members()) {
    Expectation expectation{.key = prefix + name, .line = static_cast<int>(value.line())};
    const auto members = value.is_table() ? value.members() : decltype(value.members()){};
    if (members.empty()) value.fail("expected { min = N }, { max = N } or both");
    if (std::ranges::any_of(members, [](const auto& member) { return member.second.is_table(); })) {
      read_expectations(value, expectation.key + ".", all);
      continue;
    }
    for (const auto& [bound, number] : members) {
      if (bound != "min" && bound != "max") number.fail("unknown key; expected `min` or `max`");
      (bound == "min" ? expectation.min : expectation.max) = number.number(-kHuge, kHuge);
    }
    if (expectation.min.value_or(-kHuge) > expectation.max.value_or(kHuge))
      value.fail("`min` is above `max`");
    all.push_back(expectation);
  }
}

KnownIssue read_known_issue(const TomlValue& table, const Scenario& scenario) {
  KnownIssue issue{.test = table["test"].text("")};
  if (issue.test.empty()) table.fail("expected `test`, the name of the test that shows the bug");
  issue.symptom = static_cast<KnownIssue::Symptom>(
      table["symptom"].choice({"recognised", "reset", "late", "blackholed", "unanswered", "refused"}, 0));
  if (const TomlValue group = table["group"]; group.present()) {
    const auto found = std::ranges::find(scenario.traffic, group.text(""), &TrafficGroup::name);
    if (found == scenario.traffic.end()) group.fail("expected the name of a traffic group");
    issue.group = static_cast<uint16_t>(found - scenario.traffic.begin());
  }
  issue.from_ms = table["from_ms"].number(0, kMaxTimeMs, 0);
  issue.until_ms = table["until_ms"].number(issue.from_ms, kMaxTimeMs, kMaxTimeMs);
  const int64_t most = table["max"].integer(1, kMaxConnections);
  issue.max = most;
  issue.min = table["min"].integer(0, most, 0);
  return issue;
}

}  // namespace

Scenario read_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_small_file(path), path.string());
}

Scenario parse_scenario(std::string_view text, const std::string& name) {
  const TomlFile file(text, name);
  const TomlValue root = file.root();
  Scenario scenario{.file = name};
  scenario.name = root["name"].text(scenario.name);
  scenario.seed = root["seed"].integer(0, std::numeric_limits<int64_t>::max(), 1);
  scenario.duration_ms = root["duration_ms"].number(1, kMaxTimeMs, scenario.duration_ms);
  scenario.topology = read_topology(root["topology"]);
  for (const TomlValue& table : root["traffic"].list(0, kMaxGroups)) {
    scenario.traffic.push_back(read_group(table, scenario.duration_ms));
  }
  for (const TomlValue& table : root["event"].list(0, kMaxEvents))
    scenario.events.push_back(read_event(table, scenario));
  read_expectations(root["expect"], "", scenario.expectations);
  for (const TomlValue& table : root["known_issue"].list(0, kMaxEvents))
    scenario.known_issues.push_back(read_known_issue(table, scenario));
  file.finish();
  if (root.members().empty()) throw InputError(name + ":1: the scenario is empty");
  return scenario;
}

void scale_scenario(Scenario& scenario, double factor) {
  if (!std::isfinite(factor) || factor <= 0) throw InputError("--scale must be a number above 0");
  const auto scaled = [&](double value, double highest) {
    if (value * factor <= highest) return value * factor;
    throw InputError(fmt::format("--scale {} takes {} past the limit of {}", factor, value, highest));
  };
  for (TrafficGroup& group : scenario.traffic) {
    group.connections = std::llround(scaled(static_cast<double>(group.connections), kMaxConnections));
    group.new_per_s = scaled(group.new_per_s, kMaxRatePerS);
  }
  for (Event& event : scenario.events) event.per_s = scaled(event.per_s, kMaxRatePerS);
  for (Expectation& expectation : scenario.expectations) {
    const bool follows_load =
        expectation.key.starts_with("connections.") || expectation.key.starts_with("load.");
    if (follows_load && expectation.min) *expectation.min *= factor;
  }
}

}  // namespace ff::lab
