// A copy of the fabric's keys in etcd, from which snapshots are made.
#pragma once

#include "control/block_list.h"
#include "control/etcd/client.h"
#include "control/registry/schema.h"

namespace ff {

// What bears on a change's safety, and is not in a membership.
struct Marks {
  std::vector<Drains> drains;  // By site.
  SiteSet servers_drained;
  std::set<ServiceId> once_served;  // By a host that is no longer registered.
};

class Mirror {
 public:
  explicit Mirror(const Config& config);
  // Of the keys that one read has returned.
  Mirror(const Config& config, const etcd::Outcome& read);

  // Before the entries of a read, since their keys name sites.
  void learn_sites(const etcd::Outcome& read);
  // Throws Refused if the value cannot be read; the mirror is then of no more use.
  void apply(const etcd::Entry& change);
  // It has been given every change of its keys up to here.
  void reach(EtcdRevision revision);
  // Shares whatever did not change with the snapshot before.
  std::shared_ptr<const Membership> snapshot();

  const SiteRecord& site_record() const { return site_record_; }
  // A snapshot has none of its maps: see node_maps.h.
  const MapRecord& maps() const { return maps_; }
  Revision revision() const { return revision_; }
  EtcdRevision etcd_revision() const { return etcd_revision_; }
  const Drains& drains(SiteId site) const { return sites_[site].drains; }
  bool servers_drained(SiteId site) const { return sites_[site].servers_drained; }
  Marks marks() const;
  // The host's own, and its site's drain for each of `backends`.
  Overrides overrides(SiteId site, const std::string& host,
                      const std::vector<BackendRecord>& backends) const {
    return sites_[site].overrides_of(host, backends);
  }
  // As they are stored: see ../services/record.h.
  const etcd::Entry& services() const { return services_; }
  bool is_claimed(SiteId site, uint16_t forwarder) const;
  std::optional<Endpoint> admin_of(const ForwarderRecord& forwarder) const;
  std::optional<Endpoint> admin_of(const HostRecord& host) const;

 private:
  struct Site {
    std::map<uint16_t, Registration> forwarders;
    std::map<std::string, Registration> hosts;
    std::map<std::string, Overrides> overrides;
    Drains drains;
    bool servers_drained = false;
    SiteMembers shared;  // A null part has changed since the last snapshot.

    Overrides overrides_of(const std::string& host, const std::vector<BackendRecord>& backends) const;
    void rebuild();
  };

  void adopt(SiteRecord record);
  void note_claim(ServicePort port, const etcd::Entry& change);
  void note(Revision revision) { revision_ = std::max(revision_, revision); }

  KeySpace keys_;
  Revision revision_ = Revision::kNone;
  EtcdRevision etcd_revision_ = EtcdRevision::kNone;
  bool skips_revisions_ = false;
  SiteRecord site_record_;
  MapRecord maps_;
  std::vector<Site> sites_;
  std::map<NodeId, Retirement> retired_;
  Claims claims_;
  LastClaims last_claims_;
  std::shared_ptr<const LastClaims>
      shared_last_claims_;  // Null if they have changed since the last snapshot.
  std::map<std::string, Block> blocks_;
  std::shared_ptr<Blocks> shared_blocks_;  // Null if they have changed since the last snapshot.
  std::set<NodeId> with_closed_tuples_;
  std::set<ServiceId> once_served_;
  etcd::Entry services_;
  std::shared_ptr<const Membership> last_;
};

}  // namespace ff
