#include <gtest/gtest.h>

#include <thread>

#include "control/registry/override_file.h"

namespace ff {
namespace {

TEST(AnAgentsOverrides, AreWrittenOnceTheDiskTakesThem) {
  std::string folder = testing::TempDir() + "overrides-XXXXXX";
  AgentConfig config;
  config.state_dir = std::filesystem::path(mkdtemp(folder.data())) / "state";
  OverrideFile file(config);
  for (const uint32_t weight : {1, 2}) file.store({{"game0", {.weight = weight}}}, 1, {});
  create_directory(config.state_dir);
  for (int tries = 0; tries < 3000 && !exists(config.state_dir / "overrides.json"); ++tries)
    std::this_thread::sleep_for(20ms);
  EXPECT_TRUE(OverrideFile(config).overrides() == file.overrides());
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace ff
