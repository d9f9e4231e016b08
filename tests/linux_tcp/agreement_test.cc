// Plays the same packets to the emulated client and to the kernel's TCP, and expects the same answers at the
// same times.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <fstream>

#include "io/descriptor.h"
#include "tests/linux_tcp/subjects.h"

namespace ff::lab {
namespace {

using tcp::kAck;
using tcp::kRst;
using tcp::kSyn;

constexpr uint32_t kServerIsn = 1000000;

// The server's side of a script. Sequence numbers count from each side's first.
class Dialogue {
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
    lines.emplace_back(client.has_failed() ? "failed" : "alive");
    waits.emplace_back();
  }

  Subject& client;
  std::vector<std::string> lines;
  std::vector<Duration> waits;  // For each line, since the packet before it, either way.

 private:
  void note(const std::string& line) {
    lines.push_back(line);
    waits.push_back(client.now() - cue_);
    cue_ = client.now();
  }

  Tuple tuple_;
  uint32_t isn_ = 0;
  Time cue_;
};

class Agreement : public testing::TestWithParam<bool> {
 protected:
  // Without the probe Linux keeps the plain schedule, which is the later one after a quick handshake.
  void SetUp() override { allow_tail_loss_probes(false); }
  static void allow_tail_loss_probes(bool allowed) {
    std::ofstream("/proc/sys/net/ipv4/tcp_early_retrans") << (allowed ? 3 : 0);
  }

  // `packets` guards against two clients that agree by saying nothing.
  static void expect(const std::function<void(Dialogue&)>& script, size_t packets, bool fails) {
    const Tuple tuple{.address = 0x10000001, .port = 40000, .is_v6 = GetParam()};
    const std::unique_ptr<Subject> emulated = emulated_client(tuple);
    const std::unique_ptr<Subject> kernel = kernel_client(tuple);
    Dialogue ours(*emulated, tuple);
    script(ours);
    Dialogue theirs(*kernel, tuple);
    script(theirs);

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
  if (!std::filesystem::exists("/proc/sys/net/ipv4/tcp_syn_linear_timeouts")) {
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
std::vector<Duration> resends_after(Duration handshake, Duration path, Subject& client, Tuple tuple) {
  client.set_path(path);
  Dialogue d(client, tuple);
  d.listen(handshake);
  d.accept();
  d.write(10);
  const Time sent = client.now();
  std::vector<Duration> resends;
  for (client.next(sent + 1s); resends.size() < 3 && client.next(sent + 5s);) {
    resends.push_back(client.now() - sent);
  }
  return resends;
}

// Linux's first resend is a probe and no back-off, so its second and third are sooner than a doubling gives.
void expect_the_later_schedule(Duration handshake, Duration path, bool is_v6) {
  const Tuple tuple{.address = 0x10000001, .port = 40000, .is_v6 = is_v6};
  const std::vector<Duration> ours = resends_after(handshake, path, *emulated_client(tuple), tuple);
  const std::vector<Duration> theirs = resends_after(handshake, path, *kernel_client(tuple), tuple);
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
  expect_the_later_schedule(190ms, 20ms, GetParam());
}

TEST_P(Agreement, AndAtThePlainSchedulesIfThatIsLater) {
  allow_tail_loss_probes(true);
  expect_the_later_schedule(125ms, 60ms, GetParam());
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

INSTANTIATE_TEST_SUITE_P(Linux, Agreement, testing::Bool(),
                         [](const auto& test) { return test.param ? "v6" : "v4"; });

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
