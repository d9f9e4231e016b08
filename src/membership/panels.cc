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

// A move or an emptying, a growth, or a strike.
bool is_one_write(Panel before, Panel after) {
  if (after.voters.empty() || after.voters.size() > after.size) return false;
  if (after.size == before.size) return true;
  if (after.has_empty_seats()) return false;
  if (after.size < before.size) return after.voters == before.voters;
  return after.size == before.size + 1 && !before.has_empty_seats() && after.voters.includes(before.voters);
}

// The empty seats are in the sites that were last in the panel.
SeatKind kind_in(const Membership& before, size_t shard, Panel panel, SiteId site) {
  if (panel.voters.has(site)) return SeatKind::kVoter;
  if (!panel.has_empty_seats()) return SeatKind::kOutside;
  const SiteSet leavers = (SiteSet::first(site + 1U) & ~panel.voters).where([&](SiteId other) {
    const std::vector<Seat>& seats = before.sites[other].seating->seats;
    return seats.empty() || seats[shard].kind != SeatKind::kOutside;
  });
  return leavers.has(site) && leavers.size() + panel.voters.size() <= panel.size ? SeatKind::kEmpty
                                                                                 : SeatKind::kOutside;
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

Panels panels_of(std::span<const SiteMembers> sites, SiteSet roll) {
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
    panels.are_partial |= entry.panel != Panel::of(roll);
    panels.in_all = panels.in_all & entry.panel.voters;
    if (std::ranges::count(panels.distinct, entry.panel) == 0) panels.distinct.push_back(entry.panel);
  }
  return panels;
}

std::optional<Seating> deal_panels(const Membership& before, SiteId site, const PanelTable& table,
                                   Revision revision) {
  const PanelTable& former = before.panels->table;
  bool strikes = false;
  for (size_t shard = 0; shard < former.size(); ++shard) {
    if (!is_one_write(former[shard].panel, table.at(shard).panel))
      throw std::logic_error("a panel moves or empties votes, grows by one, or strikes its empty seats");
    strikes |= table[shard].panel.size < former[shard].panel.size;
  }

  const Seating& seating = *before.sites[site].seating;
  Seating next = seating;
  next.revision = revision;
  next.follows = seating.revision;
  next.seats.resize(table.size(), {.since = revision});
  next.lines.resize(table.size());
  next.earlier_lines.resize(table.size());
  next.anchored.resize(table.size());
  if (strikes) next.struck_at = revision;
  bool changes = seating.seats.empty() || strikes;
  for (size_t shard = 0; shard < table.size(); ++shard) {
    const SeatKind kind = kind_in(before, shard, table[shard].panel, site);
    next.anchored[shard] = table[shard].anchor == site;
    changes |= kind != next.seats[shard].kind || next.anchors(shard) != seating.anchors(shard);
    if (kind != next.seats[shard].kind) change_kind(next, shard, kind, before.sites[site]);
  }
  return changes ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace ff
