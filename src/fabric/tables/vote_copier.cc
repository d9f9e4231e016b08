#include "fabric/tables/vote_copier.h"

namespace ff {
namespace {

// Packets wait while a slice is saved.
constexpr size_t kVotesPerSlice = 8192;

// A merge would weigh a tuple's votes against each other, so each is carried as it is.
struct CarriedVote {
  ShardId shard = 0;
  msg::Listed listed;
  bool disputed = false;
  bool counted = false;
  bool of_one_round = false;
  bool lap = false;
};

}  // namespace

bool VoteCopier::save_slice(Archive& archive) {
  Votes::Changes changed = votes_.take_changes();
  std::vector<std::pair<ShardId, msg::Listed>> tombstones = votes_.take_burials();
  std::vector<CarriedVote> carried;
  const auto list = [&](ShardId shard, const Flow& flow, const Vote& vote) {
    carried.push_back(
        {shard, votes_.listed(shard, flow, vote), vote.disputed, vote.counted, vote.of_one_round, vote.lap});
  };
  for (const auto& [flow, shard] : changed)
    votes_.table().each(hasher_.key(flow, shard), [&](const Vote& vote) { list(shard, flow, vote); });
  const size_t enough = carried.size() + tombstones.size() + kVotesPerSlice;
  for (; next_shard_ < hasher_.shards() && carried.size() + tombstones.size() < enough; ++next_shard_) {
    const auto shard = static_cast<ShardId>(next_shard_);
    votes_.table().scan(shard, [&](const auto& flow, const Vote& vote) { list(shard, flow.unpack(), vote); });
    votes_.list_tombstones(
        shard, [](NodeId) { return true; },
        [&](const msg::Listed& one) { tombstones.emplace_back(shard, one); });
  }
  archive(changed, carried, tombstones);
  return next_shard_ == hasher_.shards();
}

void VoteCopier::load_slice(Archive& archive) {
  Votes::Changes changed;
  std::vector<CarriedVote> carried;
  std::vector<std::pair<ShardId, msg::Listed>> tombstones;
  archive(changed, carried, tombstones);
  for (const auto& [shard, one] : tombstones) {
    Archive::require(shard < hasher_.shards());
    one.lasts_s == 0 ? votes_.clear(shard)
                     : votes_.bury(key_of(hasher_, shard, one), one.route.host, one.isn, one.lasts_s);
  }
  for (const auto& [flow, shard] : changed) {
    Archive::require(shard < hasher_.shards());
    votes_.clear(hasher_.key(flow, shard));
  }
  for (const CarriedVote& one : carried) {
    Archive::require(one.shard < hasher_.shards());
    Vote& vote = votes_.restore(hasher_.key(one.listed.flow, one.shard), one.listed);
    vote.disputed = one.disputed;
    vote.counted = one.counted;
    vote.of_one_round = one.of_one_round;
    vote.lap = one.lap;
  }
}

void VoteCopier::require_all_saved() {
  if (!votes_.take_changes().empty() || !votes_.take_burials().empty())
    throw std::runtime_error("a vote has changed after it was saved");
}

void VoteCopier::abandon() {
  next_shard_ = 0;
  votes_.ignore_changes();
}

}  // namespace ff
