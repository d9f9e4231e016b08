// Every segment that the fabric makes on a live connection, against every kind of far end and stream.
#include <gmock/gmock.h>

#include "tests/fabric/far_end.h"

namespace ff {
namespace {

class FarEnds : public testing::Test {
 protected:
  static constexpr uint32_t kHost = 5;
  static constexpr Duration kWay = 100ms;
  static constexpr uint32_t kKinds = static_cast<uint32_t>(FarKind::kResettingNat) + 1;

  // The last two stand just at their ISN, so the next bytes cross it.
  enum class Stream : uint8_t { kUnused, kYoung, kLong, kUploadAt4GiB, kDownloadAt4GiB };
  static constexpr uint32_t kStreams = 5;

  static Shape far_apart() { return {.round_trips_ms = {{2, 200, 200}, {200, 2, 200}, {200, 200, 2}}}; }

  // Each kind has each stream twice: once for a client that stays idle, and once for one that writes.
  FarEnds() {
    WiredFabric trial(50'000, std::nullopt, far_apart());
    for (uint16_t port = 1; port <= 400; ++port)
      trial.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp, port % 2 == 0), {.flags = tcp::kSyn}));
    trial.run_for(900ms);
    for (const WiredFabric::Sent& sent : trial.to_servers) {
      const Flow flow = parse_packet(sent.bytes, Direction::kToServer).flow;
      const auto index = static_cast<uint32_t>(ends_.size());
      if (sent.host != kHost || index == 2 * kKinds * kStreams || ends_.contains(flow.client.port)) continue;
      ends_.emplace(
          flow.client.port,
          Case{FarEnd(static_cast<FarKind>(index % kKinds), flow, fabric_.now), flow, index % kKinds,
               static_cast<Stream>(index / kKinds % kStreams), index >= kKinds * kStreams});
    }
    EXPECT_EQ(ends_.size(), 2 * kKinds * kStreams);
    fabric_.run_for(3s);  // So that the nodes have timed their links.
  }

  ~FarEnds() override {
    run_for(5s);
    for (const auto& [port, one] : ends_) {
      EXPECT_THAT(one.end.harms(), testing::IsEmpty())
          << "kind " << one.kind << ", stream " << static_cast<int>(one.stream)
          << (one.writes ? ", writing" : ", idle");
    }
  }

  void connect_all() {
    for (auto& [port, one] : ends_) one.end.connect();
  }

  void open_streams() {
    connect_all();
    run_for(1s);
    for (auto& [port, one] : ends_) {
      if (one.stream == Stream::kUnused) continue;
      one.end.write(1);
      one.end.server_writes(1);
    }
    run_for(1s);
    constexpr uint32_t kStep = 1U << 25;
    for (int step = 0; step < 3 * 128; ++step, run_for(kWay + 10ms)) {
      for (auto& [port, one] : ends_) {
        if (one.stream < Stream::kLong) continue;
        const auto next = [&](Stream wraps, uint32_t so_far) {
          return one.stream == wraps ? std::min(kStep, 0 - so_far) : (step < 12 ? kStep : 0);
        };
        one.end.skip(next(Stream::kUploadAt4GiB, one.end.uploaded()),
                     next(Stream::kDownloadAt4GiB, one.end.downloaded()), step % 3);
      }
    }
    run_for(1s);
  }

  void write() {
    for (auto& [port, one] : ends_) {
      if (!one.writes) continue;
      one.end.write(100);
      if (one.stream != Stream::kUnused) one.end.server_writes(1);
    }
  }

  // The clients' site, which is not the host's.
  void lose_site(Duration router_takes) {
    fabric_.frozen = {1, 4};
    run_for(router_takes);
    ingress_ = 3;
  }

  void run_for(Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(1ms)) {
      for (Owned& packet : std::exchange(fabric_.to_players, {})) {
        if (!loses_replies_) coming_.emplace_back(fabric_.now + kWay, std::move(packet));
      }
      for (; !coming_.empty() && coming_.front().first <= fabric_.now; coming_.pop_front()) {
        const Packet packet = parse_packet(coming_.front().second, Direction::kToClient);
        EXPECT_TRUE(checksums_hold(packet));
        ends_.at(packet.flow.client.port).end.on_client_packet(packet);
      }
      for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        ends_.at(packet.flow.client.port).end.on_server_packet(packet);
      }
      for (auto& [port, one] : ends_) exchange(one.end, one.flow);
    }
  }

  int shuttings() const {
    int sum = 0;
    for (const auto& [port, one] : ends_) sum += one.end.shuttings;
    return sum;
  }

  struct Case {
    FarEnd end;
    Flow flow;
    uint32_t kind;
    Stream stream;
    bool writes;
  };

  WiredFabric fabric_{50'000, std::nullopt, far_apart()};
  std::map<uint16_t, Case> ends_;
  bool loses_replies_ = false;

 private:
  void exchange(FarEnd& end, const Flow& flow) {
    end.tick();
    for (const Owned& packet : std::exchange(end.from_client, {})) {
      if (!fabric_.frozen.contains(ingress_)) fabric_.from_player(ingress_, packet);
    }
    if (fabric_.paused.contains(kHost)) return;
    for (Owned& packet : std::exchange(end.from_server, {})) fabric_.from_server(flow, std::move(packet));
  }

  uint32_t ingress_ = 1;
  std::deque<std::pair<Time, Owned>> coming_;
};

TEST_F(FarEnds, BearCanariesAndShutWindows) {
  open_streams();
  write();
  lose_site(150ms);
  run_for(3s);
  EXPECT_GT(fabric_.count(Counter::kProbeCanary), 0);
  EXPECT_GT(shuttings(), 20);
}

TEST_F(FarEnds, BearNudges) {
  open_streams();
  write();
  lose_site(700ms);
  run_for(3s);
  EXPECT_GT(fabric_.count(Counter::kNudges), 0);
}

TEST_F(FarEnds, BearARestartWhileTheirWindowsAreShut) {
  open_streams();
  write();
  lose_site(150ms);
  for (int step = 0; step < 100 && shuttings() < 20; ++step) run_for(10ms);
  EXPECT_GE(shuttings(), 20);
  fabric_.crash_agent(kHost);
}

TEST_F(FarEnds, BearTheProbesOfADoubtedHost) {
  open_streams();
  fabric_.paused = {kHost};
  write();
  run_for(750ms);
  fabric_.paused.clear();
  EXPECT_GT(fabric_.count(Counter::kProbeDyingHost), 0);
}

TEST_F(FarEnds, BearKeepalives) {
  open_streams();
  run_for(320s);
  EXPECT_GE(fabric_.count(Counter::kProbeKeepalive), ends_.size());
  write();
}

TEST_F(FarEnds, BearProbesInPlaceOfALostSynAck) {
  loses_replies_ = true;
  connect_all();
  run_for(350ms);
  loses_replies_ = false;
  lose_site(700ms);
  run_for(3s);
  EXPECT_GT(fabric_.count(Counter::kProbeHalfOpen), 0);
}

TEST_F(FarEnds, BearSecondCopiesAfterTheyHaveClosed) {
  fabric_.paused = {kHost};
  connect_all();
  for (auto& [port, one] : ends_) {
    one.end.close_after_a_request();
    one.end.write(10);
  }
  run_for(300ms);
  fabric_.paused.clear();
}

}  // namespace
}  // namespace ff
