#include "fabric/cluster/verdicts.h"

#include <algorithm>

#include "fabric/transport/paths.h"

namespace ff {
namespace {

bool reaches(const ReportsBySite& reports, SiteId from, SiteId to) {
  return std::ranges::any_of(reports[from],
                             [&](const msg::Report* report) { return report->reaches.has(to); });
}

// The middle one of what the sender's monitors have found, once most of them know.
uint8_t loss_between(const ReportsBySite& reports, SiteId from, SiteId to) {
  absl::InlinedVector<uint8_t, 4> known;
  for (const msg::Report* report : reports[from]) {
    const auto& losses = report->links.to_sites;
    if (to < losses.size() && losses[to] <= msg::kUseless) known.push_back(losses[to]);
  }
  if (2 * known.size() <= reports[from].size()) return msg::kLossUnknown;
  std::ranges::sort(known);
  return known[(known.size() - 1) / 2];
}

bool is_poor(uint8_t loss) { return loss > 0 && loss != msg::kLossUnknown; }

using LinkTest = absl::FunctionRef<bool(const ReportsBySite&, SiteId from, SiteId to)>;

// The nearest site on a way with the fewest relays. `near` grows outward from `to`.
std::optional<SiteId> first_hop(const Settings& settings, SiteId self, SiteId to,
                                const ReportsBySite& reports, const Links& links, LinkTest works) {
  if (to == self || works(reports, self, to)) return to;
  std::optional<SiteId> best;
  SiteSet near;
  near.add(to);
  for (size_t relays = 1; relays <= kMostRelays && !best; ++relays) {
    const SiteSet nearer = near;
    for (SiteId third = 0; third < settings.sites; ++third) {
      const auto leads_on = [&](SiteId next) { return nearer.has(next) && works(reports, third, next); };
      if (third == self || nearer.has(third) || !settings.any_site(leads_on)) continue;
      near.add(third);
      if (works(reports, self, third) && (!best || links.round_trips_us[third] < links.round_trips_us[*best]))
        best = third;
    }
  }
  return best;
}

// A poor link is left only for links that are known to be much better. For a cut one, any way will do.
SiteId next_hop(const Settings& settings, SiteId self, SiteId to, const ReportsBySite& reports,
                const Links& links) {
  const uint8_t direct = loss_between(reports, self, to);
  const auto is_better = [&](const ReportsBySite& all, SiteId from, SiteId next) {
    return reaches(all, from, next) && is_much_less(2 * loss_between(all, from, next), direct);
  };
  const auto is_not_poor = [](const ReportsBySite& all, SiteId from, SiteId next) {
    return reaches(all, from, next) && !is_poor(loss_between(all, from, next));
  };
  const auto by = [&](LinkTest works) { return first_hop(settings, self, to, reports, links, works); };
  if (reaches(reports, self, to)) return is_poor(direct) ? by(is_better).value_or(to) : to;
  const std::optional<SiteId> hop = by(is_not_poor);
  return hop ? *hop : by(reaches).value_or(to);
}

enum class Side : uint8_t { kOutward, kInward };

// If most other sites are no better off, its players would gain nothing there.
bool has_only_lossy_links(const Settings& settings, SiteId self, Side side, const ReportsBySite& reports) {
  uint8_t least = msg::kUseless;
  for (SiteId other = 0; other < settings.sites; ++other) {
    const auto [from, to] = side == Side::kOutward ? std::pair(self, other) : std::pair(other, self);
    const uint8_t loss = loss_between(reports, from, to);
    if (other != self && !is_poor(loss) && reaches(reports, from, to)) return false;
    least = std::min(least, loss);
  }
  const auto is_better_off = [&](SiteId from) {
    return settings.count_sites([&](SiteId to) {
      return to != self && is_much_less(loss_between(reports, from, to), least);
    }) > 0;
  };
  return least < msg::kUseless && settings.count_sites(is_better_off) >= settings.roll().majority();
}

// The sender knows of a whole link only once its receiver has a way back.
bool arrives(const ReportsBySite& reports, SiteId from, SiteId to) {
  return reaches(reports, from, to) || std::ranges::any_of(reports[to], [&](const msg::Report* report) {
           return !report->misses_directly.has(from);
         });
}

SiteSet links_in_use(const Settings& settings, SiteId from, const ReportsBySite& reports,
                     const Links& links) {
  return SiteSet::first(settings.sites).where([&](SiteId to) {
    return reaches(reports, from, to) && next_hop(settings, from, to, reports, links) == to;
  });
}

// How many sites fell silent at the same moment as this one, itself included. One whose hosts still answer
// has only lost its forwarders, and one behind a cut link may only have lost its relay.
size_t lost_with(const Settings& settings, SiteId site, const ReportsBySite& reports, const Links& links) {
  const Duration together = Duration{std::ranges::max(links.round_trips_us)} / 2 + 3 * kBeat;
  size_t lost = 0;
  for (SiteId other = 0; other < settings.sites; ++other) {
    if (other != site && (links.relayed.has(other) || !settings.roll().has(other))) continue;
    const Duration apart = std::chrono::abs(links.heard_at[other] - links.heard_at[site]);
    lost += reports[other].empty() && !links.reaches.has(other) && apart < together ? 1 : 0;
  }
  return lost;
}

// A verdict takes a majority of the roll. A doubt only starts probes, and must come with no majority left
// too, unless the cut is our own: an isolated site, or half of an even split, loses many sites at once.
msg::SiteView judge_silent_site(const Settings& settings, SiteId self, SiteId site,
                                const ReportsBySite& reports, const Links& links) {
  size_t doubters = 0;
  size_t accusers = 0;
  bool heard = links.heard_by_hosts.has(site);
  for (SiteId listener = 0; listener < settings.sites; ++listener) {
    const Contact contact = contact_between(reports, listener, site);
    heard |= contact <= Contact::kRelayed;
    if (!settings.roll().has(listener)) continue;
    doubters += contact == Contact::kSuspect || contact == Contact::kDead ? 1 : 0;
    accusers += contact == Contact::kDead ? 1 : 0;
  }
  const size_t lost = lost_with(settings, site, reports, links);
  const bool its_own_fault = !heard && doubters > 0 && (lost == 1 || lost < doubters);
  // If this site heard it for longer than the others, so did its players.
  const bool is_dead =
      accusers >= settings.roll().majority() && contact_between(reports, self, site) != Contact::kSuspect;
  return {.contact = is_dead ? Contact::kDead : Contact::kSuspect,
          .doubted = doubters >= settings.roll().majority() || its_own_fault};
}

msg::SiteView judge_heard_site(SiteId site, const ReportsBySite& reports) {
  msg::SiteView view{};
  view.known = reports[site].front()->known;
  view.settled = reports[site].front()->settled;
  view.claims = reports[site].front()->claims;
  for (const msg::Report* report : reports[site]) {
    view.covers = std::max(view.covers, report->covers);
    view.staffed = std::max(view.staffed, report->staffed);
    view.known = std::min(view.known, report->known);
    view.whole = std::max(view.whole, report->whole);
    view.voting = std::max(view.voting, report->voting);
    view.settled = std::min(view.settled, report->settled);
    view.claims = std::min(view.claims, report->claims);
  }
  // A monitor that misses a forwarder has too small a total.
  view.tenures = std::ranges::min(reports[site], {}, [](const msg::Report* one) {
                   return one->exceptions.size();
                 })->tenures;
  return view;
}

// Walks all the reports' lists side by side.
class Tally {
 public:
  Tally(const ReportsBySite& reports, SiteOf site_of) : reports_(reports), site_of_(site_of) {
    for (SiteId site = 0; site < kMaxSites; ++site) {
      for (const msg::Report* report : reports[site])
        lists_.push_back({site, report->covers, report->exceptions});
    }
  }

  // The best that is said of the next node that anybody lists.
  std::optional<msg::Exception> next() {
    std::optional<NodeId> node;
    for (const List& list : lists_) {
      if (!list.rest.empty()) node = std::min(node.value_or(list.rest.front().node), list.rest.front().node);
    }
    if (!node) return std::nullopt;
    msg::Exception best{.node = *node, .contact = Contact::kUnheard};
    passed_over_by_ = heard_by_ = {};
    site_ = site_of_(*node);
    const bool has_monitors = site_ && !reports_[*site_].empty();
    bool is_retired = false;
    for (List& list : lists_) {
      if (list.rest.empty() || list.rest.front().node != *node) {
        if (registered_at(*node) <= list.covers) passed_over_by_.add(list.site);
        continue;
      }
      const msg::Exception& said = list.rest.front();
      list.rest = list.rest.subspan(1);
      if (said.contact == Contact::kDirect) heard_by_.add(list.site);
      // Only the host's own site is believed, since that is final and another may follow a restored etcd.
      is_retired |= said.retired && (!site_ || list.site == *site_);
      // Another site that only believes a host to hear must not overrule the host's own.
      if (said.deaf && has_monitors && list.site != *site_) continue;
      if (said.contact < best.contact) best = said;
      if (said.contact != best.contact) continue;
      best.closed |= said.closed;
      best.filtered |= said.filtered;
      best.deaf |= said.deaf;
      best.echoes |= said.echoes;
      best.relieved |= said.relieved;
    }
    best.retired = is_retired;
    return best;
  }
  // Of that node, if it is known.
  std::optional<SiteId> site() const { return site_; }
  // A monitor of its own site hears it, and so has left it off its list.
  bool passed_over() const { return site_ && passed_over_by_.has(*site_); }
  bool is_heard_by(SiteId site) const { return heard_by_.has(site); }

 private:
  struct List {
    SiteId site;
    Revision covers;
    std::span<const msg::Exception> rest;
  };

  const ReportsBySite& reports_;
  SiteOf site_of_;
  std::vector<List> lists_;
  std::optional<SiteId> site_;
  SiteSet passed_over_by_;
  SiteSet heard_by_;
};

}  // namespace

Contact contact_between(const ReportsBySite& reports, SiteId listener, SiteId site) {
  Contact contact = Contact::kUnheard;
  for (const msg::Report* report : reports[listener]) {
    if (site < report->sites.size()) contact = std::min(contact, report->sites[site]);
  }
  return contact;
}

msg::View judge_sites(const Settings& settings, SiteId self, const ReportsBySite& all,
                      const ReportsBySite& heard, const Links& links) {
  msg::View view{};
  for (SiteId site = 0; site < settings.sites; ++site) {
    msg::SiteView& judged =
        view.sites.emplace_back(heard[site].empty() ? judge_silent_site(settings, self, site, heard, links)
                                                    : judge_heard_site(site, heard));
    judged.deaf = heard[site].empty() && !all[site].empty();
    judged.comes_round = site != self && contact_between(heard, self, site) == Contact::kRelayed;
    judged.reaches = links_in_use(settings, site, all, links);
    judged.next_hop = next_hop(settings, self, site, all, links);
    judged.hears_us = contact_between(heard, site, self) <= Contact::kRelayed;
    // Two sites that hear each other reset nobody, so they need whatever way their reports have taken.
    if (!heard[site].empty() && judged.hears_us && judged.next_hop == site && !reaches(all, self, site))
      judged.next_hop = first_hop(settings, self, site, all, links, arrives).value_or(site);
    view.round_trips_us.push_back(links.round_trips_us[site]);
  }
  view.links_are_lossy = has_only_lossy_links(settings, self, Side::kOutward, all);
  for (SiteId site = 0; site < settings.sites; ++site)
    view.hard_to_reach.set(site, has_only_lossy_links(settings, site, Side::kInward, all));
  return view;
}

SiteSet sites_out_of_reach(const msg::View& view, SiteId self, const ReportsBySite& heard) {
  return SiteSet::first(view.sites.size()).where([&](SiteId site) {
    return heard[site].empty() && view.sites[site].next_hop == site && !view.sites[self].reaches.has(site);
  });
}

std::vector<msg::Exception> judge_nodes(const msg::View& view, SiteId self, const ReportsBySite& heard,
                                        SiteOf site_of) {
  const SiteSet out_of_reach = sites_out_of_reach(view, self, heard);
  std::vector<msg::Exception> exceptions;
  Tally tally(heard, site_of);
  while (const std::optional<msg::Exception> exception = tally.next()) {
    const std::optional<SiteId> site = tally.site();
    if (tally.passed_over() && !exception->retired) continue;
    // Other sites' monitors can speak for a host, but only its own site's, or a majority, against it.
    if (site && heard[*site].empty() && exception->contact != Contact::kDirect &&
        view.sites[*site].contact != Contact::kDead) {
      continue;
    }
    msg::Exception& listed = exceptions.emplace_back(*exception);
    // Another site's word keeps the host from its verdict, but carries no packet of ours to it.
    if (site && out_of_reach.has(*site) && listed.contact == Contact::kDirect && !tally.is_heard_by(self))
      listed.contact = Contact::kSuspect;
  }
  return exceptions;
}

}  // namespace ff
