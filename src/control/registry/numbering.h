// Gives the membership's writes their revisions, which are also the nodes' ids.
//
// Those have 32 bits, and at first they are etcd's own. But claims would use them up, and other users of etcd
// would give one membership many. So once a forwarder has run or a port been claimed, a write skips the
// revisions that etcd has spent since the one before. It names its own number, on the
// condition that no other came between. That begins a run: writers that collide need no turns, since each
// takes etcd's revision less what the run's first has skipped.
#pragma once

#include "control/etcd/client.h"
#include "control/registry/schema.h"

namespace ff {

class Numbering {
 public:
  explicit Numbering(const KeySpace& keys) : last_{keys.last_number()}, run_{keys.run()} {}

  // note() takes the outcome of a transaction that has these reads.
  etcd::Txn read(etcd::Txn txn) const { return txn.read(last_.key).read(run_.key); }
  void note(const etcd::Outcome& outcome);

  bool skips() const { return run_.exists(); }
  void begin_skipping(etcd::Txn& txn) const;

  // Runs the transaction that `build` makes, again if only another's number was in its way.
  etcd::Outcome write(absl::FunctionRef<etcd::Txn(Stamp)> build,
                      absl::FunctionRef<etcd::Outcome(const etcd::Txn&)> run);

  // The fabric's revision, as of the last outcome that was noted.
  Revision reached() const;

 private:
  Stamp next(bool may_skip) const;

  etcd::Entry last_;
  etcd::Entry run_;
  EtcdRevision seen_ = EtcdRevision::kNone;
};

}  // namespace ff
