#include "lab/traffic/routes.h"

#include <algorithm>
#include <numeric>

namespace ff::lab {
namespace {

constexpr int kPrefixShift = 8;
constexpr size_t kResilientBuckets = 4096;

bool has(uint32_t sites, int site) { return (sites >> site & 1) != 0; }

bool concerns(const Event& event, const Routes::Forwarder& forwarder) {
  return forwarder.site == event.site && (event.forwarder < 0 || forwarder.number == event.forwarder);
}

bool pauses(const Event& event) {
  return event.action == Action::kSitePause || event.action == Action::kForwarderPause;
}

// Highest random weight: a bucket moves only if its forwarder leaves, or to one that joins.
std::vector<uint32_t> resilient_buckets(const std::vector<uint32_t>& members) {
  std::vector<uint32_t> buckets(members.empty() ? 0 : kResilientBuckets);
  for (size_t i = 0; i < buckets.size(); ++i) {
    buckets[i] = std::ranges::max(members, {}, [i](uint32_t member) { return hash_of(scramble(i), member); });
  }
  return buckets;
}

}  // namespace

Routes::Routes(const Topology& topology, uint64_t seed, Bands bands)
    : topology_(std::make_shared<Topology>(topology)),
      convergence_(std::make_shared<Quantiles<Duration>>(topology.convergence_ms, from_ms)),
      shares_before_(topology.site_share.size()),
      seed_(scramble(seed)),
      bands_(bands) {
  std::exclusive_scan(topology.site_share.begin(), topology.site_share.end(), shares_before_.begin(), 0.0);
}

void Routes::add_forwarder(int site, int number, const Endpoint& players) {
  forwarders_.push_back({.site = site, .number = number, .players = players});
}

bool Routes::is_news(int site, int number, Announcement announced) const {
  return std::ranges::any_of(forwarders_, [&](const Forwarder& one) {
    return one.site == site && one.number == number && (!one.is_heard || one.announced != announced);
  });
}

void Routes::announce(int site, int number, Announcement announced, Time now) {
  for (Forwarder& forwarder : forwarders_) {
    if (forwarder.site != site || forwarder.number != number || forwarder.is_dead) continue;
    forwarder.is_heard = true;
    forwarder.announced = announced;
  }
  publish(now);
}

void Routes::begin(const Happening& happening) {
  const Event& event = happening.event;
  if (event.action == Action::kRouteShift)
    shifts_.push_back({happening.at, event.site, event.peer, event.share});
  for (Forwarder& forwarder : forwarders_) {
    if (!concerns(event, forwarder)) continue;
    if (event.action == Action::kSiteUp) forwarder.is_dead = false;
    if (!happening.silences()) continue;
    forwarder.holds_until = happening.holds_until();
    if (pauses(event)) {
      ++forwarder.pauses;
    } else {
      forwarder.is_dead = true;
      forwarder.is_heard = false;
    }
  }
  publish(happening.at);
}

void Routes::end(const Happening& happening) {
  const Event& event = happening.event;
  if (event.action == Action::kRouteShift) {
    std::erase_if(shifts_, [&](const Shift& shift) {
      return shift.at == happening.at && shift.site == event.site && shift.to == event.peer;
    });
  }
  for (Forwarder& forwarder : forwarders_) {
    if (!happening.silences() || !concerns(event, forwarder)) continue;
    if (pauses(event)) {
      --forwarder.pauses;
    } else {
      forwarder.is_dead = false;
    }
    forwarder.holds_until = kNever;
  }
  publish(happening.end);
}

void Routes::settle() {
  tables_ = {nullptr};
  publish(Time::min());
  tables_.erase(tables_.begin());
}

std::shared_ptr<const Routes::SiteRoutes> Routes::gather(int site, const Table* previous) const {
  SiteRoutes routes;
  for (uint32_t i = 0; i < forwarders_.size(); ++i) {
    const Forwarder& forwarder = forwarders_[i];
    if (forwarder.site != site || forwarder.is_silent() || forwarder.announced < routes.best) continue;
    if (forwarder.announced > routes.best) routes = {.best = forwarder.announced};
    if (routes.best != Announcement::kWithdrawn) routes.members.push_back(i);
  }
  if (previous != nullptr) {
    const auto& old = previous->sites[site];
    if (old->best == routes.best && old->members == routes.members) return old;
    routes.has_first_members = routes.members == tables_.front()->sites[site]->members;
  }
  if (topology_->ecmp == Topology::Ecmp::kResilient) {
    routes.buckets = resilient_buckets(routes.members);
  } else {
    routes.buckets = routes.members;
    for (const uint32_t member : routes.members) routes.salt = hash_of(routes.salt, member);
  }
  return std::make_shared<SiteRoutes>(std::move(routes));
}

void Routes::publish(Time now) {
  if (tables_.empty()) return;
  const Table* previous = tables_.back().get();
  Table table{.since = now, .all_stopped = std::ranges::all_of(forwarders_, &Forwarder::is_stopped)};
  Announcement best = Announcement::kLastResort;
  for (int site = 0; site < topology_->sites; ++site) {
    best = std::max(best, table.sites.emplace_back(gather(site, previous))->best);
  }
  if (previous != nullptr && previous->sites == table.sites && previous->all_stopped == table.all_stopped)
    return;
  for (int site = 0; site < topology_->sites; ++site) {
    if (table.sites[site]->best == best) table.usable |= 1U << site;
  }
  tables_.push_back(std::make_shared<Table>(std::move(table)));
  converged_at_ = now + convergence_->largest();
}

Duration Routes::convergence(uint32_t address) const {
  return convergence_->at(hash_of(~seed_, address >> kPrefixShift));
}

const Routes::Table* Routes::table_for(uint32_t address, Time now) const {
  if (now >= converged_at_) return tables_.back().get();
  if (tables_.empty()) return nullptr;
  auto table = tables_.rbegin();
  if (tables_.size() > 1) {
    const Time seen = now - convergence(address);
    while ((*table)->since > seen) ++table;
  }
  return table->get();
}

bool Routes::sees_all_stopped(uint32_t address, Time now) const {
  const Table* table = table_for(address, now);
  return table != nullptr && table->all_stopped;
}

// Among all players, from 0 to 1. The sites' shares lie side by side on this line.
double Routes::place_of(uint32_t address) const {
  if (topology_->network_map) return share_of(hash_of(seed_, address >> (32 - kMappedBits)));
  const double drawn = share_of(hash_of(seed_, address >> kPrefixShift));
  if (bands_.count == 1 || bands_.layout == MachineLayout::kColumns) return drawn;
  return (address % bands_.count + drawn) / bands_.count;
}

// Among the site's own players, from 0 to 1. A displaced player has none.
std::optional<double> Routes::place_within(int site, uint32_t address, uint64_t flow_hash) const {
  const double within = (place_of(address) - shares_before_[site]) / topology_->site_share[site];
  const bool is_at_home = within >= 0 && within < 1;
  if (!is_at_home) return std::nullopt;
  if (bands_.layout == MachineLayout::kSites) return within;
  return (address % bands_.count + share_of(scramble(flow_hash))) / bands_.count;
}

uint32_t Routes::pick(const SiteRoutes& routes, int site, uint32_t address, uint64_t flow_hash) const {
  const bool is_resilient = topology_->ecmp == Topology::Ecmp::kResilient;
  if (bands_.count == 1 || (!routes.has_first_members && !is_resilient)) return routes.pick(flow_hash);
  const std::optional<double> within = place_within(site, address, flow_hash);
  const std::vector<uint32_t>& first = tables_.front()->sites[site]->members;
  if (!within || first.empty()) return routes.pick(flow_hash);
  const uint32_t beside = first[static_cast<size_t>(*within * static_cast<double>(first.size()))];
  if (routes.has_first_members) return beside;
  // Only the flows of a forwarder that has left move, and a new forwarder's share.
  const uint32_t hashed = routes.pick(flow_hash);
  const bool stays =
      std::ranges::binary_search(routes.members, beside) && std::ranges::binary_search(first, hashed);
  return stays ? beside : hashed;
}

int Routes::site_by_share(double place) const {
  int site = -1;
  for (const double before : shares_before_) site += place >= before ? 1 : 0;
  return site;
}

// Draws again until the site is usable, so that a prefix stays put when some other site comes or goes.
int Routes::displace(int home, uint64_t prefix_hash, uint32_t usable) const {
  constexpr int kMostDraws = 256;
  for (int draw = 0; draw < kMostDraws && topology_->displaced == Topology::Displaced::kSpread; ++draw) {
    if (const int site = site_by_share(share_of(hash_of(prefix_hash, draw))); has(usable, site)) return site;
  }
  const std::vector<double>& rtt_ms = topology_->site_rtt_ms[home];
  int nearest = std::countr_zero(usable);
  for (int site = nearest; site < topology_->sites; ++site) {
    if (has(usable, site) && rtt_ms[site] < rtt_ms[nearest]) nearest = site;
  }
  return nearest;
}

uint8_t Routes::site_among(uint32_t usable, uint32_t address) const {
  const uint64_t prefix_hash = hash_of(seed_, address >> kPrefixShift);
  int site = site_by_share(place_of(address));
  if (!has(usable, site)) site = displace(site, prefix_hash, usable);
  for (const Shift& shift : shifts_) {
    const bool is_shifted = site == shift.site && share_of(hash_of(~prefix_hash, shift.to)) < shift.share;
    if (is_shifted && has(usable, shift.to)) return static_cast<uint8_t>(shift.to);
  }
  return static_cast<uint8_t>(site);
}

[[gnu::flatten]] std::optional<uint8_t> Routes::site_for(uint32_t address, Time now) const {
  const Table* table = table_for(address, now);
  if (table == nullptr || table->usable == 0) return std::nullopt;
  return site_among(table->usable, address);
}

std::optional<RouteChoice> Routes::choose(uint32_t address, uint64_t flow_hash, Time now) const {
  const Table* table = table_for(address, now);
  if (table == nullptr || table->usable == 0) return std::nullopt;
  const uint8_t site = site_among(table->usable, address);
  return RouteChoice{site, pick(*table->sites[site], site, address, flow_hash)};
}

std::optional<uint32_t> Routes::choose_in(int site, uint32_t address, uint64_t flow_hash, Time now) const {
  const Table* table = table_for(address, now);
  if (table == nullptr || table->sites[site]->members.empty()) return std::nullopt;
  return table->sites[site]->pick(flow_hash);
}

}  // namespace ff::lab
