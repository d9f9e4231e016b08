// The emulated wide-area network, over real sockets.
#include "lab/net/relay.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "io/clock.h"
#include "io/poller.h"
#include "io/udp_socket.h"
#include "lab/fleet/workspace.h"
#include "lab/scenario/reader.h"
#include "packet/checksum.h"
#include "packet/offload.h"
#include "wire/kernel_echo.h"
#include "wire/reply_tunnel.h"

namespace ff::lab {
namespace {

using testing::ElementsAre;

Topology topology(const std::string& keys) { return parse_scenario("[topology]\n" + keys, "test").topology; }

TEST(Network, ComposesOverlappingFaults) {
  Network network(topology(""));
  const Event cut{.action = Action::kLinkCut, .site = 0, .peer = 1, .one_way = true};
  const Event isolate{.action = Action::kSiteIsolate, .site = 1};
  const Event degrade{.action = Action::kLinkDegrade, .site = 3, .peer = 2, .loss = 0.5, .delay_ms = 5};
  for (const Event& event : {cut, isolate, degrade, degrade}) network.begin(event);
  EXPECT_TRUE(network.conditions()->links[1][0].cut);
  EXPECT_FALSE(network.conditions()->links[1][1].cut);
  EXPECT_EQ(network.conditions()->links[2][3].loss, 0.75);
  EXPECT_EQ(network.conditions()->links[2][3].delay, 30ms);

  network.end(isolate);
  network.end(degrade);
  EXPECT_TRUE(network.conditions()->links[0][1].cut);
  EXPECT_FALSE(network.conditions()->links[1][0].cut);
  EXPECT_EQ(network.conditions()->links[3][2].delay, 25ms);
}

TEST(Network, PartitionsOnlyAcrossTheSides) {
  Network network(topology(""));
  network.begin({.action = Action::kPartition, .sites = {0, 4}});
  const auto& links = network.conditions()->links;
  EXPECT_THAT((std::array{links[0][4].cut, links[1][2].cut, links[0][1].cut, links[5][4].cut}),
              ElementsAre(false, false, true, true));
}

TEST(Network, BreaksOnePathOneWayOrOnlyItsFirstSourcePort) {
  const Endpoint node = *Endpoint::parse("127.0.0.1:1");
  const Endpoint peer = *Endpoint::parse("127.0.0.1:2");
  const Event cut{.action = Action::kPathCut, .way = Way::kIn, .one_tuple = true};
  Network network(topology(""));
  network.break_path(cut, node, peer);
  ASSERT_EQ(network.conditions()->broken_paths.size(), 1);
  const BrokenPath path = network.conditions()->broken_paths.front();
  EXPECT_FALSE(path.loses(node, 7, peer));
  EXPECT_TRUE(path.loses(peer, 8, node));
  EXPECT_FALSE(path.loses(peer, 9, node));
  EXPECT_TRUE(path.loses(peer, 8, node));
  network.end(cut);
  EXPECT_THAT(network.conditions()->broken_paths, testing::IsEmpty());
}

// One node in site 0, behind the relay.
class Rig {
 public:
  explicit Rig(const std::string& keys)
      : network(topology(keys)),
        relay(network, {{wan_, node_.local(), 0}}, {.on_loss = [this](Bytes, SiteId) {
                ++lost;
                std::this_thread::sleep_for(stall.load());
              }}) {
    poller_.watch(node_.fd(), 0);
  }

  // These leave as one segmented message when the test next waits. So the relay dates them alike, however
  // the machine stalls. A segment has at least five bytes.
  void send(uint8_t from, Channel channel, uint8_t mark) {
    node_.send(wan_, std::array<uint8_t, 5>{kWireVersion, static_cast<uint8_t>(channel), from, 0, mark});
  }

  // What the node gets for a datagram that it sends to its own wide-area address.
  std::vector<uint8_t> pass(Bytes datagram) {
    node_.send(wan_, datagram);
    node_.flush();
    for (const Time deadline = clock_now() + 10s; clock_now() < deadline;) {
      poller_.wait_until(deadline);
      for (const Datagram& got : node_.receive()) return {got.bytes.begin(), got.bytes.end()};
    }
    throw std::runtime_error("nothing came");
  }
  void flush() { node_.flush(); }
  void answer_for(NodeId host) { network.answer_at(wan_, host); }

  // The marks that arrive up to and with `last`.
  std::vector<int> receive_until(int last) {
    node_.flush();
    std::vector<int> marks;
    for (const Time deadline = clock_now() + 10s;
         clock_now() < deadline && std::ranges::count(marks, last) == 0;) {
      poller_.wait_until(deadline);
      for (const Datagram& datagram : node_.receive()) marks.push_back(datagram.bytes.back());
    }
    return marks;
  }

 private:
  Workspace workspace_;
  Endpoint wan_{workspace_.address(), 20001};
  UdpSocket node_{{workspace_.address(), 0}};
  Poller poller_;

 public:
  std::atomic<int> lost = 0;
  std::atomic<Duration> stall{};  // Of the relay, at each loss.
  Network network;
  Relay relay;
};

TEST(Relay, AnswersOnlyForTheKernelThatItIsToldOf) {
  Rig rig("");
  const auto is_answered = [&](NodeId host) {
    return !KernelEcho::read(rig.pass(KernelEcho::question(0, host, 7)).data()).is_question;
  };
  rig.answer_for(NodeId{5});
  EXPECT_TRUE(is_answered(NodeId{5}));
  EXPECT_FALSE(is_answered(NodeId{4}));
  rig.answer_for(NodeId::kNone);
  EXPECT_FALSE(is_answered(NodeId{5}));
}

TEST(Relay, FinishesTheChecksumOfAReplyOnItsWayToAnExit) {
  const Flow flow{*Endpoint::parse("203.0.113.2:9"), *Endpoint::parse("198.51.100.1:80")};
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Bytes reply = build_tcp(room, flow, Direction::kToClient, {.flags = tcp::kAck});
  std::vector<uint8_t> finished(ReplyHeader::kBytes + reply.size());
  ReplyHeader{}.write(finished.data(), 1, 0);
  std::ranges::copy(reply, &finished[ReplyHeader::kBytes]);

  constexpr size_t kIpBytes = 20;
  Checksum partial;
  partial.add_pseudo_header(flow.client.address, flow.service.address, static_cast<uint8_t>(Protocol::kTcp),
                            reply.size() - kIpBytes);
  std::vector<uint8_t> sent = finished;
  store_be(&sent[ReplyHeader::kBytes + kIpBytes + kTcpChecksumOffset],
           static_cast<uint16_t>(~partial.value()));
  EXPECT_EQ(Rig("").pass(sent), finished);
}

TEST(Relay, DelaysEachLinkByHalfItsRoundTrip) {
  Rig rig("sites = 3\nsite_rtt_ms = [[0, 600, 20], [600, 0, 20], [20, 20, 0]]");
  const Time sent = clock_now();
  rig.send(1, Channel::kTunnel, 1);
  rig.send(2, Channel::kTunnel, 2);
  EXPECT_THAT(rig.receive_until(1), ElementsAre(2, 1));
  EXPECT_GE(clock_now() - sent, 300ms);
}

TEST(Relay, CountsTheWaitInItsSocketsWhileItStalls) {
  Rig rig("");
  rig.network.begin({.action = Action::kLinkDegrade, .site = 1, .peer = 0, .loss = 1});
  rig.stall = 400ms;
  rig.send(1, Channel::kTunnel, 1);
  rig.flush();
  while (rig.lost == 0) std::this_thread::yield();
  rig.send(2, Channel::kTunnel, 2);
  ASSERT_THAT(rig.receive_until(2), ElementsAre(2));
  EXPECT_GE(rig.relay.figures().lateness(1), 200ms);
}

TEST(Relay, LagsAndCountsOnlyTableMessages) {
  Rig rig("");
  rig.network.begin({.action = Action::kReplicationLag, .site = 1, .delay_ms = 300});
  rig.send(1, Channel::kTable, 1);
  rig.send(1, Channel::kLiveness, 2);
  rig.send(2, Channel::kTable, 3);
  EXPECT_THAT(rig.receive_until(1), ElementsAre(2, 3, 1));
  EXPECT_THAT(rig.relay.figures().bytes, ElementsAre(0, 10, 5));
}

TEST(Relay, LosesLaggingMessagesWithTheirSite) {
  Rig rig("");
  rig.network.begin({.action = Action::kReplicationLag, .site = 1, .delay_ms = 1000});
  rig.send(1, Channel::kTable, 1);
  rig.send(1, Channel::kTunnel, 2);
  ASSERT_THAT(rig.receive_until(2), ElementsAre(2));
  rig.network.begin({.action = Action::kSiteDown, .site = 1});
  rig.network.begin({.action = Action::kSiteUp, .site = 1});
  rig.send(1, Channel::kTable, 3);
  EXPECT_THAT(rig.receive_until(3), ElementsAre(3));
}

TEST(Relay, ReportsLossesByChanceButNotCuts) {
  Rig rig("");
  rig.network.begin({.action = Action::kLinkCut, .site = 0, .peer = 1});
  rig.network.begin({.action = Action::kLinkDegrade, .site = 0, .peer = 2, .loss = 1});
  for (const uint8_t site : {1, 2, 3}) rig.send(site, Channel::kTunnel, site);
  EXPECT_THAT(rig.receive_until(3), ElementsAre(3));
  EXPECT_EQ(rig.lost, 1);
}

TEST(Relay, DuplicatesAndReorders) {
  Rig rig("duplicate = 1\njitter_ms = 100");
  rig.network.begin({.action = Action::kLinkDegrade, .site = 0, .peer = 2, .delay_ms = 200});
  for (uint8_t mark = 0; mark < 50; ++mark) rig.send(1, Channel::kTunnel, mark);
  rig.send(2, Channel::kTunnel, 255);
  std::vector<int> marks = rig.receive_until(255);
  std::erase(marks, 255);
  EXPECT_EQ(marks.size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(marks));
}

}  // namespace
}  // namespace ff::lab
