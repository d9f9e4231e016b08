// The changes that an operator makes to a fabric, through etcd.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "control/registry/mirror.h"
#include "control/registry/store.h"

namespace ff {

// Every call blocks, for `patience` at most, and throws if etcd does not answer or a name is unknown.
// These are the bare writes; operate/safety.h says whether one is safe. Use an object from one thread.
class Operator {
 public:
  // `config` is any node's. Only its sites, key and etcd matter.
  explicit Operator(const Config& config, Duration patience = 10s);

  // With no `backend`, all of the host's. With no `weight`, the one in its file. Both settings outlive the
  // host's restart and its silence. They return the overrides that they replaced.
  Overrides set_backend_draining(const std::string& site, const std::string& host,
                                 const std::optional<std::string>& backend, bool draining);
  Overrides set_backend_weight(const std::string& site, const std::string& host,
                               const std::optional<std::string>& backend, std::optional<uint32_t> weight);
  // As the host's own file has them, with no override.
  std::vector<BackendRecord> registered_backends(SiteId site, const std::string& host,
                                                 const std::optional<std::string>& backend);
  void restore_overrides(const std::string& site, const std::string& host, const Overrides& replaced);
  // Its overrides go too. Unless there is proof that it `has_stopped`, the forwarders wait for it to stop
  // itself.
  void retire_host(const std::string& site, const std::string& host, bool has_stopped = false);
  // For a retired host that held no tuple when it stopped, so that nothing has to be waited out. Any other
  // is left alone.
  void forget_host(const std::string& site, const std::string& name, NodeId host);
  // The same for one that is still registered.
  void remove_idle_host(const HostRecord& host);

  void set_forwarder_draining(const std::string& site, uint16_t number, bool draining);
  void remove_forwarder(const std::string& site, uint16_t number);

  void set_site_draining(const std::string& site, bool draining);
  // Of all the site's backends, those that register later too. Their own drains are left as they are.
  void set_servers_draining(const std::string& site, bool draining);

  // The operator's word that all of the site's hosts and forwarders have stopped.
  void retire_site(const std::string& site);

  // Makes the configuration's services the fabric's. Returns the names of those that changed.
  std::set<std::string> update_services();

  struct Fabric {
    Mirror mirror;
    std::shared_ptr<const Membership> membership;
  };
  // All that etcd holds but the claims, at one revision.
  Fabric read_fabric();
  // Lets nodes use an etcd again that one has marked as lost. False if there was no mark.
  bool clear_mark();
  // The operator's word that all nodes have this configuration's keys.
  void record_keys();
  // Why etcd takes no writes. Empty if it does.
  std::string etcd_alarm() { return store_.client().alarm(); }
  SiteId site_named(const std::string& site) const;

 private:
  etcd::Outcome read(etcd::Txn txn);
  Overrides edit_overrides(const std::string& site, const std::string& host,
                           const std::optional<std::string>& backend,
                           absl::FunctionRef<void(Override&)> edit);
  // Erases the overrides of the unregistered hosts under `prefix`, but for the `keep` that were written last.
  // Returns how many it found.
  size_t prune_overrides(const std::string& prefix, size_t keep);
  void edit_drains(SiteId site, absl::FunctionRef<void(Drains&)> edit);
  // False if there was none.
  bool end_registration(const std::string& key, bool has_stopped = false);

  Config config_;
  KeySpace keys_;
  Store store_;
};

}  // namespace ff
