// When each of the membership's keys was last written, as far as a node has seen. That can show a restore
// even once etcd has compacted its history.
#pragma once

#include "control/etcd/client.h"
#include "control/registry/schema.h"

namespace ff {

class KnownWrites {
 public:
  explicit KnownWrites(const Config& config) : keys_(config), is_agent_(config.role == Role::kAgent) {}

  void set_sites(const std::vector<std::string>& names) { keys_.set_sites(names); }

  void note(const etcd::Entry& change);
  void forget(const std::string& key) { written_.erase(key); }
  void clear() {
    written_.clear();
    last_claim_ = last_deletion_ = {};
  }

  // Throws WentBack if etcd lacks one of them. It reads the fabric's record, and all that is under
  // `prefixes`.
  void check(etcd::Client& client, const std::vector<std::string>& prefixes) const;

 private:
  // The key that is written when this one is rightly erased. Nothing if it may go without a trace.
  std::optional<std::string> trace_of(const std::string& key) const;
  void check_missing(etcd::Client& client, const std::vector<std::string>& missing) const;
  void check_claim_fences(etcd::Client& client, const std::set<std::string>& missing) const;
  void check_last_changes(etcd::Client& client) const;

  KeySpace keys_;
  bool is_agent_;
  std::map<std::string, EtcdRevision> written_;
  // Claims may be very many. But a restore that has lost any has lost the last, and so with deletions.
  etcd::Entry last_claim_;
  etcd::Entry last_deletion_;
};

}  // namespace ff
