// The transactions that change the seats, the panels, the roll, the list of sites and the maps.
#include "control/registry/store.h"

namespace ff {

void Store::write_seating(const Reseat& change, const Membership& known) {
  const Seating& before = *known.sites.at(change.site).seating;
  if (before.revision > change.based_on) return;
  etcd::Txn txn;
  txn.if_modified_at(keys_.seating(change.site), before.stored_at);
  for (SiteId site = 0; !change.urgent && site < known.sites.size(); ++site) {
    const Seating& other = *known.sites[site].seating;
    if (other.revision > change.based_on) return;
    txn.if_modified_at(keys_.seating(site), other.stored_at);
  }
  if (numbering_.skips()) read(etcd::Txn().without_quorum());
  const Seating next = change.applied_to(before, kShards, kThisWrite);
  numbering_.write(
      [&](Stamp stamp) { return etcd::Txn(txn).put(keys_.seating(change.site), encode(next, stamp)); },
      [&](const etcd::Txn& whole) {
        return change.urgent ? client_.run(whole) : client_.run(whole, kChangeLasts);
      });
}

void Store::write_panels(const DealPanels& change, const Membership& known) {
  etcd::Txn unchanged;
  for (SiteId site = 0; site < known.sites.size(); ++site) {
    const Seating& before = *known.sites[site].seating;
    if (before.revision > change.based_on) return;
    unchanged.if_modified_at(keys_.seating(site), before.stored_at);
  }
  SiteRecord record = known.site_record;
  record.terms = change.terms;
  unchanged.if_modified_at(keys_.site_record(), record.stored_at);
  numbering_.write(
      [&](Stamp stamp) {
        etcd::Txn txn = unchanged;
        if (!known.site_record.terms) txn.put(keys_.site_record(), encode(record, stamp));
        for (SiteId site = 0; site < known.sites.size(); ++site) {
          if (const std::optional<Seating> next = deal_panels(known, site, change.table, kThisWrite))
            txn.put(keys_.seating(site), encode(*next, stamp));
        }
        return txn;
      },
      [&](const etcd::Txn& whole) { return client_.run(whole, kChangeLasts); });
}

void Store::write_roll(const ChangeRoll& change, const SiteRecord& known) {
  if (known.revision != change.based_on) return;
  const SiteRecord next = change.applied_to(known, kThisWrite);
  const std::string key = keys_.site_record();
  numbering_.write(
      [&](Stamp stamp) {
        return etcd::Txn().if_modified_at(key, known.stored_at).put(key, encode(next, stamp));
      },
      [&](const etcd::Txn& whole) { return client_.run(whole, kChangeLasts); });
}

void Store::write_step(const AdvanceMove& change) {
  const etcd::Entry stored = read(keys_.map_record());
  MapRecord record = decode_map_record(stored);
  if (record.since != change.based_on || record.stage() == MapStage::kSettled) return;
  record.step = record.step + 1;
  if (record.stage() == MapStage::kSettled) record.map = std::exchange(record.next, std::nullopt);
  write_maps(stored, record);
}

bool Store::write_maps(const etcd::Entry& stored, const MapRecord& record, const etcd::Txn& rest) {
  const auto build = [&](Stamp stamp) {
    return etcd::Txn(rest).if_modified_at(stored.key, stored.modified).put(stored.key, encode(record, stamp));
  };
  return numbering_.write(build, [&](const etcd::Txn& txn) { return client_.run(txn); }).applied;
}

bool Store::edit_sites(Revision based_on, absl::FunctionRef<etcd::Txn(SiteRecord&)> edit) {
  const etcd::Outcome stored = read(etcd::Txn().read(keys_.fabric()).read(keys_.site_record()));
  const SiteRecord before = site_record_in(stored, keys_);
  if (before.revision != based_on) return false;
  FabricRecord fabric = decode_fabric(stored.find(keys_.fabric()));
  check_fits(config_, fabric);
  require_upgraded(fabric);
  SiteRecord next = before;
  etcd::Txn rest = edit(next);
  for (const std::string& key : {keys_.fabric(), keys_.site_record()})
    rest.if_modified_at(key, stored.find(key).modified);
  fabric.sites = next.names;
  keys_.set_sites(next.names);
  // A watch must bring a site's name before its seating.
  const auto build = [&](Stamp stamp) {
    etcd::Txn txn = etcd::Txn(rest).put(keys_.site_record(), encode(next, stamp));
    if (next.names != before.names) txn.put(keys_.fabric(), encode(fabric));
    for (SiteId site = 0; site < next.names.size(); ++site) {
      if (!before.find(next.names[site]))
        txn.put(keys_.seating(site),
                encode(seating_of_new_site(site < before.names.size(), kShards, kThisWrite), stamp));
    }
    return txn;
  };
  return numbering_.write(build, [&](const etcd::Txn& txn) { return client_.run(txn); }).applied;
}

}  // namespace ff
