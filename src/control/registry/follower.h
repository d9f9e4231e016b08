// Keeps a node's mirror of etcd up to date, and publishes a snapshot after each change.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "control/etcd/client.h"
#include "control/etcd/watch.h"
#include "control/etcd/watch_check.h"
#include "control/registry/etcd_copy.h"
#include "control/registry/known_writes.h"
#include "control/registry/mirror.h"

namespace ff {

class Follower {
 public:
  using Publish = std::function<void(std::shared_ptr<const Membership>, const Mirror&)>;

  // It publishes nothing older than `oldest`, and nothing from a fabric with another identity or history.
  Follower(const Config& config, FabricRecord fabric, Revision oldest, Publish publish,
           const std::stop_token& stop);

  // This member has just answered, and has reached `oldest`. The first read from it needs no quorum.
  void begin_at(size_t endpoint);
  void prefer(size_t endpoint) { wanted_endpoint_ = endpoint; }
  // For an agent: the last change to each of the keys that its overrides come from.
  const std::vector<etcd::Entry>& override_writes() const { return override_writes_; }
  // Its predecessor saw these, so etcd must have them. Call it before run().
  void inherit(const std::vector<etcd::Entry>& override_writes);
  // Returns when stopped, and throws when the watch is lost. The next call goes on where this one ended.
  void run();
  // Throws unless the etcd that answers `client` has all that this node has seen.
  void check_history(etcd::Client& client);
  // By a read of KeySpace::rebuilt(): that has happened since this node last followed etcd. Only the fabric's
  // own writes count, since another user of etcd may have taken its revision further than the rebuild does.
  bool has_missed_rebuild(const etcd::Outcome& read) const {
    return read.find(keys_.rebuilt()).modified >
           std::max(last_write_.modified, static_cast<EtcdRevision>(oldest_));
  }
  // The last rebuild in the history that it follows.
  EtcdRevision rebuilt_at() const { return rebuilt_at_; }
  etcd::Client& client() { return client_; }

  // The rest is for another thread.

  // Asks `prober` for a read that only a member that keeps up with the others can answer. A watch that has
  // spoken since the last call is spared a few times. If another member answers before the watched one, the
  // watch moves there. If the answer is a refusal, the watched member is checked again. If the watch has
  // missed a change, it counts as lost.
  void check_watch(etcd::Client& prober, bool try_nearest);
  // etcd has passed its check and the watch has not broken since. It turns true just before a snapshot.
  bool following() const { return following_; }
  // Since begin_at(), the watch has stayed with that member, and that has never been away.
  bool is_unbroken() const { return unbroken_; }
  size_t watched_member() const { return wanted_endpoint_; }
  // It has followed a cluster that was only a guess, and `informant` has found most endpoints to be another.
  bool was_misled(const etcd::Client& informant) const;
  // As check_watch() or run() last read it.
  FabricRecord fabric() const;
  // Empty for an agent.
  const EtcdCopy& copy() const { return copy_; }

 private:
  struct Stream {
    std::string prefix;
    std::optional<etcd::Watch> watch;
    etcd::WatchCheck check;                       // check_watch()'s own.
    etcd::WatchPosition position;                 // Changed with the mutex held.
    std::optional<etcd::WatchPosition> stuck_at;  // check_watch()'s finding, likewise.
    std::optional<etcd::WatchPosition> reopened_at;
  };

  etcd::Outcome read_checked(etcd::Client& client, etcd::Txn txn);
  void take_fabric(const etcd::Entry& entry);
  // False if etcd has compacted that revision.
  bool check_last_write(etcd::Client& client) const;
  void begin_after(const etcd::Entry& rebuilt, etcd::Client& client);
  static void require_revision(const etcd::Outcome& read, EtcdRevision seen);
  void remember(const etcd::Entry& change);
  void apply(Mirror& mirror, const etcd::Entry& change);
  void read_everything(etcd::Txn txn);
  void catch_up();
  void open_watches();
  void take_changes();
  void require_speaking_watches();
  etcd::Outcome probe(etcd::Client& prober);
  void publish();
  void rest(Duration added);

  const Config& config_;
  KeySpace keys_;
  Revision oldest_;
  Publish publish_;
  std::stop_token stop_;
  etcd::Client client_;
  HttpClient http_;
  // The first gives snapshots their revision. An agent has a second, for its own host.
  std::vector<Stream> streams_;
  std::optional<Mirror> mirror_;  // Empty when everything must be read afresh.
  etcd::Entry last_write_;        // The newest that the mirror has taken, deletions apart.
  EtcdRevision rebuilt_at_ = EtcdRevision::kNone;
  size_t checked_endpoint_ = 0;  // It has been seen to have the known writes.
  KnownWrites known_writes_{config_};
  EtcdCopy copy_;
  std::vector<etcd::Entry> override_writes_;
  bool has_only_inherited_ = false;
  size_t watched_endpoint_ = 0;
  bool just_answered_ = false;
  Time last_change_;
  Duration gap_{};

  unsigned checks_spared_ = 0;  // check_watch()'s own.

  mutable std::mutex mutex_;
  FabricRecord fabric_;
  std::optional<etcd::Cluster> guess_;  // If it is one, the cluster whose history was last checked.
  EtcdRevision fabric_modified_ = EtcdRevision::kNone;
  std::atomic<EtcdRevision> newest_;  // No write's revision is above etcd's for it.
  std::atomic<size_t> wanted_endpoint_ = 0;
  std::atomic<bool> spoke_ = false;
  std::atomic<bool> unbroken_ = false;
  std::atomic<bool> in_doubt_ = false;
  std::atomic<bool> following_ = false;
};

}  // namespace ff
