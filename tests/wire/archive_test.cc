// What a release may change, and still take over from the last one.
#include "wire/archive.h"

#include <gtest/gtest.h>

#include "fabric/base/ending_log.h"

namespace ff {
namespace {

using Names = std::vector<std::pair<std::string, std::string>>;

TEST(Archive, PartsGoByNameThroughAdditionsRemovalsAndANewOrder) {
  std::vector<uint32_t> kept{1, 2, 3};
  std::string dropped = "only the last release has this";
  uint64_t moved = 7;
  uint8_t after = 9;
  Archive saving;
  saving.by_name(Named{"kept", kept}, Named{"dropped", dropped}, Named{"moved", moved});
  saving(after);

  kept.clear();
  moved = after = 0;
  uint32_t added = 5;
  Archive loading(saving.saved());
  loading.by_name(Named{"moved", moved}, Named{"added", added}, Named{"kept", kept});
  loading(after);
  loading.expect_end();
  EXPECT_EQ(kept, (std::vector<uint32_t>{1, 2, 3}));
  EXPECT_EQ(moved, 7);
  EXPECT_EQ(added, 5);
  EXPECT_EQ(after, 9);
}

TEST(Archive, APartWithOtherFieldsIsRefused) {
  std::pair<uint32_t, uint32_t> two{1, 2};
  uint32_t one = 1;
  Archive longer;
  longer.by_name(Named{"part", two});
  EXPECT_THROW(Archive{longer.saved()}.by_name(Named{"part", one}), std::runtime_error);
  Archive shorter;
  shorter.by_name(Named{"part", one});
  EXPECT_THROW(Archive{shorter.saved()}.by_name(Named{"part", two}), std::runtime_error);
}

TEST(Archive, CountersOfAnotherReleaseAreFoundByName) {
  Names names{{"reset_connections", "dead"}, {"no_longer_counted", ""}, {"player_packets", ""}};
  using ByService = std::map<ServiceId, uint64_t>;
  std::array<std::pair<uint64_t, ByService>, 3> values{{{3, {{7, 2}}}, {4, {{7, 4}}}, {5, {}}}};
  Archive saving;
  saving(names, values);

  Counters counters;
  Archive loading(saving.saved());
  loading(counters);
  loading.expect_end();
  Counters expected;
  expected.add(Counter::kResetDead);
  expected.add(ServiceId{7}, Counter::kResetDead, 2);
  expected.add(Counter::kPlayerPackets, 5);
  EXPECT_EQ(counters.values, expected.values);
  EXPECT_EQ(counters.by_service, expected.by_service);
}

TEST(Archive, AnEndingKeepsItsCauseInAnotherReleaseOrIsLeftOut) {
  Names names{{"reset_connections", "no_longer_a_cause"}, {"reset_connections", "dead"}};
  std::vector<Ending> endings{{.cause = Counter{0}}, {.cause = Counter{1}}};
  Archive saving;
  saving(names, endings);

  EndingLog log;
  Archive loading(saving.saved());
  log.carry_some(loading, EndingLog::kCapacity);
  ASSERT_EQ(log.entries().size(), 1);
  EXPECT_EQ(log.entries().front().cause, Counter::kResetDead);
}

}  // namespace
}  // namespace ff
