// A datagram that names its server reaches that one from any address, or is refused.
#include "fabric/base/server_ids.h"

#include <gmock/gmock.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

class ServerIdsTest : public testing::TestWithParam<IdPlace> {
 protected:
  ServerIdsTest() {
    services_.front().id_place = GetParam();
    for (const uint32_t id : {1, 2, 3}) {
      fabric_.forwarder(id).services().set(services_, {});
      fabric_.agent(id + 3)->services().set(services_, {});
    }
  }

  uint64_t id_of(uint32_t host, size_t rank = 0) const {
    return server_id(fabric_.settings, GetParam(), NodeId{host}, rank).value();
  }
  static Flow flow_of(uint16_t port) { return flow_from(port, Protocol::kUdp, port % 2 == 0); }

  // Returns whether a server got it.
  bool send(uint16_t port, uint64_t id, Duration wait = 100ms, uint8_t first_byte = 0x40) {
    const IdPlace place = GetParam();
    Owned payload(place.offset + place.length, first_byte);
    for (size_t at = payload.size(); at-- > place.offset; id >>= 8) payload[at] = static_cast<uint8_t>(id);
    std::array<uint8_t, 256> buffer{};
    last_flow_ = flow_of(port);
    fabric_.to_servers.clear();
    fabric_.to_players.clear();
    fabric_.from_player(1, build_udp(buffer, last_flow_, Direction::kToServer, payload));
    fabric_.run_for(wait);
    return !fabric_.to_servers.empty();
  }

  // 0 if none holds the tuple.
  uint32_t host_of(uint16_t port) {
    for (const uint32_t id : {4, 5, 6}) {
      if (fabric_.agent(id)->backend_of(flow_of(port))) return id;
    }
    return 0;
  }

  bool was_refused() const {
    return std::ranges::any_of(fabric_.to_players, [&](const Owned& sent) {
      const Packet packet = parse_packet(sent, Direction::kToClient);
      return packet.flow == last_flow_ && packet.is_port_unreachable();
    });
  }

  Flow last_flow_;
  WiredFabric fabric_;
  std::vector<Service> services_ = fabric_.settings.services;
};

TEST_P(ServerIdsTest, EveryNewAddressReachesTheNamedServerThoughItDrains) {
  const size_t rank = GetParam().length > IdPlace::kShortest ? 1 : 0;
  fabric_.agent(5)->set_backends({{.accepting = false}, {.service = 1}, {.accepting = false}});
  fabric_.run_for(300ms);
  for (uint16_t port = 1; port <= 20; ++port) {
    EXPECT_TRUE(send(port, id_of(5, rank)));
    EXPECT_EQ(fabric_.agent(5)->backend_of(flow_of(port)), 2 * rank);
    EXPECT_TRUE(send(port, id_of(5, rank)));
  }
}

TEST_P(ServerIdsTest, ADatagramWithNoIdGoesToAnyServer) {
  std::set<uint32_t> hosts;
  for (uint16_t port = 1; port <= 30; ++port) {
    EXPECT_TRUE(send(port, 0));
    hosts.insert(host_of(port));
  }
  EXPECT_THAT(hosts, testing::ElementsAre(4, 5, 6));
}

TEST_P(ServerIdsTest, ADeadServersPlayersAreRefusedAndGivenToNoOther) {
  fabric_.frozen = {3, 6};
  for (uint16_t port = 1; port <= 4; ++port) {
    EXPECT_FALSE(send(port, id_of(6), 2s));
    EXPECT_TRUE(was_refused());
    EXPECT_EQ(host_of(port), 0);
  }
}

TEST_P(ServerIdsTest, APlayerMovesWhileAnotherSiteDies) {
  fabric_.frozen = {3, 6};
  for (uint16_t port = 1; port <= 20; ++port) {
    EXPECT_TRUE(send(port, id_of(5)));
    EXPECT_EQ(host_of(port), 5);
  }
}

TEST_P(ServerIdsTest, AnIdOfNoHostIsRefused) {
  for (const uint16_t node : {2, 4000}) {
    EXPECT_FALSE(send(node, id_of(node), 2s));
    EXPECT_TRUE(was_refused());
  }
}

TEST_P(ServerIdsTest, AnIdReachesAHostOfWhichItsIngressHasYetToRead) {
  const auto newcomer = static_cast<uint32_t>(fabric_.reboot_host(6, /*unaware_forwarder=*/1));
  fabric_.run_for(2s);
  for (uint16_t port = 1; port <= 20; ++port) {
    EXPECT_TRUE(send(port, id_of(newcomer)));
    EXPECT_EQ(host_of(port), 6);
    EXPECT_TRUE(send(port, id_of(newcomer)));
  }
}

TEST_P(ServerIdsTest, ATupleThatAnotherServerHoldsIsRefusedUntilItLapses) {
  ASSERT_TRUE(send(1, id_of(4)));
  const Time began = fabric_.now;
  while (fabric_.now < began + kUdpIdle - 10s) {
    ASSERT_FALSE(send(1, id_of(5), 10s));
    ASSERT_TRUE(was_refused());
  }
  fabric_.run_for(45s);
  EXPECT_TRUE(send(1, id_of(5), 1s));
  EXPECT_EQ(host_of(1), 5);
}

TEST_P(ServerIdsTest, AGateCorrectsAnIngressThatKnowsOfNoIds) {
  fabric_.forwarder(1).services().set(fabric_.settings.services, {});
  for (uint16_t port = 1; port <= 20; ++port) {
    const bool is_delivered = send(port, id_of(5));
    EXPECT_EQ(host_of(port), is_delivered ? 5 : 0);
    EXPECT_NE(is_delivered, was_refused());
  }
}

TEST_P(ServerIdsTest, AnIdOpensNoFlowOnAPortThatAnotherHostHasClaimed) {
  const auto claimed = std::make_shared<Membership>(*fabric_.membership());
  claimed->claims.set({0, flow_of(1).service.port}, NodeId{5});
  claimed->claims.reach(EtcdRevision{1});
  for (const uint32_t id : {1, 2, 3}) fabric_.forwarder(id).on_membership(claimed, fabric_.now);
  EXPECT_FALSE(send(1, id_of(4)));
  EXPECT_TRUE(was_refused());
  EXPECT_TRUE(send(2, id_of(5)));
  EXPECT_EQ(host_of(2), 5);
}

INSTANTIATE_TEST_SUITE_P(Places, ServerIdsTest, testing::Values(IdPlace::of_quic(), IdPlace{3, 4}),
                         [](const auto& one) { return one.index == 0 ? "Quic" : "AtAnOffset"; });

class QuicIdsTest : public ServerIdsTest {};

TEST_P(QuicIdsTest, LongHeadersAndRandomConnectionIdsNameNobody) {
  ASSERT_TRUE(send(1, id_of(4)));
  EXPECT_TRUE(send(1, id_of(5), 100ms, 0xc0));
  EXPECT_TRUE(send(1, id_of(5) ^ uint64_t{1} << 50));
  EXPECT_TRUE(send(2, 0x1234'5678'9abc'def0));
}

TEST_P(QuicIdsTest, AnIdOpensNoFlowOnAPortThatAnotherBackendHasClaimed) {
  fabric_.agent(5)->set_backends({{.claimed_ports = {flow_of(1).service.port}}, {.service = 1}, {}});
  EXPECT_FALSE(send(1, id_of(5, 1)));
  EXPECT_TRUE(was_refused());
  EXPECT_TRUE(send(2, id_of(5, 0)));
}

INSTANTIATE_TEST_SUITE_P(Places, QuicIdsTest, testing::Values(IdPlace::of_quic()),
                         [](const auto&) { return "Quic"; });

class KnownIssueServerIds : public ServerIdsTest {};

TEST_P(KnownIssueServerIds, ADrainKeepsOutAStrangerWhoHasSeenTheId) {
  ASSERT_TRUE(send(1, id_of(5)));
  fabric_.agent(5)->set_backends({{.accepting = false}});
  fabric_.run_for(300ms);
  const bool got_in = send(2, id_of(5));
  expect_known_issue("got in", [&] { EXPECT_FALSE(got_in) << "the stranger got in"; });
}

INSTANTIATE_TEST_SUITE_P(Places, KnownIssueServerIds, testing::Values(IdPlace::of_quic()),
                         [](const auto&) { return "Quic"; });

}  // namespace
}  // namespace ff
