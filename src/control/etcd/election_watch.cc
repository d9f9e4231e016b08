#include "control/etcd/election_watch.h"

namespace ff::etcd {
namespace {

constexpr Duration kShortestRest = 100ms;
constexpr int kRestForEachAnswerTime = 10;  // A member that is slow is asked less.

}  // namespace

ElectionWatch::ElectionWatch(HttpClient& http, const EtcdConfig& config, size_t endpoint)
    : http_(http), config_(config), endpoint_(endpoint), next_(Clock::now() + kShortestRest) {}

bool ElectionWatch::new_leader() {
  const Clock::time_point now = Clock::now();
  // An empty transaction needs no quorum.
  if (!question_ && now >= next_) question_ = post(http_, config_, endpoint_, "/v3/kv/txn", "{}");
  if (!question_ || !question_->done()) return false;
  const auto answered = std::exchange(question_, nullptr);
  const std::string term = header_field(*answered, "raft_term");
  const Duration shortest = answered->retry_after(kLongestRetryAfter).value_or(kShortestRest);
  next_ = now + std::max<Clock::duration>(shortest, (now - next_) * kRestForEachAnswerTime);
  if (term.empty()) return false;
  const std::string before = std::exchange(term_, term);
  return !before.empty() && before != term;
}

}  // namespace ff::etcd
