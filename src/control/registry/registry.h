// A node's place in etcd: it registers the node, follows the fabric and writes the node's changes. It has two
// threads of its own, and any thread may call it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "control/registry/block_file.h"
#include "control/registry/identity_file.h"
#include "control/registry/loss_marker.h"
#include "control/registry/override_file.h"
#include "control/registry/saved_copy.h"
#include "control/services/node_services.h"
#include "membership/site_set.h"

namespace ff {

class Registry {
 public:
  struct View {
    NodeId id = NodeId::kNone;
    // Null until the node is registered. An agent's has no host but its own, and no retirements.
    std::shared_ptr<const Membership> membership;
    EtcdRevision etcd_revision = EtcdRevision::kNone;  // How far a forwarder has read.
    EtcdRevision rebuilt_at = EtcdRevision::kNone;
    bool draining = false;  // The operator has drained this forwarder or its site.
    SiteSet drained_sites;
    std::shared_ptr<const Marks> marks;  // Null until etcd has been read.
    Overrides overrides;                 // An agent's own.
    std::map<std::string, Time> overridden_at;
    std::string refusal;                        // Why the node can never join.
    std::string trouble;                        // Why the membership may be out of date.
    std::string service_difference;             // Between the node's file and the fabric's record.
    std::vector<IpAddress> recorded_addresses;  // That record's anycast addresses, if they are known.
    // An agent began with such a difference. It serves the connections in its kept table, and takes no more.
    bool misfit = false;
    // etcd had lost its history before it gave this id, which may be another node's. The node must end.
    bool disowned = false;
    // A forwarder has yet to register, because most hosts run an earlier release, or its site has not been
    // added. It must draw no players.
    bool too_early = false;
    std::shared_ptr<const ServiceRecord> services;  // Null until etcd has been read.
    MapRecord maps;
    ShardMapping kept_mapping;      // A restarted agent's, until it has a membership.
    std::optional<Time> leased_at;  // When an agent's newest lease was asked for.
  };

  // With a `kept` id it registers nothing new. `on_change` is called from its threads.
  // The host's earlier id is forgotten at once if it is given as `idle`. etcd's `member` is asked first.
  Registry(const Config& config, std::optional<NodeId> kept, std::function<void()> on_change,
           NodeId idle = NodeId::kNone, size_t member = 0);
  ~Registry();

  View view() const;
  CopyReport copy(bool with_entries) const;
  std::shared_ptr<const Membership> take_early_membership();
  // What a forwarder last knew, once its registration is slow. Otherwise null.
  std::shared_ptr<const Membership> saved_membership() const;
  // Rule 14: the forwarder goes on with that membership, under the `id` that it has there. False if a
  // registration may have been written.
  bool resume(NodeId id);
  // A kept registration is left as it is until then, since a handover may yet be called off.
  void begin_serving() {
    if (kept_) writes_.renew_registration();
  }
  // These six are as in NodeWrites.
  void change(const MembershipChange& change) { writes_.change(change); }
  void set_backends(const std::vector<BackendConfig>& backends) { writes_.set_backends(backends); }
  void set_lease_need(LeaseNeed need) { writes_.set_lease_need(need); }
  void set_keys(const Keys& keys) { writes_.set_keys(keys); }
  void confirm_keys(const Keys& keys) { writes_.confirm_keys(keys); }
  bool retire(Duration patience) { return writes_.retire(patience); }
  // The node objects to a version of the services, or has heard that all are ready for it.
  void answer(EtcdRevision version, const std::string& objection);
  // Before its registration, a forwarder has heard the fabric speak of this revision.
  void note_heard(Revision revision) { heard_ = revision; }
  // The node has yet to meet a quorum of sites, so those that would mark a restored etcd may be cut off.
  void note_new() { new_at_ = Clock::now(); }

 private:
  using Clock = std::chrono::steady_clock;

  // Calls `step` until it returns. False if it never will.
  bool persist(etcd::Client& client, absl::FunctionRef<void()> step);
  void note_trouble(const std::string& trouble);
  void note_services(const FabricRecord& fabric);
  void follow_services(const etcd::Entry& entry);
  void note_addresses(const std::vector<IpAddress>& recorded);
  void note_keys(const FabricRecord& fabric);
  void note_lease(Time asked_at);
  void attach_next_map();
  void await_site(const SiteRecord& sites);
  void join(Store& store);
  Store::Entrance enter(Store& store);
  void check_welcome(Store& store, const FabricRecord& fabric);
  void check_release(Store& store, const FabricRecord& fabric, const etcd::Entry& own);
  // False if the refusal ends the node.
  bool outlasts(const Refused& refusal, const etcd::Client& client);
  // Both keep etcd marked, and return true once it has been rebuilt.
  bool shun_etcd(const WentBack& loss, const etcd::Client& client);
  bool mark_until_rebuilt(const WentBack& loss, const etcd::Client& client);
  void wait_out_loss();
  LossMarker marker();
  void disown();
  void read_early_membership(const std::stop_token& stop);
  void load_saved_copy(const std::stop_token& stop);
  void keep_copy_saved(const std::stop_token& stop);
  // Moves the saved copy to match, and returns the new state.
  WayIn note(WayIn::Event event);
  NodeId register_node(Store& store, const etcd::Entry& entry);
  void note_no_resumption(std::string_view why);
  void number_own_writes(Store& store);
  void follow_from_saved_copy(Store& store);
  void watch_etcd(const std::stop_token& stop);
  void keep(Store& store);
  // True if it ends the node, which is so until the node has begun to serve.
  bool refuse(const std::string& reason);
  void publish(std::shared_ptr<const Membership> membership, const Mirror& mirror);
  void show(std::shared_ptr<const Membership> membership, const Mirror& mirror, EtcdRevision rebuilt_at);

  const Config config_;  // With the services of its file.
  const std::string key_;
  const bool kept_;
  const NodeId idle_;
  const std::function<void()> on_change_;
  std::stop_source stop_;    // Of all dealings with etcd.
  std::stop_source ending_;  // Of the object.
  NodeWrites writes_;
  ServiceReader service_reader_{config_, kept_&& config_.role == Role::kAgent};
  std::optional<FabricRecord> compared_;  // With the file's services.
  std::optional<Follower> follower_;
  std::optional<OverrideFile> override_file_;
  BlockFile block_file_{config_.agent.state_dir};  // An agent's.
  std::optional<Identity> stored_identity_;        // Of the etcd that gave an agent its id.
  bool has_id_from_a_guess_ = false;
  std::atomic<Clock::time_point> new_at_;
  std::atomic<Revision> heard_ = Revision::kNone;

  // It is held while that changes or the saved copy is written, and never with the other mutex.
  std::mutex way_in_mutex_;
  std::atomic<WayIn> way_in_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  View view_;
  bool shuns_etcd_ = false;
  std::string alarm_;
  std::string why_no_resumption_;
  std::string key_difference_;
  std::shared_ptr<const Membership> early_membership_;
  std::shared_ptr<const SavedCopy> saved_;  // Until etcd has been read.

  NodeMaps maps_{config_, std::bind_front(&Registry::attach_next_map, this)};
  std::jthread keeper_;
};

}  // namespace ff
