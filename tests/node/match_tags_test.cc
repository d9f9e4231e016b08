#include "host/match_tags.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class MatchTagsTest : public testing::Test {
 protected:
  static constexpr uint64_t kNobody = 2;

  MatchTagsTest() { restart(); }
  ~MatchTagsTest() override {
    tags_.reset();
    remove_all(folder_);
  }

  void restart() {
    tags_.emplace(folder_).load();
    follow();
  }
  void follow() { tags_->follow(named_, now_); }
  void claim(uint16_t port, uint64_t server, Targets targets = {}) {
    named_.of_claims[{0, port}] = {.targets = std::move(targets), .server = server};
    follow();
  }
  void lapse(uint16_t port) {
    named_.of_claims.erase({0, port});
    follow();
  }
  void release(uint16_t port) {
    named_.of_ended_claims[{0, port}] = {};
    lapse(port);
    named_.of_ended_claims.clear();
  }
  bool refuses(uint16_t port, uint8_t tag) const { return tags_->refuses({0, port}, tag); }

  const std::filesystem::path folder_ = mkdtemp((testing::TempDir() + "tags-XXXXXX").data());
  MatchTags::Clock::time_point now_ = MatchTags::Clock::time_point{} + 1h;
  NamedTargets named_;
  std::optional<MatchTags> tags_;
};

TEST_F(MatchTagsTest, AHostWithNoClaimsGivesTheBackendsId) { EXPECT_EQ(tags_->give(kNobody), 0); }

// The servers' names all suggest the same tag.
TEST_F(MatchTagsTest, APortRefusesEachEarlierMatchAndNeverItsOwn) {
  for (const bool asks_by_name : {true, false}) {
    std::vector<uint8_t> earlier;
    for (uint64_t match = 1; match <= 90; ++match) {
      const uint64_t server = 96 * match;
      claim(1, server);
      const uint8_t tag = tags_->give(asks_by_name ? server : kNobody);
      restart();
      EXPECT_EQ(tags_->give(asks_by_name ? server : kNobody), tag);
      EXPECT_FALSE(refuses(1, tag));
      for (const uint8_t one : earlier) EXPECT_TRUE(refuses(1, one));
      earlier.push_back(tag);
      match % 2 == 0 ? release(1) : lapse(1);
    }
  }
}

TEST_F(MatchTagsTest, AMatchKeepsTheCommonTagThoughOthersEnd) {
  claim(1, 11);
  claim(2, 12);
  const uint8_t common = tags_->give(kNobody);
  release(2);
  claim(2, 13);
  EXPECT_FALSE(refuses(1, common));
  EXPECT_TRUE(refuses(2, common));
  EXPECT_FALSE(refuses(2, tags_->give(kNobody)));
}

TEST_F(MatchTagsTest, ALapsedMatchInAContainerIsOutOfReachUntilItClaimsAgain) {
  const Targets container{{IpAddress::v4(1), 7}};
  claim(1, 11, container);
  claim(2, 12);
  const std::array tags{tags_->give(11), tags_->give(12)};
  lapse(1);
  lapse(2);
  EXPECT_TRUE(refuses(1, tags[0]));
  EXPECT_FALSE(refuses(2, tags[1]));
  claim(1, 11, container);
  EXPECT_FALSE(refuses(1, tags[0]));
}

TEST_F(MatchTagsTest, ATagIsFreeAgainAfterItsTime) {
  claim(1, 11);
  const uint8_t tag = tags_->give(11);
  release(1);
  now_ += MatchTags::kRefusedFor;
  follow();
  EXPECT_TRUE(refuses(1, tag));
  restart();
  now_ += MatchTags::kRefusedFor;
  follow();
  EXPECT_FALSE(refuses(1, tag));
}

}  // namespace
}  // namespace ff
