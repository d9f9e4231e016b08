#include "lab/scenario/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "control/config/toml_reader.h"

namespace ff::lab {
namespace {

constexpr size_t kMaxTimelineEvents = 1'000'000;

double end_ms(const Event& event) {
  return event.at_ms + event.for_ms.value_or(std::numeric_limits<double>::infinity());
}

// The numbers below `count` that a target may stand for.
std::vector<int> numbers(int target, size_t count) {
  if (target == kNone) return {kNone};
  if (target >= 0) return std::cmp_less(target, count) ? std::vector{target} : std::vector<int>{};
  std::vector<int> all(count);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

bool draws_within_site(const Event& event) {
  return event.forwarder == kRandom || event.backend == kRandom || event.peer == kRandom ||
         event.member == kRandom;
}

// Five where the sites allow, so that etcd outlives two of them.
int etcd_members(const Topology& topology) { return topology.sites >= 5 ? 5 : std::min(topology.sites, 3); }

}  // namespace

std::vector<int> etcd_sites(const Scenario& scenario) {
  std::vector<int> sites = numbers(kAll, etcd_members(scenario.topology));
  const Event* first = nullptr;
  for (const Event& event : scenario.events) {
    if (event.action == Action::kSiteDown && (first == nullptr || event.at_ms < first->at_ms)) first = &event;
  }
  if (first != nullptr) sites.back() = std::max(sites.back(), first->site);
  return sites;
}

Roster::Roster(const Scenario& scenario)
    : file_(scenario.file),
      backends_per_host_(scenario.topology.backends_per_host),
      etcd_sites_(etcd_sites(scenario)),
      sites_(scenario.topology.sites),
      members_(etcd_sites_.size()),
      random_(scenario.seed) {
  for (size_t i = 0; i < sites_.size(); ++i) {
    sites_[i].down = sites_[i].spare = std::cmp_greater_equal(i, scenario.topology.founders());
    sites_[i].forwarders.resize(scenario.topology.forwarders_per_site[i]);
    add_backends(sites_[i], scenario.topology.backends_per_site[i]);
  }
}

void Roster::add_backends(Site& site, int count) const {
  for (int i = 0; i < count; ++i) {
    if (i % backends_per_host_ == 0) site.hosts.emplace_back();
    site.backends.push_back({.host = site.hosts.size() - 1});
  }
}

template <typename T>
T Roster::draw(const std::vector<T>& candidates) {
  return candidates[random_() % candidates.size()];
}

std::vector<Event> Roster::resolve(const Event& event) {
  check_exists(event);
  std::erase_if(in_force_, [&](const Event& earlier) { return end_ms(earlier) <= event.at_ms; });
  const bool drawn = event.site == kRandom || draws_within_site(event);

  std::vector<std::vector<Event>> by_site;
  for (const int site : numbers(event.site, sites_.size())) {
    std::vector<Event> candidates = event.member == kNone ? in_site(event, site) : among_members(event);
    std::erase_if(candidates, [&](const Event& candidate) { return !applies(candidate, drawn); });
    if (!candidates.empty()) by_site.push_back(std::move(candidates));
  }
  if (event.site == kRandom && !by_site.empty()) by_site = {draw(by_site)};

  std::vector<Event> resolved;
  for (std::vector<Event>& candidates : by_site) {
    if (draws_within_site(event)) candidates = {draw(candidates)};
    for (Event& candidate : candidates) {
      if (!applies(candidate, drawn)) continue;  // It shares a host with one before it.
      record(candidate);
      resolved.push_back(candidate);
    }
  }
  return resolved;
}

void Roster::check_exists(const Event& event) const {
  size_t forwarders = 0;
  size_t backends = 0;
  for (const int site : numbers(event.site, sites_.size())) {
    if (site == kNone) return;
    forwarders = std::max(forwarders, sites_[site].forwarders.size());
    backends = std::max(backends, sites_[site].backends.size());
  }
  const auto check = [&](std::string_view key, int number, size_t count) {
    if (std::cmp_less(number, count)) return;
    throw InputError(fmt::format("{}:{}: {}: there is no {} {} at {} ms; the site has {}, numbered from 0",
                                 file_, event.line, key, key, number, event.at_ms, count));
  };
  check("forwarder", event.forwarder, forwarders);
  check("backend", event.backend, backends);
  for (const int peer : numbers(event.peer, sites_.size())) {
    if (peer != kNone && peer != event.site)
      check("peer_forwarder", event.peer_forwarder, sites_[peer].forwarders.size());
  }
}

std::vector<Event> Roster::in_site(const Event& event, int site) const {
  Event candidate = event;
  candidate.site = site;
  candidate.every_ms = candidate.until_ms = 0;
  if (site == kNone) return {candidate};
  std::vector<Event> candidates;
  for (const int forwarder : numbers(event.forwarder, sites_[site].forwarders.size())) {
    for (const int backend : numbers(event.backend, sites_[site].backends.size())) {
      for (const int peer : numbers(event.peer, sites_.size())) {
        candidate.forwarder = forwarder;
        candidate.backend = backend;
        candidate.peer = peer;
        if (peer != site) candidates.push_back(candidate);
      }
    }
  }
  return candidates;
}

std::vector<Event> Roster::among_members(const Event& event) const {
  Event candidate = in_site(event, kNone).front();
  if (event.member == kLeader) return {candidate};
  const int target = event.member >= 0 ? event.member % static_cast<int>(members_.size()) : event.member;
  std::vector<Event> candidates;
  for (const int member : numbers(target, members_.size())) {
    candidate.member = member;
    candidates.push_back(candidate);
  }
  return candidates;
}

// A target named by number is skipped only if the event would be meaningless. A drawn one must also feel it.
bool Roster::applies(const Event& event, bool drawn) const {
  const auto is_up = [&](const Node& node) { return node.down_until_ms <= event.at_ms; };
  const auto is_running = [&](const Node& node) {
    return is_up(node) && node.halted_until_ms <= event.at_ms;
  };
  if (event.member >= 0)
    return !drawn || (is_up(members_[event.member]) && !sites_[etcd_sites_[event.member]].down);
  if (event.site == kNone) return true;

  const Site& site = sites_[event.site];
  if (const std::optional<bool> known = applies_by_standing(event, drawn)) return *known;
  if (event.action == Action::kSiteUp) return site.down;
  if (event.forwarder >= 0) {
    const Node& forwarder = site.forwarders[event.forwarder];
    return !site.down && (drawn ? is_running(forwarder) : is_up(forwarder));
  }
  if (event.backend >= 0) {
    const Backend& backend = site.backends[event.backend];
    const Node& host = site.hosts[backend.host];
    const bool alive = !site.down && is_up(host);
    if (event.action == Action::kAgentRestart || event.action == Action::kAgentUpgrade)
      return alive && is_running(host);
    if (event.action == Action::kBackendCrash) return alive;
    return !drawn || (alive && !backend.draining);
  }
  if (!drawn) return !site.down || event.action != Action::kSiteDown;
  return !site.down && (event.peer == kNone || !sites_[event.peer].down) && !already_in_force(event);
}

// Nothing, unless it follows from whether the site is one of the fabric's.
std::optional<bool> Roster::applies_by_standing(const Event& event, bool drawn) const {
  const Site& site = sites_[event.site];
  if (event.action == Action::kSiteAdd) return site.spare || (site.removed && !drawn);
  if (site.spare || (site.removed && drawn)) return false;
  if (event.action != Action::kSiteRemove) return std::nullopt;
  return !site.removed &&
         std::ranges::count_if(sites_, [](const Site& one) { return !one.spare && !one.removed; }) > 1;
}

bool Roster::already_in_force(const Event& event) const {
  return std::ranges::any_of(in_force_, [&](const Event& earlier) {
    return earlier.action == event.action && earlier.site == event.site && earlier.peer == event.peer;
  });
}

void Roster::record(Event& event) {
  if (event.member >= 0)
    members_[event.member].down_until_ms = std::max(members_[event.member].down_until_ms, end_ms(event));
  if (event.site == kNone) return;
  Site& site = sites_[event.site];
  switch (event.action) {
    case Action::kSiteDown:
    case Action::kSiteUp:
      site.down = event.action == Action::kSiteDown;
      break;
    case Action::kSiteAdd:
      site.down &= !std::exchange(site.spare, false);
      [[fallthrough]];
    case Action::kSiteRemove:
      site.removed = event.action == Action::kSiteRemove;
      break;
    case Action::kForwarderCrash:
    case Action::kForwarderRestart:
      site.forwarders[event.forwarder].down_until_ms = end_ms(event);
      break;
    case Action::kForwarderPause:
      site.forwarders[event.forwarder].halted_until_ms = end_ms(event);
      break;
    case Action::kForwarderAdd:
      event.forwarder = static_cast<int>(site.forwarders.size());
      site.forwarders.emplace_back();
      break;
    case Action::kAgentRestart:
      site.hosts[site.backends[event.backend].host].halted_until_ms = end_ms(event);
      break;
    case Action::kBackendCrash:
      site.hosts[site.backends[event.backend].host].down_until_ms = end_ms(event);
      break;
    case Action::kBackendAdd:
      event.backend = static_cast<int>(site.backends.size());
      add_backends(site, event.count);
      break;
    case Action::kBackendDrain:
      site.backends[event.backend].draining = true;
      break;
    case Action::kSitePause:
    case Action::kSiteIsolate:
    case Action::kSiteDrain:
    case Action::kLinkCut:
      in_force_.push_back(event);
      break;
    default:
      break;
  }
}

std::vector<Event> make_timeline(const Scenario& scenario) {
  std::vector<Event> repeats;
  for (const Event& event : scenario.events) {
    repeats.push_back(event);
    for (int i = 1; event.every_ms > 0; ++i) {
      const double at_ms = event.at_ms + (i * event.every_ms);
      if (at_ms > event.until_ms || at_ms >= scenario.duration_ms) break;
      if (repeats.size() >= kMaxTimelineEvents) {
        throw InputError(fmt::format("{}:{}: every_ms: more than {} events in all", scenario.file, event.line,
                                     kMaxTimelineEvents));
      }
      repeats.emplace_back(event).at_ms = at_ms;
    }
  }
  std::ranges::stable_sort(repeats, {}, &Event::at_ms);

  Roster roster(scenario);
  std::vector<Event> timeline;
  for (const Event& event : repeats) std::ranges::copy(roster.resolve(event), std::back_inserter(timeline));
  return timeline;
}

std::string describe(const Event& event) {
  std::string text(action_name(event.action));
  for (const auto& [key, number] : {std::pair{"site", event.site},
                                    {event.action == Action::kRouteShift ? "to" : "peer", event.peer},
                                    {"forwarder", event.forwarder},
                                    {"backend", event.backend},
                                    {"peer_forwarder", event.peer_forwarder},
                                    {"member", event.member}}) {
    if (number >= 0) text += fmt::format(" {}={}", key, number);
  }
  if (event.action == Action::kSetCopies) text += fmt::format(" copies={}", event.count);
  if (!event.sites.empty()) text += fmt::format(" sites={}", fmt::join(event.sites, ","));
  if (event.disk != Disk::kKept) text += event.disk == Disk::kOld ? " disk=old" : " disk=empty";
  if (event.for_ms) text += fmt::format(" for {} ms", *event.for_ms);
  return text;
}

std::string list_events(std::span<const Event> events) {
  std::string text;
  for (const Event& event : events)
    text += fmt::format("{:7.2f} s  {}\n", event.at_ms / 1000, describe(event));
  return text;
}

}  // namespace ff::lab
