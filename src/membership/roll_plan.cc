#include "membership/roll_plan.h"

namespace ff {
namespace {

// Two sites need both for a majority, which is no better than two of three.
constexpr size_t kShortestRollUnasked = 3;

// It has been retired, or has never had a forwarder.
bool is_vacant(const SiteMembers& site) {
  return site.forwarders->empty() && (site.hosts->empty() || site.seating->forwarders.empty());
}

bool should_leave(const Membership& membership, const RollFacts& facts, SiteId site) {
  const SiteRecord& record = membership.site_record;
  // A site off the roll is out of touch, and its homes then answer no lookup. So its votes go first.
  const auto needs_it = [&](Panel panel) { return panel.voters.has(site) || panel.has_empty_seats(); };
  if (!record.members.has(site))
    return facts.dark.has(site) || std::ranges::none_of(membership.panels->distinct, needs_it);
  return record.electors().size() > kShortestRollUnasked &&
         (is_vacant(membership.sites[site]) ? facts.dark : facts.given_up).has(site);
}

}  // namespace

std::optional<ChangeRoll> next_roll(const Membership& membership, const RollFacts& facts) {
  const SiteRecord& record = membership.site_record;
  const SiteSet roll = record.roll.sites;
  if (!record.is_in_force()) {
    if (!Panel::of(record.former_roll).has_majority_in(facts.informed)) return std::nullopt;
    return ChangeRoll{roll, record.revision};
  }
  const SiteSet joining = record.members & facts.live & ~roll;
  const SiteSet leaving = roll.where([&](SiteId site) { return should_leave(membership, facts, site); });
  for (const SiteSet changing : {joining, leaving}) {
    for (SiteId site = 0; site < membership.sites.size(); ++site) {
      SiteSet next = roll;
      next.set(site, !roll.has(site));
      if (changing.has(site) && Panel::of(next).has_majority_in(facts.live))
        return ChangeRoll{next, record.revision};
    }
  }
  return std::nullopt;
}

}  // namespace ff
