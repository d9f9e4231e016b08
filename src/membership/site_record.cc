#include "membership/site_record.h"

#include <stdexcept>

namespace ff {

std::optional<SiteId> SiteRecord::add(const std::string& name, SiteSet free) {
  if (!find(name) && names.size() < kMaxSites) names.push_back(name);
  if (!find(name) && !free.empty()) names[free.lowest()] = name;
  const std::optional<SiteId> site = find(name);
  if (site) members.add(*site);
  return site;
}

SiteRecord ChangeRoll::applied_to(SiteRecord record, Revision revision) const {
  record.revision = revision;
  const SiteSet before = record.roll.sites;
  if (sites == before) {
    record.former_roll = {};
    return record;
  }
  if (!record.is_in_force() || sites.empty() || (sites | before).size() != (sites & before).size() + 1)
    throw std::logic_error("the roll changes by one site, once it is in force");
  record.former_roll = before;
  record.roll = {sites, revision};
  return record;
}

}  // namespace ff
