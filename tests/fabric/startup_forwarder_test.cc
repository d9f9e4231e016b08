// A forwarder that etcd has yet to register.
#include "fabric/startup/startup_forwarder.h"

#include <gmock/gmock.h>

#include "fabric/base/clocks.h"
#include "fabric/tables/pages.h"
#include "packet/fragment.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

struct Plug : Ports {
  explicit Plug(WiredFabric& wired) : fabric(wired) {}

  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override {
    on_their_way.push_back({to.port, {datagram.begin(), datagram.end()}, fabric.now + delay});
    pass_due();
  }
  // The fabric has one queue, in which a late datagram would hold up those between all other nodes.
  void pass_due() {
    for (; !on_their_way.empty() && on_their_way.front().at <= fabric.now; on_their_way.pop_front())
      fabric.tapped.push_back(on_their_way.front());
  }
  void send_to_player(const IpAddress& /*player*/, Bytes packet) override {
    to_players.emplace_back(packet.begin(), packet.end());
  }

  WiredFabric& fabric;
  Duration delay{};
  std::deque<WiredFabric::Sent> on_their_way;
  std::vector<Owned> to_players;
};

// Forwarder 1 has died, and a startup forwarder has its address.
class StartupForwarderTest : public testing::Test {
 protected:
  StartupForwarderTest() {
    fabric_.from_player(1, datagram_);
    fabric_.run_for(200ms);
    fabric_.to_servers.clear();
    fabric_.frozen = {1};
    read_ = fabric_.tapped.size();
    start(1h);
  }

  void start(Duration wall_clock) {
    NodeInfo self = fuzzing::node_info(1);
    self.id = NodeId::kNone;
    startup_ = std::make_unique<StartupForwarder>(fabric_.settings, self, plug_, wall_clock, fabric_.now);
  }
  void from_player(Bytes packet, Duration age = {}) {
    startup_->on_player_packets({&packet, 1}, fabric_.now - age, fabric_.now);
  }
  void receive(Bytes datagram) { startup_->on_datagrams({&datagram, 1}, fabric_.now); }
  void run_for(Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(1ms)) {
      for (; read_ < fabric_.tapped.size(); ++read_) {
        if (fabric_.tapped[read_].to == 1 && !deaf_) receive(Owned(fabric_.tapped[read_].bytes));
      }
      startup_->tick(fabric_.now);
      plug_.pass_due();
    }
  }
  void hand_over() {
    fabric_.restart_forwarders({1});
    fabric_.frozen.erase(1);
    startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  }
  // Until a packet would pass at once.
  void settle() {
    from_player(datagram_);
    run_for(500ms);
    fabric_.to_servers.clear();
  }
  void replay_all_for(uint16_t node) {
    for (const auto& datagram : std::vector(fabric_.tapped)) {
      if (datagram.to == node) receive(datagram.bytes);
    }
  }
  Ballot fabrics_clock() const { return Clocks(fuzzing::kStart).ballot() + (fabric_.now - fuzzing::kStart); }
  void be_alone() {
    fabric_.frozen = {1, 2, 3};
    startup_->on_membership(fabric_.membership(), fabric_.now);
  }

  WiredFabric fabric_;
  Plug plug_{fabric_};
  const Flow flow_ = flow_from(1, Protocol::kTcp);
  const Owned syn_ = tcp_packet(flow_, {.seq = 77, .flags = tcp::kSyn});
  const Owned datagram_ = udp_packet(flow_from(2, Protocol::kUdp));  // Of an open flow.
  std::unique_ptr<StartupForwarder> startup_;
  bool deaf_ = false;
  size_t read_ = 0;
};

TEST_F(StartupForwarderTest, PassesPacketsOnWithNoWordFromEtcd) {
  from_player(datagram_);
  from_player(syn_);
  run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(2));
  EXPECT_THAT(plug_.to_players, IsEmpty());
}

// It has registered, so its datagrams are addressed to the forwarder that is about to start, too.
TEST_F(StartupForwarderTest, WhatItHasRelayedIsNotRelayedAgainByItsForwarder) {
  fabric_.restart_forwarders({1});
  run_for(300ms);
  const NodeId own = fabric_.forwarder(1).status().self.id;
  const auto address_of = [](uint32_t id) {
    const NodeInfo node = fuzzing::node_info(id);
    return msg::Address{node.id, node.site, node.wan_address};
  };
  Writer inner;
  msg::write(inner, msg::Data{HoldId{1}, datagram_});
  const msg::Relay relay{address_of(4), address_of(2), 0, Channel::kTunnel, false, inner.bytes()};
  const auto first = static_cast<ptrdiff_t>(fabric_.tapped.size());
  receive(seal(fabric_.settings.keys.cluster.front(), 2, static_cast<uint32_t>(own), relay));
  fabric_.frozen.erase(1);
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  fabric_.run_for(10ms);
  size_t relayed = 0;
  for (const WiredFabric::Sent& sent : fabric_.tapped | std::views::drop(first)) {
    for (Bytes rest = sent.bytes; !std::ranges::search(rest, datagram_).empty(); ++relayed)
      rest = {std::ranges::search(rest, datagram_).end(), rest.end()};
  }
  EXPECT_EQ(relayed, 1);
}

// The network may have held up a copy of what its predecessor has relayed.
TEST_F(StartupForwarderTest, ItRelaysNoPacketThatWasSentToItsPredecessor) {
  run_for(300ms);
  const NodeInfo host = fuzzing::node_info(4);
  Writer inner;
  msg::write(inner, msg::Data{HoldId{1}, datagram_});
  const msg::Relay relay{
      {host.id, host.site, host.wan_address}, {}, 0, Channel::kTunnel, false, inner.bytes()};
  const auto first = static_cast<ptrdiff_t>(fabric_.tapped.size());
  const auto relayed = [&] {
    run_for(20ms);
    return std::ranges::count_if(
        fabric_.tapped | std::views::drop(first),
        [&](const WiredFabric::Sent& sent) { return !std::ranges::search(sent.bytes, datagram_).empty(); });
  };
  receive(seal(fabric_.settings.keys.cluster.front(), 2, 1, relay));
  EXPECT_EQ(relayed(), 0);
  fabric_.deliver(3, seal(fabric_.settings.keys.cluster.front(), 2, 3, relay));
  EXPECT_EQ(relayed(), 1);
}

TEST_F(StartupForwarderTest, APacketThatIsPassedOnKeepsItsDeadline) {
  run_for(300ms);
  plug_.delay = 100ms;
  from_player(datagram_, kDeadline - plug_.delay);
  run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, IsEmpty());
  from_player(datagram_, kDeadline - 2 * plug_.delay);
  run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

// The flow has sent to the other forwarder too, whose round is still under way.
TEST_F(StartupForwarderTest, AlsoIfItWaitsThereBehindYoungerOnes) {
  const Owned older = udp_packet(flow_from(3, Protocol::kUdp), 9);
  const Owned younger = udp_packet(flow_from(3, Protocol::kUdp), 10);
  constexpr Ballot kFabricsClock{1'000'000};
  const ClusterKey& key = fabric_.settings.keys.cluster.front();
  fabric_.run_for(2s);
  fabric_.deliver(2, seal(key, 5, 2, msg::Beat{.clock = kFabricsClock}));
  fabric_.from_player(2, younger);
  fabric_.from_player(2, younger);
  fabric_.deliver(2, seal(key, 1, 2, msg::Passed{kFabricsClock - (kDeadline - 5ms), older}));
  fabric_.run_for(200ms);
  ASSERT_THAT(fabric_.to_servers, SizeIs(2));
  EXPECT_EQ(fabric_.to_servers.back().bytes, younger);
}

TEST_F(StartupForwarderTest, KeepsItsPacketsFromAMonitorWhoseClockIsAboutToJump) {
  deaf_ = true;
  run_for(300ms);
  const ClusterKey& key = fabric_.settings.keys.cluster.front();
  receive(seal(key, 4, 1, msg::Beat{.clock = Ballot{1'000'000}}));
  receive(seal(key, 3, 1, msg::Report{.clock = Ballot{1'000}}));
  from_player(syn_);
  run_for(kDeadline + 1ms);
  EXPECT_THAT(plug_.to_players, SizeIs(1));
}

TEST_F(StartupForwarderTest, RefusesASynThatIsTooOldToPassOn) {
  run_for(300ms);
  plug_.delay = 100ms;
  from_player(syn_, kDeadline - plug_.delay);
  run_for(plug_.delay + 1ms);
  EXPECT_THAT(plug_.to_players, SizeIs(1));
}

TEST_F(StartupForwarderTest, TakesItsOwnIdOnceTheOthersUseIt) {
  run_for(300ms);
  fabric_.restart_forwarders({1});
  run_for(100ms);
  const size_t before = fabric_.tapped.size();
  from_player(datagram_);
  startup_->tick(fabric_.now);
  ASSERT_THAT(fabric_.tapped, SizeIs(before + 1));
  const auto opened = Sealer(fabric_.settings.keys.cluster).open(fabric_.tapped.back().bytes);
  EXPECT_EQ(std::get<Opened>(opened).header.from, fabric_.forwarder(1).status().self.id);
}

TEST_F(StartupForwarderTest, IsHeardAfterAnEarlierStartupForwarder) {
  from_player(datagram_);
  run_for(400ms);
  start(1h + 400ms);
  from_player(datagram_);
  run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(2));
}

TEST_F(StartupForwarderTest, FetchesRoutesWhenNoForwarderIsLeftAndHandsThemOver) {
  be_alone();
  from_player(datagram_);
  run_for(100ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
  hand_over();
  EXPECT_EQ(fabric_.forwarder(1).status().votes, 1);
  EXPECT_EQ(fabric_.forwarder(1).status().seats_caught_up, 0);
}

TEST_F(StartupForwarderTest, PacketsArePassedOnThoughTheWallClockHasSteppedBack) {
  settle();
  start(30min);
  from_player(datagram_);
  run_for(500ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, RoutesAreFetchedThoughTheWallClockHasSteppedBack) {
  for (const Duration wall_clock : {60min, 30min, 0min}) {
    start(wall_clock);
    be_alone();
    from_player(datagram_);
    run_for(800ms);
    EXPECT_THAT(std::exchange(fabric_.to_servers, {}), SizeIs(1));
  }
}

TEST_F(StartupForwarderTest, SendsAReplyOnAndItsForwarderDoesNotSendItAgain) {
  fabric_.restart_forwarders({1});
  fabric_.frozen = {1};
  startup_->on_membership(fabric_.membership(), fabric_.now);
  const auto id = static_cast<uint32_t>(fabric_.forwarder(1).status().self.id);
  Owned room(kMaxHeaderBytes);
  const Bytes reply = build_udp(room, flow_from(2, Protocol::kUdp), Direction::kToClient, {});
  receive(seal(fabric_.settings.keys.cluster.front(), 5, id, msg::Reply{0, reply}));
  EXPECT_THAT(plug_.to_players, SizeIs(1));
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  EXPECT_THAT(fabric_.to_players, IsEmpty());
}

TEST_F(StartupForwarderTest, ItsForwarderRepeatsNoNumberThoughItTakesOverAtOnce) {
  settle();
  fabric_.restart_forwarders({1});
  fabric_.frozen = {1};
  startup_->on_membership(fabric_.membership(), fabric_.now);
  const auto first = static_cast<ptrdiff_t>(fabric_.tapped.size());
  from_player(datagram_);
  startup_->tick(fabric_.now);
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  ASSERT_GT(std::ssize(fabric_.tapped), first) << "it has not spoken";
  fabric_.frozen = {};
  fabric_.from_player(1, syn_);
  fabric_.run_for(1s);
  EXPECT_EQ(fabric_.count(Counter::kDatagramReplayed), 0);
}

std::vector<Owned> pieces_of_a_long_datagram(uint32_t id) {
  Owned room(kMaxHeaderBytes + 2000);
  std::vector<Owned> pieces;
  for_each_fragment(build_udp(room, flow_from(2, Protocol::kUdp), Direction::kToServer, Owned(2000, 7)), id,
                    [&](Bytes piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  return pieces;
}

TEST_F(StartupForwarderTest, JoinsFragmentsInEitherOrderWhenItIsAlone) {
  be_alone();
  for (uint32_t id = 1; id <= 8; ++id) {
    std::vector<Owned> pieces = pieces_of_a_long_datagram(id);
    if (id % 2 == 0) std::ranges::reverse(pieces);
    for (const Owned& piece : pieces) {
      from_player(piece);
      if (id % 4 == 3) run_for(2ms);
    }
    run_for(200ms);
    ASSERT_THAT(fabric_.to_servers, SizeIs(id));
    EXPECT_THAT(parse_packet(fabric_.to_servers.back().bytes, Direction::kToServer).payload, SizeIs(2000));
  }
}

TEST_F(StartupForwarderTest, JoinsTheFragmentsThatOthersPassOn) {
  be_alone();
  run_for(200ms);
  uint32_t sender = 2;
  for (const Owned& piece : pieces_of_a_long_datagram(1))
    receive(seal(fabric_.settings.keys.cluster.front(), sender++, 1, msg::Fragment{fabrics_clock(), piece}));
  run_for(100ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

// They are copies that the network has held up. The first come before it has heard the fabric's clock.
TEST_F(StartupForwarderTest, JoinsNoPiecesThatItsPredecessorMayHaveJoined) {
  uint64_t sequence = uint64_t{1} << 50;
  const auto pass_on = [&](uint32_t id, Ballot received) {
    Writer writer;
    begin_datagram(writer, fuzzing::node_info(id).address);
    for (const Owned& piece : pieces_of_a_long_datagram(id))
      msg::write(writer, msg::Fragment{received, piece});
    receive(Sealer(fabric_.settings.keys.cluster)
                .seal(writer,
                      {Channel::kTunnel, fuzzing::node_info(id).site, NodeId{1}, ++sequence, NodeId{id}}));
    run_for(300ms);
  };
  const Ballot before_start = fabrics_clock() - 10ms;
  pass_on(2, before_start);
  pass_on(3, before_start);
  EXPECT_THAT(fabric_.to_servers, SizeIs(0));
  pass_on(3, fabrics_clock());
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, ScatteredFragmentsMeetThoughOneForwarderIsDead) {
  constexpr uint32_t kDatagrams = 12;
  be_alone();
  std::map<uint32_t, StartupForwarder> others;
  for (const uint32_t id : {2, 3}) {
    NodeInfo self = fuzzing::node_info(id);
    self.id = NodeId::kNone;
    others.try_emplace(id, fabric_.settings, self, plug_, 1h, fabric_.now);
    others.at(id).on_membership(fabric_.membership(), fabric_.now);
  }
  size_t read = read_;
  const auto run_all_for = [&](Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; run_for(1ms)) {
      for (; read < fabric_.tapped.size(); ++read) {
        const WiredFabric::Sent sent = fabric_.tapped[read];
        const Bytes datagram = sent.bytes;
        if (others.contains(sent.to)) others.at(sent.to).on_datagrams({&datagram, 1}, fabric_.now);
      }
      for (auto& [id, other] : others) other.tick(fabric_.now);
    }
  };
  const auto count_joined = [&](uint32_t first_id) {
    run_all_for(2s);
    fabric_.to_servers.clear();
    for (uint32_t id = first_id; id < first_id + kDatagrams; ++id) {
      const std::vector<Owned> pieces = pieces_of_a_long_datagram(id);
      const Bytes last = pieces.back();
      from_player(pieces.front());
      others.at(2).on_player_packets({&last, 1}, fabric_.now, fabric_.now);
      run_all_for(200ms);
    }
    return fabric_.to_servers.size();
  };
  ASSERT_EQ(count_joined(100), kDatagrams);
  others.erase(3);
  EXPECT_EQ(count_joined(200), kDatagrams);
}

// Neither message shows when a host last had the tuple.
TEST_F(StartupForwarderTest, TunnelsByNoRouteThatItsHostHasNotJustGiven) {
  be_alone();
  run_for(300ms);
  const ClusterKey& key = fabric_.settings.keys.cluster.front();
  const Flow found = flow_from(5, Protocol::kTcp);
  const Flow listed = flow_from(6, Protocol::kTcp);
  const Route stale{NodeId{5}, HoldId{99}};
  receive(seal(key, 2, 1, msg::Found{found, stale}));
  receive(seal(key, 5, 1, msg::Page{.id = route_fetch_of(0).id, .entries = {{listed, stale}}}));
  for (const Flow& flow : {found, listed})
    from_player(tcp_packet(flow, {.seq = 78, .ack = 5, .flags = tcp::kAck}));
  run_for(400ms);
  EXPECT_EQ(fabric_.count(Counter::kDropStray), 0);
}

// Packets that are lost on their way do not keep the hold.
TEST_F(StartupForwarderTest, DoesNotKeepARouteByUsingIt) {
  be_alone();
  run_for(300ms);
  deaf_ = true;
  for (Duration passed{}; passed < kLinger; passed += 1s) {
    from_player(datagram_);
    run_for(1s);
  }
  ASSERT_THAT(std::exchange(fabric_.to_servers, {}), SizeIs(kLinger / 1s));
  from_player(datagram_);
  run_for(1s);
  EXPECT_THAT(fabric_.to_servers, IsEmpty());
}

// Packets that the forwarder dated by a new clock would seem as old as the fabric.
TEST_F(StartupForwarderTest, HandsOverTheFabricsClock) {
  settle();
  run_for(3s);
  hand_over();
  const size_t before = fabric_.tapped.size();
  fabric_.from_player(1, tcp_packet(flow_, {.seq = 78, .ack = 1, .flags = tcp::kAck}));
  fabric_.run_for(10ms);
  Sealer sealer(fabric_.settings.keys.cluster);
  std::vector<Ballot> dates;
  for (const WiredFabric::Sent& sent : std::span(fabric_.tapped).subspan(before)) {
    msg::read_all(std::get<Opened>(sealer.open(sent.bytes)).body,
                  [&]<typename Message>(const Message& message) {
                    if constexpr (std::same_as<Message, msg::Moved>) dates.push_back(message.received);
                  });
  }
  const Ballot at_start = Clocks(fabric_.now).ballot();
  EXPECT_THAT(dates, testing::AllOf(testing::Not(IsEmpty()), testing::Each(testing::Gt(at_start + 3s))));
}

// Its ingress has a copy, and would take one with no name for another datagram.
TEST_F(StartupForwarderTest, ReturnsAMovedDatagramWithItsName) {
  run_for(300ms);
  const size_t before = fabric_.tapped.size();
  const DatagramName name{7, 8};
  receive(seal(fabric_.settings.keys.cluster.front(), 2, 1,
               msg::Moved{NodeId{2}, {}, NodeId{4}, datagram_, name}));
  startup_->tick(fabric_.now);
  std::vector<DatagramName> returned;
  for (const WiredFabric::Sent& sent : std::span(fabric_.tapped).subspan(before)) {
    msg::read_all(std::get<Opened>(read_unchecked(sent.bytes)).body,
                  [&]<typename Message>(const Message& message) {
                    if constexpr (std::same_as<Message, msg::Returned>) returned.push_back(message.name);
                  });
  }
  EXPECT_THAT(returned, testing::ElementsAre(name));
}

TEST_F(StartupForwarderTest, HandsPacketsOverOnceAndWithTheirAge) {
  deaf_ = true;
  from_player(datagram_);
  run_for(100ms);
  from_player(datagram_);
  fabric_.run_for(kDeadline - 100ms);
  hand_over();
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  fabric_.run_for(200ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

// No other site answers, so the forwarder can only refuse it.
TEST_F(StartupForwarderTest, ASynThatIsHandedOverKeepsItsDeadline) {
  be_alone();
  from_player(syn_);
  run_for(kDeadline / 2);
  hand_over();
  fabric_.run_for(kDeadline / 2 + 2ms);
  EXPECT_THAT(plug_.to_players, IsEmpty());
  ASSERT_THAT(fabric_.to_players, testing::Not(IsEmpty()));
  EXPECT_EQ(parse_packet(fabric_.to_players[0], Direction::kToClient).ack, 78U);
}

TEST_F(StartupForwarderTest, RefusesASynAtItsDeadline) {
  be_alone();
  from_player(syn_);
  run_for(kDeadline);
  EXPECT_THAT(plug_.to_players, IsEmpty());
  run_for(1ms);
  ASSERT_THAT(plug_.to_players, SizeIs(1));
  const Packet refusal = parse_packet(plug_.to_players[0], Direction::kToClient);
  EXPECT_EQ(refusal.flow, flow_);
  EXPECT_EQ(refusal.flags, tcp::kRst | tcp::kAck);
  EXPECT_EQ(refusal.ack, 78U);
  hand_over();
  EXPECT_EQ(fabric_.forwarder(1).status().counters[Counter::kPlayerPackets], 1);
}

TEST_F(StartupForwarderTest, RefusesANewUdpFlowOnceAndKeepsItsPacketsFromTheForwarder) {
  be_alone();
  const Owned first = udp_packet(flow_from(3, Protocol::kUdp));
  from_player(first);
  from_player(first);
  run_for(590ms);
  EXPECT_THAT(plug_.to_players, IsEmpty());
  run_for(200ms);
  ASSERT_THAT(plug_.to_players, SizeIs(1));
  EXPECT_TRUE(parse_packet(plug_.to_players[0], Direction::kToClient).is_port_unreachable());
  hand_over();
  EXPECT_EQ(fabric_.forwarder(1).status().counters[Counter::kRefusedTimeout], 1);
  fabric_.run_for(2s);
  EXPECT_THAT(fabric_.to_players, IsEmpty());
}

TEST_F(StartupForwarderTest, RefusesNoUdpFlowOnceTheBarsHaveLapsed) {
  be_alone();
  run_for(200ms);
  plug_.delay = 500ms;
  from_player(udp_packet(flow_from(3, Protocol::kUdp)));
  run_for(2 * kDeadline);
  EXPECT_THAT(plug_.to_players, IsEmpty());
}

TEST_F(StartupForwarderTest, AnswersNothingElse) {
  be_alone();
  Owned damaged = syn_;
  damaged.back() ^= 1;
  Owned damaged_udp = udp_packet(flow_from(3, Protocol::kUdp));
  damaged_udp.back() ^= 1;
  for (const Owned& packet :
       {tcp_packet(flow_, {.seq = 78, .ack = 5, .flags = tcp::kAck}), damaged, damaged_udp, Owned{1, 2, 3}})
    from_player(packet);
  run_for(2 * kDeadline);
  EXPECT_THAT(plug_.to_players, IsEmpty());
  EXPECT_THAT(fabric_.to_servers, IsEmpty());
}

TEST_F(StartupForwarderTest, IsALastResortOnlyWhileEtcdMayStillAnswerOrNobodyElseRuns) {
  EXPECT_EQ(startup_->announcement(), Announcement::kLastResort);
  run_for(3s);
  EXPECT_EQ(startup_->announcement(), Announcement::kLastResort);
  run_for(2s);
  EXPECT_EQ(startup_->announcement(), Announcement::kWithdrawn);
  be_alone();
  run_for(200ms);
  EXPECT_EQ(startup_->announcement(), Announcement::kLastResort);
}

TEST_F(StartupForwarderTest, AReplayedDatagramCannotMakeItSilenceALiveForwarder) {
  deaf_ = true;
  run_for(300ms);
  receive(seal(fabric_.settings.keys.cluster.front(), 3, 2, msg::Report{.clock = Ballot{1'000'000}}));
  from_player(datagram_);
  run_for(10ms);
  EXPECT_EQ(fabric_.forwarder(3).status().counters[Counter::kDatagramMisaddressed], 1);
  fabric_.from_player(2, syn_);
  fabric_.run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, ADatagramThatIsReplayedAgainAndAgainDoesNotStopIt) {
  settle();
  const Owned replayed = seal(fabric_.settings.keys.cluster.front(), 2, 3, msg::Report{});
  for (size_t sent = 1; sent <= 5; ++sent) {
    receive(replayed);
    from_player(datagram_);
    run_for(20ms);
    EXPECT_THAT(fabric_.to_servers, SizeIs(sent));
  }
}

TEST_F(StartupForwarderTest, ARecordingOfAnothersDatagramsStopsItOnlyWhileThatIsPlayed) {
  settle();
  replay_all_for(3);
  run_for(400ms);
  from_player(datagram_);
  run_for(200ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, IgnoresARecordingThoughEtcdIsSilent) {
  settle();
  replay_all_for(3);
  from_player(datagram_);
  run_for(500ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, IgnoresARecordingThatComesFirstAndGoesOn) {
  replay_all_for(3);
  from_player(datagram_);
  for (int step = 0; step < 50; ++step) {
    run_for(10ms);
    replay_all_for(3);
  }
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, EtcdsWordOverrulesARecording) {
  settle();
  startup_->on_membership(fabric_.membership(), fabric_.now);
  replay_all_for(3);
  from_player(datagram_);
  run_for(20ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
}

TEST_F(StartupForwarderTest, AForwarderWhoseOwnIdItUsedIsStillHeard) {
  fabric_.restart_forwarders({1});
  read_ = fabric_.tapped.size();
  from_player(datagram_);
  run_for(400ms);
  EXPECT_THAT(fabric_.to_servers, SizeIs(1));
  fabric_.frozen.clear();
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  fabric_.from_player(1, syn_);
  fabric_.run_for(200ms);
  EXPECT_EQ(fabric_.count(Counter::kDatagramReplayed), 0);
}

// As behind a cut, where only the nodes that have not read of its registration still send to it.
TEST_F(StartupForwarderTest, SoIsOneWhoseIdItUsedBeforeItWentBackToAnEarlierOne) {
  const auto header_of = [&](Bytes datagram) {
    return std::get<Opened>(Sealer(fabric_.settings.keys.cluster).open(datagram)).header;
  };
  const auto speak = [&] {
    from_player(datagram_);
    startup_->tick(fabric_.now);
    return header_of(fabric_.tapped.back().bytes);
  };
  const auto for_its_predecessor = fabric_.tapped;
  fabric_.restart_forwarders({1});
  read_ = fabric_.tapped.size();
  run_for(400ms);
  const Header under_own_id = speak();
  ASSERT_EQ(under_own_id.from, fabric_.forwarder(1).status().self.id);
  deaf_ = true;
  run_for(3s);
  for (const auto& datagram : for_its_predecessor) {
    if (datagram.to == 1) receive(datagram.bytes);
  }
  ASSERT_LT(speak().from, under_own_id.from);
  fabric_.frozen.clear();
  const size_t before = fabric_.tapped.size();
  startup_->hand_over(fabric_.forwarder(1), fabric_.now);
  fabric_.run_for(200ms);
  size_t sent = 0;
  for (const auto& datagram : std::span(fabric_.tapped).subspan(before)) {
    const Header header = header_of(datagram.bytes);
    if (header.from != under_own_id.from) continue;
    ASSERT_GT(header.sequence, under_own_id.sequence) << "it would be dropped as replayed";
    ++sent;
  }
  EXPECT_GT(sent, 0U);
}

}  // namespace
}  // namespace ff
