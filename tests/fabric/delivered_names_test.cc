// A gate's memory of datagrams is bounded, and what it forgets must not come twice.
#include "fabric/gate/delivered_names.h"

#include <gtest/gtest.h>

#include "fabric/node.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class DeliveredNamesTest : public testing::Test {
 protected:
  void run_for(Duration span) {
    for (const Time end = node_.now() + span; node_.now() < end; names_.tick())
      node_.clocks.advance(node_.now() + 1ms);
  }

  fuzzing::Unplugged unplugged_;
  Node node_{fuzzing::small_settings(), fuzzing::node_info(4), 1, static_cast<AgentPorts&>(unplugged_),
             fuzzing::kStart};
  DeliveredNames names_{node_};
  const Key key_ = node_.hasher.key(flow_from(1, Protocol::kUdp));
};

TEST_F(DeliveredNamesTest, ACopyIsStoppedHoweverLateItIs) {
  const DatagramName name = node_.name_datagram();
  EXPECT_TRUE(names_.add(key_, name));
  for (int second = 0; second < 30; ++second, run_for(1s)) {
    EXPECT_FALSE(names_.add(key_, name)) << second;
    EXPECT_TRUE(names_.add(key_, node_.name_datagram()));
  }
}

TEST_F(DeliveredNamesTest, NoCopyPassesInACrowdAndNoFreshDatagramIsStopped) {
  std::vector<DatagramName> given;
  while (given.size() < 3 * DeliveredNames::kMostInGeneration) {
    for (int index = 0; index < 1000; ++index)
      ASSERT_TRUE(names_.add(key_, given.emplace_back(node_.name_datagram())));
    run_for(1ms);
  }
  EXPECT_EQ(std::ranges::count_if(given, [&](DatagramName name) { return names_.add(key_, name); }), 0);
}

TEST_F(DeliveredNamesTest, OneThatIsSlowerThanAGenerationOfOthersStillPasses) {
  const DatagramName slow = node_.name_datagram();
  for (size_t index = 0; index < DeliveredNames::kMostInGeneration; ++index)
    names_.add(key_, node_.name_datagram());
  run_for(kMovedPacketLasts + kDeadline);
  EXPECT_TRUE(names_.add(key_, slow));
}

TEST_F(DeliveredNamesTest, AfterACrashOnlyANewHoldTakesAnOldOne) {
  const DatagramName old = node_.name_datagram();
  names_.forget_until(node_.clocks.ballot());
  EXPECT_FALSE(names_.add(key_, old));
  EXPECT_TRUE(names_.add(key_, old, /*is_first_of_hold=*/true));
  EXPECT_FALSE(names_.add(key_, old, /*is_first_of_hold=*/true));
}

}  // namespace
}  // namespace ff
