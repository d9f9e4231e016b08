// The lab's quick paths must send, see and judge exactly what its general code does.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "lab/traffic/plain_packets.h"
#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

constexpr Time kSomeTime{100h};

Message drawn_message(Dice& dice) {
  const auto word = [&] { return static_cast<uint32_t>(dice.bits()); };
  const auto below = [&](uint32_t end) { return static_cast<uint16_t>(word() % end); };
  Message message;
  message.tuple = {kFirstPlayer + (word() % kPlayerAddresses), below(65536), below(9), dice.chance(0.5),
                   dice.chance(0.5)};
  message.flags = static_cast<uint8_t>(below(32));
  message.has_marks = dice.chance(0.5);
  message.length = message.has(tcp::kSyn) ? 0 : below(dice.chance(0.01) ? kMostPayloadBytes : 70);
  message.mss = below(65536);
  message.count = below(65536);
  message.seq = word();
  message.ack = word();
  message.tag = {word() | 1,       static_cast<uint8_t>(below(kNoSite + 1)),
                 dice.chance(0.5), dice.chance(0.5),
                 dice.chance(0.5), dice.chance(0.5)};
  message.tag.written = kSomeTime - from_ms(dice.share() * 1e5);
  message.tag.sent = message.tag.written + from_ms(dice.share() * 1e5);
  message.tag.retry = kSomeTime + from_ms(dice.share() * 1e5);
  return message;
}

std::vector<uint8_t> plain_bytes_of(const Message& message, Direction direction) {
  std::vector<uint8_t> bytes(plain_size(message));
  encode_plain(message, direction, bytes.data());
  return bytes;
}

auto fields_of(const Message& m) {
  const Tag& tag = m.tag;
  return std::tuple(m.tuple.key(), m.kind, m.flags, m.is_damaged, m.has_sack, m.shuts_window, m.has_marks,
                    m.from_site, m.length, m.mss, m.count, m.seq, m.ack, m.sack_end, m.sack_length, tag.conn,
                    tag.site, tag.is_last, tag.turns_down_syn, tag.acks_original, tag.is_resend, tag.written,
                    tag.sent, tag.retry);
}

// Returns whether the quick path took it.
bool expect_same_reading(Bytes bytes, Direction direction) {
  Message quick;
  if (!decode_plain(bytes, direction, kSomeTime, quick)) return false;
  EXPECT_EQ(fields_of(quick), fields_of(decode(bytes, direction, kSomeTime).value()));
  return true;
}

TEST(QuickPaths, TranslateEveryPlainPacketAsTheGeneralCodeDoes) {
  Dice dice(1);
  std::vector<uint8_t> buffer(kMaxPacketBytes);
  for (int i = 0; i < 400'000 && !HasFailure(); ++i) {
    const Direction direction = i % 2 == 0 ? Direction::kToServer : Direction::kToClient;
    const Message message = drawn_message(dice);
    const std::vector<uint8_t> bytes = plain_bytes_of(message, direction);
    EXPECT_TRUE(std::ranges::equal(bytes, encode(message, direction, buffer))) << i;
    EXPECT_TRUE(expect_same_reading(bytes, direction)) << i;
  }
}

TEST(QuickPaths, PassNoChangedPacketThatTheGeneralCodeReadsOtherwise) {
  Dice dice(2);
  for (int i = 0; i < 400 && !HasFailure(); ++i) {
    const Direction direction = i % 2 == 0 ? Direction::kToServer : Direction::kToClient;
    Message message = drawn_message(dice);
    message.length %= 70;
    std::vector<uint8_t> bytes = plain_bytes_of(message, direction);
    for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
      bytes[bit / 8] ^= 1U << (bit % 8);
      expect_same_reading(bytes, direction);
      bytes[bit / 8] ^= 1U << (bit % 8);
    }
    for (size_t one = 0; one < bytes.size(); ++one) {
      EXPECT_FALSE(expect_same_reading(std::vector(bytes.data(), &bytes[one]), direction));
      // No checksum notices these.
      for (size_t other = one % 2; other < one; other += 2) {
        std::swap(bytes[one], bytes[other]);
        expect_same_reading(bytes, direction);
        std::swap(bytes[one], bytes[other]);
      }
    }
  }
}

// Sparse, busy and bulky TCP, a game's own transport, and UDP, with clients that vanish and reuse their
// ports.
Scenario every_kind_of_player() {
  Scenario scenario = small_scenario();
  scenario.topology.client_rtt_ms = Distribution::uniform(2, 400);
  TrafficGroup usual = scenario.traffic.front();
  usual.connections = 60;
  usual.new_per_s = 20;
  usual.payload_bytes = Distribution::uniform(1, 300);
  usual.vanish = usual.port_reuse = 0.2;
  usual.reconnect = true;
  std::vector<TrafficGroup>& groups = scenario.traffic;
  groups.assign(6, usual);
  groups[0].packets_per_s = groups[0].server_packets_per_s = Distribution::uniform(0.1, 3);
  groups[1].packets_per_s = Distribution::exponential(60);
  groups[2].payload_bytes = Distribution::uniform(1000, 2000);
  groups[3].ip = 6;
  groups[3].loss_probe = false;
  groups[4].retransmit_ms = 50;
  groups[5].protocol = TrafficGroup::Protocol::kUdp;
  return scenario;
}

// Every packet and observation in its order, and then the figures.
std::vector<std::string> transcript_of(const Scenario& scenario, bool takes_quick_paths, double spoilt) {
  std::vector<std::string> lines;
  StandIn stand_in(scenario, takes_quick_paths);
  stand_in.on_sent = [&](Bytes packet) {
    lines.push_back(fmt::format("{}: ", stand_in.time().count()).append(packet.begin(), packet.end()));
  };
  stand_in.on_reported = [&](const Observation& seen) {
    lines.push_back(fmt::format("{} {} {} {} {} {} {} {} {} {}", static_cast<int>(seen.kind), seen.site,
                                name_of(seen.reason), seen.conn, seen.server, seen.packets,
                                seen.stream_errors, (seen.at - Time{}).count(),
                                (seen.written - Time{}).count(), seen.span.count()));
  };
  stand_in.spoil = [spoilt, dice = Dice(3)](StandIn::Passage& passage) mutable {
    if (dice.chance(spoilt)) passage.delay = from_ms(dice.share() * 1500);
    passage.is_changed = passage.message.length >= 4 && dice.chance(spoilt);
    passage.message.shuts_window = dice.chance(spoilt);
  };
  const Figures figures = stand_in.run();
  lines.push_back(figures.to_json(1s).dump());
  for (const Duration delay : figures.series.worst_delays) lines.push_back(std::to_string(delay.count()));
  return lines;
}

void expect_same_drill(const Scenario& scenario, double spoilt = 0) {
  const std::vector<std::string> quick = transcript_of(scenario, true, spoilt);
  const std::vector<std::string> general = transcript_of(scenario, false, spoilt);
  EXPECT_GT(general.size(), 50'000);
  EXPECT_EQ(quick.size(), general.size());
  for (size_t i = 0; i < std::min(quick.size(), general.size()); ++i) ASSERT_EQ(quick[i], general[i]) << i;
}

TEST(QuickPaths, PlayTheSameCalmDrill) { expect_same_drill(every_kind_of_player()); }

TEST(QuickPaths, PlayTheSameDrillOnBadLinks) {
  Scenario scenario = every_kind_of_player();
  scenario.topology.loss = scenario.topology.duplicate = 0.02;
  scenario.topology.jitter_ms = 30;
  expect_same_drill(scenario);
}

TEST(QuickPaths, PlayTheSameDrillOnAFabricThatDelaysAndChangesPackets) {
  expect_same_drill(every_kind_of_player(), 0.005);
}

TEST(QuickPaths, PlayTheSameDrillThroughFaults) {
  Scenario scenario = every_kind_of_player();
  scenario.events = {{.action = Action::kSitePause, .at_ms = 500, .site = 1},
                     {.action = Action::kSiteDown, .at_ms = 3000, .site = 0}};
  scenario.events[0].for_ms = 700;
  expect_same_drill(scenario);
}

TEST(SlotIndex, FindsEverySlotThoughHashesCollideAndItGrows) {
  const auto hash_of_slot = [](uint32_t slot) { return scramble(slot / 20); };
  SlotIndex index(10);
  std::vector<bool> is_in(2000);
  Dice dice(4);
  for (int step = 0; step < 50'000; ++step) {
    const auto slot = static_cast<uint32_t>(dice.bits() % is_in.size());
    ASSERT_EQ(index.find(hash_of_slot(slot), [&](uint32_t any) { return any == slot; }),
              is_in[slot] ? slot : kNoSlot);
    is_in[slot] ? index.erase(hash_of_slot(slot), slot) : index.add(slot, hash_of_slot);
    is_in[slot].flip();
  }
}

}  // namespace
}  // namespace ff::lab
