// Whenever its process dies, a ledger must have every vote that was written, or say that it has not.
#include "fabric/tables/ledger.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <random>
#include <set>

namespace ff {
namespace {

constexpr uint32_t kTwoShards = 2;
constexpr Revision kTenure{7};

struct Memory final : LedgerMemory {
  explicit Memory(size_t size) : owned(size), bytes(owned) {}
  explicit Memory(Bytes copied) : owned(copied.begin(), copied.end()), bytes(owned) {}

  uint64_t id() const override { return 1; }
  uint8_t* start() const override { return bytes.data(); }
  bool reserve(size_t size) override {
    if (on_step) on_step();
    most_reserved = std::max(most_reserved, size);
    return size <= bytes.size();
  }

  std::vector<uint8_t> owned;
  MutableBytes bytes;
  std::function<void()> on_step;  // Before each look at a block.
  size_t most_reserved = 0;
};

using Isns = std::set<uint32_t>;

// One in eight is of IPv6.
Flow ledger_flow(uint32_t isn) {
  Flow flow{{IpAddress::v4(isn), 1}, {IpAddress::v4(2), 3}, Protocol::kTcp};
  if (isn % 16 >= 14) flow.client.address.bytes[0] = flow.service.address.bytes[0] = 0x20;
  return flow;
}

Vote vote(uint32_t isn) { return {.host = NodeId{5}, .isn = isn, .ballot_ms = 1000 + isn, .has_isn = true}; }

void append(Ledger& ledger, ShardId shard, uint32_t isn, VoteEvent event = VoteEvent::kFirst) {
  ledger.append({ledger_flow(isn), shard}, vote(isn), event);
}

void rewrite(Ledger& ledger, ShardId shard, const Isns& isns) {
  ledger.rewrite(shard, kTenure, [&](Ledger::Copy& copy) {
    for (const uint32_t isn : isns) copy.add(ledger_flow(isn), vote(isn));
  });
}

std::optional<Isns> read(const Ledger& ledger, ShardId shard) {
  const std::optional<std::vector<msg::Listed>> votes = ledger.read(shard);
  if (!votes) return std::nullopt;
  Isns isns;
  for (const msg::Listed& listed : *votes)
    isns.insert(listed.flow == ledger_flow(listed.isn) ? listed.isn : 0);
  return isns;
}

// Each shard has the latest hundred or so of its votes.
void churn(Ledger& ledger, std::array<Isns, kTwoShards>& kept, uint32_t votes) {
  for (uint32_t isn = 1; isn <= votes; ++isn) {
    const auto shard = static_cast<ShardId>(isn % kTwoShards);
    append(ledger, shard, isn);
    kept[shard].insert(isn);
    if (kept[shard].size() > 100)
      append(ledger, shard, kept[shard].extract(kept[shard].begin()).value(), VoteEvent::kGone);
    if (const std::optional<ShardId> oldest = ledger.oldest(); oldest && ledger.is_long())
      rewrite(ledger, *oldest, kept[*oldest]);
  }
}

// Goes round the ring with one shard, which must harm no other.
void go_round(Ledger& ledger, ShardId shard) {
  for (uint32_t isn = 0; isn < 500; ++isn) {
    append(ledger, shard, UINT32_MAX, VoteEvent::kGone);
    if (const std::optional<ShardId> oldest = ledger.oldest(); oldest && isn > 400 && ledger.is_long())
      ledger.move_up(*oldest);
  }
}

TEST(Ledger, IsBlankAtFirstAndKeepsNoChangeUntilItHasAllTheVotes) {
  Memory memory(8192);
  Ledger ledger(&memory, kTwoShards);
  append(ledger, 0, 1);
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
    Memory left(memory.bytes);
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

// Shard 0 gets the votes 1, 2 and so on, and `written` counts them.
[[noreturn]] void write_under_trace(Ledger& ledger, uint32_t votes, volatile uint32_t& written) {
  if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0 || raise(SIGSTOP) != 0) _exit(1);
  for (uint32_t isn = 1; isn <= votes; ++isn) {
    append(ledger, 0, isn);
    written = isn;
    if (isn % 10 != 0) continue;
    rewrite(ledger, 1, {});
    ledger.rewrite(0, kTenure, [&](Ledger::Copy& copy) {
      for (uint32_t earlier = 1; earlier <= isn; ++earlier) copy.add(ledger_flow(earlier), vote(earlier));
    });
  }
  _exit(0);
}

TEST(Ledger, IsWholeAfterEveryInstruction) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "it would step through the sanitizer, whose instructions the product does not have";
#endif
  constexpr uint32_t kVotes = 70;  // Enough for the ring to grow, and to come round.
  constexpr size_t kBytes = 1 << 17;
  void* shared = mmap(nullptr, kBytes + 4, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Memory memory(0);
  memory.bytes = {static_cast<uint8_t*>(shared), kBytes};
  volatile uint32_t& written = static_cast<uint32_t*>(shared)[kBytes / 4];
  Ledger ledger(&memory, kTwoShards);
  for (const ShardId shard : {1, 0}) rewrite(ledger, shard, {});
  const pid_t child = fork();
  if (child == 0) write_under_trace(ledger, kVotes, written);

  std::vector<uint8_t> before(1 << 14);
  size_t broken = 0;
  for (int status = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status);
       ptrace(PTRACE_SINGLESTEP, child, nullptr, WSTOPSIG(status) == SIGSEGV ? SIGKILL : 0)) {
    if (std::memcmp(before.data(), shared, before.size()) == 0) continue;
    std::memcpy(before.data(), shared, before.size());
    Memory left(memory.bytes);
    Ledger successor(&left, kTwoShards);
    go_round(successor, 1);
    const std::optional<Isns> found = read(successor, 0);
    const bool is_whole = found && found->size() >= written && read(successor, 1) == Isns{} &&
                          (found->empty() || (*found->begin() == 1 && *found->rbegin() == found->size()));
    broken += is_whole ? 0 : 1;
  }
  EXPECT_EQ(broken, 0U);
  EXPECT_EQ(uint32_t{written}, kVotes);
  munmap(shared, kBytes + 4);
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
  Memory memory(1 << 14);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {});
  for (uint32_t isn = 0; isn < 1000; ++isn) {
    if (isn == 150) rewrite(ledger, 1, {1});
    append(ledger, 0, isn);
  }
  EXPECT_EQ(read(ledger, 0), std::nullopt);
  EXPECT_EQ(read(ledger, 1), Isns{1});
  rewrite(ledger, 0, {2, 3});
  EXPECT_EQ(read(ledger, 0), (Isns{2, 3}));
  EXPECT_EQ(read(ledger, 1), Isns{1});
}

TEST(Ledger, ThatIsFullGetsRoomByMovingItsOldestChain) {
  Memory memory(1 << 14);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {});
  rewrite(ledger, 1, {1});
  for (uint32_t isn = 0; isn < 1000; ++isn) append(ledger, 0, isn);
  ASSERT_TRUE(ledger.is_long());
  ASSERT_EQ(ledger.oldest(), 1);
  ledger.move_up(1);
  rewrite(ledger, 0, {2, 3});
  EXPECT_EQ(read(ledger, 0), (Isns{2, 3}));
  EXPECT_EQ(read(ledger, 1), Isns{1});
}

TEST(Ledger, KeepsEveryFieldOfAVote) {
  Memory memory(1 << 20);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {});
  std::mt19937_64 random(1);
  const auto word = [&] { return static_cast<uint32_t>(random() >> (32 + random() % 32)); };
  const auto flag = [&] { return random() % 2 == 0; };
  std::vector<msg::Listed> written;
  for (uint32_t number = 0; number < 2000; ++number) {
    Flow flow = ledger_flow(number);
    flow.protocol = flag() ? Protocol::kTcp : Protocol::kUdp;
    flow.service.address.bytes[15] = random() % 2;
    flow.service.port = static_cast<uint16_t>(random());
    Vote one{NodeId{word() | 1}, HoldId{word()}, word(), 0, random() >> (22 + random() % 42)};
    one.superseded = flag();
    one.has_isn = flag();
    one.finished = flag();
    one.has_server_isn = !one.finished && flag();
    if (one.has_server_isn) one.server_isn = word();
    ledger.append({flow, 0}, one, VoteEvent::kChanged);
    one.describe(written.emplace_back(msg::Listed{flow}));
  }
  const auto fields = [](const msg::Listed& listed) { return boost::pfr::structure_tie(listed); };
  EXPECT_TRUE(std::ranges::equal(ledger.read(0).value(), written, {}, fields, fields));
  ledger.move_up(0);
  EXPECT_TRUE(std::ranges::equal(ledger.read(0).value(), written, {}, fields, fields));
}

TEST(Ledger, KnowsThatATuplesFirstVoteFollowsTheReleaseOfAllOthers) {
  Memory memory(8192);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {1});
  ledger.append({ledger_flow(1), 0}, {.host = NodeId{6}}, VoteEvent::kChanged);
  EXPECT_EQ(ledger.read(0).value().size(), 2U);
  ledger.append({ledger_flow(1), 0}, {.host = NodeId{7}}, VoteEvent::kFirst);
  ASSERT_EQ(ledger.read(0).value().size(), 1U);
  EXPECT_EQ(ledger.read(0).value().front().route.host, NodeId{7});
}

TEST(Ledger, TakesAVoteWithMoreIsnsThanAPageHoldsToHaveAny) {
  Memory memory(1 << 14);
  Ledger ledger(&memory, kTwoShards);
  rewrite(ledger, 0, {1});
  for (uint32_t isn = 2; isn < 130; ++isn)
    ledger.append({ledger_flow(1), 0}, vote(isn), VoteEvent::kEarlierIsn);
  EXPECT_EQ(ledger.read(0).value().front().earlier_isns.size(), 128U);
  EXPECT_FALSE(ledger.read(0).value().front().any_isn);
  ledger.append({ledger_flow(1), 0}, vote(130), VoteEvent::kEarlierIsn);
  EXPECT_TRUE(ledger.read(0).value().front().any_isn);
}

TEST(Ledger, DoesNotGrowAfterManyCopiesThatWereNotOwed) {
  Memory memory(1 << 22);
  Ledger ledger(&memory, kTwoShards);
  std::array<Isns, kTwoShards> kept;
  for (uint32_t copy = 0; copy < 10'000; ++copy) rewrite(ledger, copy % kTwoShards, {});
  churn(ledger, kept, 20'000);
  EXPECT_LT(memory.most_reserved, 30'000U);
}

// Each of many shards has a copy and later changes, and each sector of the ledger is harmed in turn. The
// first is spared, since a file without it is no ledger.
void expect_equal_or_lost(const std::function<void(MutableBytes rest)>& harm) {
  constexpr uint32_t kManyShards = 128;
  constexpr size_t kSectorBytes = 512;
  Memory memory(1 << 17);
  Ledger ledger(&memory, kManyShards);
  std::vector<Isns> kept(kManyShards);
  std::mt19937 random(1);
  for (ShardId shard = 0; shard < kManyShards; ++shard) {
    for (size_t votes = random() % 16; votes > 0; --votes) kept[shard].insert(random() % 1'000'000);
    ledger.note_voting(shard, kTenure);
    rewrite(ledger, shard, kept[shard]);
  }
  for (uint32_t isn = 1; isn < 300; ++isn) append(ledger, random() % kManyShards, isn);

  const auto fields = [](const msg::Listed& listed) { return boost::pfr::structure_tie(listed); };
  std::array<size_t, 2> lost_and_whole{};
  for (size_t at = kSectorBytes; at < ledger.bytes(); at += kSectorBytes) {
    Memory left(memory.bytes);
    harm(left.bytes.subspan(at));
    const Ledger successor(&left, kManyShards);
    for (ShardId shard = 0; shard < kManyShards; ++shard) {
      const std::optional<std::vector<msg::Listed>> found = successor.read(shard);
      ++lost_and_whole[found ? 1 : 0];
      ASSERT_TRUE(!found || std::ranges::equal(*found, ledger.read(shard).value(), {}, fields, fields))
          << "shard " << shard << " after harm at " << at;
      ASSERT_FALSE(successor.has_no_votes_since(shard, kTenure))
          << "shard " << shard << " after harm at " << at;
    }
  }
  EXPECT_GT(std::ranges::min(lost_and_whole), 0U);
}

TEST(Ledger, ThatIsCutAnywhereIsEqualOrLost) {
  expect_equal_or_lost([](MutableBytes rest) { std::ranges::fill(rest, 0); });
}

TEST(Ledger, WithAHoleAnywhereIsEqualOrLost) {
  for (const size_t bytes : {512, 4096})
    expect_equal_or_lost([&](MutableBytes rest) { std::ranges::fill(rest.first(bytes), 0); });
}

TEST(Ledger, WithAChangedByteIsEqualOrLost) {
  expect_equal_or_lost([](MutableBytes rest) { rest[5] ^= 0x10; });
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
