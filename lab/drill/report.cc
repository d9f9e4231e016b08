#include "lab/drill/report.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <numeric>

#include "fabric/base/counters.h"

namespace ff::lab {
namespace {

using Json = nlohmann::ordered_json;

// Beyond these, the network was not the one that the scenario describes.
constexpr double kMostRelayOverflow = 0.001;
constexpr Duration kMostRelayLateness = 50ms;   // At the 99th percentile.
constexpr Duration kLongestRelayStall = 150ms;  // After a longer one the sites may suspect each other.

Json counters_of(const RoleCost& role) {
  CounterTotals totals = role.counters;
  for (const CounterName& name : kCounterNames) {
    totals.try_emplace(fmt::format("{}{}{}", name.family, name.cause.empty() ? "" : ".", name.cause));
  }
  Json counters = Json::object();
  for (const auto& [name, count] : totals) {
    const auto [family, cause] = std::pair<std::string, std::string>(absl::StrSplit(name, '.'));
    (cause.empty() ? counters[family] : counters[family][cause]) = count;
  }
  return counters;
}

uint64_t probes_of(const RoleCost& forwarders) {
  const Json probes = counters_of(forwarders).at("probes");
  return probes.at("dying_host").get<uint64_t>() + probes.at("stranded").get<uint64_t>();
}

Json cost_of(const Measurements& m) {
  const auto bytes = [&](Channel channel) { return m.wide_area_bytes.at(static_cast<size_t>(channel)); };
  return {{"forwarder_cpu_s", m.forwarders.cpu_s},
          {"product_cpu_s", m.forwarders.cpu_s + m.agents.cpu_s + m.etcd.cpu_s},
          {"forwarder_rss_bytes", m.forwarders.rss_bytes},
          {"probes", probes_of(m.forwarders)},
          {"replication_bytes", bytes(Channel::kTable)},
          {"liveness_bytes", bytes(Channel::kLiveness)},
          {"tunnel_bytes", bytes(Channel::kTunnel)},
          {"busiest_forwarder_cpu_s", m.forwarders.busiest_cpu_s},
          {"agent_cpu_s", m.agents.cpu_s},
          {"busiest_agent_cpu_s", m.agents.busiest_cpu_s},
          {"agent_rss_bytes", m.agents.rss_bytes},
          {"etcd_cpu_s", m.etcd.cpu_s},
          {"etcd_rss_bytes", m.etcd.rss_bytes},
          {"lab_cpu_s", m.lab_cpu_s}};
}

uint64_t datagrams_of(const RelayFigures& relay) {
  return std::reduce(relay.datagrams.begin(), relay.datagrams.end());
}

Duration length_of(const std::vector<Gap>& gaps) {
  Duration length{};
  for (const Gap& gap : gaps) length += gap.to - gap.from;
  return length;
}

uint64_t wrong_refusals(const Json& figures, const Measurements& m) {
  const uint64_t needless = figures.at("connections").at("refused_needlessly");
  return needless - std::min(needless, m.refusals_in_overload);
}

Json figures_of(Json figures, const Series& series, const Measurements& m) {
  const Json agents = counters_of(m.agents);
  figures["stray_packets"] = agents.at("dropped_packets").at("stray");
  const Json forwarders = counters_of(m.forwarders);
  figures["wrong_refusals"] = wrong_refusals(figures, m);
  figures["net_delay_ms"] = {{"max", to_ms(worst_net_delay(series.worst_delays, m.standstills))}};
  figures["catch_up_ms"] = {{"max", to_ms(m.longest_catch_up)}};
  figures["cost"] = cost_of(m);
  figures["relay"] = {{"datagrams", datagrams_of(m.relay)},
                      {"lost", m.relay.lost},
                      {"overflowed", m.relay.overflowed},
                      {"late_ms",
                       {{"p50", to_ms(m.relay.lateness(0.5))},
                        {"p99", to_ms(m.relay.lateness(0.99))},
                        {"max", to_ms(m.relay.lateness(1))}}}};
  figures["events"] = {{"count", m.events},
                       {"late_ms", to_ms(m.worst_event_lateness)},
                       {"unfinished", m.unfinished_chores.size()}};
  figures["machines"] = {{"count", m.machines.count},
                         {"cores", m.machines.cores},
                         {"busy_cores", m.machines.busy_cores},
                         {"busiest_share", m.machines.busiest_share},
                         {"standstill_ms", to_ms(length_of(m.standstills))},
                         {"longest_stall_ms", to_ms(m.longest_stall)},
                         {"clock_error_ms", to_ms(m.machines.clock_error)},
                         {"start_ms", to_ms(m.machines.start_time)}};
  figures["slow_motion"] = {{"factor", m.slow_motion.factor},
                            {"busiest_node_cores", m.slow_motion.busiest_node_cores}};
  figures["hosts"] = {{"busiest_share", static_cast<double>(m.agents.most_opened) /
                                            std::max(1.0, agents.at("opened_connections").get<double>())},
                      {"unused", m.agents.unused}};
  figures["left"] = {{"votes", m.votes_left}, {"holds", m.holds_left}};
  figures["counters"] = {{"forwarders", forwarders}, {"agents", agents}};
  return figures;
}

// `excused` and each family of counters stand for their sums, and a reason that never arose for 0.
std::optional<double> find_number(const Json& figures, const std::string& key) {
  const Json* found = &figures;
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(key, '.'))) {
    if (!found->contains(part)) return found == &figures.at("excused") ? std::optional(0.0) : std::nullopt;
    found = &found->at(part);
  }
  if (found->is_number()) return found->get<double>();
  const bool has_sum =
      key == "excused" || key == "violations" || key == "missed" || key.starts_with("counters.");
  if (!has_sum || !std::ranges::all_of(*found, &Json::is_number)) return std::nullopt;
  return std::accumulate(found->begin(), found->end(), 0.0,
                         [](double sum, double count) { return sum + count; });
}

double number_for(const Scenario& scenario, const Expectation& expectation, const Json& figures) {
  if (const auto number = find_number(figures, expectation.key)) return *number;
  throw InputError(fmt::format("{}:{}: expect.{}: unknown key; the report has no such number", scenario.file,
                               expectation.line, expectation.key));
}

Json judge_expectations(const Scenario& scenario, const Json& figures) {
  Json results = Json::array();
  for (const Expectation& expectation : scenario.expectations) {
    const double value = number_for(scenario, expectation, figures);
    Json result{{"key", expectation.key}, {"value", value}};
    if (expectation.min) result["min"] = *expectation.min;
    if (expectation.max) result["max"] = *expectation.max;
    result["held"] = value >= expectation.min.value_or(value) && value <= expectation.max.value_or(value);
    results.push_back(std::move(result));
  }
  return results;
}

// Whether the run broke no promise but by the scenario's known issues, and met each as often as that says.
bool add_known_issues(const Scenario& scenario, const Outcome& outcome, Json& report) {
  std::vector<uint64_t> counts = outcome.tally.figures.known;
  counts.resize(scenario.known_issues.size());
  uint64_t violations = 0;
  uint64_t refusals = 0;
  bool as_stated = true;
  Json& results = report["known_issues"] = Json::array();
  for (size_t index = 0; index < counts.size(); ++index) {
    const KnownIssue& issue = scenario.known_issues[index];
    const uint64_t count = counts[index];
    (issue.symptom == KnownIssue::Symptom::kRefused ? refusals : violations) += count;
    as_stated &= issue.min <= count && count <= issue.max;
    results.push_back({{"test", issue.test}, {"count", count}, {"min", issue.min}, {"max", issue.max}});
  }
  return as_stated && outcome.violations == violations && report.at("wrong_refusals") <= refusals;
}

std::string pairs_of(const Json& numbers) {
  std::vector<std::string> pairs;
  for (const auto& [key, number] : numbers.items()) {
    if (number.is_number_float()) {
      pairs.push_back(fmt::format("{} {:.{}f}", key, number.get<double>(), number < 100 ? 2 : 0));
    } else if (number.is_number()) {
      pairs.push_back(fmt::format("{} {}", key, number.dump()));
    }
  }
  return pairs.empty() ? "none" : fmt::to_string(fmt::join(pairs, ", "));
}

}  // namespace

std::string void_reason(const Outcome& outcome, const Measurements& measurements) {
  const RelayFigures& relay = measurements.relay;
  if (measurements.unseen_faults > 0) return "a fault that should have come from outside was not seen";
  if (!outcome.void_reason.empty()) return outcome.void_reason;
  if (static_cast<double>(relay.overflowed) > kMostRelayOverflow * static_cast<double>(datagrams_of(relay))) {
    return fmt::format("the wide-area relay could not keep up, and dropped {} datagrams", relay.overflowed);
  }
  if (relay.lateness(0.99) > kMostRelayLateness) {
    return fmt::format("the wide-area relay was {} ms late for one datagram in a hundred",
                       relay.lateness(0.99) / 1ms);
  }
  // That is a fault which the scenario did not ask for, unless the nodes stood still as well. A run that has
  // borne it without a miss has shown no less for that.
  const Duration stall = relay.lateness(1) - length_of(measurements.standstills);
  if (stall > kLongestRelayStall && outcome.violations > 0)
    return fmt::format("the wide-area relay stalled for {} ms", stall / 1ms);
  return measurements.void_reason;
}

void check_expectation_keys(const Scenario& scenario) {
  judge_expectations(scenario, figures_of(blank_figures(), {}, {}));
}

uint64_t count_excused(const Json& report) {
  return static_cast<uint64_t>(find_number(report, "excused").value_or(0));
}

Json make_report(const Scenario& scenario, const Outcome& outcome, const Measurements& measurements) {
  const Json figures = figures_of(outcome.figures, outcome.series, measurements);
  const Json expectations = judge_expectations(scenario, figures);
  const bool as_expected =
      std::ranges::all_of(expectations, [](const Json& result) { return result.at("held") == true; });
  // No lateness of the lab's can explain a packet at the wrong server, or a datagram that came twice.
  const bool misrouted = figures.at("violations").at("misrouted") != 0 || figures.at("stray_packets") != 0 ||
                         figures.at("violations").at("doubled") != 0;
  const bool is_right = outcome.violations == 0 && !misrouted && figures.at("wrong_refusals") == 0;
  const std::string why_void = misrouted ? "" : void_reason(outcome, measurements);

  Json report{{"name", scenario.name}, {"seed", scenario.seed}, {"duration_ms", scenario.duration_ms}};
  report["reset_after_ms"] = scenario.topology.reset_after_ms;
  report["verdict"] = count_excused(figures) > 0 ? "excused" : "held";
  if (!is_right || !as_expected) report["verdict"] = "broken";
  if (!why_void.empty()) report.update({{"verdict", "void"}, {"void_reason", why_void}});
  report.update(figures);
  report["expectations"] = expectations;
  const bool is_known = add_known_issues(scenario, outcome, report);
  report["only_known_issues"] = is_known && !misrouted && as_expected;
  report["examples"] = outcome.examples;
  report["unfinished_events"] = measurements.unfinished_chores;
  return report;
}

std::string describe_slow_motion(const Json& report) {
  const double factor = report.at("slow_motion").at("factor");
  if (factor == 1) return "";
  return fmt::format(
      "slow motion: the clock ran {:.3g} times slower, and the busiest node used {:.2f} of a core\n", factor,
      report.at("slow_motion").at("busiest_node_cores").get<double>());
}

std::string summarize(const Json& report) {
  std::string text;
  for (const char* key : {"connections", "added_delay_ms", "fabric_delay_ms", "bystander_delay_ms",
                          "reset_ms", "setup_ms", "load", "host_shares", "violations", "excused"}) {
    text += fmt::format("{:<19} {}\n", key, pairs_of(report.at(key)));
  }
  for (const char* key : {"stray_packets", "wrong_refusals"})
    text += fmt::format("{:<19} {}\n", key, report.at(key).dump());
  for (const std::string example : report.at("examples")) text += fmt::format("violation: {}\n", example);
  for (const std::string chore : report.at("unfinished_events"))
    text += fmt::format("not carried out: {}\n", chore);
  for (const Json& result : report.at("expectations")) {
    if (result.at("held") == true) continue;
    const char* bound = result.contains("min") && result.at("value") < result.at("min") ? "min" : "max";
    text +=
        fmt::format("expectation missed: {} is {}, but its {} is {}\n", result.at("key").get<std::string>(),
                    result.at("value").get<double>(), bound, result.at(bound).get<double>());
  }
  for (const Json& issue : report.at("known_issues")) {
    text += fmt::format("known issue {}: {} connections, of {} to {} expected\n",
                        issue.at("test").get<std::string>(), issue.at("count").dump(), issue.at("min").dump(),
                        issue.at("max").dump());
  }
  if (const double still_ms = report.at("machines").at("standstill_ms"); still_ms > 0)
    text += fmt::format("the machine stood still for {:.0f} ms in all\n", still_ms);
  text += describe_slow_motion(report);
  if (report.contains("void_reason")) text += report.at("void_reason").get<std::string>() + "\n";
  text += fmt::format("missed, excused or not: {}\n", pairs_of(report.at("missed")));
  text += "verdict: " + report.at("verdict").get<std::string>();
  if (report.at("verdict") == "excused")
    text += fmt::format("; a perfect fabric would have missed these {} deadlines too", count_excused(report));
  return text + "\n";
}

}  // namespace ff::lab
