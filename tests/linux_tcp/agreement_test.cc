// Plays the same packets to the emulated client and to the kernel's TCP, and expects the same answers at the
// same times. A stall of 50 ms changes the kernel's answers, so ctest compares with a recording of them.
// `--gtest_filter='Live/*'` asks the running kernel, and with RECORD=1 renews the recording.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>

#include "io/descriptor.h"
#include "tests/linux_tcp/subjects.h"
#include "tests/linux_tcp/transcript.h"

namespace ff::lab {
namespace {

using tcp::kAck;
using tcp::kRst;
using tcp::kSyn;

constexpr uint32_t kServerIsn = 1000000;

// The server's side of a script. Sequence numbers count from each side's first, and a wait from the packet
// before it, either way.
class Dialogue : public Transcript {
 public:
  Dialogue(Subject& subject, Tuple tuple) : client(subject), tuple_(tuple) {
    client.connect();
    isn_ = client.next(client.now() + 1s).value().seq;
    cue_ = client.now();
  }

  void accept() {
    send(kSyn | kAck, 0, 1);
    listen(50ms);
  }

  void send(uint8_t flags, int32_t seq, int32_t ack, uint16_t length = 0) {
    cue_ = client.now();
    client.receive({.tuple = tuple_,
                    .flags = flags,
                    .length = length,
                    .mss = 1460,
                    .seq = kServerIsn + seq,
                    .ack = isn_ + ack});
  }

  void sack(uint32_t to) {
    cue_ = client.now();
    Message message{.tuple = tuple_, .flags = kAck, .seq = kServerIsn + 1, .ack = isn_ + 1};
    message.has_sack = true;
    message.sack_end = isn_ + to;
    client.receive(message);
  }

  void shut_window(bool shuts) {
    cue_ = client.now();
    Message message{.tuple = tuple_, .flags = kAck, .seq = kServerIsn + 1, .ack = isn_ + 1};
    message.shuts_window = shuts;
    client.receive(message);
  }

  void unreachable(uint32_t quoted_seq) {
    cue_ = client.now();
    client.receive({.tuple = tuple_, .kind = Message::Kind::kHostUnreachable, .seq = isn_ + quoted_seq});
  }

  void write(size_t bytes) {
    cue_ = client.now();
    client.write(bytes);
  }

  void listen(Duration time) {
    const Time deadline = client.now() + time;
    std::optional<Message> last;
    while (std::optional<Message> message = client.next(deadline)) {
      // The emulated client resends at one instant what the kernel joins in one segment.
      if (last && message->tag.is_resend && client.now() == cue_ && last->end_seq() == message->seq) {
        message->seq = last->seq;
        message->length += last->length;
        cue_ -= waits.back();
        lines.pop_back();
        waits.pop_back();
      }
      last = message;
      note(fmt::format("{}{} seq {} ack {} length {}", message->has(kSyn) ? "SYN" : "",
                       message->has(kRst) ? "RST" : "", message->seq - isn_,
                       message->has(kAck) ? message->ack - kServerIsn : 0, message->length));
    }
    add(client.has_failed() ? "failed" : "alive", {});
  }

  Subject& client;

 private:
  void note(const std::string& line) {
    add(line, client.now() - cue_);
    cue_ = client.now();
  }

  Tuple tuple_;
  uint32_t isn_ = 0;
  Time cue_;
};

enum class Linux : uint8_t { kRecorded, kLive };

// The second parameter says whether the client uses IPv6.
class Agreement : public testing::TestWithParam<std::tuple<Linux, bool>> {
 protected:
  static Tuple tuple() { return {.address = 0x10000001, .port = 40000, .is_v6 = std::get<bool>(GetParam())}; }

  static Transcript of_linux(const std::function<Transcript(Subject&)>& play) {
    std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    std::ranges::replace(name, '/', '.');
    const std::string path = fmt::format("{}/tests/linux_tcp/recorded/{}", SOURCE_DIR, name);
    if (std::get<Linux>(GetParam()) == Linux::kRecorded) return Transcript::read(path);
    Transcript live = play(*kernel_client(tuple()));
    if (std::getenv("RECORD") != nullptr) live.write(path);
    return live;
  }

  static void expect_the_later_schedule(Duration handshake, Duration path);

  // Without the probe Linux keeps the plain schedule, which is the later one after a quick handshake.
  void SetUp() override { allow_tail_loss_probes(false); }
  static void allow_tail_loss_probes(bool allowed) {
    std::ofstream("/proc/sys/net/ipv4/tcp_early_retrans") << (allowed ? 3 : 0);
  }

  // `packets` guards against two clients that agree by saying nothing.
  static void expect(const std::function<void(Dialogue&)>& script, size_t packets, bool fails) {
    const auto play = [&](Subject& client) {
      Dialogue dialogue(client, tuple());
      script(dialogue);
      return Transcript{dialogue.lines, dialogue.waits};
    };
    const Transcript ours = play(*emulated_client(tuple()));
    const Transcript theirs = of_linux(play);

    ASSERT_EQ(ours.lines, theirs.lines);
    EXPECT_EQ(std::ranges::count_if(ours.lines, [](const std::string& line) { return line.size() > 6; }),
              packets);
    EXPECT_EQ(ours.lines.back(), fails ? "failed" : "alive");
    for (size_t i = 0; i < ours.waits.size(); ++i) {
      // The kernel's timer wheel rounds up by as much as an eighth.
      EXPECT_NEAR(to_ms(theirs.waits[i]), to_ms(ours.waits[i]), 80 + to_ms(ours.waits[i]) / 6)
          << ours.lines[i];
    }
  }
};

TEST_P(Agreement, SynSchedule) {
  if (std::get<Linux>(GetParam()) == Linux::kLive &&
      !std::filesystem::exists("/proc/sys/net/ipv4/tcp_syn_linear_timeouts")) {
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

// When a lone segment is resent, counted from its first sending.
Transcript resends_after(Duration handshake, Duration path, Subject& client, Tuple tuple) {
  client.set_path(path);
  Dialogue d(client, tuple);
  d.listen(handshake);
  d.accept();
  d.write(10);
  const Time sent = client.now();
  Transcript resends;
  for (client.next(sent + 1s); resends.waits.size() < 3 && client.next(sent + 5s);) {
    resends.add("resend", client.now() - sent);
  }
  return resends;
}

// Linux's first resend is a probe and no back-off, so its second and third are sooner than a doubling gives.
void Agreement::expect_the_later_schedule(Duration handshake, Duration path) {
  const auto play = [&](Subject& client) { return resends_after(handshake, path, client, tuple()); };
  const std::vector<Duration> ours = play(*emulated_client(tuple())).waits;
  const std::vector<Duration> theirs = of_linux(play).waits;
  ASSERT_EQ(ours.size(), 3);
  ASSERT_EQ(theirs.size(), 3);
  for (int i = 0; i < 3; ++i) {
    const Duration plain = (path + 200ms) * ((2 << i) - 1);
    EXPECT_GE(ours[i], plain) << i;
    EXPECT_NEAR(to_ms(std::max(theirs[i], plain)), to_ms(ours[i]), 80 + to_ms(ours[i]) / 6) << i;
  }
}

TEST_P(Agreement, EachResendComesAtLinuxsTimeIfThatIsLaterThanThePlainSchedules) {
  allow_tail_loss_probes(true);
  expect_the_later_schedule(190ms, 20ms);
}

TEST_P(Agreement, AndAtThePlainSchedulesIfThatIsLater) {
  allow_tail_loss_probes(true);
  expect_the_later_schedule(125ms, 60ms);
}

TEST_P(Agreement, AfterASlowHandshakeAProbeComesBeforeTheTimeoutAndIsNoBackOff) {
  allow_tail_loss_probes(true);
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
  allow_tail_loss_probes(true);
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
  allow_tail_loss_probes(true);
  expect([](Dialogue& d) { lose_two_after_a_slow_handshake(d, 480ms); }, 5, false);
}

TEST_P(Agreement, ButNotIfTheSackIsQuickerThanEveryRoundTripSoFar) {
  allow_tail_loss_probes(true);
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
        d.client.close();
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
