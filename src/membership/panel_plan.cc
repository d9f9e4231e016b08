#include "membership/panel_plan.h"

#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>

#include "membership/network_map.h"

namespace ff {
namespace {

constexpr int kUnmeasuredMs = 1000;
constexpr int kAsNearWithinMs = 5;
constexpr int kSearchesForCentre = 3;

using SiteOrder = std::vector<SiteId>;  // Every site, the most wanted first.

int round_trip_ms(const Membership& membership, SiteId from, SiteId to) {
  if (from == to) return 0;
  const int there = membership.sites[from].seating->round_trip_ms(to);
  const int back = membership.sites[to].seating->round_trip_ms(from);
  if (there != 0) return there;
  return back != 0 ? back : kUnmeasuredMs;
}

// Of sites that are about as near, the next in the list is taken, so that even links give even loads.
SiteOrder nearest_to(const Membership& membership, SiteId anchor) {
  SiteOrder order(membership.sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::rotate(order, order.begin() + anchor);
  const auto distance = [&](SiteId site) { return round_trip_ms(membership, anchor, site); };
  for (auto place = order.begin(); place != order.end(); ++place) {
    const int limit = distance(*std::ranges::min_element(place, order.end(), {}, distance)) + kAsNearWithinMs;
    const auto next = std::find_if(place, order.end(), [&](SiteId site) { return distance(site) <= limit; });
    std::rotate(place, next, next + 1);
  }
  return order;
}

// Of one round from each of the `live` sites. `nearest` has each one's order of the sites.
int total_wait_ms(const Membership& membership, Panel panel, SiteSet live,
                  std::span<const SiteOrder> nearest) {
  int total = 0;
  for (SiteId from = 0; from < membership.sites.size(); ++from) {
    size_t needed = panel.majority();
    const auto completes = [&](SiteId to) { return panel.voters.has(to) && --needed == 0; };
    if (live.has(from))
      total += round_trip_ms(membership, from, *std::ranges::find_if(nearest[from], completes));
  }
  return total;
}

// Swaps one voter for another of the `candidates` for as long as that shortens the wait.
std::pair<int, SiteSet> best_by_swaps(SiteSet voters, SiteSet candidates, const SiteOrder& sites,
                                      const auto& wait_of) {
  std::pair best{wait_of(voters), voters};
  do {
    voters = best.second;
    for (const SiteId leaver : sites) {
      for (const SiteId heir : sites) {
        if (!voters.has(leaver) || voters.has(heir) || !candidates.has(heir)) continue;
        const SiteSet other = (voters & ~SiteSet::only(leaver)) | SiteSet::only(heir);
        if (const int wait = wait_of(other); wait < best.first) best = {wait, other};
      }
    }
  } while (best.second != voters);
  return best;
}

// The present panel stays if it is about as good as the best of that size among the `candidates`. There are
// too many panels to try all, so the search sets out from the best of the sites' neighbourhoods.
SiteOrder most_central(const Membership& membership, Panel present, size_t size, SiteSet candidates,
                       SiteSet live) {
  SiteOrder order(membership.sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector nearest(order.size(), order);
  for (const SiteId from : order)
    std::ranges::sort(nearest[from], {}, [&](SiteId to) { return round_trip_ms(membership, from, to); });
  const auto wait_of = [&](SiteSet voters) {
    return total_wait_ms(membership, Panel::of(voters), live, nearest);
  };
  std::set<std::pair<int, SiteSet::Bits>> neighbourhoods;
  for (const SiteOrder& neighbours : nearest) {
    SiteSet voters;
    for (const SiteId site : neighbours) voters.set(site, candidates.has(site) && voters.size() < size);
    if (size > 0 && voters.size() == size) neighbourhoods.emplace(wait_of(voters), voters.bits());
  }
  std::pair best{INT32_MAX, present.voters};
  if (present.size == size && !present.has_empty_seats() && candidates.includes(present.voters))
    best.first = wait_of(present.voters) - kAsNearWithinMs * static_cast<int>(live.size());
  for (const auto& [wait, start] : neighbourhoods | std::views::take(kSearchesForCentre)) {
    const auto found = best_by_swaps(SiteSet::of_bits(start), candidates, order, wait_of);
    if (found.first < best.first) best = found;
  }
  std::ranges::stable_partition(order, [&](SiteId site) { return best.second.has(site); });
  return order;
}

// What one panel's next step is chosen by.
struct Aim {
  const PanelFacts& facts;
  SiteSet roll;
  SiteSet electors;
  size_t size;
  const SiteOrder& order;

  // Each gives one site, or none.
  SiteSet best_of(SiteSet sites) const { return first_of(order, sites & electors); }
  SiteSet worst_of(SiteSet sites) const { return first_of(order | std::views::reverse, sites); }
  static SiteSet first_of(const auto& ranking, SiteSet sites) {
    const auto found = std::ranges::find_if(ranking, [&](SiteId site) { return sites.has(site); });
    return found != ranking.end() ? SiteSet::only(*found) : SiteSet();
  }
};

// With a home to spare there is no hurry. Without the witnesses a new home would have to rebuild, and could
// not use the ledger of a site that comes back.
void heal(Panel& panel, const Aim& aim) {
  const PanelFacts& facts = aim.facts;
  if (panel.has_empty_seats() && Panel::of(panel.voters).has_majority_in(facts.whole)) {
    panel = Panel::of(panel.voters);
    return;
  }
  const size_t live = (panel.voters & facts.live).size();
  // A rebuild needs a quorum of the seats, so a site that is leaving takes its vote back until that is done.
  if (panel.voters.size() < panel.majority() && !(panel.voters & facts.behind).empty())
    panel.voters = panel.voters | Aim::first_of(aim.order, facts.live & aim.roll & ~panel.voters);
  const bool is_urgent = live >= panel.witnesses() && live <= panel.majority();
  const SiteSet lost = panel.voters & (is_urgent ? facts.dark : facts.long_dark);
  for (const SiteId site : aim.order) {
    const SiteSet heir = lost.has(site) ? aim.best_of(facts.live & ~panel.voters) : SiteSet();
    if (!heir.empty()) panel.voters = (panel.voters & ~SiteSet::only(site)) | heir;
  }
}

// The voters that stay must be able to grow whole, and to strike the seat.
void shrink(Panel& panel, const Aim& aim) {
  const SiteSet unwanted = panel.voters & ~aim.electors;
  const SiteSet silent = panel.voters & ~aim.facts.live;
  for (const SiteSet leavers : {unwanted & silent, unwanted, silent, panel.voters}) {
    if (leavers.empty()) continue;
    const Panel rest = Panel::of(panel.voters & ~aim.worst_of(leavers));
    const SiteSet live = rest.voters & aim.facts.live;
    if (live.size() >= panel.witnesses() && rest.has_majority_in(live)) panel.voters = rest.voters;
    return;
  }
}

// A new voter must copy the witnesses. If a site's loss would leave too few of those, the old voter stays
// until that is done: the panel grows, and then shrinks again.
void improve(Panel& panel, const Aim& aim) {
  const PanelFacts& facts = aim.facts;
  if (panel.has_empty_seats()) return;
  if (panel.size > aim.size) return shrink(panel, aim);
  const SiteSet unwanted = panel.voters & ~aim.electors;
  const bool is_needed = panel.size < aim.size || !unwanted.empty();
  const SiteSet heir = aim.best_of((is_needed ? facts.live : facts.steady) & ~panel.voters);
  const SiteSet leaver = aim.worst_of(unwanted.empty() ? panel.voters : unwanted);
  if (heir.empty() ||
      (!is_needed && (!facts.live.includes(panel.voters) || aim.best_of(heir | leaver) != heir)))
    return;
  const bool has_spare_witness = (panel.voters & facts.live & ~leaver).size() > panel.witnesses();
  if (panel.size == aim.size && has_spare_witness) {
    panel.voters = (panel.voters & ~leaver) | heir;
  } else if (panel.has_majority_in(facts.whole)) {
    panel = Panel::of(panel.voters | heir);
  }
}

// A drain is left out, since it soon ends. With no weight anywhere, the electors' shares are equal.
std::vector<double> shares_of_weight(const Membership& membership) {
  const SiteSet electors = membership.site_record.electors();
  std::vector<double> shares(membership.sites.size());
  for (SiteId site = 0; site < shares.size(); ++site) {
    for (const HostRecord& host : *membership.sites[site].hosts) {
      for (const BackendRecord& backend : host.backends)
        shares[site] += electors.has(site) ? backend.weight : 0;
    }
  }
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (SiteId site = 0; site < shares.size(); ++site) {
    if (electors.has(site))
      shares[site] = total > 0 ? shares[site] / total : 1.0 / static_cast<double>(electors.size());
  }
  return shares;
}

std::optional<SiteId> mapped_owner(const NetworkMap* networks, size_t shard, size_t sites) {
  const std::optional<SiteId> owner =
      networks != nullptr ? networks->owner_of(static_cast<ShardId>(shard)) : std::nullopt;
  return owner && *owner < sites ? owner : std::nullopt;
}

// The players of a site that has left are likeliest to come in at the nearest one.
void pin_anchors(PanelTable& table, const Membership& membership, const NetworkMap* networks) {
  const SiteSet electors = membership.site_record.electors();
  std::map<SiteId, SiteSet> anchors;
  for (size_t shard = 0; shard < table.size(); ++shard) {
    const std::optional<SiteId> owner = mapped_owner(networks, shard, membership.sites.size());
    if (!owner) continue;
    SiteSet& anchor = anchors[*owner];
    if (anchor.empty()) anchor = Aim::first_of(nearest_to(membership, *owner), electors);
    table[shard].anchor = anchor.lowest();
  }
}

// The shards whose anchors follow the weights.
struct FreeShards {
  // Hashed connections fall into the map's shards too, so the free ones go to the sites that then lack some.
  FreeShards(const PanelTable& table, std::vector<double> of_all, const NetworkMap* networks)
      : shares(std::move(of_all)) {
    for (size_t shard = 0; shard < table.size(); ++shard) {
      if (const std::optional<SiteId> owner = mapped_owner(networks, shard, shares.size())) {
        shares[table[shard].anchor.value_or(*owner)] -= 1.0 / static_cast<double>(table.size());
      } else {
        shards.push_back(shard);
      }
    }
    if (networks == nullptr) return;
    for (double& share : shares) share = std::max(share, 0.0);
    const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
    for (double& share : shares) share = total > 0 ? share / total : 0;
  }

  std::vector<size_t> shards;
  std::vector<double> shares;  // By site.
};

// Each holder's shards are dealt by themselves, and keep their anchors as far as the shares allow.
void deal_anchors(PanelTable& table, const FreeShards& free, std::span<const Seat> holders) {
  const std::vector<double>& shares = free.shares;
  std::map<NodeId, std::vector<ShardPanel*>> hands;
  for (const size_t shard : free.shards) hands[holders[shard].holder].push_back(&table[shard]);
  std::vector<double> owed;
  for (const double share : shares) owed.push_back(share > 0 ? 0 : -HUGE_VAL);
  for (auto& [holder, hand] : hands) {
    for (size_t site = 0; site < owed.size(); ++site)
      owed[site] += shares[site] * static_cast<double>(hand.size());
    std::vector<ShardPanel*> loose;
    for (ShardPanel* entry : hand) {
      if (entry->anchor && owed[*entry->anchor] > 0.5) {
        --owed[*entry->anchor];
      } else {
        loose.push_back(entry);
      }
    }
    for (ShardPanel* entry : loose) {
      const auto neediest = std::ranges::max_element(owed);
      --*neediest;
      entry->anchor = static_cast<SiteId>(neediest - owed.begin());
    }
  }
}

std::span<const Seat> seats_of_largest_site(const Membership& membership) {
  const auto size_of = [](const SiteMembers& site) { return site.seating->forwarders.size(); };
  return std::ranges::max_element(membership.sites, {}, size_of)->seating->seats;
}

// Calls `step` for every shard. Central panels are chosen among their voters and `takers`.
void step_each(PanelTable& table, const Membership& membership, const PanelFacts& facts, SiteSet takers,
               void (*step)(Panel&, const Aim&)) {
  const SiteSet electors = membership.site_record.electors();
  const size_t size = std::min(facts.terms.copies, electors.size());
  std::map<std::optional<SiteId>, SiteOrder> orders;
  for (auto& [panel, anchor] : table) {
    if (panel.voters.empty()) continue;
    SiteOrder& order = orders[anchor];
    if (order.empty()) {
      const SiteSet candidates = (takers | (panel.voters & facts.live)) & electors;
      order = anchor ? nearest_to(membership, *anchor)
                     : most_central(membership, panel, size, candidates, facts.live & electors);
    }
    step(panel, {facts, membership.site_record.roll.sites, electors, size, order});
  }
}

}  // namespace

PanelTable first_panels(size_t sites, PanelTerms terms, std::span<const Seat> holders,
                        const NetworkMap* networks) {
  PanelTable table(holders.size());
  if (!terms.central) {
    for (size_t shard = 0; shard < table.size(); ++shard)
      table[shard].anchor = mapped_owner(networks, shard, sites);
    deal_anchors(table, {table, std::vector(sites, 1.0 / static_cast<double>(sites)), networks}, holders);
  }
  for (ShardPanel& entry : table) {
    const auto is_near = [&](SiteId site) {
      return (site + sites - entry.anchor.value_or(0)) % sites < terms.copies;
    };
    entry.panel = Panel::of(SiteSet::first(sites).where(is_near));
  }
  return table;
}

bool anchors_are_off(const Membership& membership, const NetworkMap* networks) {
  const PanelTable& table = membership.panels->table;
  if (!membership.panels->anchor(0)) return false;
  const FreeShards free(table, shares_of_weight(membership), networks);
  return SiteSet::first(free.shares.size()).count([&](SiteId site) {
    const double wanted = free.shares[site] * static_cast<double>(free.shards.size());
    const auto dealt = static_cast<double>(
        std::ranges::count_if(free.shards, [&](size_t shard) { return table[shard].anchor == site; }));
    return std::abs(dealt - wanted) > std::max(wanted / 10, 1.5);
  }) > 0;
}

bool are_measured(const Membership& membership, SiteSet sites) {
  const auto lacks_one = [&](SiteId from) {
    const Seating& seating = *membership.sites[from].seating;
    return sites.count([&](SiteId to) { return to != from && seating.round_trip_ms(to) == 0; }) > 0;
  };
  return sites.count(lacks_one) == 0;
}

PanelTerms terms_in_force(const Membership& membership, PanelTerms own) {
  own.copies = std::max(own.copies, kFewestCopies);
  for (const Panel panel : membership.panels->distinct) own.copies = std::max<size_t>(own.copies, panel.size);
  return membership.site_record.terms.value_or(own);
}

PanelTable next_panels(const Membership& membership, const PanelFacts& facts) {
  PanelTable table = membership.panels->table;
  const SiteSet electors = membership.site_record.electors();
  if (electors.empty()) return table;
  step_each(table, membership, facts, facts.live, heal);
  const bool must_choose = facts.terms.copies < electors.size();
  if (table != membership.panels->table || !facts.settled ||
      (must_choose && !are_measured(membership, facts.live & electors)))
    return table;
  const auto is_anchored = [&](const ShardPanel& one) { return one.anchor && electors.has(*one.anchor); };
  if (!must_choose || facts.terms.central) {
    for (ShardPanel& one : table) one.anchor.reset();
  } else {
    pin_anchors(table, membership, facts.networks);
    if (facts.deals_again || !std::ranges::all_of(table, is_anchored))
      deal_anchors(table, {table, shares_of_weight(membership), facts.networks},
                   seats_of_largest_site(membership));
  }
  step_each(table, membership, facts, facts.steady, improve);
  return table;
}

}  // namespace ff
