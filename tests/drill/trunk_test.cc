// Two machines' trunks, over real sockets. On one machine a node and its stand-in need different addresses.
#include "lab/net/trunk.h"

#include <gmock/gmock.h>

#include "lab/fleet/workspace.h"
#include "tests/drill/eventually.h"

namespace ff::lab {
namespace {

class Trunks : public testing::Test {
 protected:
  Endpoint at(uint16_t port) const { return {workspace_.address(), port}; }

  Workspace workspace_;
  Workspace far_workspace_;
  std::vector<Endpoint> ends_{at(20001), {far_workspace_.address(), 20001}};
  UdpSocket sender_{at(0)};
  std::array<UdpSocket, 2> nodes_{UdpSocket(at(0)), UdpSocket(at(0))};
  Trunk far_{ends_, 1, {{nodes_[0].local(), 1}, {nodes_[1].local(), 1}}, 1000};
};

TEST_F(Trunks, BringEachDatagramToItsNodeWholeAndInOrder) {
  const Trunk near(ends_, 0, {{at(20002), 1}, {at(20003), 1}}, 1000);
  std::array<std::vector<std::vector<uint8_t>>, 2> sent;
  for (size_t i = 0; i < 60; ++i) {
    const size_t size = i == 7 ? 1000 - Trunk::kOverheadBytes : 1 + (i * 13);
    sender_.send(at(20002 + (i % 2)), sent.at(i % 2).emplace_back(size, i));
  }
  sender_.flush();
  for (size_t node = 0; node < 2; ++node) {
    std::vector<std::vector<uint8_t>> got;
    EXPECT_TRUE(eventually([&] {
      for (const Datagram& one : nodes_.at(node).receive())
        got.emplace_back(one.bytes.begin(), one.bytes.end());
      return got.size() >= sent.at(node).size();
    }));
    EXPECT_EQ(got, sent.at(node));
  }
  EXPECT_EQ(far_.figures().overflowed, 0);
}

TEST_F(Trunks, CountWhatWasLostOnTheWay) {
  // Five datagrams were sent before this bundle, which has one of a single byte.
  std::array<uint8_t, Trunk::kOverheadBytes + 1> bundle{5};
  bundle[18] = 1;
  sender_.send(ends_[1], bundle);
  sender_.flush();
  EXPECT_TRUE(eventually([&] { return far_.figures().overflowed == 5; }));
}

}  // namespace
}  // namespace ff::lab
