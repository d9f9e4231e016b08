#include "membership/panel_plan.h"

#include <map>
#include <numeric>
#include <ranges>

namespace ff {
namespace {

constexpr int kUnmeasuredMs = 1000;
constexpr int kAsNearWithinMs = 5;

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

// Of one round from each of the `live` sites.
int total_wait_ms(const Membership& membership, Panel panel, SiteSet live) {
  int total = 0;
  for (SiteId from = 0; from < membership.sites.size(); ++from) {
    std::vector<int> trips;
    for (SiteId to = 0; to < membership.sites.size(); ++to) {
      if (panel.voters.has(to)) trips.push_back(round_trip_ms(membership, from, to));
    }
    std::ranges::sort(trips);
    total += live.has(from) ? trips[panel.majority() - 1] : 0;
  }
  return total;
}

// The present panel stays if it is about as good as the best among the `candidates`.
SiteOrder most_central(const Membership& membership, Panel present, SiteSet candidates, SiteSet live) {
  SiteOrder order(membership.sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::pair best{INT32_MAX, present.voters};
  for (uint32_t bits = 0; bits < 1U << order.size(); ++bits) {
    const Panel panel = Panel::of(candidates.where([&](SiteId site) { return (bits >> site & 1) != 0; }));
    if (std::popcount(bits) != present.size || panel.size != present.size) continue;
    const int bonus = panel == present ? kAsNearWithinMs * static_cast<int>(live.size()) : 0;
    const int wait = total_wait_ms(membership, panel, live) - bonus;
    if (wait < best.first) best = {wait, panel.voters};
  }
  std::ranges::stable_partition(order, [&](SiteId site) { return best.second.has(site); });
  return order;
}

// With a home to spare there is no hurry. Without the witnesses a new home would have to rebuild, and could
// not use the ledger of a site that comes back.
void heal(Panel& panel, const SiteOrder& order, const PanelFacts& facts) {
  const size_t live = (panel.voters & facts.live).size();
  const bool is_urgent = live >= panel.witnesses() && live <= panel.majority();
  const SiteSet lost = panel.voters & (is_urgent ? facts.dark : facts.long_dark);
  for (const SiteId site : order) {
    if (!lost.has(site)) continue;
    const auto heir = std::ranges::find_if(
        order, [&](SiteId one) { return facts.live.has(one) && !panel.voters.has(one); });
    if (heir == order.end()) return;
    panel.voters.remove(site);
    panel.voters.add(*heir);
  }
}

void improve(Panel& panel, const SiteOrder& order, const PanelFacts& facts) {
  if ((panel.voters & facts.live) != panel.voters) return;
  const auto votes = [&](SiteId site) { return panel.voters.has(site); };
  const auto best =
      std::ranges::find_if(order, [&](SiteId one) { return facts.steady.has(one) && !votes(one); });
  const auto worst = std::ranges::find_if(order | std::views::reverse, votes).base() - 1;
  if (best > worst) return;
  panel.voters.remove(*worst);
  panel.voters.add(*best);
}

// A drain is left out, since it soon ends. With no weight anywhere, the shares are equal.
std::vector<double> shares_of_weight(const Membership& membership) {
  std::vector<double> shares;
  for (const SiteMembers& site : membership.sites) {
    double& weight = shares.emplace_back();
    for (const HostRecord& host : *site.hosts) {
      for (const BackendRecord& backend : host.backends) weight += backend.weight;
    }
  }
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share = total > 0 ? share / total : 1.0 / static_cast<double>(shares.size());
  return shares;
}

// Each holder's shards are dealt by themselves, and keep their anchors as far as the shares allow.
void deal_anchors(PanelTable& table, std::span<const double> shares, std::span<const Seat> holders) {
  std::map<NodeId, std::vector<ShardPanel*>> hands;
  for (size_t shard = 0; shard < table.size(); ++shard) hands[holders[shard].holder].push_back(&table[shard]);
  std::vector<double> owed(shares.size());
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

// Calls `step(panel, order, facts)` for every shard. Central panels are chosen among their voters and
// `takers`.
void step_each(PanelTable& table, const Membership& membership, const PanelFacts& facts, SiteSet takers,
               void (*step)(Panel&, const SiteOrder&, const PanelFacts&)) {
  std::map<std::optional<SiteId>, SiteOrder> orders;
  for (auto& [panel, anchor] : table) {
    if (panel.voters.empty()) continue;
    SiteOrder& order = orders[anchor];
    if (order.empty()) {
      order = anchor ? nearest_to(membership, *anchor)
                     : most_central(membership, panel, takers | (panel.voters & facts.live), facts.live);
    }
    step(panel, order, facts);
  }
}

}  // namespace

PanelTable first_panels(size_t sites, PanelTerms terms, std::span<const Seat> holders) {
  PanelTable table(holders.size());
  if (!terms.central) deal_anchors(table, std::vector(sites, 1.0 / static_cast<double>(sites)), holders);
  for (ShardPanel& entry : table) {
    const auto is_near = [&](SiteId site) {
      return (site + sites - entry.anchor.value_or(0)) % sites < terms.copies;
    };
    entry.panel = Panel::of(SiteSet::first(sites).where(is_near));
  }
  return table;
}

bool anchors_are_off(const Membership& membership) {
  const PanelTable& table = membership.panels->table;
  if (!membership.panels->anchor(0)) return false;
  const std::vector<double> shares = shares_of_weight(membership);
  return SiteSet::first(shares.size()).count([&](SiteId site) {
    const double wanted = shares[site] * static_cast<double>(table.size());
    const auto dealt =
        static_cast<double>(std::ranges::count(table, std::optional(site), &ShardPanel::anchor));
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

PanelTable next_panels(const Membership& membership, const PanelFacts& facts) {
  PanelTable table = membership.panels->table;
  step_each(table, membership, facts, facts.live, heal);
  if (table != membership.panels->table || !facts.settled || !are_measured(membership, facts.live))
    return table;
  if (facts.deals_again) deal_anchors(table, shares_of_weight(membership), seats_of_largest_site(membership));
  step_each(table, membership, facts, facts.steady, improve);
  return table;
}

}  // namespace ff
