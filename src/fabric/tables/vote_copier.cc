#include "fabric/tables/vote_copier.h"

namespace ff {
namespace {

// Packets wait while a slice is saved.
constexpr size_t kVotesPerSlice = 8192;

}  // namespace

bool VoteCopier::save_slice(Archive& archive) {
  std::vector<Flow> changed = votes_.take_changes();
  std::vector<msg::Listed> listed;
  std::vector<uint32_t> counted;  // Places in `listed`.
  const auto list = [&](const Flow& flow, const Vote& vote) {
    if (vote.counted) counted.push_back(static_cast<uint32_t>(listed.size()));
    listed.push_back(votes_.listed(flow, vote));
  };
  for (const Flow& flow : changed)
    votes_.table().each(hasher_.key(flow), [&](const Vote& vote) { list(flow, vote); });
  const size_t enough = listed.size() + kVotesPerSlice;
  for (; next_shard_ < hasher_.shards() && listed.size() < enough; ++next_shard_) {
    votes_.table().scan(static_cast<ShardId>(next_shard_),
                        [&](const auto& flow, const Vote& vote) { list(flow.unpack(), vote); });
  }
  archive(changed, listed, counted);
  return next_shard_ == hasher_.shards();
}

void VoteCopier::load_slice(Archive& archive) {
  std::vector<Flow> changed;
  std::vector<msg::Listed> listed;
  std::vector<uint32_t> counted;
  archive(changed, listed, counted);
  for (const Flow& flow : changed) {
    const Key key = hasher_.key(flow);
    while (votes_.table().find(key) != nullptr) votes_.table().erase(key, [](const Vote&) { return true; });
  }
  for (const msg::Listed& entry : listed) votes_.merge(hasher_.key(entry.flow), entry);
  for (const uint32_t place : counted) {
    Archive::require(place < listed.size());
    const msg::Listed& entry = listed[place];
    if (Vote* vote = votes_.find(hasher_.key(entry.flow), entry.route.host)) vote->counted = true;
  }
}

void VoteCopier::abandon() {
  next_shard_ = 0;
  votes_.ignore_changes();
}

}  // namespace ff
