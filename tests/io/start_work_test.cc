#include "io/start_work.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace ff {
namespace {

void set_stack_of_new_threads(size_t bytes) {
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_attr_init(&attributes), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&attributes, bytes), 0);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
}

// A stack that cannot be had fails as a limit on tasks does, and for root too.
TEST(StartWork, FailsOnlyItsWorkWhileNoThreadCanStart) {
  set_stack_of_new_threads(size_t{1} << 60);
  std::future<int> refused = start_work([] { return 1; });
  set_stack_of_new_threads(size_t{8} << 20);
  EXPECT_THROW(refused.get(), std::system_error);
  EXPECT_EQ(start_work([] { return 2; }).get(), 2);
}

}  // namespace
}  // namespace ff
