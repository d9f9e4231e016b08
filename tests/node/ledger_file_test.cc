#include "state/ledger_file.h"

#include <gtest/gtest.h>

#include <fstream>
#include <numeric>

#include "control/config/key_file.h"
#include "fabric/tables/ledger.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

class LedgerFileTest : public testing::Test {
 protected:
  LedgerFileTest() {
    config.settings.keys = generate_keys();
    const std::unique_ptr<LedgerFile> ledger = open();
    id = ledger->id();
    EXPECT_TRUE(ledger->reserve(kFar + 1));
    ledger->start()[kFar] = 1;
  }
  ~LedgerFileTest() override { fs::remove_all(folder); }

  std::unique_ptr<LedgerFile> open() const {
    Inheritance inheritance;
    return LedgerFile::open(config, inheritance, /*is_successor=*/false);
  }
  void restore() const {
    std::ofstream(file, std::ios::in | std::ios::binary) << std::ifstream(folder / "copy").rdbuf();
  }
  static void remove_open_watermarks() {
    std::ifstream maps("/proc/self/maps");
    for (std::string word; maps >> word;) {
      if (word.starts_with("/dev/shm/flowfabric-witness-")) fs::remove(word);
    }
  }
  void expect_blank() const {
    const std::unique_ptr<LedgerFile> ledger = open();
    EXPECT_NE(ledger->id(), id);
    ASSERT_TRUE(ledger->reserve(kFar + 1));
    EXPECT_EQ(ledger->start()[kFar], 0);
  }

  static constexpr size_t kFar = 1'000'000;
  const fs::path folder = testing::TempDir() + "flowfabric-ledger-" + std::to_string(getpid());
  const fs::path file = folder / "ledger-west-0";
  Config config{.sites = {"west"}, .forwarder_state_dir = folder};
  uint64_t id = 0;
};

TEST_F(LedgerFileTest, OutlivesItsForwarder) {
  const std::unique_ptr<LedgerFile> ledger = open();
  EXPECT_EQ(ledger->id(), id);
  EXPECT_EQ(ledger->start()[kFar], 1);
}

// A build with that format wrote the fixture: ISNs 1 to 40 in shard 1, and 100 in shard 3.
TEST_F(LedgerFileTest, OpensWholeInFormat2) {
  constexpr std::streamoff kStampAt = 16;
  constexpr std::streamoff kHeadBytes = 256;
  config.settings.shards = 4;
  {
    std::ofstream out(file, std::ios::in | std::ios::binary);
    out.seekp(kStampAt) << "2 3";
    out.seekp(kHeadBytes) << std::ifstream(SOURCE_DIR "/tests/node/ledger-format-2/four-shards").rdbuf();
  }
  for (int start = 0; start < 2; ++start) {
    const std::unique_ptr<LedgerFile> memory = open();
    EXPECT_EQ(memory->id(), id);
    const Ledger ledger(memory.get(), config.settings.shards);
    std::vector<uint32_t> isns;
    for (const ShardId shard : {ShardId{1}, ShardId{3}}) {
      const std::vector<msg::Listed> votes = ledger.read(shard).value();
      for (const msg::Listed& vote : votes) isns.push_back(vote.isn);
    }
    std::vector<uint32_t> written(40);
    std::iota(written.begin(), written.end(), 1);
    written.push_back(100);
    EXPECT_EQ(isns, written);
    EXPECT_EQ(ledger.tenure(ShardId{0}), Revision::kNone);
    EXPECT_EQ(ledger.tenure(ShardId{1}), Revision{7});
    EXPECT_EQ(ledger.tenure(ShardId{3}), Revision{9});
    EXPECT_FALSE(ledger.has_no_votes_since(ShardId{3}, Revision{9}));
  }
}

// Format 5 had the ledger where the bookmark now is.
TEST_F(LedgerFileTest, OpensWholeInFormat5) {
  constexpr std::streamoff kStampAt = 16;
  constexpr std::streamoff kHeadBytes = 256;
  const Flow flow{{IpAddress::v4(1), 2}, {IpAddress::v4(3), 4}, Protocol::kTcp};
  const auto last = static_cast<ShardId>(kShards - 1);
  {
    const std::unique_ptr<LedgerFile> memory = open();
    Ledger ledger(memory.get(), kShards);
    ledger.rewrite(last, Revision{7}, [&](Ledger::Copy& copy) { copy.add(flow, {.host = NodeId{5}}); });
    const std::string bytes(memory->start(), memory->start() + ledger.bytes());
    std::ofstream out(file, std::ios::in | std::ios::binary);
    out.seekp(kStampAt) << "5 4";
    out.seekp(kHeadBytes) << bytes << std::string(LedgerMemory::kBookmarkBytes, '\0');
  }
  for (int start = 0; start < 2; ++start) {
    const std::unique_ptr<LedgerFile> memory = open();
    EXPECT_EQ(memory->id(), id);
    const Ledger ledger(memory.get(), kShards);
    EXPECT_EQ(ledger.tenure(last), Revision{7});
    EXPECT_EQ(ledger.read(last).value().at(0).flow, flow);
    EXPECT_EQ(*std::max_element(memory->bookmark(), memory->start()), 0);
  }
}

TEST_F(LedgerFileTest, IsBlankIfItIsACopy) {
  fs::copy_file(file, folder / "copy");
  fs::rename(folder / "copy", file);
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankIfAnOlderCopyWasWrittenIntoIt) {
  fs::copy_file(file, folder / "copy");
  open()->on_written();
  EXPECT_EQ(open()->id(), id);
  restore();
  expect_blank();
}

TEST_F(LedgerFileTest, IsGivenUpIfAnOlderCopyIsWrittenIntoItWhileItIsInUse) {
  fs::copy_file(file, folder / "copy");
  std::unique_ptr<LedgerFile> ledger = open();
  ledger->on_written();
  restore();
  ledger->on_written();
  EXPECT_FALSE(ledger->reserve(1));
  ledger.reset();
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankIfItsWatermarkHasGone) {
  {
    const std::unique_ptr<LedgerFile> ledger = open();
    remove_open_watermarks();
  }
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankIfAnOlderCopyWasWrittenIntoItThoughAHandoverFoundNoWatermark) {
  {
    Inheritance inheritance;
    const std::unique_ptr<LedgerFile> running = LedgerFile::open(config, inheritance, /*is_successor=*/false);
    remove_open_watermarks();
    const std::unique_ptr<LedgerFile> next = LedgerFile::open(config, inheritance, /*is_successor=*/true);
    for (int writes = 0; writes < 3; ++writes) running->on_written();
    fs::copy_file(file, folder / "copy");
    next->on_written();
  }
  EXPECT_EQ(open()->id(), id);
  restore();
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankInAnotherFabric) {
  config.settings.keys = generate_keys();
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankIfItWasCutShort) {
  fs::resize_file(file, 1000);
  expect_blank();
}

TEST_F(LedgerFileTest, IsBlankIfItWasCutAtAStepOfItsGrowth) {
  constexpr size_t kStepBytes = 256 << 10;
  for (size_t steps = 1; steps <= 3; ++steps) {
    {
      const std::unique_ptr<LedgerFile> memory = open();
      id = memory->id();
      Ledger ledger(memory.get(), config.settings.shards);
      ledger.rewrite(0, Revision{7}, [](Ledger::Copy&) {});
      while (ledger.bytes() < 3 * kStepBytes) ledger.append({}, {.host = NodeId{5}}, VoteEvent::kFirst);
    }
    EXPECT_EQ(open()->id(), id);
    fs::resize_file(file, steps * kStepBytes);
    expect_blank();
  }
}

TEST_F(LedgerFileTest, PassesOnlyToASuccessor) {
  Inheritance inheritance;
  EXPECT_EQ(LedgerFile::open(config, inheritance, /*is_successor=*/true), nullptr);
  const std::unique_ptr<LedgerFile> running = LedgerFile::open(config, inheritance, /*is_successor=*/false);
  EXPECT_EQ(open(), nullptr);
  config.forwarder_state_dir = folder / "elsewhere";
  EXPECT_EQ(LedgerFile::open(config, inheritance, /*is_successor=*/true)->id(), id);
}

TEST_F(LedgerFileTest, IsDoneWithoutIfItsFolderCannotBeMade) {
  config.forwarder_state_dir = file / "folder";
  EXPECT_EQ(open(), nullptr);
}

}  // namespace
}  // namespace ff
