// The changes that an operator makes to a fabric, through etcd.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "control/registry/mirror.h"
#include "control/registry/store.h"

namespace ff {

// What a change was found safe by: the sites' drains and these hosts' overrides, as they were at a revision.
struct Premise {
  EtcdRevision read_at = EtcdRevision::kNone;  // kNone if it needs nothing.
  std::set<std::pair<SiteId, std::string>> hosts{};
  std::optional<std::set<std::string>> backends{};  // Those of the changed host that were looked at.
};

// Every call blocks, for `patience` at most, and throws if etcd does not answer or a name is unknown.
// These are the bare writes; operate/safety.h says whether one is safe. Use an object from one thread.
// One that has a premise returns false if the fabric has changed since, and must be decided again.
class Operator {
 public:
  // `config` is any node's. Only its sites, key and etcd matter.
  explicit Operator(const Config& config, Duration patience = 10s);

  // With no `backend`, all of the host's. With no `weight`, the one in its file. Both settings outlive the
  // host's restart and its silence.
  bool set_backend_draining(const std::string& site, const std::string& host,
                            const std::optional<std::string>& backend, bool draining,
                            const Premise& premise = {});
  bool set_backend_weight(const std::string& site, const std::string& host,
                          const std::optional<std::string>& backend, std::optional<uint32_t> weight,
                          const Premise& premise = {});
  // As the host's own file has them, with no override.
  std::vector<BackendRecord> registered_backends(SiteId site, const std::string& host,
                                                 const std::optional<std::string>& backend);
  // Its overrides go too. Unless there is proof that it `has_stopped`, the forwarders wait for it to stop
  // itself. It refuses if the name is registered with another id than the one that was `checked`.
  void retire_host(const std::string& site, const std::string& host, std::optional<NodeId> checked = {},
                   bool has_stopped = false);
  // For a retired host that held no tuple when it stopped, so that nothing has to be waited out. Any other
  // is left alone.
  void forget_host(const std::string& site, const std::string& name, NodeId host);
  // The same for one that is still registered.
  void remove_idle_host(const HostRecord& host);

  bool set_forwarder_draining(const std::string& site, uint16_t number, bool draining,
                              const Premise& premise = {});
  void remove_forwarder(const std::string& site, uint16_t number, std::optional<NodeId> checked = {});

  bool set_site_draining(const std::string& site, bool draining, const Premise& premise = {});
  // Of all the site's backends, those that register later too. Their own drains are left as they are.
  bool set_servers_draining(const std::string& site, bool draining, const Premise& premise = {});

  // For the nodes of a site that is retired. Nothing happens if that one is no longer registered.
  // A host's overrides stay, for the site's return.
  void retire(const HostRecord& host);
  void retire(const ForwarderRecord& forwarder);

  // Makes the configuration's services the fabric's. Returns the names of those that changed.
  std::set<std::string> update_services(bool may_revive_tokens = false);

  struct Fabric {
    Mirror mirror;
    std::shared_ptr<const Membership> membership;
    std::vector<Service> services;
  };
  // All that etcd holds but the claims, at one revision.
  Fabric read_fabric();
  // These three return false if the site record is no longer that of `seen`. The stewards do the rest.
  // The configuration's names that the fabric lacks keep their places, so that its file fits the new site.
  bool add_site(const std::string& name, const Membership& seen);
  // It drains the site's forwarders and its backends in the same write, until the site is added again.
  bool remove_site(SiteId site, const Membership& seen, const Premise& premise);
  bool set_panel_terms(PanelTerms terms, const Membership& seen);
  // Lets nodes use an etcd again that one has marked as lost. False if there was no mark.
  bool clear_mark();
  // Lets nodes register at an etcd that has lost most of its members.
  EtcdMembers accept_etcd();
  // The operator's word that all nodes have this configuration's keys.
  void record_keys();
  // Why etcd takes no writes. Empty if it does.
  std::string etcd_alarm() { return store_.client().alarm(); }
  // It asks etcd for a name that the configuration lacks.
  SiteId site_named(const std::string& site);

  // For records that have files of their own. The first also reads the fabric's record, and checks it.
  etcd::Outcome read(etcd::Txn txn);
  bool write(etcd::Txn txn, const Premise& premise);
  const KeySpace& keys() const { return keys_; }
  void call_forwarder(const etcd::Entry& entry) { store_.call_forwarder(entry); }
  etcd::Client& client() { return store_.client(); }

 private:
  etcd::Outcome checked(etcd::Outcome outcome);
  etcd::Txn under(const Premise& premise, etcd::Txn txn) const;
  bool edit_overrides(const std::string& site, const std::string& host,
                      const std::optional<std::string>& backend, const Premise& premise,
                      absl::FunctionRef<void(Override&)> edit);
  // Erases the overrides of the unregistered hosts under `prefix`, but for the `keep` that were written last.
  // Returns how many it found.
  size_t prune_overrides(const std::string& prefix, size_t keep);
  bool edit_drains(SiteId site, const Premise& premise, absl::FunctionRef<void(Drains&)> edit,
                   const etcd::Txn& more = {});
  // False if there was none.
  bool end_registration(const std::string& key, std::optional<NodeId> checked, bool has_stopped = false);

  Config config_;
  KeySpace keys_;
  Store store_;
  SiteSet named_;  // By the configuration's list, which each read checks.
};

}  // namespace ff
