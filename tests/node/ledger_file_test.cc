#include "node/ledger_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "control/config/key_file.h"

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

TEST_F(LedgerFileTest, IsBlankIfItsWitnessHasGone) {
  {
    const std::unique_ptr<LedgerFile> ledger = open();
    std::ifstream maps("/proc/self/maps");
    for (std::string word; maps >> word;) {
      if (word.starts_with("/dev/shm/flowfabric-witness-")) fs::remove(word);
    }
  }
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
