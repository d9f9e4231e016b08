#include "lab/traffic/breakdown.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

namespace ff::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kMostCrosslinkLateness = 50ms;  // At the 99th percentile, as for the wide-area relay.
constexpr uint64_t kPacketsForEachLoss = 1000;
constexpr Duration kReturnToService = 2s;
constexpr uint32_t kFirstWeight = 100;

Time time_of_miss(Count violation, const Story& story) {
  if (violation == Count::kUnanswered) return story.first_sent;
  if (violation != Count::kLate) return story.ended;
  return std::ranges::max(story.trouble->stalls, {}, &Delivery::delay).written;
}

bool names(const Event& event, const Host& host) {
  const int index = event.backend - host.first_backend;
  return event.site == host.site && (event.backend < 0 || (index >= 0 && index < std::ssize(host.servers)));
}

bool takes_out_of_service(Action action) {
  constexpr std::array kActions{Action::kSiteDown,    Action::kSitePause,  Action::kSiteIsolate,
                                Action::kSiteDrain,   Action::kSiteRemove, Action::kAgentRestart,
                                Action::kBackendCrash};
  return std::ranges::count(kActions, action) > 0;
}

// In the second that begins at `from`.
uint64_t weight_of(const Host& host, const std::vector<const Happening*>& happenings, Time from) {
  std::vector<uint32_t> weights(host.servers.size(), kFirstWeight);
  std::vector<bool> is_drained(weights.size());
  for (const Happening* happening : happenings) {
    const Event& event = happening->event;
    if (event.action == Action::kBackendAdd && from < happening->at + kReturnToService) return 0;
    if (happening->at >= from + 1s) continue;
    if (takes_out_of_service(event.action) && from - kReturnToService < happening->end) return 0;
    for (int i = 0; i < std::ssize(weights); ++i) {
      if (event.backend >= 0 && event.backend != host.first_backend + i) continue;
      if (event.action == Action::kBackendWeight) weights[i] = event.weight;
      if (event.action == Action::kBackendDrain) is_drained[i] = true;
      if (is_drained[i]) weights[i] = 0;
    }
  }
  return std::reduce(weights.begin(), weights.end(), uint64_t{0});
}

// Each host's new connections, over those that its weight would give it.
Json shares_since(size_t first_s, const std::vector<HostSeconds>& hosts) {
  std::vector<double> got(hosts.size());
  std::vector<double> due(hosts.size());
  const auto length = [](const HostSeconds& host) { return host.weight.size(); };
  const size_t seconds = hosts.empty() ? 0 : length(*std::ranges::min_element(hosts, {}, length));
  for (size_t second = first_s; second < seconds; ++second) {
    double accepted = 0;
    double weight = 0;
    for (size_t i = 0; i < hosts.size(); ++i) {
      if (hosts[i].weight[second] == 0) continue;
      got[i] += static_cast<double>(hosts[i].accepted[second]);
      accepted += static_cast<double>(hosts[i].accepted[second]);
      weight += static_cast<double>(hosts[i].weight[second]);
    }
    for (size_t i = 0; i < hosts.size() && weight > 0; ++i) {
      due[i] += accepted * static_cast<double>(hosts[i].weight[second]) / weight;
    }
  }
  std::vector<double> ratios;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (due[i] > 0) ratios.push_back(got[i] / due[i]);
  }
  if (ratios.empty()) return {{"min", 0}, {"max", 0}, {"fewest_due", 0}};
  std::erase(due, 0);
  return {{"min", std::ranges::min(ratios)},
          {"max", std::ranges::max(ratios)},
          {"fewest_due", std::ranges::min(due)}};
}

Json site_or_null(int site) { return site == kNoSite ? Json() : Json(site); }

}  // namespace

void Breakdown::note_miss(Count violation, const Story& story, const Record& record, Time zero) {
  const Time at = time_of_miss(violation, story);
  const int server_site = story.server == kNoServer ? kNoSite : record.server(story.server).site;
  ++misses[{violation, at < zero ? -1 : (at - zero) / 1s, story.last_site, server_site}];
}

void Breakdown::add_host(int host, std::vector<uint64_t> accepted, const Record& record, Time zero,
                         Time stop) {
  std::vector<const Happening*> own;
  for (const Happening& happening : record.happenings()) {
    if (names(happening.event, record.host(host))) own.push_back(&happening);
  }
  HostSeconds& seconds = hosts.emplace_back(HostSeconds{std::move(accepted), {}});
  for (Time from = zero; from + 1s <= stop; from += 1s) {
    seconds.weight.push_back(weight_of(record.host(host), own, from));
  }
  seconds.accepted.resize(seconds.weight.size());
  if (!record.faults().empty()) last_fault_s = std::max(record.faults().back().at - zero, Duration{}) / 1s;
}

void Breakdown::merge(const Breakdown& other) {
  for (const auto& [miss, count] : other.misses) misses[miss] += count;
  hosts.insert(hosts.end(), other.hosts.begin(), other.hosts.end());
  last_fault_s = std::max(last_fault_s, other.last_fault_s);
  crosslink.lateness.merge(other.crosslink.lateness);
  crosslink.lost += other.crosslink.lost;
}

std::string Breakdown::void_reason() const {
  if (crosslink.lost * kPacketsForEachLoss > crosslink.lateness.count()) {
    return fmt::format("{} of the players' packets were lost between the machines", crosslink.lost);
  }
  if (const Duration late = crosslink.lateness.quantile(0.99); late > kMostCrosslinkLateness) {
    return fmt::format("one in a hundred of the players' packets between the machines was {} ms late",
                       late / 1ms);
  }
  return "";
}

void Breakdown::add_to(Json& report) const {
  const Histogram& lateness = crosslink.lateness;
  report["lab"]["crosslink"] = {{"packets", lateness.count()},
                                {"lost", crosslink.lost},
                                {"late_ms",
                                 {{"p50", to_ms(lateness.quantile(0.5))},
                                  {"p99", to_ms(lateness.quantile(0.99))},
                                  {"p999", to_ms(lateness.quantile(0.999))},
                                  {"max", to_ms(lateness.max())}}}};
  report["host_shares"] = shares_since(0, hosts);
  report["host_shares"]["since_last_fault"] = shares_since(last_fault_s, hosts);
  report["misses"] = Json::array();
  for (const auto& [miss, count] : misses) {
    const auto& [violation, second, ingress, server_site] = miss;
    report["misses"].push_back({{"violation", name_of_violation(violation)},
                                {"second", second},
                                {"ingress", site_or_null(ingress)},
                                {"server_site", site_or_null(server_site)},
                                {"count", count}});
  }
}

}  // namespace ff::lab
