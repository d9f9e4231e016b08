#include "control/etcd/watch_check.h"

#include <algorithm>

namespace ff::etcd {
namespace {

constexpr size_t kMostReadsSkipped = 30;

}  // namespace

bool WatchCheck::is_silent(const std::string& prefix, WatchPosition position, Txn& txn) {
  const bool has_moved = std::exchange(position_, position) != position;
  const bool is_silent = std::exchange(is_owed_a_change_, false) && !has_moved;
  if (has_moved) unchanged_until_ = position.seen;
  question_.reset();
  if (reads_to_skip_ > 0) {
    --reads_to_skip_;
  } else if (!has_moved && !is_silent && reached_ > unchanged_until_) {
    question_ = txn.reads();
    txn.read_a_name_written_since(prefix, position.seen);
  }
  return is_silent;
}

void WatchCheck::note(const std::string& prefix, const Outcome& outcome, size_t keys_per_read) {
  reached_ = outcome.revision;
  is_owed_a_change_ = reached_ < position_.seen;  // A restored etcd has taken the member's place.
  if (!question_) return;
  const size_t keys = outcome.counts.at(*question_);
  is_owed_a_change_ |=
      keys != position_.keys || std::ranges::any_of(outcome.entries, [&](const Entry& entry) {
        return entry.key.starts_with(prefix) && entry.modified > position_.seen;
      });
  if (!is_owed_a_change_) unchanged_until_ = reached_;
  reads_to_skip_ = std::min(keys / keys_per_read, kMostReadsSkipped);
}

}  // namespace ff::etcd
