// A host dies with thousands of clients while the homes' letters are late or lost. Lateness must cost time,
// and no further work.
#include <gtest/gtest.h>

#include "packet/parse.h"
#include "tests/fabric/wired_fabric.h"
#include "wire/datagram.h"

namespace ff {
namespace {

class Storm : public testing::Test {
 protected:
  static constexpr uint32_t kLostHost = 6;
  static constexpr uint16_t kPlayers = 30'000;
  static constexpr std::array<uint8_t, 1> kByte{};

  Storm() {
    for (uint16_t port = 1; port <= kPlayers + 1000; ++port) {
      if (port <= kPlayers) send(1, port, {.flags = tcp::kSyn});
      if (port % 100 != 0) continue;
      const std::vector<WiredFabric::Sent> syns = std::exchange(fabric_.to_servers, {});
      fabric_.run_for(10ms);
      for (const WiredFabric::Sent& sent : syns) accept(sent.bytes);
    }
    fabric_.run_for(2s);
    fabric_.to_players.clear();
    EXPECT_EQ(lost_.size() + living_.size(), kPlayers);
    fabric_.packet_loop = [this](uint32_t id, std::deque<Owned>& datagrams) { loop(id, datagrams); };
  }

  void accept(Bytes bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    if (!packet.is_syn()) return;
    const bool is_lost = fabric_.forwarder(1).votes(packet.flow).at(0).host == NodeId{kLostHost};
    (is_lost ? lost_ : living_).insert(packet.flow.client.port);
    fabric_.answer_as_server(packet, 0);
    send(1, packet.flow.client.port, {.seq = 1, .ack = 1, .flags = tcp::kAck});
  }

  void send(uint32_t ingress, uint16_t port, const Segment& segment) {
    fabric_.from_player(ingress, tcp_packet(flow_from(port, Protocol::kTcp), segment));
  }
  void write(uint32_t ingress, uint16_t port) {
    send(ingress, port, {.seq = 1, .ack = 1, .flags = tcp::kAck, .payload = kByte});
  }

  void loop(uint32_t id, std::deque<Owned>& datagrams) {
    auto& queue = queues_.at(id - 1);
    for (Owned& datagram : std::exchange(datagrams, {})) {
      const auto read = read_unchecked(datagram);
      const Opened* opened = std::get_if<Opened>(&read);
      if (opened == nullptr || !is_held_up_(*opened)) {
        fabric_.forwarder(id).on_datagram(datagram, fabric_.now);
      } else if (!loses_) {
        queue.emplace_back(fabric_.now + delay_, std::move(datagram));
      }
    }
    for (; !queue.empty() && queue.front().first <= fabric_.now; queue.pop_front())
      fabric_.forwarder(id).on_datagram(queue.front().second, fabric_.now);
    fabric_.forwarder(id).tick(fabric_.now);
  }

  // Until it is reset, each lost client answers probes, and every other one writes twice a second.
  void play(Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; ++turn_) {
      for (const Owned& bytes : std::exchange(fabric_.to_players, {})) {
        const Packet packet = parse_packet(bytes, Direction::kToClient);
        const uint16_t port = packet.flow.client.port;
        if (packet.has(tcp::kRst) && packet.seq == 1) reset_.insert(port);
        if (!reset_.contains(port)) send(1, port, {.seq = 1, .ack = 1, .flags = tcp::kAck});
      }
      for (const uint16_t port : lost_) {
        if (port % 100 == turn_ % 50 && !reset_.contains(port)) write(1, port);
      }
      fabric_.run_for(10ms);
    }
  }

  double for_each_lost(Counter counter) const {
    return static_cast<double>(fabric_.count(counter)) / static_cast<double>(lost_.size());
  }

  WiredFabric fabric_;
  std::function<bool(const Opened&)> is_held_up_ = [](const Opened& datagram) {
    return datagram.header.channel == Channel::kTable;
  };
  Duration delay_{};
  bool loses_ = false;
  std::array<std::deque<std::pair<Time, Owned>>, fuzzing::kSites> queues_;
  std::set<uint16_t> lost_;
  std::set<uint16_t> living_;
  std::set<uint16_t> reset_;
  int turn_ = 0;
};

TEST_F(Storm, LateWitnessesAreAskedOnce) {
  delay_ = 1200ms;
  fabric_.frozen = {kLostHost};
  play(kAnswerDue + 2 * delay_ - kDeadline);
  EXPECT_EQ(reset_.size(), lost_.size());
  play(5s);
  EXPECT_TRUE(reset_ == lost_);
  EXPECT_LT(for_each_lost(Counter::kLookupLocal), 1.05);
  EXPECT_LT(for_each_lost(Counter::kLookupWitnesses), 1.05);
  EXPECT_LT(for_each_lost(Counter::kLookupWide), 0.15);
  EXPECT_EQ(fabric_.count(Counter::kResetDead), lost_.size());
}

TEST_F(Storm, LostQuestionsAreRepeated) {
  fabric_.frozen = {kLostHost};
  loses_ = true;
  play(1s);
  loses_ = false;
  play(1s);
  EXPECT_EQ(reset_.size(), lost_.size());
  EXPECT_LT(for_each_lost(Counter::kLookupWitnesses), 2.05);
  EXPECT_LT(for_each_lost(Counter::kLookupWide), 0.15);
}

TEST_F(Storm, ALateRouteSparesTheNextPacketsTheirQuestion) {
  delay_ = 2s;
  is_held_up_ = [](const Opened& datagram) {
    bool has_route = false;
    msg::read_all(datagram.body, [&]<typename Message>(const Message& /*message*/) {
      has_route |= std::is_same_v<Message, msg::Verified>;
    });
    return has_route;
  };
  for (const uint16_t port : living_) write(3, port);
  fabric_.run_for(delay_ + 100ms);
  const uint64_t asked = fabric_.count("lookups");
  fabric_.to_servers.clear();
  for (const uint16_t port : living_) write(3, port);
  fabric_.run_for(100ms);
  EXPECT_EQ(fabric_.count("lookups"), asked);
  EXPECT_EQ(fabric_.to_servers.size(), living_.size());
}

}  // namespace
}  // namespace ff
