// What an agent must not decide anew at each start.
#include <gmock/gmock.h>

#include "control/registry/override_file.h"
#include "control/replace_file.h"
#include "control/services/superseded_backends.h"
#include "io/clock.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AgentsFiles : public testing::Test {
 protected:
  // Each call is a new process.
  std::vector<uint16_t> start_with(const std::vector<uint16_t>& target_ports) const {
    std::vector<BackendConfig> backends;
    for (const uint16_t port : target_ports) {
      BackendConfig& backend = backends.emplace_back();
      backend.name = std::to_string(backends.size());
      backend.has_service = true;
      backend.is_superseded = backends.size() < target_ports.size();
      if (port != 0) backend.targets = {Endpoint{IpAddress::v4(1), port}};
    }
    SupersededBackends superseded;
    superseded.load(folder / "");
    std::vector<uint16_t> ending = superseded.settle(backends);
    superseded.store();
    return ending;
  }

  Scratch folder;
};

TEST_F(AgentsFiles, FlowsFollowAnHeirThatBeganWithTheirTarget) {
  EXPECT_THAT(start_with({1, 1}), IsEmpty());
  EXPECT_THAT(start_with({1, 2}), IsEmpty());
  EXPECT_THAT(start_with({1, 2, 2}), IsEmpty());
  EXPECT_THAT(start_with({1, 2, 2, 3}), ElementsAre(0, 1, 2));
}

TEST_F(AgentsFiles, FlowsEndOnceWhenAnHeirGetsAnotherTargetLater) {
  EXPECT_THAT(start_with({1, 0}), IsEmpty());
  EXPECT_THAT(start_with({1, 2}), ElementsAre(0));
  EXPECT_THAT(start_with({1, 2}), IsEmpty());
}

TEST_F(AgentsFiles, AnOverrideKeepsItsAgeUntilItChanges) {
  AgentConfig config;
  config.state_dir = folder / "";
  OverrideFile(config).store({{"a", {.draining = true}}, {"b", {.weight = 5}}}, 1, {});
  auto stored = nlohmann::json::parse(read_small_file(folder / "overrides.json"));
  for (nlohmann::json& at : stored.at("changed_at")) at = at.get<int64_t>() - 1200;
  replace_file(folder / "overrides.json", stored.dump());
  OverrideFile next(config);
  next.store({{"a", {.draining = true}}, {"b", {.weight = 0}}}, 1, {});
  EXPECT_LT(next.changed_at().at("a"), clock_now() - 10min);
  EXPECT_GT(next.changed_at().at("b"), clock_now() - 10min);
}

}  // namespace
}  // namespace ff::test
