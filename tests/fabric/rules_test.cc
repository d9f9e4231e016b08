// The compiled ranges must say what the list of blocks says.
#include "fabric/limits/rules.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

bool is_in(const Prefix& network, const IpAddress& address) {
  return address.is_v4() == network.address.is_v4() && network.address.bytes <= address.bytes &&
         address.bytes <= network.last().bytes;
}

TEST(Prefix, ReadsOnlyWholeNetworks) {
  for (const char* text : {"0.0.0.0/0", "192.0.2.128/25", "192.0.2.9/32", "::/0", "2001:db8::/33"})
    EXPECT_EQ(Prefix::parse(text).value().to_string(), text);
  EXPECT_EQ(Prefix::parse("2001:db8::1").value().bits, 128);
  EXPECT_EQ(Prefix::parse("10.8.0.0/13").value().last().to_string(), "10.15.255.255");
  for (const char* text : {"", "/8", "10.0.0.0/", "10.0.0.1/8", "10.0.0.0/33", "10.0.0.0/264", "::/129",
                           "10.0.0.0/-1", "10.0.0.0/8/8", "10.0.0.0/8 ", "game"})
    EXPECT_FALSE(Prefix::parse(text)) << text;
}

TEST(Rules, AgreeWithTheListOnNestedAndAdjacentNetworks) {
  std::vector<Prefix> networks;
  for (const char* text : {"0.0.0.0/0", "10.0.0.0/8", "10.0.0.0/9", "10.128.0.0/9", "10.255.255.255",
                           "11.0.0.0", "255.255.255.255", "::/0", "::/64", "::/80", "2001:db8::/32",
                           "2001:db8::/64", "2001:db8:0:1::/64", "2001:db8::ffff:ffff:ffff:ffff", "8000::/1"})
    networks.push_back(Prefix::parse(text).value());
  Settings settings = fuzzing::small_settings();
  const std::array<std::string, 4> names{"game", "chat", "", "removed"};
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  const Clocks clocks(fuzzing::kStart);
  const LiveServices services(settings, clocks);
  Rules rules(settings, services);
  for (int trial = 0; trial < 2000; ++trial) {
    const auto blocks = std::make_shared<Blocks>(random() % 6);
    for (Block& block : *blocks)
      block = {networks[random() % networks.size()], names[random() % 4], Time{1s * (random() % 8)}};
    rules.follow(blocks, Time{1s});
    for (size_t probe = 0; probe < 4 * networks.size(); ++probe) {
      Flow flow = flow_from(1, Protocol::kTcp);
      flow.client.address = (probe & 2) != 0 ? networks[probe / 4].address : networks[probe / 4].last();
      flow.service.port = probe % 2 == 0 ? 100 : 300;
      const bool is_listed = std::ranges::any_of(*blocks, [&](const Block& block) {
        return block.until > Time{1s} && is_in(block.network, flow.client.address) &&
               (block.service.empty() || block.service == names[probe % 2]);
      });
      ASSERT_EQ(rules.blocks(flow), is_listed);
      if (!rules.judges_packets()) continue;
      Packet packet;
      packet.flow = flow;
      ASSERT_EQ(rules.judge(packet, Time{1s}), is_listed ? Policed::kBlocked : Policed::kNo);
      ++packet.flow.service.port;
      ASSERT_EQ(rules.judge(packet, Time{1s}), Policed::kNo) << "that port is no service's";
    }
  }
}

TEST(Rules, ManyFlowsAtTheirLimitLoseNothingAndANoisyOneAmongThemIsHeldToIt) {
  Settings settings = fuzzing::small_settings();
  settings.services[0].limits.packets_per_second = 10;
  const Clocks clocks(fuzzing::kStart);
  const LiveServices services(settings, clocks);
  Rules rules(settings, services);
  rules.follow(nullptr, fuzzing::kStart);
  Packet packet;
  packet.flow = flow_from(1, Protocol::kUdp);
  const Packet noisy = packet;
  size_t passed = 0;
  for (uint32_t step = 0; step < 3'000'000; ++step) {
    const Time now = fuzzing::kStart + 1us * step;
    if (step % 10 == 0 && rules.judge(noisy, now) == Policed::kNo) ++passed;
    packet.flow.client.address = IpAddress::v4(0x0a000000 + step % 100'000);
    ASSERT_EQ(rules.judge(packet, now), Policed::kNo);
  }
  EXPECT_EQ(passed, 40);
}

}  // namespace
}  // namespace ff
