// Whenever its process dies, a ledger must have every vote that was written, or say that it has not.
#include "fabric/tables/ledger.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ff {
namespace {

constexpr uint32_t kTwoShards = 2;
constexpr Revision kTenure{7};

struct Memory final : LedgerMemory {
  explicit Memory(size_t size) : bytes(size) {}

  uint64_t id() const override { return 1; }
  uint8_t* start() const override { return bytes.data(); }
  bool reserve(size_t size) override {
    if (on_step) on_step();
    most_reserved = std::max(most_reserved, size);
    return size <= bytes.size();
  }

  mutable std::vector<uint8_t> bytes;
  std::function<void()> on_step;  // Before each look at a block.
  size_t most_reserved = 0;
};

using Isns = std::set<uint32_t>;

msg::Listed vote(uint32_t isn) {
  return {.flow = {{IpAddress::v4(isn), 1}, {IpAddress::v4(2), 3}, Protocol::kTcp},
          .route = {NodeId{5}},
          .ballot = Ballot{1000 + isn},
          .has_isn = true,
          .isn = isn};
}

void rewrite(Ledger& ledger, ShardId shard, const Isns& isns) {
  ledger.rewrite(shard, kTenure, [&](Ledger::Add add) {
    for (const uint32_t isn : isns) add(vote(isn));
  });
}

std::optional<Isns> read(const Ledger& ledger, ShardId shard) {
  Isns isns;
  const bool is_whole = ledger.read(shard, [&](const msg::Listed& listed, bool is_released) {
    is_released ? void(isns.erase(listed.isn)) : void(isns.insert(listed.isn));
  });
  return is_whole ? std::optional(isns) : std::nullopt;
}

// Each shard has the latest hundred or so of its votes.
void churn(Ledger& ledger, std::array<Isns, kTwoShards>& kept, uint32_t votes) {
  for (uint32_t isn = 1; isn <= votes; ++isn) {
    const auto shard = static_cast<ShardId>(isn % kTwoShards);
    ledger.append(shard, vote(isn), /*is_released=*/false);
    kept[shard].insert(isn);
    if (kept[shard].size() > 100)
      ledger.append(shard, vote(kept[shard].extract(kept[shard].begin()).value()), /*is_released=*/true);
    if (ledger.is_long(shard)) rewrite(ledger, shard, kept[shard]);
  }
}

TEST(Ledger, IsBlankAtFirstAndKeepsNoChangeUntilItHasAllTheVotes) {
  Memory memory(4096);
  Ledger ledger(&memory, kTwoShards);
  ledger.append(0, vote(1), /*is_released=*/false);
  EXPECT_EQ(read(ledger, 0), std::nullopt);
  rewrite(ledger, 0, {});
  EXPECT_EQ(read(ledger, 0), Isns{});
}

TEST(Ledger, IsWholeWheneverItsProcessDies) {
  Memory memory(1 << 16);
  Ledger ledger(&memory, kTwoShards);
  std::array<Isns, kTwoShards> kept;
  for (const ShardId shard : {0, 1}) rewrite(ledger, shard, {});
  size_t deaths = 0;
  memory.on_step = [&] {
    ++deaths;
    Memory left(0);
    left.bytes = memory.bytes;
    Ledger successor(&left, kTwoShards);
    // What it writes must not land in the other shard's blocks.
    rewrite(successor, deaths % 2, kept[deaths % 2]);
    for (const ShardId shard : {0, 1}) {
      const std::optional<Isns> found = read(successor, shard);
      ASSERT_TRUE(found && std::ranges::includes(*found, kept[shard]));
    }
  };
  churn(ledger, kept, 600);
  EXPECT_GT(deaths, 1000U);
}

TEST(Ledger, DoesNotGrowWithChurn) {
  Memory memory(1 << 20);
  Ledger ledger(&memory, kTwoShards);
  std::array<Isns, kTwoShards> kept;
  for (const ShardId shard : {0, 1}) rewrite(ledger, shard, {});
  churn(ledger, kept, 50'000);
  for (const ShardId shard : {0, 1}) EXPECT_EQ(read(ledger, shard), kept[shard]);
  EXPECT_LT(memory.most_reserved, 30'000U);
}

TEST(Ledger, GivesUpAShardForWhichItHasNoRoom) {
  Memory memory(4096);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {});
  rewrite(ledger, 1, {1});
  for (uint32_t isn = 0; isn < 1000; ++isn) ledger.append(0, vote(isn), /*is_released=*/false);
  EXPECT_EQ(read(ledger, 0), std::nullopt);
  EXPECT_EQ(read(ledger, 1), Isns{1});
  rewrite(ledger, 0, {2, 3});
  EXPECT_EQ(read(ledger, 0), (Isns{2, 3}));
}

TEST(Ledger, TakesAVoteWithMoreIsnsThanABlockHoldsToHaveAny) {
  Memory memory(4096);
  Ledger ledger(&memory, kTwoShards);
  msg::Listed many = vote(1);
  many.earlier_isns.assign(128, UINT32_MAX);
  ledger.rewrite(0, kTenure, [&](Ledger::Add add) { add(many); });
  bool any_isn = false;
  EXPECT_TRUE(ledger.read(0, [&](const msg::Listed& listed, bool) { any_isn = listed.any_isn; }));
  EXPECT_TRUE(any_isn);
}

TEST(Ledger, CanBeWrittenAnewAfterDamage) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    Memory memory(1 << 16);
    Ledger ledger(&memory, kTwoShards);
    std::array<Isns, kTwoShards> kept;
    for (const ShardId shard : {0, 1}) rewrite(ledger, shard, {});
    churn(ledger, kept, 300);
    std::mt19937 random(seed);
    for (size_t at = 0; at < memory.most_reserved; ++at) memory.bytes[at] = static_cast<uint8_t>(random());
    EXPECT_EQ(read(ledger, 0), std::nullopt);
    rewrite(ledger, 0, {1});
    const std::optional<Isns> found = read(ledger, 0);
    EXPECT_TRUE(!found || found == Isns{1});
  }
}

}  // namespace
}  // namespace ff
