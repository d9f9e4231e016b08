// Transactions against an etcd cluster, some of whose members may be dead, leaderless or far away.
#pragma once

#include <functional>
#include <map>
#include <stop_token>

#include "control/etcd/cluster_check.h"

namespace ff::etcd {

// The writes happen only if every condition holds. The reads happen either way, after the writes.
class Txn {
 public:
  // EtcdRevision::kNone: only if the key does not exist.
  Txn& if_modified_at(const std::string& key, EtcdRevision revision);
  // Only if no key with this prefix has been written after that revision. A deletion does not count.
  Txn& if_unwritten_since(const std::string& prefix, EtcdRevision revision);
  Txn& put(const std::string& key, const std::string& value);
  Txn& erase(const std::string& key);
  Txn& read(const std::string& key);
  // The client throws Compacted if that is too long ago.
  Txn& read_at(const std::string& key, EtcdRevision revision);
  Txn& read_under(const std::string& prefix);
  Txn& read_under_each(const std::vector<std::string>& prefixes);
  Txn& read_names_under(const std::string& prefix);
  Txn& read_names_at(const std::string& prefix, EtcdRevision revision);
  // As three reads, of which the second has only the names under `inner`.
  Txn& read_around(const std::string& prefix, const std::string& inner);
  // One at most.
  Txn& read_a_name_written_since(const std::string& prefix, EtcdRevision revision);

  // Its writes are no change that the client's log should have.
  Txn& unlogged();
  // It throws Full in place of waiting for room.
  Txn& unless_full();
  // Marks a read of many keys, which even a healthy member takes a while over.
  Txn& large();
  // The reads need only a member that has a leader, and may be out of date.
  Txn& without_quorum();
  // They need only a member that runs, and may be far out of date.
  Txn& without_leader();

  size_t reads() const { return reads_.size(); }
  bool needs_quorum() const { return needs_quorum_; }
  bool needs_leader() const { return needs_leader_; }
  bool puts() const { return puts_; }
  bool is_logged() const { return is_logged_ && !writes_.empty(); }
  bool waits_for_room() const { return waits_for_room_; }
  bool is_large() const { return large_; }
  std::string to_json() const;

 private:
  std::vector<nlohmann::json> conditions_;
  std::vector<nlohmann::json> writes_;
  std::vector<nlohmann::json> reads_;
  bool puts_ = false;
  bool is_logged_ = true;
  bool large_ = false;
  bool waits_for_room_ = true;
  bool needs_quorum_ = true;
  bool needs_leader_ = true;
};

struct Outcome {
  bool applied = false;
  EtcdRevision revision = EtcdRevision::kNone;
  std::vector<Entry> entries;
  std::string cluster_id{};      // As in Cluster.
  std::vector<size_t> counts{};  // For each read, the keys in its range, whether or not they were returned.

  Entry find(const std::string& key) const;
};

// A request that is not answered soon is also sent to the next member, and the first answer counts. So a
// transaction may run more than once, and late: every write needs a condition that it makes false.
class Client {
 public:
  Client(EtcdConfig config, Duration patience, std::stop_token stop = {});

  // Throws Unavailable when its patience ends or it is stopped.
  Outcome run(const Txn& txn) { return run(txn, patience_); }
  Outcome run(const Txn& txn, Duration patience);
  // Why etcd refuses writes though it answers reads. Empty if it does not. Throws likewise.
  std::string alarm();
  // As one member knows it, which needs no leader for that. Throws likewise.
  Cluster cluster();

  // The member that answered last, which the next transaction asks first.
  size_t endpoint() const { return endpoint_; }
  bool has_one_endpoint() const { return config_.endpoints.size() == 1; }
  void prefer(size_t endpoint) { endpoint_ = endpoint; }
  void leave_alone(size_t endpoint, Duration pause) {
    left_alone_until_[endpoint] = std::chrono::steady_clock::now() + pause;
  }
  void set_patience(Duration patience) { patience_ = patience; }
  // From now on an answer counts only if ClusterCheck accepts it. Another call has it check the next anew.
  void check_cluster() { cluster_ ? cluster_->doubt() : void(cluster_.emplace(http_, config_, stop_)); }
  // Likewise, for a client that goes on where `earlier` has stopped.
  void check_cluster_after(const Client& earlier) {
    cluster_.emplace(http_, config_, stop_).expect_as(earlier.checked());
  }
  // The cluster that gave the last answer. It asks only if the check has not.
  Cluster answering_cluster() { return cluster_ && !has_one_endpoint() ? cluster_->cluster() : cluster(); }
  // That answer counted only because most endpoints were silent.
  bool has_heard_too_few() const { return cluster_ && !has_one_endpoint() && cluster_->is_a_guess(); }
  // The revision of the last transaction that has put a key.
  EtcdRevision last_put() const { return last_put_; }
  // The next transaction that writes also puts this key.
  void log_next_write(Entry entry) { log_entry_ = std::move(entry); }
  bool has_logged() const { return has_logged_; }
  // Only after check_cluster().
  const ClusterCheck& checked() const { return *cluster_; }
  void expect_cluster(const std::string& id) { cluster_->expect(id); }
  // Before a write that somebody will rely on. A guess is slow to check, and has its own turn.
  void recheck_cluster() {
    if (!cluster_->is_a_guess()) cluster_->doubt();
  }
  // `complain` gets the reason as soon as a transaction has failed at every member or is overdue, while the
  // client goes on trying.
  void on_delay(std::function<void(const std::string&)> complain) { complain_ = std::move(complain); }

 private:
  struct Question {
    std::string_view path;
    std::string content;
    bool needs_leader = false;
    bool large = false;
    bool waits_for_room = true;
  };

  std::string ask(const Question& question, Duration patience);

  EtcdConfig config_;
  Duration patience_;
  std::stop_token stop_;
  std::function<void(const std::string&)> complain_ = [](const std::string& /*reason*/) {};
  HttpClient http_;
  std::optional<ClusterCheck> cluster_;
  size_t endpoint_ = 0;
  std::map<size_t, std::chrono::steady_clock::time_point> left_alone_until_;  // By endpoint.
  Duration answer_time_{};
  EtcdRevision last_put_ = EtcdRevision::kNone;
  std::optional<Entry> log_entry_;
  bool has_logged_ = false;
};

}  // namespace ff::etcd
