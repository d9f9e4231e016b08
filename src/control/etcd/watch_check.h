// A watch with no news sends nothing, and so does one whose proxy has lost the member behind it. TCP cannot
// tell them apart, since the proxy answers its probes. So a node asks etcd, on another connection, whether
// the watched keys have changed since the last change that the watch brought.
#pragma once

#include "control/etcd/client.h"

namespace ff::etcd {

struct WatchPosition {
  EtcdRevision seen = EtcdRevision::kNone;
  size_t keys = 0;  // How many were under the prefix then. A deletion leaves no other trace.

  bool operator==(const WatchPosition&) const = default;
};

// It rides on a quorum read that is made about once a second.
class WatchCheck {
 public:
  // Call it before each such read, with where the watch is. True if the last read found a change that the
  // watch has still not brought. It may add to `txn`.
  bool is_silent(const std::string& prefix, WatchPosition position, Txn& txn);
  // etcd goes through all of the prefix's keys to answer. On average it is asked for `keys_per_read` at most.
  void note(const std::string& prefix, const Outcome& outcome, size_t keys_per_read);

 private:
  WatchPosition position_;
  EtcdRevision reached_ = EtcdRevision::kNone;          // By etcd, at the last read.
  EtcdRevision unchanged_until_ = EtcdRevision::kNone;  // etcd has said so of the watched keys.
  std::optional<size_t> question_;                      // Its place among the transaction's reads.
  size_t reads_to_skip_ = 0;
  bool is_owed_a_change_ = false;
};

}  // namespace ff::etcd
