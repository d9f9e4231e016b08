// A client's next SYN may come to any forwarder, so a home keeps the proof of its address for them all.
#include <gmock/gmock.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// The subjects that forwarder 1 confirms when forwarder 2 has told it of one, and 3 asks.
std::vector<uint64_t> confirmed(uint64_t told, uint64_t asked) {
  WiredFabric fabric;
  const ClusterKey& key = fabric.settings.keys.cluster.front();
  fabric.deliver(1, seal(key, 2, 1, msg::Proof{told, false}));
  fabric.deliver(1, seal(key, 3, 1, msg::Proof{asked, true}));
  fabric.run_for(kBeat);
  std::vector<uint64_t> subjects;
  for (const WiredFabric::Sent& sent : fabric.tapped) {
    const auto opened = read_unchecked(sent.bytes);
    if (sent.to != 3 || !std::holds_alternative<Opened>(opened)) continue;
    msg::read_all(std::get<Opened>(opened).body, [&]<typename Message>([[maybe_unused]] const Message& one) {
      if constexpr (std::is_same_v<Message, msg::Proof>) subjects.push_back(one.subject);
    });
  }
  return subjects;
}

TEST(AddressProofs, AHomeConfirmsOnlyWhatItHasBeenTold) {
  EXPECT_THAT(confirmed(77, 77), testing::ElementsAre(77));
  EXPECT_THAT(confirmed(77, 78), testing::IsEmpty());
}

}  // namespace
}  // namespace ff
