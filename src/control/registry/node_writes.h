// A running node has things to tell etcd: its backends, its keys, its lease, and a steward's changes. None of
// its callers may wait for etcd. So they leave their word here, from any thread, and one thread writes it.
#pragma once

#include <condition_variable>
#include <deque>

#include "control/registry/follower.h"
#include "control/services/record.h"

namespace ff {

class NodeWrites {
 public:
  using Clock = std::chrono::steady_clock;

  // `key` is the node's own. `on_lease` is told when each lease that etcd has granted was asked for.
  NodeWrites(const Config& config, std::string key, std::function<void(Time)> on_lease);

  // Best effort: a change that fails, or has to wait for long, is dropped.
  void change(const MembershipChange& change);
  void renew_registration();
  void set_backends(const std::vector<BackendConfig>& backends);
  // The backends find their services among these. Returns whether the registration needs renewing.
  bool set_services(const std::vector<Service>& services);
  void answer(const ServiceAnswer& answer);
  void set_lease_need(LeaseNeed need);
  // After a reload. etcd then admits nodes with these keys too.
  void set_keys(const Keys& keys);
  // The node has heard the fabric with these keys, and been heard. etcd then refuses older keys and versions.
  void confirm_keys(const Keys& keys);
  bool retire(Duration patience);

  Registration registration() const;
  KeyNames keys() const;
  bool has_keys_of(const FabricRecord& fabric) const;

  // Nothing is written before the first. With `is_claimed`, another machine wants this forwarder's number.
  void on_snapshot(NodeId id, std::shared_ptr<const Membership> membership, bool is_claimed);
  // Makes the most urgent write, or waits until then for one.
  void write_next(Store& store, const Follower& follower, Clock::time_point until,
                  const std::stop_token& stop);

 private:
  struct Queued {
    MembershipChange change;
    Clock::time_point at;
  };

  // With the mutex held.
  void list_backends();
  bool has_keys_to_write() const;
  bool has_lease_to_write() const;
  void write_keys(Store& store, const Follower& follower, std::unique_lock<std::mutex>& lock);
  void write_lease(Store& store, std::unique_lock<std::mutex>& lock);

  const std::string key_;
  const std::function<void(Time)> on_lease_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  NodeId id_ = NodeId::kNone;
  std::shared_ptr<const Membership> membership_;
  std::vector<BackendConfig> backends_;
  std::vector<Service> services_;
  std::optional<ServiceAnswer> answer_;
  Registration registration_;
  bool registration_changed_ = false;
  bool claimed_ = false;  // Rewriting the registration answers the claim.
  KeyNames keys_;
  KeyNames told_keys_;           // The last that etcd was told of.
  bool keys_confirmed_ = false;  // And etcd has yet to hear that.
  Clock::time_point confirm_after_;
  LeaseNeed lease_need_ = LeaseNeed::kNoChange;
  Clock::time_point lease_after_;
  std::deque<Queued> queue_;
  bool leaving_ = false;
  bool left_ = false;
};

}  // namespace ff
