// Sites open and close while a fabric runs, and no two nodes learn of that at the same moment. So the
// operator only says which sites are wanted. The stewards then change the roll by one site at a time (rule
// 12), and the panels by one seat at a time (rule 11).
#pragma once

#include <string>

#include "membership/panels.h"

namespace ff {

// A fabric that has never changed stores none, and has the one that founded_with() gives.
struct SiteRecord {
  std::vector<std::string> names;  // By id. A site that is removed keeps its place.
  SiteSet members;                 // Those that the operator wants.
  Roll roll;
  SiteSet former_roll;  // Until a majority of it is known to have read `roll`, which is then in force.
  std::optional<PanelTerms> terms;
  Revision revision = Revision::kNone;
  EtcdRevision stored_at = EtcdRevision::kNone;

  static SiteRecord founded_with(std::vector<std::string> names) {
    const SiteSet all = SiteSet::first(names.size());
    return {std::move(names), all, {all}};
  }
  std::optional<SiteId> find(std::string_view name) const {
    const auto found = std::ranges::find(names, name);
    return found != names.end() ? std::optional<SiteId>(found - names.begin()) : std::nullopt;
  }
  // Makes the site a member. A new name takes the next place, or if the list is full one of the `free`
  // places. Nothing if there is none.
  std::optional<SiteId> add(const std::string& name, SiteSet free = {});
  bool is_in_force() const { return former_roll.empty(); }
  // As the operator sees it.
  std::string_view standing(SiteId site) const {
    if (members.has(site)) return roll.has(site) ? "member" : "absent";
    return roll.has(site) ? "leaving" : "removed";
  }
  // Whether its nodes may register. One that is leaving may be needed for a majority until it has left.
  bool admits(SiteId site) const { return (members | roll.sites | former_roll).has(site); }
  // The sites that should have votes.
  SiteSet electors() const { return members & roll.sites; }
};

// Rule 12. It applies only if the record is still that of `based_on`.
struct ChangeRoll {
  SiteSet sites;  // The roll with one site more or less. The same roll says that it is in force.
  Revision based_on = Revision::kNone;

  // Throws if the rule forbids it.
  SiteRecord applied_to(SiteRecord record, Revision revision) const;
};

}  // namespace ff
