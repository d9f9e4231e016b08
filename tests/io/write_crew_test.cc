#include "io/write_crew.h"

#include <gtest/gtest.h>

#include "packet/build.h"

namespace ff {
namespace {

TEST(WriteCrew, WritesEachPacketOnceAndKeepsEachClientsOrder) {
  constexpr uint32_t kClients = 100;
  constexpr uint32_t kFirst = 0x64400001;
  std::array<uint32_t, kClients> written{};
  WriteCrew crew([&](Bytes bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    EXPECT_EQ(packet.seq, written.at(packet.flow.client.address.low32() - kFirst)++);
    return packet.seq != 0;
  });
  std::array<uint32_t, kClients> added{};
  for (uint32_t batch = 0, count = 0; batch < 200; ++batch) {
    for (uint32_t left = batch * batch % 700; left > 0; --left) {
      const uint32_t client = ++count % kClients;
      const Flow flow{{IpAddress::v4(kFirst + client), 1}, {IpAddress::v4(0xc6336401), 2}};
      std::array<uint8_t, kMaxHeaderBytes> buffer;
      crew.add(build_tcp(buffer, flow, Direction::kToServer, {.seq = added[client]++, .flags = tcp::kAck}));
    }
    crew.flush();
    ASSERT_EQ(added, written);
  }
  EXPECT_EQ(crew.drops(), kClients);
}

}  // namespace
}  // namespace ff
