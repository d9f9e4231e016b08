#include "lab/check/record.h"

#include <algorithm>

#include "fabric/base/settings.h"

namespace ff::lab {
namespace {

// A restarted agent's outage ends when its process runs, not when the drill asks for one.
constexpr Duration kProcessStart = 100ms;

// The lab's sockets outlive a machine, so a reboot lasts until what its last life left in them has been read.
constexpr Duration kBoot = 20ms;
constexpr Duration kSettling = 2s;  // After a fault, for the routes to be back.

bool is_fault(Action action) {
  constexpr std::array kOrderly{Action::kSiteUp,           Action::kSiteDrain,    Action::kForwarderAdd,
                                Action::kForwarderRestart, Action::kBackendAdd,   Action::kBackendDrain,
                                Action::kBackendWeight,    Action::kBackendClaim, Action::kForwarderUpgrade,
                                Action::kAgentUpgrade,     Action::kSiteAdd,      Action::kSiteRemove,
                                Action::kSetCopies};
  return std::ranges::find(kOrderly, action) == kOrderly.end();
}

bool is_obstacle(const Event& event) {
  constexpr std::array kActions{Action::kSitePause, Action::kSiteIsolate, Action::kPartition,
                                Action::kLinkCut, Action::kAgentRestart};
  return std::ranges::find(kActions, event.action) != kActions.end() ||
         (event.action == Action::kLinkDegrade && event.loss >= 1);
}

bool displaces_players(const Happening& happening) {
  const Action action = happening.event.action;
  return happening.silences() || action == Action::kSiteDrain || action == Action::kSiteAdd ||
         action == Action::kSiteRemove || action == Action::kForwarderRestart ||
         (is_obstacle(happening.event) && action != Action::kAgentRestart);
}

Time real_end(const Happening& fault) {
  const bool restarts = fault.event.action == Action::kAgentRestart && fault.end != kNever;
  return restarts ? fault.end + kProcessStart : fault.end;
}

}  // namespace

bool Happening::cuts(int from, int to) const {
  const bool forth = from == event.site && to == event.peer;
  const bool back = to == event.site && from == event.peer;
  switch (event.action) {
    case Action::kSiteIsolate:
      return (from == event.site) != (to == event.site);
    case Action::kPartition:
      return std::ranges::count(event.sites, from) != std::ranges::count(event.sites, to);
    case Action::kLinkCut:
      return forth || (back && !event.one_way);
    case Action::kLinkDegrade:
      return event.loss >= 1 && (forth || (back && !event.one_way));
    default:
      return false;
  }
}

bool Happening::stalls(const Server& server) const {
  return (event.action == Action::kSitePause && event.site == server.site) ||
         (event.action == Action::kAgentRestart && host == server.host);
}

bool Happening::silences() const {
  return event.action == Action::kSiteDown || event.action == Action::kSitePause ||
         event.action == Action::kForwarderCrash || event.action == Action::kForwarderPause;
}

Time Happening::holds_until() const {
  const bool freezes = event.action == Action::kSitePause || event.action == Action::kForwarderPause;
  return freezes && !is_long() ? at + from_ms(event.for_ms.value_or(0)) : kNever;
}

Record::Record(const Topology& topology)
    : sites_(topology.sites),
      founders_(topology.founders()),
      forwarders_(topology.forwarders_per_site),
      max_flows_(topology.max_flows_per_forwarder > 0 ? topology.max_flows_per_forwarder
                                                      : Settings{}.max_flows),
      grace_(from_ms(topology.reset_after_ms - Topology{}.reset_after_ms)),
      jitter_(from_ms(topology.jitter_ms)),
      loss_(topology.loss) {
  for (const std::vector<double>& row : topology.site_rtt_ms) {
    for (const double rtt_ms : row) one_way_.push_back(from_ms(rtt_ms / 2));
  }
  longest_one_way_ = std::ranges::max(one_way_);
}

int Record::add_host(int site, int first_backend, int backends) {
  const int id = static_cast<int>(hosts_.size());
  Host& host = hosts_.emplace_back(Host{.site = site, .first_backend = first_backend});
  for (int i = 0; i < backends; ++i) {
    host.servers.push_back(static_cast<ServerId>(servers_.size()));
    servers_.push_back({.site = site, .backend = first_backend + i, .host = id});
  }
  return id;
}

size_t Record::begin(const Event& event, Time now) {
  Happening& happening = happenings_.emplace_back(Happening{.event = event, .at = now});
  for (int id = 0; id < std::ssize(hosts_); ++id) {
    Host& host = hosts_[id];
    if (host.site != event.site) continue;
    const int position = event.backend - host.first_backend;
    if (position >= 0 && position < std::ssize(host.servers)) happening.host = id;
    if (event.action == Action::kSiteDown) kill(host, now);
    if (event.action == Action::kSiteUp) restart(host, now);
  }
  if (event.action == Action::kBackendCrash) kill(hosts_.at(happening.host), now);
  index_faults();
  return happenings_.size() - 1;
}

void Record::end(size_t id, Time now) {
  Happening& happening = happenings_.at(id);
  happening.end = now;
  if (happening.event.action == Action::kBackendCrash) restart(hosts_.at(happening.host), now);
  index_faults();
}

void Record::kill(Host& host, Time now) {
  for (const ServerId id : host.servers) servers_[id].died = std::min(servers_[id].died, now);
}

void Record::restart(Host& host, Time now) {
  kill(host, now);
  for (ServerId& id : host.servers) {
    Server next = servers_[id];
    servers_[id].replaced = now;
    ++next.incarnation;
    next.takes_packets_from = next.died + kBoot;
    next.died = kNever;
    id = static_cast<ServerId>(servers_.size());
    servers_.push_back(next);
  }
}

void Record::index_faults() {
  faults_.clear();
  obstacles_end_ = {};
  for (const Happening& happening : happenings_) {
    if (is_fault(happening.event.action)) faults_.push_back(happening);
    if (is_obstacle(happening.event)) obstacles_end_ = std::max(obstacles_end_, real_end(happening));
  }
}

bool Record::is_even_split(const Happening& fault) const {
  if (!fault.halves(rolls(fault.at).back()) || !fault.is_long()) return false;
  return std::ranges::none_of(happenings_, [&](const Happening& other) {
    const bool is_itself = other.at == fault.at && other.event == fault.event;
    return !is_itself && other.at < fault.end && other.end > fault.at - kSettling && displaces_players(other);
  });
}

bool Record::is_cut(int from, int to, Time now) const {
  return std::ranges::any_of(
      faults_, [&](const Happening& fault) { return fault.in_force(now) && fault.cuts(from, to); });
}

bool Record::is_dark(int site, Time now) const {
  bool dark = false;
  bool is_spare = site >= founders_;
  for (const Happening& happening : happenings_) {
    const Action action = happening.event.action;
    is_spare &= action != Action::kSiteAdd || happening.event.site != site || happening.at > now;
    const bool switches_power = action == Action::kSiteDown || action == Action::kSiteUp;
    if (switches_power && happening.event.site == site && happening.at <= now)
      dark = action == Action::kSiteDown;
  }
  return dark || is_spare;
}

std::vector<SiteSet> Record::rolls(Time now) const {
  constexpr Duration kRollFollowsWithin = 10s;
  std::vector rolls{SiteSet::first(founders_)};
  for (const Happening& happening : happenings_) {
    const Action action = happening.event.action;
    if ((action != Action::kSiteAdd && action != Action::kSiteRemove) || happening.at > now) continue;
    SiteSet next = rolls.back();
    next.set(static_cast<SiteId>(happening.event.site), action == Action::kSiteAdd);
    if (happening.at + kRollFollowsWithin < now) rolls.clear();
    rolls.push_back(next);
  }
  return rolls;
}

Record::Detour Record::detour(int from, int to, Time now) const {
  Detour best = Detour::kCut;
  for (int via = 0; via < sites_; ++via) {
    if (via == from || via == to || is_cut(from, via, now) || is_cut(via, to, now)) continue;
    if (!is_dark(via, now)) return Detour::kOpen;
    best = Detour::kDark;
  }
  return best;
}

double Record::loss(int from, int to, Time now) const {
  double passes = is_cut(from, to, now) ? 0 : 1 - loss_;
  for (const Happening& fault : faults_) {
    const Event& event = fault.event;
    const bool joins = (from == event.site && to == event.peer) ||
                       (!event.one_way && to == event.site && from == event.peer);
    if (event.action == Action::kLinkDegrade && joins && fault.in_force(now)) passes *= 1 - event.loss;
  }
  return 1 - passes;
}

bool Record::had_way_round_loss(int from, int to, Time now) const {
  constexpr double kLossy = 0.0501;
  constexpr double kSound = 0.0101;
  constexpr Duration kGoesRoundWithin = 1s;
  if (loss(from, to, now) < kLossy) return false;
  std::vector<Time> moments{now - kGoesRoundWithin};
  for (const Happening& happening : happenings_) {
    for (const Time edge : {happening.at, happening.end}) {
      if (edge > moments.front() && edge <= now) moments.push_back(edge);
    }
  }
  for (int via = 0; via < sites_; ++via) {
    const auto is_better = [&](Time at) {
      const double direct = loss(from, to, at);
      const double worse_hop = std::max(loss(from, via, at), loss(via, to, at));
      return direct >= kLossy && !is_silent(via, at) && worse_hop <= std::max(kSound, direct / 10);
    };
    if (via != from && via != to && std::ranges::all_of(moments, is_better)) return true;
  }
  return false;
}

bool Record::has_dead_claim(int port, Time now) const {
  const Happening* claim = nullptr;
  for (const Happening& one : happenings_) {
    if (one.event.action == Action::kBackendClaim && one.event.port == port && one.at <= now) claim = &one;
  }
  return claim != nullptr && std::ranges::any_of(servers_, [&](const Server& server) {
           return server.site == claim->event.site && server.backend == claim->event.backend &&
                  claim->at < server.died && server.died <= now;
         });
}

bool Record::is_silent(int site, Time now) const {
  return is_dark(site, now) || std::ranges::any_of(faults_, [&](const Happening& fault) {
           return fault.event.action == Action::kSitePause && fault.event.site == site && fault.at <= now &&
                  now < fault.planned_end();
         });
}

bool Record::has_planned_path(int from, const Server& server, Time now) const {
  const auto any_fault = [&](const auto& does) {
    return std::ranges::any_of(faults_, [&](const Happening& fault) {
      return fault.at <= now && now < fault.planned_end() && does(fault);
    });
  };
  const auto joined = [&](int a, int b) {
    return !any_fault([&](const Happening& fault) { return fault.cuts(a, b) || fault.cuts(b, a); });
  };
  if (any_fault([&](const Happening& fault) { return fault.stalls(server); })) return false;
  if (joined(from, server.site)) return true;
  for (int via = 0; via < sites_; ++via) {
    if (joined(from, via) && joined(via, server.site) && !is_silent(via, now)) return true;
  }
  return false;
}

std::vector<Spans> Record::without_path(ServerId server, Time since) const {
  constexpr Duration kForEver = 1000h;
  std::vector<Time> edges{since, since + kForEver};
  for (const Happening& happening : happenings_) {
    for (const Time edge : {happening.at, happening.planned_end()}) {
      if (edge > since && edge != kNever) edges.push_back(edge);
    }
  }
  std::ranges::sort(edges);
  std::vector<Spans> outages(sites_);
  for (size_t i = 0; i + 1 < edges.size(); ++i) {
    for (int site = 0; site < sites_; ++site) {
      if (has_planned_path(site, servers_[server], edges[i])) continue;
      Spans& spans = outages[site];
      if (spans.empty() || spans.back().to < edges[i]) spans.push_back({edges[i], edges[i]});
      spans.back().to = edges[i + 1];
    }
  }
  return outages;
}

bool Record::has_way(int from, ServerId server, Time now) const {
  const auto stalls = [&](const Happening& fault) {
    return fault.in_force(now) && fault.stalls(servers_[server]);
  };
  const int to = servers_[server].site;
  return std::ranges::none_of(faults_, stalls) &&
         (!is_cut(from, to, now) || detour(from, to, now) == Detour::kOpen);
}

bool Record::is_lost_to_most(ServerId server, int site, Time now) const {
  const SiteSet agreeing = SiteSet::first(sites_).where([&](SiteId other) {
    return !is_dark(other, now) && !is_cut(other, site, now) && !has_way(other, server, now);
  });
  return std::ranges::all_of(rolls(now),
                             [&](SiteSet roll) { return 2 * (roll & agreeing).size() > roll.size(); });
}

std::optional<Time> Record::no_way_since(int site, ServerId server, Time now) const {
  std::optional<Time> since;
  for (Time at = now; !has_way(site, server, at); at = *since - 1us) {
    since = Time::min();
    for (const Happening& happening : happenings_) {
      for (const Time edge : {happening.at, happening.end}) {
        if (edge <= at) since = std::max(*since, edge);
      }
    }
  }
  return since;
}

// Every site has an entry for each connection. Its forwarders' shares are not quite equal.
bool Record::fills_a_table(uint64_t connections, Time now) const {
  constexpr double kFull = 0.7;
  std::vector<int> left = forwarders_;
  for (const Happening& happening : happenings_) {
    const Event& event = happening.event;
    if (event.action == Action::kForwarderCrash && happening.in_force(now)) --left[event.site];
    if (event.action == Action::kForwarderAdd) ++left[event.site];
  }
  const auto room = static_cast<double>(max_flows_ * std::max(std::ranges::min(left), 1));
  return static_cast<double>(connections) >= kFull * room;
}

const Happening* Record::outage(ServerId server, Time now) const {
  for (const Happening& fault : faults_) {
    if (fault.at <= now && now < real_end(fault) && fault.stalls(servers_[server])) return &fault;
  }
  return nullptr;
}

std::optional<Obstacle> Record::obstacle(Path path, ServerId server, Duration convergence, Time now) const {
  const int ingress = path.ingress;
  const int site = servers_[server].site;
  const Duration way = one_way(ingress, site);
  std::optional<Obstacle> held;
  if (const Happening* fault = outage(server, now + way)) {
    // A frozen server gets the packet when it wakes, unless a cut has taken it first.
    held = Obstacle{Reason::kServerOutage, fault->holds_until()};
    if (held->until == kNever) return held;
  }
  for (const Happening& fault : faults_) {
    if (!fault.in_force(now) || !fault.cuts(ingress, site)) continue;
    // Once it suspects the cut, a perfect fabric goes round it, or leaves an isolated site to the router.
    const Time suspected = fault.at + way + kPerfectSuspicion;
    const bool can_withdraw = fault.event.action == Action::kSiteIsolate && fault.event.site == ingress;
    // And it calls back the players that its own announcements had sent across a split.
    const bool can_call_back = !fault.cuts(path.meant_for, site) && is_even_split(fault);
    const bool can_move_player = can_withdraw || can_call_back;
    if (now < suspected + (can_move_player ? convergence : Duration{})) return Obstacle{Reason::kLinkCut};
    const Detour way_round = can_move_player ? Detour::kOpen : detour(ingress, site, now);
    if (way_round == Detour::kOpen) continue;
    if (way_round == Detour::kCut || fault.is_long()) return Obstacle{Reason::kLinkCut};
    // A dark site relays nothing, but a perfect fabric keeps the packet until a short cut ends.
    const Time ends = fault.at + from_ms(fault.event.for_ms.value_or(0));
    held = Obstacle{Reason::kLinkCut, held ? std::max(held->until, ends) : ends};
  }
  return held;
}

}  // namespace ff::lab
