// When each of the membership's keys was last written, as far as a node has seen. That can show a restore
// even once etcd has compacted its history.
#pragma once

#include "control/etcd/client.h"
#include "control/registry/schema.h"

namespace ff {

class KnownWrites {
 public:
  explicit KnownWrites(const Config& config) : keys_(config) {}

  void note(const etcd::Entry& change);
  void forget(const std::string& key) { written_.erase(key); }
  void clear() { written_.clear(); }

  // Throws WentBack if etcd lacks one of them. It reads all that is under `prefixes`.
  void check(etcd::Client& client, const std::vector<std::string>& prefixes) const;

 private:
  KeySpace keys_;
  std::map<std::string, EtcdRevision> written_;
};

}  // namespace ff
