// Plays the same packets to the emulated client and to the kernel's TCP, and expects the same answers at the
// same times. A stall of 50 ms changes the kernel's answers, so ctest compares with a recording of them.
// `--gtest_filter='Live/*'` asks the running kernel, and with RECORD=1 renews the recording.
// That is of Linux 7.3 with HZ=250.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>

#include "io/descriptor.h"
#include "tests/linux_tcp/dialogue.h"

namespace ff::lab {
namespace {

using tcp::kAck;
using tcp::kRst;
using tcp::kSyn;

enum class Linux : uint8_t { kRecorded, kLive };

using Script = std::function<void(Dialogue&)>;

// The second parameter says whether the client uses IPv6.
class Agreement : public testing::TestWithParam<std::tuple<Linux, bool>> {
 protected:
  static Tuple tuple() { return {.address = 0x10000001, .port = 40000, .is_v6 = std::get<bool>(GetParam())}; }

  static bool is_live() { return std::get<Linux>(GetParam()) == Linux::kLive; }

  Transcript of_linux(const Script& script) const {
    std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    std::ranges::replace(name, '/', '.');
    const std::string path = fmt::format("{}/tests/linux_tcp/recorded/{}", SOURCE_DIR, name);
    if (!is_live()) return Transcript::read(path);
    Transcript live = play(script, *kernel_client(tuple(), probes_));
    if (std::getenv("RECORD") != nullptr) live.write(path);
    return live;
  }

  static Transcript play(const Script& script, Subject& client) {
    Dialogue dialogue(client, tuple());
    script(dialogue);
    return {dialogue.lines, dialogue.waits};
  }

  // Nobody knows where the kernel's timer wheel stood, so this tries every position of the emulated one.
  Transcript closest_to(const Transcript& theirs, const Script& script) const {
    std::vector<Transcript> all;
    for (Duration phase{}; phase < 256ms; phase += 1ms)
      all.push_back(play(script, *emulated_client(tuple(), probes_, phase)));
    return std::ranges::min(all, {}, [&](const Transcript& ours) { return ours.distance_from(theirs); });
  }

  void allow_tail_loss_probes() { probes_ = true; }

  // `packets` guards against two clients that agree by saying nothing.
  void expect(const Script& script, size_t packets, bool fails) const {
    const Transcript theirs = of_linux(script);
    const Transcript ours = closest_to(theirs, script);

    ASSERT_EQ(ours.lines, theirs.lines);
    EXPECT_EQ(std::ranges::count_if(ours.lines, [](const std::string& line) { return line.size() > 6; }),
              packets);
    EXPECT_EQ(ours.lines.back(), fails ? "failed" : "alive");
    for (size_t i = 0; i < ours.waits.size(); ++i) {
      // Now and then the kernel is a tick late with a timer. The running kernel may have another HZ, and a
      // busy machine.
      const double margin_ms = is_live() ? 80 + to_ms(ours.waits[i]) / 6 : 10;
      EXPECT_NEAR(to_ms(theirs.waits[i]), to_ms(ours.waits[i]), margin_ms) << ours.lines[i];
    }
  }

 private:
  bool probes_ = false;
};

TEST_P(Agreement, SynSchedule) {
  if (is_live() && !std::filesystem::exists("/proc/sys/net/ipv4/tcp_syn_linear_timeouts")) {
    GTEST_SKIP() << "Linux has resent SYNs as the emulated clients do only since 6.5";
  }
  expect([](Dialogue& d) { d.listen(8500ms); }, 6, false);
}

TEST_P(Agreement, WrongAckDrawsAResetAndTheFirstTimeANewSyn) {
  expect(
      [](Dialogue& d) {
        d.send(kSyn | kAck, 0, 777);
        d.listen(200ms);
        d.send(kSyn | kAck, 0, 888);
        d.listen(200ms);
        d.accept();
      },
      4, false);
}

TEST_P(Agreement, OnlyTheRightAckRefuses) {
  expect(
      [](Dialogue& d) {
        d.send(kRst, 0, 1);
        d.send(kRst | kAck, 0, 2);
        d.listen(50ms);
        d.send(kRst | kAck, 0, 1);
        d.listen(50ms);
      },
      1, true);
}

TEST_P(Agreement, UnreachableEndsAnAttempt) {
  expect(
      [](Dialogue& d) {
        d.unreachable(0);
        d.listen(50ms);
      },
      0, true);
}

TEST_P(Agreement, DataIsResentWithDoublingAndTheRestFollowsTheAck) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.write(10);
        d.listen(300ms);
        d.write(20);
        d.listen(1800ms);
        d.send(kAck, 1, 11);
        d.listen(100ms);
      },
      6, false);
}

TEST_P(Agreement, TheFirstTimeoutIsThreeTimesTheFirstRoundTrip) {
  expect(
      [](Dialogue& d) {
        d.listen(300ms);
        d.accept();
        d.write(10);
        d.listen(1200ms);
      },
      3, false);
}

TEST_P(Agreement, ALoneSegmentsFirstResendIsAProbeAndEachTimerFiresAtItsBucketsEnd) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.listen(190ms);
        d.accept();
        d.write(10);
        d.listen(5500ms);
      },
      6, false);
}

TEST_P(Agreement, AfterAQuickHandshakeToo) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.listen(30ms);
        d.accept();
        d.write(10);
        d.listen(1400ms);
      },
      5, false);
}

// An old connection's next byte.
constexpr uint32_t kOld = Dialogue::kRounds + 1;
constexpr size_t kOldPackets = Dialogue::kRounds + 1;

void write_twice(Dialogue& d, Duration between) {
  d.write(10);
  d.listen(between);
  d.write(1);
}

TEST_P(Agreement, AnOldConnectionProbesWithItsNewestSegmentAndTheTimeoutCountsAnew) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(80ms);
        write_twice(d, 50ms);
        d.listen(1500ms);
      },
      kOldPackets + 5, false);
}

TEST_P(Agreement, OnALongPathTheProbeComesInTheTimeoutsPlaceAndSpoilsTheSackOnItsWay) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(230ms);
        write_twice(d, 330ms);
        d.listen(230ms);
        d.sack(kOld + 11);
        d.listen(700ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, ALaterSegmentsSackBringsTheLostOneAtOnce) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(120ms);
        write_twice(d, 60ms);
        d.listen(120ms);
        d.sack(kOld + 11);
        d.listen(500ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, ButOneThatLeftJustBeforeItGetsAQuarterOfARoundTripMore) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(120ms);
        write_twice(d, 10ms);
        d.listen(120ms);
        d.sack(kOld + 11);
        d.listen(500ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, AWriteAfterTheProbeBringsTheTimeoutForward) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(60ms);
        write_twice(d, 20ms);
        d.listen(180ms);
        d.write(2);
        d.listen(400ms);
      },
      kOldPackets + 5, false);
}

TEST_P(Agreement, AnAckForTheOlderOfTwoSegmentsStartsTheTimerAgain) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(120ms);
        write_twice(d, 10ms);
        d.listen(110ms);
        d.ack(kOld + 10);
        d.listen(900ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, ALostFinIsTheProbeAndThenJoinsTheLostWrite) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(80ms);
        d.write(10);
        d.listen(50ms);
        d.close();
        d.listen(800ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, WithAFullCongestionWindowTheProbeIsANewSegment) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.listen(150ms);
        d.accept();
        for (int write = 0; write < 14; ++write) {
          d.write(10);
          d.listen(5ms);
        }
        d.listen(1s);
      },
      13, false);
}

TEST_P(Agreement, ATimeoutBehindAShutWindowResendsOneSegmentAndItsAckTheNext) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(120ms);
        write_twice(d, 40ms);
        d.listen(50ms);
        d.shut_window(true);
        d.listen(400ms);
        d.ack(kOld + 10);
        d.listen(100ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, ALoneSegmentsProbePassesAShutWindowAndALaterWriteWaits) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(120ms);
        d.write(10);
        d.listen(50ms);
        d.shut_window(true);
        d.write(1);
        d.listen(450ms);
        d.ack(kOld + 10);
        d.listen(100ms);
      },
      kOldPackets + 3, false);
}

TEST_P(Agreement, UnreachableBringsALoneSegmentsThirdResendOneTimeoutAfterItsSecond) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.grow_old(92ms);
        d.write(10);
        d.listen(400ms);
        d.unreachable(kOld);
        d.listen(330ms);
        d.unreachable(kOld);
        d.unreachable(kOld);
        d.listen(400ms);
      },
      kOldPackets + 4, false);
}

TEST_P(Agreement, AnAckWaitsOnlyOnceDataHasBeenAnsweredWithData) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.send(kAck | tcp::kPsh, 1, 1, 10);
        d.listen(10ms);
        d.write(5);
        d.listen(10ms);
        for (const int32_t seq : {11, 21}) {
          d.send(kAck | tcp::kPsh, seq, 6, 10);
          d.listen(300ms);
        }
      },
      5, false);
}

TEST_P(Agreement, AfterASlowHandshakeAProbeComesBeforeTheTimeoutAndIsNoBackOff) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.listen(900ms);
        d.accept();
        d.write(10);
        d.listen(2450ms);  // The probe is due after 2 s, the timeout after 2.7 s.
        d.unreachable(1);
        d.listen(1s);
      },
      3, false);
}

TEST_P(Agreement, AShutWindowStopsTheProbeAndItsTimeoutHeedsNoError) {
  allow_tail_loss_probes();
  expect(
      [](Dialogue& d) {
        d.listen(250ms);
        d.accept();
        d.write(10);
        d.listen(50ms);
        d.shut_window(true);
        d.write(1);
        d.listen(300ms);
        d.shut_window(false);
        d.listen(20ms);
        d.shut_window(true);
        d.listen(650ms);  // The timeout is due after 750 ms, and resends the first segment alone.
        d.unreachable(1);
        d.listen(900ms);
      },
      4, false);
}

// Two segments are lost, and the probe's SACK comes after `round_trip`.
void lose_two_after_a_slow_handshake(Dialogue& d, Duration round_trip) {
  d.listen(385ms);
  d.accept();
  d.write(10);
  d.listen(125ms);
  d.write(1);
  d.listen(775ms + round_trip);
  d.sack(12);
  d.listen(1400ms - round_trip);
}

TEST_P(Agreement, TheProbeRepeatsTheNewestSegmentAndItsSackBringsTheRest) {
  allow_tail_loss_probes();
  expect([](Dialogue& d) { lose_two_after_a_slow_handshake(d, 480ms); }, 5, false);
}

TEST_P(Agreement, ButNotIfTheSackIsQuickerThanEveryRoundTripSoFar) {
  allow_tail_loss_probes();
  expect([](Dialogue& d) { lose_two_after_a_slow_handshake(d, 80ms); }, 5, false);
}

TEST_P(Agreement, TenSegmentsFillTheWindowAndLaterWritesAreJoined) {
  expect(
      [](Dialogue& d) {
        d.listen(300ms);
        d.accept();
        for (int write = 0; write < 14; ++write) {
          d.write(10);
          d.listen(5ms);
        }
        d.send(kAck, 1, 101);
        d.listen(50ms);
      },
      12, false);
}

TEST_P(Agreement, ATimeoutResendsSmallSegmentsTogether) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.write(10);
        d.listen(30ms);
        d.write(20);
        d.listen(300ms);
      },
      4, false);
}

TEST_P(Agreement, OnlyTheExactResetCountsAndChallengesAreLimited) {
  expect(
      [](Dialogue& d) {
        d.accept();
        for (const int32_t seq : {0, 1 << 30, 2, 3}) {
          d.send(kRst, seq, 0);
          d.listen(50ms);
        }
        d.listen(600ms);
        d.send(kRst, 4, 0);
        d.listen(50ms);
        d.send(kRst, 1, 0);
        d.listen(50ms);
        d.send(kAck, 1, 1, 5);
        d.listen(50ms);
      },
      4, true);
}

TEST_P(Agreement, ProbesAndKeepalivesShareOneLimit) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.send(kSyn | kAck, 123456789, 0);
        d.listen(50ms);
        d.send(kAck, 0, 1);
        d.listen(600ms);
        d.send(kAck, 0, 1);
        d.listen(50ms);
        d.send(kSyn | kAck, 5, 0);
        d.listen(50ms);
      },
      3, false);
}

TEST_P(Agreement, AGapIsAcknowledgedAndThenFilled) {
  expect(
      [](Dialogue& d) {
        d.accept();
        for (const int32_t seq : {11, 1, 1}) {
          d.send(kAck, seq, 1, 10);
          d.listen(100ms);
        }
      },
      4, false);
}

TEST_P(Agreement, ResentDataIsAcknowledgedAfterTheClose) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.close();
        d.listen(50ms);
        d.send(kAck, 1, 2, 10);
        d.listen(100ms);
        d.send(tcp::kFin | kAck, 11, 2);
        d.listen(50ms);
        d.send(kAck, 1, 2, 10);
        d.listen(50ms);
        d.send(kRst, 12, 0);  // Frees the port for the next test.
        d.listen(50ms);
      },
      5, false);
}

TEST_P(Agreement, UnreachableUndoesTheBackOffOnlyIfItQuotesTheOldestByte) {
  expect(
      [](Dialogue& d) {
        d.accept();
        d.write(10);
        d.listen(950ms);
        d.unreachable(5);
        d.unreachable(5);
        d.listen(20ms);
        d.unreachable(1);
        d.unreachable(1);
        d.listen(600ms);
      },
      6, false);
}

std::string family_of(const testing::TestParamInfo<Agreement::ParamType>& test) {
  return std::get<bool>(test.param) ? "v6" : "v4";
}

INSTANTIATE_TEST_SUITE_P(Recorded, Agreement,
                         testing::Combine(testing::Values(Linux::kRecorded), testing::Bool()), family_of);
INSTANTIATE_TEST_SUITE_P(Live, Agreement, testing::Combine(testing::Values(Linux::kLive), testing::Bool()),
                         family_of);

// The emulated addresses must never reach a real network.
void enter_own_network() {
  const uid_t user = getuid();
  checked(unshare(user == 0 ? CLONE_NEWNET : CLONE_NEWNET | CLONE_NEWUSER), "unshare");
  if (user != 0) std::ofstream("/proc/self/uid_map") << fmt::format("0 {} 1", user);
}

}  // namespace
}  // namespace ff::lab

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  if (!GTEST_FLAG_GET(list_tests)) ff::lab::enter_own_network();
  return RUN_ALL_TESTS();
}
