#include "node/handover.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(Handover, ASuccessorGivesUpOnlyOnAFaultThatItsPredecessorLacks) {
  const auto hand_over = [](std::string_view predecessors, std::string_view successors) {
    Archive saving;
    compare_faults(saving, predecessors);
    Archive loading(saving.saved());
    compare_faults(loading, successors);
  };
  EXPECT_THROW(hand_over("", "no route"), std::runtime_error);
  EXPECT_NO_THROW(hand_over("", ""));
  EXPECT_NO_THROW(hand_over("no route", ""));
  EXPECT_NO_THROW(hand_over("no route", "no route"));
}

}  // namespace
}  // namespace ff
