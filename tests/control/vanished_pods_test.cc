#include "control/kubernetes/vanished_pods.h"

#include <gtest/gtest.h>

namespace ff::kubernetes {
namespace {

struct APodsContainer : testing::Test {
  APodsContainer() { std::filesystem::create_directory(folder); }
  ~APodsContainer() override { std::filesystem::remove_all(folder); }

  void review(const std::string& container, Duration at) {
    nlohmann::json pod;
    pod["status"]["containerStatuses"][0]["containerID"] = container;
    vanished->review({{"uid", pod}}, claims, HeldClaim::kEnded + at);
  }
  void vanish_after(Duration at) {
    claims[{0, 7777}] = {.claimant = {0, "kubernetes.uid.game"}, .vanished_after = HeldClaim::kEnded + at};
  }

  HeldClaims claims;
  const std::filesystem::path folder = testing::TempDir() + "flowfabric-pods-" + std::to_string(getpid());
  std::optional<VanishedPods> vanished{folder};
};

TEST_F(APodsContainer, StaysGoneUntilTheApiServerNamesAnother) {
  review("first", 1s);
  review("restarted", 2s);
  EXPECT_FALSE(vanished->has("uid"));
  vanish_after(3s);
  review("restarted", 4s);
  claims.clear();
  review("restarted", 200s);
  EXPECT_TRUE(vanished->has("uid"));
  review("in a new sandbox", 201s);
  EXPECT_FALSE(vanished->has("uid"));
}

TEST_F(APodsContainer, MayBeNamedBeforeTheLastIsMissed) {
  review("first", 1s);
  review("in a new sandbox", 3s);
  vanish_after(2s);
  review("in a new sandbox", 4s);
  EXPECT_FALSE(vanished->has("uid"));
}

TEST_F(APodsContainer, StaysGoneForTheNextAgent) {
  review("first", 1s);
  vanish_after(2s);
  review("first", 3s);
  claims.clear();
  vanished.emplace(folder);
  review("first", 400s);
  EXPECT_TRUE(vanished->has("uid"));
  vanished.emplace(folder);
  review("in a new sandbox", 401s);
  EXPECT_FALSE(vanished->has("uid"));
}

TEST_F(APodsContainer, IsGoneByItsClaimIfTheLastAgentCouldNotNoteIt) {
  std::filesystem::remove_all(folder);
  review("first", 1s);
  vanish_after(2s);
  vanished.emplace(folder);
  review("first", 3s);
  EXPECT_TRUE(vanished->has("uid"));
}

TEST_F(APodsContainer, ThatCameAfterTheLastOnesEndIsNotGoneForTheNextAgent) {
  review("first", 1s);
  vanish_after(2s);
  review("in a new sandbox", 3s);
  vanished.emplace(folder);
  review("in a new sandbox", 4s);
  EXPECT_FALSE(vanished->has("uid"));
}

}  // namespace
}  // namespace ff::kubernetes
