#include "fabric/tables/vote_copier.h"

namespace ff {
namespace {

// Packets wait while a slice is saved.
constexpr size_t kVotesPerSlice = 8192;

// A merge would weigh a tuple's votes against each other, so each is carried as it is.
struct CarriedVote {
  msg::Listed listed;
  bool disputed = false;
  bool counted = false;
  bool of_one_round = false;
  bool lap = false;
};

}  // namespace

bool VoteCopier::save_slice(Archive& archive) {
  std::vector<Flow> changed = votes_.take_changes();
  std::vector<CarriedVote> carried;
  const auto list = [&](const Flow& flow, const Vote& vote) {
    carried.push_back({votes_.listed(flow, vote), vote.disputed, vote.counted, vote.of_one_round, vote.lap});
  };
  for (const Flow& flow : changed)
    votes_.table().each(hasher_.key(flow), [&](const Vote& vote) { list(flow, vote); });
  const size_t enough = carried.size() + kVotesPerSlice;
  for (; next_shard_ < hasher_.shards() && carried.size() < enough; ++next_shard_) {
    votes_.table().scan(static_cast<ShardId>(next_shard_),
                        [&](const auto& flow, const Vote& vote) { list(flow.unpack(), vote); });
  }
  archive(changed, carried);
  return next_shard_ == hasher_.shards();
}

void VoteCopier::load_slice(Archive& archive) {
  std::vector<Flow> changed;
  std::vector<CarriedVote> carried;
  archive(changed, carried);
  for (const Flow& flow : changed) votes_.clear(hasher_.key(flow));
  for (const CarriedVote& one : carried) {
    Vote& vote = votes_.restore(hasher_.key(one.listed.flow), one.listed);
    vote.disputed = one.disputed;
    vote.counted = one.counted;
    vote.of_one_round = one.of_one_round;
    vote.lap = one.lap;
  }
}

void VoteCopier::require_all_saved() {
  if (!votes_.take_changes().empty()) throw std::runtime_error("a vote has changed after it was saved");
}

void VoteCopier::abandon() {
  next_shard_ = 0;
  votes_.ignore_changes();
}

}  // namespace ff
