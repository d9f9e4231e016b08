// Only an answer to a monitor's own question puts a verdict off. The echo is not sealed, so anybody may send
// one.
#include "wire/kernel_echo.h"

#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"
#include "wire/tunnel_tokens.h"

namespace ff {
namespace {

constexpr uint32_t kMonitor = 1;
constexpr uint32_t kHost = 4;

// The agent stalls, and `answer` turns each question into what its monitor gets. Returns the time to the
// verdict.
Duration verdict_after(const std::function<void(Owned&)>& answer) {
  WiredFabric fabric;
  fabric.frozen = {kHost};
  const Time began = fabric.now;
  for (size_t seen = fabric.tapped.size();
       fabric.forwarder(kMonitor).status().dead_nodes.empty() && fabric.now < began + 10s;
       fabric.run_for(1ms)) {
    for (; seen < fabric.tapped.size(); ++seen) {
      Owned datagram = fabric.tapped[seen].bytes;
      if (!KernelEcho::is(datagram)) continue;
      answer(datagram);
      fabric.deliver(kMonitor, datagram);
    }
  }
  EXPECT_EQ(fabric.count("dropped_datagrams"), 0);
  return fabric.now - began;
}

TEST(KernelEcho, PutsTheVerdictOffForFiveSeconds) {
  const Duration took = verdict_after([](Owned& datagram) { KernelEcho::make_answer(datagram.data()); });
  EXPECT_GT(took, kStallAllowed);
  EXPECT_LT(took, kStalledIsDeadAfter + kBeat);
}

TEST(KernelEcho, AMonitorsQuestionHasTheHostsPassword) {
  const TunnelTokens tokens(WiredFabric().settings.keys.cluster);
  int questions = 0;
  verdict_after([&](Owned& datagram) {
    const KernelEcho echo = KernelEcho::read(datagram.data());
    EXPECT_TRUE(echo.knows_one_of(tokens.echo_passwords(echo.host)));
    EXPECT_FALSE(echo.knows_one_of(tokens.echo_passwords(NodeId{99})));
    ++questions;
  });
  EXPECT_GT(questions, 0);
}

TEST(KernelEcho, ItsOwnQuestionDoesNot) {
  EXPECT_LT(verdict_after([](Owned&) {}), kDeadAfter + kBeat);
}

TEST(KernelEcho, NorDoesAnotherNonce) {
  const auto forge = [](Owned& datagram) {
    KernelEcho::make_answer(datagram.data());
    ++datagram[15];
  };
  EXPECT_LT(verdict_after(forge), kDeadAfter + kBeat);
}

TEST(KernelEcho, AnAnswerCountsOnce) {
  Owned first;
  const auto replay = [&](Owned& datagram) {
    KernelEcho::make_answer(datagram.data());
    datagram = first.empty() ? first = datagram : first;
  };
  EXPECT_LT(verdict_after(replay), kSuspectAfter + kDeadAfter + 2 * kBeat);
}

}  // namespace
}  // namespace ff
