// Where a forwarder asks whether a silent host's kernel runs.
#include <gtest/gtest.h>

#include <set>

#include "fabric/cluster/stall.h"
#include "fabric/node.h"
#include "tests/fuzz/small_fabric.h"

namespace ff {
namespace {

struct KernelAsker : fuzzing::Unplugged {
  void send_datagram(const Endpoint& to, Bytes /*datagram*/) override { asked.insert(to.port); }

  std::set<uint16_t> ports_asked_at(const NodeInfo& host) {
    Node node(fuzzing::small_settings(), fuzzing::node_info(1), 0, static_cast<ForwarderPorts&>(*this),
              fuzzing::kStart);
    Stall stall;
    for (Duration silence{}; silence < kDeadAfter; silence += kBeat) {
      node.clocks.advance(fuzzing::kStart + silence);
      stall.ask(node, host);
    }
    return std::exchange(asked, {});
  }

  std::set<uint16_t> asked;
};

TEST(KernelQuestions, GoToEachAddressThatIsKnownAndToNoOther) {
  KernelAsker asker;
  NodeInfo host = fuzzing::node_info(4);
  host.wan_address.port = 44;
  EXPECT_EQ(asker.ports_asked_at(host), (std::set<uint16_t>{4, 44}));
  host.wan_address = {};
  EXPECT_EQ(asker.ports_asked_at(host), std::set<uint16_t>{4});
}

}  // namespace
}  // namespace ff
