// Turns the monitors' reports into one view of the fabric.
#pragma once

#include "fabric/base/settings.h"
#include "fabric/base/timing.h"
#include "fabric/messages.h"
#include "membership/site_set.h"

namespace ff {

// The fresh reports of each site's monitors, the judging monitor's own among them.
using ReportsBySite = std::array<absl::InlinedVector<const msg::Report*, 4>, kMaxSites>;

using SiteOf = absl::FunctionRef<std::optional<SiteId>(NodeId)>;

// What the judging monitor has measured of each site.
struct Links {
  std::array<uint32_t, kMaxSites> round_trips_us{};
  std::array<Time, kMaxSites> heard_at{};
  SiteSet relayed;         // Those that were last heard only through a third site.
  SiteSet reaches;         // As in its own report.
  SiteSet heard_by_hosts;  // Those of a site with no forwarder, which can neither report nor relay.
};

// What `listener`'s monitors together say of their contact with `site`.
Contact contact_between(const ReportsBySite& reports, SiteId listener, SiteId site);

// Fills in the view's sites. `heard` lacks the reports of monitors that do not hear us, which count only in
// finding a way to them.
msg::View judge_sites(const Settings& settings, SiteId self, const ReportsBySite& all,
                      const ReportsBySite& heard, const Links& links);
// The silent sites to which no way is known from `self`.
SiteSet sites_out_of_reach(const msg::View& view, SiteId self, const ReportsBySite& heard);
// The exceptions that go with that view, in the order of their nodes. `site_of` gives nothing for a node that
// is unknown.
std::vector<msg::Exception> judge_nodes(const msg::View& view, SiteId self, const ReportsBySite& heard,
                                        SiteOf site_of);

}  // namespace ff
