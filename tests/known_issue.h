// Marks a test as expected to fail. Each such test is named in docs/known-issues/, or in
// docs/concepts/guarantees.md.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <concepts>
#include <string_view>

namespace ff {

// `demand` asks for the right answer. It must fail, and only with messages that contain `symptom`: so the
// test fails both when the bug is cured and when something else breaks.
void expect_known_issue(std::string_view symptom, std::invocable auto demand) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    demand();
  }
  bool shown = false;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (!result.failed()) continue;
    if (std::string_view(result.message()).find(symptom) != std::string_view::npos) {
      shown = true;
    } else {
      ADD_FAILURE_AT(result.file_name(), result.line_number()) << result.message();
    }
  }
  EXPECT_TRUE(shown) << "The known issue \"" << symptom << "\" no longer shows. Make this an ordinary test.";
}

}  // namespace ff
