#include "fabric/liveness/verdicts.h"

#include <algorithm>
#include <map>

namespace ff {
namespace {

constexpr size_t kMaxExceptions = 8000;  // So that a view fits one datagram.

bool reaches(const ReportsBySite& reports, SiteId from, SiteId to) {
  return std::ranges::any_of(reports[from],
                             [&](const msg::Report* report) { return (report->reaches >> to & 1) != 0; });
}

SiteId next_hop(const Settings& settings, SiteId self, SiteId to, const ReportsBySite& reports,
                const std::array<uint32_t, kMaxSites>& round_trips_us) {
  if (to == self || reaches(reports, self, to)) return to;
  SiteId best = to;
  for (SiteId third = 0; third < settings.sites; ++third) {
    if (third == self || third == to || !reaches(reports, self, third) || !reaches(reports, third, to))
      continue;
    if (best == to || round_trips_us[third] < round_trips_us[best]) best = third;
  }
  return best;
}

// How many sites fell silent at the same moment as this one, itself included. One whose hosts still answer
// has only lost its forwarders, and one behind a cut link may only have lost its relay.
size_t lost_with(const Settings& settings, SiteId site, const ReportsBySite& reports, const Links& links) {
  const Duration together = Duration{std::ranges::max(links.round_trips_us)} / 2 + 3 * kBeat;
  size_t lost = 0;
  for (SiteId other = 0; other < settings.sites; ++other) {
    if (other != site && links.relayed.has(other)) continue;
    const Duration apart = std::chrono::abs(links.heard_at[other] - links.heard_at[site]);
    lost += reports[other].empty() && (links.reaches >> other & 1) == 0 && apart < together ? 1 : 0;
  }
  return lost;
}

// A verdict takes a majority of all sites. A doubt only starts probes, and must come with no majority left
// too, unless the cut is our own: an isolated site, or half of an even split, loses many sites at once.
msg::SiteView judge_silent_site(const Settings& settings, SiteId self, SiteId site,
                                const ReportsBySite& reports, const Links& links) {
  size_t doubters = 0;
  size_t accusers = 0;
  bool heard = (links.heard_by_hosts >> site & 1) != 0;
  for (SiteId listener = 0; listener < settings.sites; ++listener) {
    const Contact contact = contact_between(reports, listener, site);
    doubters += contact == Contact::kSuspect || contact == Contact::kDead ? 1 : 0;
    accusers += contact == Contact::kDead ? 1 : 0;
    heard |= contact <= Contact::kRelayed;
  }
  const size_t lost = lost_with(settings, site, reports, links);
  const bool its_own_fault = !heard && doubters > 0 && (lost == 1 || lost < doubters);
  // If this site heard it for longer than the others, so did its players.
  const bool is_dead =
      accusers >= settings.quorum() && contact_between(reports, self, site) != Contact::kSuspect;
  return {.contact = is_dead ? Contact::kDead : Contact::kSuspect,
          .doubted = doubters >= settings.quorum() || its_own_fault};
}

msg::SiteView judge_heard_site(SiteId site, const ReportsBySite& reports) {
  msg::SiteView view{};
  view.known = reports[site].front()->known;
  view.settled = reports[site].front()->settled;
  for (const msg::Report* report : reports[site]) {
    view.covers = std::max(view.covers, report->covers);
    view.known = std::min(view.known, report->known);
    view.settled = std::min(view.settled, report->settled);
  }
  return view;
}

struct Tally {
  Contact contact = Contact::kUnheard;
  uint64_t closed = 0;
  absl::InlinedVector<const msg::Report*, 4> listed_by;
};

std::map<NodeId, Tally> tally_exceptions(const ReportsBySite& reports) {
  std::map<NodeId, Tally> tallies;
  for (const auto& site : reports) {
    for (const msg::Report* report : site) {
      for (const msg::Exception& exception : report->exceptions) {
        Tally& tally = tallies[exception.node];
        tally.contact = std::min(tally.contact, exception.contact);
        if (exception.contact == Contact::kDirect) tally.closed |= exception.closed;
        tally.listed_by.push_back(report);
      }
    }
  }
  return tallies;
}

// Whether a monitor of the node's own site hears it, and so has left it off its list.
bool passed_over(NodeId node, const Tally& tally, const ReportsBySite::value_type& own_site) {
  return std::ranges::any_of(own_site, [&](const msg::Report* report) {
    return registered_at(node) <= report->covers && std::ranges::count(tally.listed_by, report) == 0;
  });
}

}  // namespace

Contact contact_between(const ReportsBySite& reports, SiteId listener, SiteId site) {
  Contact contact = Contact::kUnheard;
  for (const msg::Report* report : reports[listener]) contact = std::min(contact, report->sites[site]);
  return contact;
}

msg::View judge(const Settings& settings, SiteId self, const ReportsBySite& reports,
                absl::FunctionRef<std::optional<SiteId>(NodeId)> site_of, const Links& links) {
  msg::View view{};
  for (SiteId site = 0; site < settings.sites; ++site) {
    view.sites.push_back(reports[site].empty() ? judge_silent_site(settings, self, site, reports, links)
                                               : judge_heard_site(site, reports));
    view.sites.back().next_hop = next_hop(settings, self, site, reports, links.round_trips_us);
    view.sites.back().hears_us = contact_between(reports, site, self) <= Contact::kRelayed;
    view.round_trips_us.push_back(links.round_trips_us[site]);
  }
  for (const auto& [node, tally] : tally_exceptions(reports)) {
    if (view.exceptions.size() == kMaxExceptions) break;
    const std::optional<SiteId> site = site_of(node);
    if (site && passed_over(node, tally, reports[*site])) continue;
    // Other sites' monitors can speak for a host, but only its own site's, or a majority, against it.
    if (site && reports[*site].empty() && tally.contact != Contact::kDirect &&
        view.sites[*site].contact != Contact::kDead) {
      continue;
    }
    view.exceptions.push_back({node, tally.contact, tally.closed});
  }
  return view;
}

}  // namespace ff
