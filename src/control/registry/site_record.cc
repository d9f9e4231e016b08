// The fabric's sites, its roll and its copies, as etcd stores them.
#include "control/registry/schema.h"

namespace ff {
namespace {

using nlohmann::json;

json names_in(SiteSet sites, const SiteRecord& record) {
  json names = json::array();
  for (SiteId site = 0; site < record.names.size(); ++site) {
    if (sites.has(site)) names.push_back(record.names[site]);
  }
  return names;
}

SiteSet read_sites(const std::vector<std::string>& names, const SiteRecord& record) {
  SiteSet sites;
  for (const std::string& name : names) {
    const std::optional<SiteId> site = record.find(name);
    if (!site) throw std::invalid_argument("an unknown site");
    sites.add(*site);
  }
  return sites;
}

}  // namespace

std::string encode(const SiteRecord& record, Stamp stamp) {
  json value{{"sites", record.names},
             {"members", names_in(record.members, record)},
             {"roll", names_in(record.roll.sites, record)},
             {"former_roll", names_in(record.former_roll, record)}};
  if (record.roll.since != kThisWrite) value["roll_since"] = record.roll.since;
  if (record.terms) value.update({{"copies", record.terms->copies}, {"central", record.terms->central}});
  return stored::versioned(value, stamp).dump();
}

SiteRecord decode_site_record(const etcd::Entry& entry) {
  return stored::decode(entry, [&](const json& value) {
    SiteRecord record{.names = value.at("sites"),
                      .revision = stored::read_number(value, entry),
                      .stored_at = entry.modified};
    stored::require(record.names.size() <= kMaxSites && std::ranges::all_of(record.names, is_plain_name) &&
                        read_sites(record.names, record).size() == record.names.size(),
                    "a bad list of sites");
    record.members = read_sites(value.at("members"), record);
    record.roll = {read_sites(value.at("roll"), record), value.value("roll_since", record.revision)};
    record.former_roll = read_sites(value.at("former_roll"), record);
    stored::require(!record.roll.sites.empty(), "an empty roll");
    if (value.contains("copies")) {
      record.terms = {stored::read_bounded(value["copies"], kMaxSites), value.at("central")};
      stored::require(record.terms->copies >= kFewestCopies, "too few copies");
    }
    return record;
  });
}

SiteRecord site_record_in(const etcd::Outcome& read, const KeySpace& keys) {
  if (const etcd::Entry entry = read.find(keys.site_record()); entry.exists())
    return decode_site_record(entry);
  std::vector<std::string> names = decode_fabric(read.find(keys.fabric())).sites;
  if (names.empty() || names.size() > kMaxSites)
    throw Refused(keys.fabric() + " is damaged: a bad list of sites");
  return SiteRecord::founded_with(std::move(names));
}

}  // namespace ff
