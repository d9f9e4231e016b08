#include "table/interned_array.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(InternedArray, KeepsEachValueOnceAndOnlyWhileItIsUsed) {
  InternedArray<std::string> array(3, "old");
  array.set(0, "new");
  array.set(0, array[0]);
  array.set(1, "new");
  EXPECT_EQ(&array[0], &array[1]);
  EXPECT_EQ(array[1], "new");
  EXPECT_EQ(array[2], "old");
  array.set(2, "new");
  EXPECT_EQ(array.distinct(), 1U);
}

}  // namespace
}  // namespace ff
