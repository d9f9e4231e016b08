// Reads the panels out of the sites' seatings, and writes new ones into them.
#include "membership/panels.h"

#include <stdexcept>

#include "membership/membership.h"

namespace ff {
namespace {

// Rule 8. A seat of another kind begins a new tenure and a new line, so that no table, deposit or ledger of
// the site's earlier vote can count for this one.
void change_kind(Seating& seating, size_t shard, SeatKind kind, const SiteMembers& site) {
  Seat& seat = seating.seats[shard];
  seat.kind = kind;
  seat.since = seating.revision;
  const auto holder = std::ranges::find(*site.forwarders, seat.holder,
                                        [](const ForwarderRecord& one) { return one.node.id; });
  const bool has_line = seat.votes() && holder != site.forwarders->end() && holder->ledger != 0;
  seating.lines[shard] = has_line ? Line{holder->ledger, seating.revision} : Line{};
  seating.earlier_lines[shard].clear();
}

}  // namespace

Panel panel_of(std::span<const Seat> seats) {
  Panel panel;
  for (SiteId site = 0; const Seat& seat : seats) {
    if (seat.kind != SeatKind::kOutside) ++panel.size;
    panel.voters.set(site++, seat.votes());
  }
  return panel;
}

Panels panels_of(std::span<const SiteMembers> sites) {
  Panels panels;
  for (const SiteMembers& site : sites)
    panels.table.resize(std::max(panels.table.size(), site.seating->seats.size()));
  std::vector<Seat> seats(sites.size());
  for (size_t shard = 0; shard < panels.table.size(); ++shard) {
    ShardPanel& entry = panels.table[shard];
    for (size_t site = 0; site < sites.size(); ++site) {
      const Seating& seating = *sites[site].seating;
      if (shard < seating.seats.size()) seats[site] = seating.seats[shard];
      if (seating.anchors(shard)) entry.anchor = static_cast<SiteId>(site);
    }
    entry.panel = panel_of(seats);
    panels.are_partial |= entry.panel.voters.size() < sites.size();
    if (std::ranges::count(panels.distinct, entry.panel) == 0) panels.distinct.push_back(entry.panel);
  }
  return panels;
}

std::optional<Seating> deal_panels(const Membership& before, SiteId site, const PanelTable& table,
                                   Revision revision) {
  const PanelTable& former = before.panels->table;
  const auto size_of = [](const ShardPanel& one) {
    return std::pair(one.panel.size, one.panel.voters.size());
  };
  if (!former.empty() && !std::ranges::equal(former, table, {}, size_of, size_of))
    throw std::logic_error("a vote may move, but no panel changes its size");

  const Seating& seating = *before.sites[site].seating;
  Seating next = seating;
  next.revision = revision;
  next.follows = seating.revision;
  next.seats.resize(table.size(), {.since = revision});
  next.lines.resize(table.size());
  next.earlier_lines.resize(table.size());
  next.anchored.resize(table.size());
  bool changes = seating.seats.empty();
  for (size_t shard = 0; shard < table.size(); ++shard) {
    const bool votes = table[shard].panel.voters.has(site);
    next.anchored[shard] = table[shard].anchor == site;
    changes |= votes != next.seats[shard].votes() || next.anchors(shard) != seating.anchors(shard);
    if (votes != next.seats[shard].votes())
      change_kind(next, shard, votes ? SeatKind::kVoter : SeatKind::kOutside, before.sites[site]);
  }
  return changes ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace ff
