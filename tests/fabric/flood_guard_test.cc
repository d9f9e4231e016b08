// Half a million forged packets a second come to one forwarder, in simulated time. Where it has a kernel, the
// sieve runs before a queue like the TUN device's, of which the thread reads no more than a real one does.
#include "fabric/admission/flood_guard.h"

#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

enum class Forged : uint8_t { kSyns, kAcks, kDatagrams };
enum class Origin : uint8_t { kAnywhere, kFewNetworks };

struct Siege {
  Forged packets;
  bool has_kernel;
  bool v4 = true;
  Origin origin = Origin::kAnywhere;
};

class Besieged : public testing::TestWithParam<Siege> {
 protected:
  static constexpr size_t kFloodPerMs = 500;
  static constexpr uint32_t kHomeNetworks = 0x0b00;  // The first of so many, like the next two.
  static constexpr uint32_t kFarNetworks = 0x0c00;
  static constexpr uint32_t kFloodsNetworks = 0x6440;
  static constexpr uint32_t kFewNetworks = 16;
  using Flows = absl::flat_hash_set<Flow>;

  explicit Besieged(Siege siege = GetParam()) : siege_(siege) {
    if (siege_.has_kernel) fabric_.forwarder(1).flood_guard()->use({sieve_.get(), shed_tuples_.data()});
  }

  Flow draw_flow(uint32_t network, Protocol protocol) {
    Flow flow = pattern_;
    flow.protocol = protocol;
    flow.client.port = static_cast<uint16_t>(random_() | 1);
    store_be<uint32_t>(&flow.client.address.bytes[12], network << 16 | (random_() & 0xffff));
    if (!siege_.v4) store_be<uint16_t>(&flow.client.address.bytes[2], network);
    return flow;
  }
  uint32_t any_network() { return 0x0100 + random_() % 0x7e00; }
  Flow draw_player(uint32_t networks) {
    return draw_flow(networks + random_() % kFewNetworks,
                     random_() % 2 == 0 ? Protocol::kTcp : Protocol::kUdp);
  }
  static Owned greeting(const Flow& flow) {
    return flow.is_tcp() ? tcp_packet(flow, {.flags = tcp::kSyn}) : udp_packet(flow);
  }
  static Owned reply(const Flow& flow) {
    return flow.is_tcp() ? tcp_packet(flow, {.seq = 1, .ack = 1, .flags = tcp::kAck}) : udp_packet(flow);
  }

  // Only those whose host outlives the last site are returned.
  Flows connect(uint32_t forwarder, uint32_t networks, size_t count) {
    Flows flows;
    for (size_t done = 0; done < count; done += 100) {
      for (int index = 0; index < 100; ++index)
        fabric_.from_player(forwarder, greeting(draw_player(networks)));
      fabric_.run_for(30ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        fabric_.answer_as_server(packet, 0);
        fabric_.from_player(forwarder, reply(packet.flow));
        if (!fabric_.agent(6)->backend_of(packet.flow)) flows.insert(packet.flow);
      }
      fabric_.run_for(10ms);
      fabric_.to_servers.clear();
    }
    return flows;
  }

  void arrive(Owned bytes) {
    ++arrived_;
    if (!siege_.has_kernel) return fabric_.from_player(1, bytes);
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    const SlotKey key = SlotKey::of(packet.flow);
    const FloodSieve::Kind kind = FloodSieve::kind_of(key, packet.flags);
    const uint64_t hash = key.wide_hash(0);
    sieve_->charge(kind, network_of(key));
    if (!sieve_->passes(
            kind, network_of(key), hash, [&] { return &shed_tuples_[ShedTuples::row_of(hash)]; }, 0)) {
      ++shed_in_kernel_;
    } else if (queue_.size() < 8192) {
      queue_.push_back(std::move(bytes));
    }
  }

  Owned forge() {
    const uint32_t network =
        siege_.origin == Origin::kAnywhere ? any_network() : kFloodsNetworks + random_() % kFewNetworks;
    const Flow flow =
        draw_flow(network, siege_.packets == Forged::kDatagrams ? Protocol::kUdp : Protocol::kTcp);
    return siege_.packets == Forged::kAcks ? reply(flow) : greeting(flow);
  }

  // A flow leaves `awaited_` when its server gets a packet. The server answers, and the client replies.
  void run_for(Duration span, size_t forged_per_ms = kFloodPerMs) {
    for (const Time end = fabric_.now + span; fabric_.now < end;) {
      for (size_t count = 0; count < forged_per_ms; ++count) arrive(forge());
      for (Owned& packet : std::exchange(sending_, {})) arrive(std::move(packet));
      for (int count = 0; count < 300 && !queue_.empty(); ++count, queue_.pop_front())
        fabric_.from_player(1, queue_.front());
      fabric_.run_for(1ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        if (awaited_.erase(packet.flow) == 0) continue;
        fabric_.answer_as_server(packet, 0);
        fabric_.from_player(1, reply(packet.flow));
      }
      fabric_.to_players.clear();
    }
  }

  void send_once(const Flow& flow, Owned packet) {
    awaited_.insert(flow);
    sending_.push_back(std::move(packet));
  }

  const Siege siege_;
  const Flow pattern_ = flow_from(1, Protocol::kTcp, siege_.v4);
  WiredFabric fabric_;
  std::mt19937 random_{1};  // NOLINT(cert-msc*)
  std::unique_ptr<FloodSieve> sieve_ = std::make_unique<FloodSieve>();
  std::vector<ShedTuples> shed_tuples_{ShedTuples::kRows};
  std::deque<Owned> queue_;
  std::vector<Owned> sending_;
  Flows awaited_;
  size_t arrived_ = 0;
  size_t shed_in_kernel_ = 0;
};

class BesiegedByDatagrams : public Besieged {
 protected:
  BesiegedByDatagrams() : Besieged({Forged::kDatagrams, false, true, Origin::kFewNetworks}) {}

  FloodGuard& guard_ = *fabric_.forwarder(1).flood_guard();
};

TEST_F(BesiegedByDatagrams, AFloodMakesNoNetworkFamiliarAndItsPlayersKeepTheirs) {
  const Flow player = draw_flow(kHomeNetworks, Protocol::kUdp);
  const Flow forged = draw_flow(kFloodsNetworks, Protocol::kUdp);
  guard_.on_confirmed(player);
  for (int period = 0; period < 3; ++period, fabric_.now += 10min) {
    run_for(500ms);
    guard_.on_moved(forged);
    guard_.on_confirmed(player);
    EXPECT_FALSE(guard_.is_familiar(forged));
    EXPECT_TRUE(guard_.is_familiar(player));
  }
}

TEST(FamiliarNetworks, IncludeNoIpv6OneIfAllClientsHaveIpv4) {
  FamiliarNetworks networks;
  for (uint32_t network = 1; network <= 10'000; ++network) networks.add(IpAddress::v4(network << 16));
  size_t passing = 0;
  for (uint16_t network = 0; network < 1000; ++network) {
    IpAddress stranger = *IpAddress::parse("2001::1");
    store_be(&stranger.bytes[2], network);
    passing += networks.has(stranger) ? 1 : 0;
  }
  EXPECT_EQ(passing, 0);
}

// Nobody sends twice.
TEST_P(Besieged, NewPlayersGetInAndALostSitesPlayersGoOn) {
  constexpr size_t kNewPlayers = 600;
  connect(1, kHomeNetworks, 300);
  Flows moving = connect(3, kFarNetworks, 3000);
  const Flows moved = moving;
  run_for(200ms);
  for (size_t ms = 0; ms < kNewPlayers + 350; ++ms) {
    // Until the loss is noticed, some go to the lost host, flood or none.
    if (const Flow player = draw_player(kHomeNetworks); ms < 50 || ms >= 400)
      send_once(player, greeting(player));
    if (ms == 100) fabric_.frozen = {3, 6};
    for (int count = 0; ms >= 400 && count < 20 && !moving.empty(); ++count) {
      const Flow flow = moving.extract(moving.begin()).value();
      send_once(flow, reply(flow));
    }
    run_for(1ms);
  }
  run_for(300ms);
  EXPECT_EQ(std::ranges::count_if(awaited_, [&](const Flow& flow) { return moved.contains(flow); }), 0);
  EXPECT_LE(awaited_.size(), kNewPlayers / 100);

  run_for(50ms, 0);
  EXPECT_GE(fabric_.count(Counter::kDropFlood), std::max(shed_in_kernel_, arrived_ / 2));
  EXPECT_LT(fabric_.count(Counter::kDropFlood), arrived_ - kNewPlayers - moved.size());
}

INSTANTIATE_TEST_SUITE_P(Floods, Besieged,
                         testing::Values(Siege{Forged::kSyns, true}, Siege{Forged::kAcks, true, false},
                                         Siege{Forged::kDatagrams, true},
                                         Siege{Forged::kDatagrams, false, false},
                                         Siege{Forged::kAcks, false, true, Origin::kFewNetworks}));

class BesiegedFromFewNetworks : public Besieged {
 protected:
  BesiegedFromFewNetworks() : Besieged({Forged::kDatagrams, false, true, Origin::kFewNetworks}) {}
};

TEST_F(BesiegedFromFewNetworks, StrangersGetInAtOnceAndTheFloodsNeighboursAtTheirSecondTry) {
  run_for(700ms);
  std::vector<Flow> neighbours;
  for (int count = 0; count < 100; ++count) {
    const Flow stranger = draw_flow(0x2000 + count, Protocol::kUdp);
    send_once(stranger, greeting(stranger));
    sending_.push_back(greeting(neighbours.emplace_back(draw_flow(kFloodsNetworks, Protocol::kUdp))));
    run_for(1ms);
  }
  for (const Flow& neighbour : neighbours) send_once(neighbour, greeting(neighbour));
  run_for(100ms);
  EXPECT_EQ(awaited_.size(), 0);
}

TEST_F(BesiegedFromFewNetworks, AStormOfMovedPlayersIsNoFloodOnceTheFloodIsOver) {
  const Flows moved = connect(3, kFloodsNetworks, 36'000);
  run_for(100ms);
  run_for(5s, 0);
  const uint64_t shed = fabric_.count(Counter::kDropFlood);
  for (const Flow& flow : moved) {
    send_once(flow, reply(flow));
    if (sending_.size() == kFloodPerMs) run_for(1ms, 0);
  }
  run_for(100ms, 0);
  EXPECT_EQ(awaited_.size(), 0);
  EXPECT_EQ(fabric_.count(Counter::kDropFlood), shed);
}

class BesiegedBySyns : public Besieged {
 protected:
  BesiegedBySyns() : Besieged({Forged::kSyns, true, true, Origin::kFewNetworks}) {}
};

// If the thread deferred it as a first SYN, its client would wait for a third.
TEST_F(BesiegedBySyns, ASynThatTheKernelHasShedGetsInWhenItComesAgain) {
  run_for(200ms);
  std::vector<Flow> players;
  for (int count = 0; count < 100; ++count)
    sending_.push_back(greeting(players.emplace_back(draw_flow(kFloodsNetworks, Protocol::kTcp))));
  run_for(1s);
  for (const Flow& player : players) send_once(player, greeting(player));
  run_for(100ms);
  EXPECT_LE(awaited_.size(), 1);
}

}  // namespace
}  // namespace ff
