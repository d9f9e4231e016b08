// A seat's date changes exactly when its holder does.
#include <gtest/gtest.h>

#include <map>

#include "membership/membership.h"

namespace ff {
namespace {

using Counts = std::map<uint32_t, int>;

ForwarderRecord forwarder(uint16_t number, uint32_t id) {
  return {.node = {.id = NodeId{id}}, .number = number};
}

Seating four_forwarders() {
  return reseat({}, {forwarder(2, 12), forwarder(0, 10), forwarder(3, 13), forwarder(1, 11)}, kShards,
                Revision{20});
}

// How many seats each holder took in `after`. Every other seat must be as it was.
Counts taken(const Seating& before, const Seating& after) {
  Counts counts;
  for (size_t shard = 0; shard < after.seats.size(); ++shard) {
    const Seat seat = after.seats[shard];
    if (seat.since == after.revision) {
      ++counts[static_cast<uint32_t>(seat.holder)];
    } else {
      EXPECT_EQ(seat, before.seats.at(shard));
    }
  }
  return counts;
}

TEST(Reseat, FillsEverySeatOfANewSite) {
  const Seating seating = four_forwarders();
  EXPECT_EQ(taken({}, seating), (Counts{{10, 1024}, {11, 1024}, {12, 1024}, {13, 1024}}));
  EXPECT_EQ(seating.forwarders,
            (std::vector{forwarder(0, 10), forwarder(1, 11), forwarder(2, 12), forwarder(3, 13)}));
}

TEST(Reseat, SpreadsALeaversSeats) {
  const Seating before = four_forwarders();
  const Seating after =
      reseat(before, {forwarder(0, 10), forwarder(2, 12), forwarder(3, 13)}, kShards, Revision{30});
  EXPECT_EQ(taken(before, after), (Counts{{10, 342}, {12, 341}, {13, 341}}));
}

TEST(Reseat, ARestartMovesNoOtherSeatEvenWhileANumberIsMissing) {
  const Seating before = reseat(four_forwarders(), {forwarder(0, 10), forwarder(2, 12), forwarder(3, 13)},
                                kShards, Revision{30});
  const Seating after =
      reseat(before, {forwarder(0, 10), forwarder(2, 35), forwarder(3, 13)}, kShards, Revision{40});
  EXPECT_EQ(taken(before, after), (Counts{{35, 1365}}));
}

TEST(Seating, ALineOutlastsRestartsAndAnEmptySeatButNoOtherLedger) {
  Seating seating;
  const auto seat = [&](std::vector<ForwarderRecord> forwarders, uint32_t revision) {
    seating = reseat(seating, std::move(forwarders), 1, Revision{revision});
    return seating.lines.at(0);
  };
  const auto with = [](uint64_t ledger, uint32_t id) {
    return ForwarderRecord{{.id = NodeId{id}}, 0, ledger};
  };
  const Line first{7, Revision{11}};
  EXPECT_EQ(seat({with(7, 10)}, 11), first);
  EXPECT_EQ(seat({with(0, 10)}, 12), first);  // As a stored seating has it.
  EXPECT_EQ(seat({with(7, 13)}, 14), first);
  EXPECT_EQ(seat({}, 15), first);
  EXPECT_EQ(seat({with(7, 16)}, 17), first);
  EXPECT_EQ(seat({with(0, 18)}, 19), Line{});
  EXPECT_EQ(seat({with(7, 20)}, 21), (Line{7, Revision{21}}));
  EXPECT_EQ(seat({with(8, 22)}, 23), (Line{8, Revision{23}}));
  EXPECT_EQ(seat({with(7, 24)}, 25), (Line{7, Revision{25}}));
}

TEST(Seating, EarlierLinesGoBackToAHolderWithNoLedger) {
  Seating seating;
  const auto seat = [&](uint32_t id, uint64_t ledger, uint32_t revision) {
    std::vector<ForwarderRecord> forwarders;
    if (id != 0) forwarders.push_back({{.id = NodeId{id}}, 0, ledger});
    seating = reseat(seating, std::move(forwarders), 1, Revision{revision});
    return seating.earlier_lines.at(0);
  };
  using Lines = std::vector<Line>;
  const Line first{7, Revision{11}};
  const Line second{8, Revision{13}};
  EXPECT_EQ(seat(10, 7, 11), Lines{});
  EXPECT_EQ(seat(12, 8, 13), Lines{first});
  EXPECT_EQ(seat(15, 8, 16), Lines{first});
  EXPECT_EQ(seat(0, 0, 17), Lines{first});
  EXPECT_EQ(seat(18, 0, 19), (Lines{second, first}));
  EXPECT_EQ(seat(18, 0, 20), (Lines{second, first}));
  EXPECT_EQ(seat(21, 0, 22), Lines{});
  EXPECT_EQ(seat(23, 9, 24), Lines{});
  for (uint32_t id = 30; id < 70; id += 2) seat(id, id, id + 1);
  EXPECT_EQ(seating.earlier_lines.at(0).size(), kMostEarlierLines);
  EXPECT_EQ(seating.earlier_lines.at(0).front(), (Line{66, Revision{67}}));
}

TEST(Seating, AnAddedForwarderLeavesOnlyTheLinesThatItEnds) {
  const ForwarderRecord first{{.id = NodeId{10}}, 0, 7};
  const ForwarderRecord second{{.id = NodeId{12}}, 0, 8};
  const ForwarderRecord added{{.id = NodeId{14}}, 1, 9};
  const Seating before = reseat(reseat({}, {first}, 2, Revision{11}), {second}, 2, Revision{13});
  EXPECT_EQ(reseat(before, {second, added}, 2, Revision{15}).earlier_lines,
            (std::vector<std::vector<Line>>{{}, {{8, Revision{13}}}}));
}

TEST(Reseat, DatesASeatAnewWhenItComesBackToItsOldHolder) {
  const Seating alone = reseat({}, {forwarder(0, 10)}, 4, Revision{20});
  const Seating joined = reseat(alone, {forwarder(0, 10), forwarder(1, 25)}, 4, Revision{30});
  EXPECT_EQ(taken(alone, joined), (Counts{{25, 2}}));
  EXPECT_EQ(taken(joined, reseat(joined, alone.forwarders, 4, Revision{40})), (Counts{{10, 2}}));
}

}  // namespace
}  // namespace ff
