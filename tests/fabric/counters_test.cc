#include "fabric/base/counters.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

namespace ff {
namespace {

// A row with an empty first cell belongs to the name above it.
TEST(Counters, AreAllInTheManualWithTheirCauses) {
  std::ifstream manual(SOURCE_DIR "/docs/reference/metrics.md");
  std::vector<std::pair<std::string, std::string>> rows;
  for (std::string line; std::getline(manual, line);) {
    if (line.starts_with("| `")) rows.emplace_back(line.substr(0, line.find('|', 1)), "");
    if (line.starts_with("|") && !rows.empty()) rows.back().second += line;
  }
  for (const CounterName& name : kCounterNames) {
    const auto has = [](const std::string& text, std::string_view word) {
      return word.empty() || text.find(fmt::format("`{}`", word)) != std::string::npos;
    };
    EXPECT_TRUE(std::ranges::any_of(
        rows, [&](const auto& row) { return has(row.first, name.family) && has(row.second, name.cause); }))
        << name.family << " " << name.cause;
  }
}

}  // namespace
}  // namespace ff
