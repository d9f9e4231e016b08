#include "control/registry/numbering.h"

namespace ff {
namespace {

// A collision costs a second wait for etcd's quorum, so a few revisions are not worth skipping.
constexpr uint64_t kFewestSkipped = 8;

}  // namespace

void Numbering::note(const etcd::Outcome& outcome) {
  last_ = outcome.find(last_.key);
  run_ = outcome.find(run_.key);
  seen_ = outcome.revision;
}

void Numbering::begin_skipping(etcd::Txn& txn) const {
  txn.if_modified_at(run_.key, EtcdRevision::kNone)
      .put(run_.key, encode_mark())
      .put(last_.key, encode(Stamp{}));
}

Stamp Numbering::next(bool may_skip) const {
  if (!skips()) return {};
  const auto last = static_cast<uint64_t>(decode_number(last_));
  const uint64_t written = etcd::number_of(last_.modified);
  if (may_skip && etcd::number_of(seen_) - written >= kFewestSkipped) return {.number = last + 1};
  return {.skipped = written - last};
}

Revision Numbering::reached() const {
  return skips() ? decode_number(last_) : as_revision(etcd::number_of(seen_));
}

etcd::Outcome Numbering::write(absl::FunctionRef<etcd::Txn(Stamp)> build,
                               absl::FunctionRef<etcd::Outcome(const etcd::Txn&)> run) {
  for (bool may_skip = true;;) {
    const Stamp stamp = next(may_skip);
    const bool begins_run = stamp.number != 0;
    const etcd::Entry guard = begins_run ? last_ : run_;
    etcd::Txn txn = read(build(stamp)).if_modified_at(guard.key, guard.modified);
    if (skips()) txn.put(last_.key, encode(stamp));
    if (begins_run) txn.put(run_.key, encode_mark());
    const etcd::Outcome outcome = run(txn);
    note(outcome);
    if (outcome.applied || outcome.find(guard.key).modified == guard.modified) return outcome;
    may_skip = may_skip && !begins_run;
  }
}

}  // namespace ff
