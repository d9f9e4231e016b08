#include "state/table_watermark.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <vector>

namespace ff {
namespace {

// How often this thread has called read().
std::optional<uint64_t> reads_so_far() {
  std::ifstream io("/proc/thread-self/io");
  uint64_t count = 0;
  for (std::string name; io >> name >> count;) {
    if (name == "syscr:") return count;
  }
  return std::nullopt;
}

TEST(TableWatermark, ARestartReadsNoOtherNodes) {
  if (!reads_so_far()) GTEST_SKIP() << "this kernel does not count reads";
  constexpr size_t kNodes = 50;
  TableOwner owner;
  owner.fabric = "restart-" + std::to_string(getpid());
  std::vector<TableWatermark> others;
  for (size_t node = 0; node < kNodes; ++node) {
    owner.name = std::to_string(node);
    others.push_back(TableWatermark::find_or_make(owner, testing::TempDir()).value());
  }

  const uint64_t before = reads_so_far().value();
  EXPECT_TRUE(TableWatermark::keep(owner, testing::TempDir()));
  EXPECT_LT(reads_so_far().value() - before, kNodes / 2);
}

}  // namespace
}  // namespace ff
