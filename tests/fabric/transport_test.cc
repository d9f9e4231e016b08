// Nodes that only send each other packets: broken paths, relays, sizes and classes of service.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <ranges>
#include <set>

#include "fabric/dispatcher.h"
#include "fabric/node.h"
#include "lab/sim/shortcuts.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Site s has the forwarders 100 * s + 1 and up, and the hosts 100 * s + 51 and up. A datagram takes 1 ms.
class Network : Ports {
 public:
  struct Arrival {
    uint32_t from;
    uint32_t to;
    Owned packet;
  };

  Network(uint32_t forwarders, uint32_t hosts, Duration batch = {}) : batch_(batch) {
    Membership membership{.revision = Revision{1000}};
    for (uint32_t site = 0; site < fuzzing::kSites; ++site) {
      std::vector<ForwarderRecord> forwarder_records;
      std::vector<HostRecord> host_records;
      for (uint32_t at = 0; at < forwarders; ++at)
        forwarder_records.push_back({add(100 * site + 1 + at), static_cast<uint16_t>(at)});
      for (uint32_t at = 0; at < hosts; ++at)
        host_records.push_back({add(100 * site + 51 + at), std::to_string(51 + at), {{}}});
      membership.sites.push_back({std::make_shared<decltype(forwarder_records)>(forwarder_records),
                                  std::make_shared<decltype(host_records)>(host_records),
                                  std::make_shared<Seating>()});
    }
    build_steering(membership, nullptr);
    for (auto& [id, node] : nodes) node->peers.on_membership(as_seen_by(node->self, membership));
  }

  void send(uint32_t from, uint32_t to, Bytes packet) {
    nodes.at(from)->transport.send(NodeId{to}, msg::Data{HoldId{UINT32_MAX}, packet});
  }
  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end;) {
      now_ += pass;
      for (auto& [id, node] : nodes) node->clocks.advance(now_);
      for (const Owned& datagram : std::exchange(in_flight_, {})) {
        const Bytes bytes = datagram;
        reader_ = fmt::underlying(std::get<Opened>(read_unchecked(bytes)).header.to);
        if (reader_ == paused) {
          in_flight_.push_back(datagram);
        } else {
          Dispatcher(*nodes.at(reader_), *this).receive({&bytes, 1});
        }
      }
      for (auto& [id, node] : nodes) {
        if (id != paused) node->transport.flush();
      }
    }
  }
  void hand_over(uint32_t id) {
    const std::unique_ptr<Node> old = std::move(nodes.at(id));
    Archive saving;
    old->serialize(saving);
    add(id);
    nodes.at(id)->peers.on_membership(std::make_shared<Membership>(*old->peers.membership()));
    Archive loading(saving.saved());
    nodes.at(id)->serialize(loading);
  }
  // One packet in each 10 ms. Returns how many did not arrive.
  size_t lost_of_stream(uint32_t from, uint32_t to, Duration span) {
    arrivals.clear();
    for (Duration past{}; past < span; past += 10ms) {
      send(from, to, udp_packet(flow_from(1, Protocol::kUdp)));
      run_for(10ms);
    }
    return span / 10ms - arrivals.size();
  }

  void on(const Peer& from, const msg::Data& data) {
    arrivals.push_back({fmt::underlying(from.info.id), reader_, {data.packet.begin(), data.packet.end()}});
  }

  std::map<uint32_t, std::unique_ptr<Node>> nodes;
  std::set<std::pair<uint32_t, uint32_t>> broken;
  std::set<std::pair<uint32_t, uint32_t>> narrow;
  uint32_t paused = 0;
  Duration pass = 1ms;
  std::vector<Arrival> arrivals;
  std::vector<Owned> sent;

 private:
  static constexpr size_t kNarrowest = 600;

  // An agent's has no host but its own.
  static std::shared_ptr<Membership> as_seen_by(const NodeInfo& node, Membership membership) {
    if (fmt::underlying(node.id) % 100 <= 50) return std::make_shared<Membership>(membership);
    for (SiteMembers& site : membership.sites) {
      std::vector<HostRecord> hosts = *site.hosts;
      std::erase_if(hosts, [&](const HostRecord& host) { return host.node != node; });
      site.hosts = std::make_shared<decltype(hosts)>(hosts);
    }
    build_steering(membership, nullptr);
    return std::make_shared<Membership>(membership);
  }
  NodeInfo add(uint32_t id) {
    const Endpoint address{IpAddress::v4(0x0a000000 + id), 7000};
    const NodeInfo info{NodeId{id}, static_cast<SiteId>(id / 100), address, address};
    Settings settings = fuzzing::small_settings();
    settings.forgone = lab::sim::forgone_by_environment();
    settings.batch = batch_;
    settings.siblings_for_grid = 12;  // So that a site of 25 will do.
    nodes[id] = std::make_unique<Node>(settings, info, 0, static_cast<Ports&>(*this), now_);
    return info;
  }
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& /*to*/, Bytes datagram) override {
    const Header header = std::get<Opened>(read_unchecked(datagram)).header;
    sent.emplace_back(datagram.begin(), datagram.end());
    const std::pair path(fmt::underlying(header.from), fmt::underlying(header.to));
    if (!broken.contains(path) && (datagram.size() <= kNarrowest || !narrow.contains(path)))
      in_flight_.push_back(sent.back());
  }
  void send_to_player(const IpAddress& /*player*/, Bytes /*packet*/) override {}

  Duration batch_;
  Time now_ = fuzzing::kStart;
  uint32_t reader_ = 0;
  std::vector<Owned> in_flight_;
};

TEST(Batches, KeepTheirDistanceButWaitOutNoRest) {
  Network network(1, 1, 3ms);
  network.run_for(1ms);
  network.send(1, 151, udp_packet(flow_from(1, Protocol::kUdp)));
  network.run_for(1ms);
  EXPECT_THAT(network.sent, IsEmpty());
  network.nodes.at(1)->transport.flush_before_rest();
  EXPECT_EQ(network.sent.size(), 1U);
}

TEST(BrokenPath, IsGoneRoundShownAndLeftAgainOnceItWorks) {
  for (const auto& [from, to] : {std::pair(1U, 151U), {151U, 1U}, {1U, 101U}, {1U, 51U}, {51U, 1U}}) {
    SCOPED_TRACE(fmt::format("{} to {}", from, to));
    Network network(1, 1);
    const Node& sender = *network.nodes.at(from);
    EXPECT_EQ(network.lost_of_stream(from, to, 500ms), 0);
    network.broken.emplace(from, to);
    EXPECT_LE(network.lost_of_stream(from, to, 500ms), 25);
    EXPECT_EQ(network.lost_of_stream(from, to, 1500ms), 0);
    EXPECT_EQ(network.arrivals.back().from, from);
    EXPECT_THAT(sender.transport.paths().broken_paths(), ElementsAre(NodeId{to}));

    network.broken.clear();
    network.run_for(100ms);
    EXPECT_THAT(sender.transport.paths().broken_paths(), IsEmpty());
    EXPECT_FALSE(sender.transport.paths().broken(*sender.peers.find(NodeId{to})));
  }
}

TEST(BrokenPath, ARelayGoesRoundItsOwn) {
  Network network(1, 1);
  network.broken = {{1, 151}, {101, 151}};
  network.lost_of_stream(1, 151, 500ms);
  EXPECT_EQ(network.lost_of_stream(1, 151, 500ms), 0);
}

TEST(BrokenPath, MessagesToANodeThatNobodyReachesDoNotGoRoundForEver) {
  Network network(2, 1);
  for (const auto& [id, node] : network.nodes) network.broken.emplace(id, 151);
  EXPECT_EQ(network.lost_of_stream(1, 151, 2s), 200);
  network.run_for(20ms);
  network.sent.clear();
  network.run_for(200ms);
  std::set<NodeId> askers;
  for (const Owned& datagram : network.sent) {
    const Opened opened = std::get<Opened>(read_unchecked(datagram));
    msg::read_all(opened.body, [&]<typename Message>(const Message& /*message*/) {
      EXPECT_TRUE((std::is_same_v<Message, msg::Probe>) && opened.header.to == NodeId{151});
      EXPECT_TRUE(askers.insert(opened.header.from).second);
    });
  }
  // The questions end too.
  network.sent.clear();
  network.run_for(2s);
  for (const Owned& datagram : network.sent)
    EXPECT_THAT(std::get<Opened>(read_unchecked(datagram)).body, IsEmpty());
}

// Returns how many of the last second's large packets were lost.
size_t send_large(Network& network, Duration span) {
  for (Duration past{}; past < span; past += 100ms) {
    if (past == span - 1s) network.arrivals.clear();
    network.send(1, 151, udp_packet(flow_from(1, Protocol::kUdp), 800));
    network.run_for(50ms);
    network.send(1, 151, udp_packet(flow_from(1, Protocol::kUdp)));
    network.run_for(50ms);
  }
  return 20 - network.arrivals.size();
}

TEST(NarrowPath, IsLeftForTheOnlyRelayThatIsWider) {
  Network network(1, 1);
  network.narrow = {{1, 151}, {101, 151}};
  EXPECT_EQ(send_large(network, 6s), 0);
}

TEST(NarrowPath, IsStillGoneRoundAfterAHandover) {
  Network network(1, 1);
  network.narrow = {{1, 151}};
  ASSERT_EQ(send_large(network, 6s), 0);
  network.hand_over(1);
  EXPECT_EQ(send_large(network, 1s), 0);
}

TEST(NarrowPath, IsGoneRoundAnotherWayAsSoonAsItsRelayIsMissed) {
  Network network(1, 1);
  network.narrow = {{1, 151}};
  ASSERT_EQ(send_large(network, 6s), 0);
  const Node& sender = *network.nodes.at(1);
  const NodeId relay = sender.transport.paths().next_hop(*sender.peers.find(NodeId{151}), {}).info.id;
  for (const auto& [id, node] : network.nodes) network.broken.emplace(id, fmt::underlying(relay));
  send_large(network, 300ms);
  EXPECT_EQ(send_large(network, 1s), 0);
}

TEST(NarrowPath, IsKeptIfNoWayIsWider) {
  Network network(2, 1);
  for (const auto& [id, node] : network.nodes) network.narrow.emplace(id, 151);
  EXPECT_EQ(send_large(network, 6s), 10);
  const Node& sender = *network.nodes.at(1);
  EXPECT_THAT(sender.transport.paths().broken_paths(), ElementsAre(NodeId{151}));
  EXPECT_EQ(sender.transport.paths().next_hop(*sender.peers.find(NodeId{151}), {}).info.id, NodeId{151});
}

// It loses two MTU probes of each forwarder's three, and none of them is its monitor.
TEST(NarrowPath, LostMtuProbesDoNotMakeAHostSeemLossy) {
  Network network(8, 1);
  for (const auto& [id, node] : network.nodes) network.narrow.emplace(id, 51);
  for (Duration past{}; past < 6s; past += 50ms) {
    for (uint32_t from = 1; from <= 8; ++from)
      network.send(from, 51, udp_packet(flow_from(1, Protocol::kUdp), past % 100ms == 0ms ? 800 : 8));
    network.run_for(50ms);
    ASSERT_FALSE(network.nodes.at(51)->transport.loses_most()) << past / 1ms;
  }
  EXPECT_THAT(network.nodes.at(1)->transport.paths().broken_paths(), ElementsAre(NodeId{51}));
}

TEST(LossyPath, IsGoneRoundThoughItLosesInBursts) {
  Network network(2, 1);
  size_t lost = 0;
  for (int turn = 0; turn < 100; ++turn) {
    if (turn == 50) lost = 0;
    network.broken = {{1, 51}};
    lost += network.lost_of_stream(1, 51, 70ms);
    network.broken.clear();
    lost += network.lost_of_stream(1, 51, 60ms);
  }
  EXPECT_EQ(lost, 0);
}

TEST(LossyPath, IsKeptIfItsReceiverDropsTheDatagramsItself) {
  Network network(2, 1);
  const Node& sender = *network.nodes.at(1);
  for (int step = 0; step < 500; ++step) {
    network.nodes.at(51)->transport.watch().note_overload();
    network.broken.clear();
    if (step % 35 >= 10) network.broken.emplace(1, 51);
    network.lost_of_stream(1, 51, 10ms);
    ASSERT_TRUE(sender.transport.paths().is_direct(*sender.peers.find(NodeId{51}))) << step;
  }
}

TEST(LossyPath, ManyOfThemDrawABoundedNumberOfProbes) {
  Network network(15, 1);
  std::mt19937 dice(1);
  size_t checks = 0;
  for (int step = 0; step < 20'000; ++step) {
    network.broken.clear();
    for (const auto& [id, node] : network.nodes) {
      if (dice() % 10 == 0) network.broken.emplace(1, id);
      if (step % 50 == 0) network.send(1, id, udp_packet(flow_from(1, Protocol::kUdp)));
    }
    network.run_for(1ms);
    for (const Owned& datagram : std::exchange(network.sent, {})) {
      const Opened opened = std::get<Opened>(read_unchecked(datagram));
      checks += opened.header.from == NodeId{1} && msg::checks_a_path(opened.body) ? 1 : 0;
    }
  }
  EXPECT_LT(checks / 20, 2000) << "a second";
}

TEST(BrokenPath, ManySilentOnesDrawFewPings) {
  Network network(40, 1);
  for (uint32_t to = 2; to <= 40; ++to) {
    network.broken.emplace(1, to);
    network.send(1, to, udp_packet(flow_from(1, Protocol::kUdp)));
  }
  network.run_for(10ms);
  network.sent.clear();
  network.run_for(2s);
  EXPECT_LT(network.sent.size(), 80);
  network.broken.clear();
  network.run_for(2s);
  EXPECT_THAT(network.nodes.at(1)->transport.paths().broken_paths(), IsEmpty());
}

TEST(BrokenPath, OneLostDatagramDoesNotMakeOne) {
  Network network(1, 1);
  network.broken.emplace(1, 151);
  network.lost_of_stream(1, 151, 10ms);
  network.broken.clear();
  network.run_for(2s);
  EXPECT_THAT(network.nodes.at(1)->transport.paths().broken_paths(), IsEmpty());
}

TEST(LossyLink, DatagramsGoTwiceOnceLossesAreSeenAndArriveOnce) {
  Network network(1, 1);
  const auto copies_of_one = [&] {
    network.sent.clear();
    network.arrivals.clear();
    const Owned packet = udp_packet(flow_from(7, Protocol::kUdp));
    network.send(1, 101, packet);
    network.run_for(5ms);
    EXPECT_EQ(network.arrivals.size(), 1);
    return std::ranges::count_if(
        network.sent, [&](const Owned& sent) { return !std::ranges::search(sent, packet).empty(); });
  };
  network.lost_of_stream(101, 1, 3s);
  EXPECT_EQ(copies_of_one(), 1);
  for (int losses = 0; losses < 6; ++losses) {
    network.broken.emplace(101, 1);
    network.lost_of_stream(101, 1, 10ms);
    network.broken.clear();
    network.lost_of_stream(101, 1, 500ms);
  }
  EXPECT_EQ(copies_of_one(), 2);
  network.run_for(31s);
  EXPECT_EQ(copies_of_one(), 1);
}

TEST(Relay, KeepsDatagramsWithinTheLimit) {
  Network network(1, 1);
  network.broken.emplace(1, 151);
  network.lost_of_stream(1, 151, 500ms);
  network.arrivals.clear();
  const size_t largest = network.nodes.at(1)->transport.largest_packet();
  for (size_t size = 20; size <= largest; ++size) network.send(1, 151, Owned(size));
  network.run_for(10ms);
  EXPECT_EQ(network.arrivals.size(), largest - 19);
  for (const Owned& datagram : network.sent)
    ASSERT_LE(datagram.size(), fuzzing::small_settings().max_datagram);
}

// The most nodes that any one has sent a datagram to.
size_t most_peers(const Network& network) {
  std::map<NodeId, std::set<NodeId>> peers;
  for (const Owned& datagram : network.sent) {
    const Header header = std::get<Opened>(read_unchecked(datagram)).header;
    peers[header.from].insert(header.to);
  }
  return std::ranges::max(peers | std::views::values | std::views::transform(std::ranges::size));
}

void send_all_to_all(Network& network, bool from_hosts) {
  for (const auto& [from, sender] : network.nodes) {
    for (const auto& [to, receiver] : network.nodes) {
      if (from != to && (from % 100 > 50) == from_hosts && !(from_hosts && to % 100 > 50))
        network.send(from, to, udp_packet(flow_from(1, Protocol::kUdp)));
    }
  }
  network.run_for(10ms);
}

TEST(Lanes, EveryNodeReachesEveryOtherThroughFewPeers) {
  Network network(16, 32);
  send_all_to_all(network, false);
  send_all_to_all(network, true);
  EXPECT_EQ(network.arrivals.size(), 48 * 47 + 2 * 48 * 96);
  EXPECT_EQ(most_peers(network), 15 + 2 + 3 * 2);  // Its site, its namesakes, and its lane's hosts.
}

TEST(Lanes, ASilentRelayIsPassedOver) {
  Network network(12, 24);
  const NodeId relay =
      network.nodes.at(1)->lanes.relay_to(*network.nodes.at(1)->peers.find(NodeId{170}))->info.id;
  network.broken.emplace(1, fmt::underlying(relay));
  EXPECT_THAT(network.lost_of_stream(1, 170, 500ms), testing::AllOf(testing::Gt(0), testing::Le(25)));
}

TEST(Lanes, ABusyPeerIsTalkedToDirectly) {
  Network network(12, 24);
  const Node& node = *network.nodes.at(1);
  EXPECT_NE(node.lanes.relay_to(*node.peers.find(NodeId{170})), nullptr);
  network.lost_of_stream(1, 170, 1100ms);
  EXPECT_EQ(node.lanes.relay_to(*node.peers.find(NodeId{170})), nullptr);
}

// In each pass, each forwarder of the first site sends a numbered packet to so many of its siblings. They
// have just been short of time.
class Crowd : public Network {
 public:
  static constexpr Duration kFullPass = 5ms;

  Crowd(uint32_t forwarders, uint32_t siblings)
      : Network(forwarders, 2), count_(forwarders), siblings_(siblings) {
    msg::View view{};
    for (SiteId site = 0; site < fuzzing::kSites; ++site) {
      view.sites.push_back({.next_hop = site, .covers = Revision{1000}, .known = Revision{1000}});
      view.round_trips_us.push_back(2000);
    }
    for (auto& [id, node] : nodes) node->peers.apply(view);
    pass = kFullPass;
    talk_for(250ms);
    pass = 1ms;
    run_for(5ms);
    forget();
  }

  void talk_for(Duration span, uint32_t silent = 0) {
    for (Duration past{}; past < span; past += pass, ++turn_) {
      Owned packet(sizeof(turn_));
      store_be(packet.data(), turn_);
      for (uint32_t from = 1; from <= count_; ++from) {
        for (uint32_t step = 0; step < siblings_ && from != silent; ++step) {
          const uint32_t to = (from + (turn_ + step) % (count_ - 1)) % count_ + 1;
          if (to == silent) continue;
          send(from, to, packet);
          ++packets;
        }
      }
      const size_t before = arrivals.size();
      run_for(pass);
      for (const Arrival& one : std::span(arrivals).subspan(before))
        longest = std::max<Duration>(longest, (turn_ - load_be<uint32_t>(one.packet.data())) * pass);
    }
  }
  void forget() {
    sent.clear();
    arrivals.clear();
    packets = 0;
    longest = {};
  }
  void expect_each_once() {
    run_for(100ms);
    std::set<std::tuple<uint32_t, uint32_t, Owned>> distinct;
    for (const Arrival& one : arrivals) distinct.emplace(one.from, one.to, one.packet);
    EXPECT_EQ(distinct.size(), packets);
    EXPECT_EQ(arrivals.size(), packets);
  }

  size_t packets = 0;
  Duration longest{};

 private:
  uint32_t count_;
  uint32_t siblings_;
  uint32_t turn_ = 0;
};

TEST(Grid, ABusyForwarderTalksOnlyToItsRowAndColumn) {
  Crowd crowd(25, 24);
  crowd.talk_for(50ms);
  EXPECT_EQ(most_peers(crowd), 4 + 4);
  EXPECT_EQ(crowd.sent.size(), 25 * (4 + 4) * 50);
  EXPECT_LE(crowd.longest, 2ms);
  std::map<std::pair<uint32_t, uint32_t>, Owned> last;
  for (const Network::Arrival& one : crowd.arrivals)
    ASSERT_LT(std::exchange(last[{one.from, one.to}], one.packet), one.packet);
  crowd.expect_each_once();
}

TEST(Grid, CostsASmallSiteOrAThinLoadNoHop) {
  for (const auto& [forwarders, siblings] : {std::pair(15U, 14U), {25U, 8U}}) {
    Crowd crowd(forwarders, siblings);
    crowd.talk_for(50ms);
    EXPECT_EQ(crowd.longest, 1ms);
    crowd.expect_each_once();
  }
}

TEST(Grid, CostsNoHopOnceForwardersHaveTimeToRest) {
  Crowd crowd(25, 24);
  crowd.talk_for(kOutageAllowed + kBeat);
  crowd.run_for(5ms);
  crowd.forget();
  crowd.talk_for(50ms);
  EXPECT_EQ(crowd.longest, 1ms);
  crowd.pass = Crowd::kFullPass;
  crowd.talk_for(4 * kBeat);  // Until the last direct ping has had its pong.
  crowd.sent.clear();
  crowd.talk_for(kBeat);
  EXPECT_EQ(most_peers(crowd), 4 + 4);
  crowd.expect_each_once();
}

TEST(Grid, ARelayThatStopsCostsLittleTimeAndDoublesNothingWhenItGoesOn) {
  constexpr uint32_t kRelay = 13;
  Crowd crowd(25, 24);
  crowd.talk_for(20ms, kRelay);
  crowd.paused = kRelay;
  crowd.talk_for(150ms, kRelay);
  crowd.paused = 0;
  crowd.talk_for(20ms, kRelay);
  EXPECT_THAT(crowd.longest, testing::AllOf(testing::Gt(kBeat), testing::Lt(kBeat + 5ms)));
  crowd.expect_each_once();
}

TEST(Grid, APathToARelayThatBreaksLosesNoParcel) {
  Crowd crowd(25, 24);
  crowd.broken = {{11, 13}};
  crowd.talk_for(100ms, 13);
  crowd.expect_each_once();
}

TEST(Grid, ARelayWhoseOwnPathIsBrokenIsLeftOut) {
  Crowd crowd(25, 24);
  crowd.pass = Crowd::kFullPass;
  crowd.broken = {{13, 3}};
  crowd.talk_for(300ms, 13);
  crowd.run_for(100ms);
  crowd.forget();
  crowd.talk_for(1200ms, 13);  // It is tried again meanwhile.
  crowd.expect_each_once();
}

TEST(Dscp, EveryDatagramHasThatOfItsPacketsAlsoThroughARelay) {
  Network network(1, 1);
  network.broken.emplace(1, 151);
  network.lost_of_stream(1, 151, 500ms);
  network.sent.clear();
  const Owned plain = udp_packet(flow_from(1, Protocol::kUdp));
  Owned v4 = udp_packet(flow_from(2, Protocol::kUdp));
  v4[1] = 46 << 2 | 1;
  Owned v6 = udp_packet(flow_from(3, Protocol::kUdp, false));
  store_be(v6.data(), uint16_t{6 << 12 | 34 << 6 | 2 << 4});
  for (int round = 0; round < 3; ++round) {
    for (const Owned& packet : {plain, v4, v6}) network.send(1, 151, packet);
  }
  network.run_for(10ms);

  for (const auto& [packet, dscp] : {std::pair(plain, 0), {v4, 46}, {v6, 34}}) {
    std::vector<int> marks;
    for (const Owned& datagram : network.sent) {
      if (!std::ranges::search(datagram, packet).empty()) marks.push_back(datagram[kDscpOffset]);
    }
    EXPECT_THAT(marks, ElementsAre(dscp, dscp));
  }
}

TEST(Transport, TwoSitesThatAreEachOthersWayRoundStillGetTheirPackets) {
  Network network(1, 0);
  Peers& peers = network.nodes.at(1)->peers;
  for (const SiteId site : {1, 2}) {
    msg::View view{.relays = {network.nodes.at(101)->self, network.nodes.at(201)->self}};
    view.sites.resize(fuzzing::kSites);
    view.sites[0].next_hop = 3 - site;
    peers.follow_bypass(site, view);
  }
  const Owned packet(network.nodes.at(1)->transport.largest_packet() * 2 / 3);
  for (const uint32_t to : {101, 201, 101, 201}) network.send(1, to, packet);
  network.run_for(10ms);
  EXPECT_EQ(network.arrivals.size(), 4);
}

}  // namespace
}  // namespace ff
