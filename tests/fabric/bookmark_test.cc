#include "fabric/tables/bookmark.h"

#include <gtest/gtest.h>

#include "lab/sim/ledger_memory.h"

namespace ff {
namespace {

class BookmarkTest : public testing::Test {
 protected:
  BookmarkTest() {
    bookmark_.begin(NodeId{5});
    bookmark_.note_read(Revision{7}, EtcdRevision{70});
    bookmark_.note_keepers(kShard, {NodeId{3}});
    membership_.claims.reach(EtcdRevision{70});
  }

  static constexpr ShardId kShard = 9;
  lab::sim::PlainLedgerMemory memory_{1};
  Bookmark bookmark_{&memory_, kShards};
  Membership membership_{.revision = Revision{7}};
};

TEST_F(BookmarkTest, AllowsNoOlderMembershipOrClaims) {
  EXPECT_TRUE(bookmark_.allows(membership_));
  bookmark_.note_read(Revision{6});
  EXPECT_FALSE(bookmark_.allows({.revision = Revision{6}, .claims = membership_.claims}));
  EXPECT_FALSE(bookmark_.allows({.revision = Revision{7}}));
}

TEST_F(BookmarkTest, TellsWhichShardHasTooManyKeepers) {
  bookmark_.note_keepers(kShard, Bookmark::kTooManyKeepers);
  EXPECT_TRUE(bookmark_.allows(membership_));
  EXPECT_EQ(bookmark_.keepers(kShard), Bookmark::kTooManyKeepers);
}

TEST_F(BookmarkTest, AllowsNothingAfterDamageThoughItIsWrittenAgain) {
  const auto marks = reinterpret_cast<uint8_t*>(bookmark_.marks().data()) - memory_.bookmark();
  const std::vector<uint8_t> whole(memory_.bookmark(), memory_.bookmark() + marks);
  for (ptrdiff_t at = 0; at < marks; at += at < 256 ? 1 : 101) {
    std::ranges::copy(whole, memory_.bookmark());
    memory_.bookmark()[at] ^= 1;
    bookmark_.note_read(Revision{7});
    bookmark_.note_keepers(kShard, {NodeId{4}});
    EXPECT_FALSE(bookmark_.allows(membership_)) << at;
  }
}

TEST(Bookmark, AllowsNothingIfItIsBlankOrHasNoMemory) {
  lab::sim::PlainLedgerMemory memory(1);
  EXPECT_FALSE(Bookmark(&memory, kShards).allows({}));
  EXPECT_FALSE(Bookmark(nullptr, kShards).allows({}));
}

}  // namespace
}  // namespace ff
