// The general and the quick translation of a Message must agree on every byte. This is what they share: the
// addresses, the tag's layout, and the pattern that all payloads are cut from.
#pragma once

#include <algorithm>

#include "lab/traffic/draws.h"
#include "lab/traffic/message.h"

namespace ff::lab::format {

inline constexpr uint16_t kMostGroups = 1 << 14;
inline const IpAddress kServiceAddressV4 = IpAddress::parse(kServiceV4).value_or(IpAddress{});
inline const IpAddress kServiceAddressV6 = IpAddress::parse(kServiceV6).value_or(IpAddress{});
inline constexpr std::array<uint8_t, 12> kPlayersV6{0x20, 0x01, 0x0d, 0xb8, 0, 1};

inline constexpr uint8_t kNop = 1;
inline constexpr uint8_t kMss = 2;
inline constexpr uint8_t kWindowScale = 3;
inline constexpr uint8_t kSackPermitted = 4;
inline constexpr uint8_t kSack = 5;
inline constexpr uint8_t kWindowShift = 7;
// In the order of a Linux with no timestamps.
inline constexpr std::array<uint8_t, 12> kSynOptions{
    kMss, 4, 0, 0, kNop, kNop, kSackPermitted, 2, kNop, kWindowScale, 3, kWindowShift};
inline constexpr size_t kMssAt = 2;

inline uint16_t window_of(const Message& message) {
  if (message.shuts_window) return 0;
  return message.has(tcp::kSyn) ? UINT16_MAX : kWindowBytes >> kWindowShift;
}

inline constexpr size_t kTagBytes = 16;

// A tag as two big-endian words.
struct TagWords {
  static constexpr uint64_t kStart = 253U << 16 | kTagBytes << 8 | 0xf4;  // Its last two bits are flags.
  static constexpr uint16_t kGreetingBit = 0x40;  // In TCP, which has none, it is `turns_down_syn`.
  static constexpr uint16_t kOriginalBit = 0x80;
  static constexpr uint16_t kResendBit = 0x100;
  static constexpr uint16_t kLastBit = 0x200;

  uint64_t sender = 0;
  uint64_t times = 0;

  static TagWords of(const Message& message) {
    const Tag& tag = message.tag;
    const bool is_greeting = message.tuple.is_udp ? message.has(tcp::kSyn) : tag.turns_down_syn;
    const uint64_t bits = tag.site | (tag.is_last ? kLastBit : 0) | (is_greeting ? kGreetingBit : 0) |
                          (tag.acks_original ? kOriginalBit : 0) | (tag.is_resend ? kResendBit : 0);
    const auto written = static_cast<uint64_t>(tag.written.time_since_epoch().count());
    return {kStart << 40 | bits << 32 | tag.conn,
            written << 32 | whole_ms(tag.sent - tag.written) << 16 | whole_ms(tag.retry - tag.sent)};
  }
  static TagWords load(const uint8_t* at) { return {load_be<uint64_t>(at), load_be<uint64_t>(at + 8)}; }
  static uint64_t whole_ms(Duration duration) { return std::clamp<int64_t>(duration / 1ms, 0, UINT16_MAX); }

  void store(uint8_t* at) const {
    store_be(at, sender);
    store_be(at + 8, times);
  }
  bool is_tag() const { return sender >> 42 == kStart >> 2; }
  bool has(uint16_t bit) const { return (sender >> 32 & bit) != 0; }
  void read_into(Tag& tag, Time now) const {
    const auto ago = static_cast<int32_t>(now.time_since_epoch().count() - (times >> 32));
    tag.conn = static_cast<ConnId>(sender);
    tag.site = static_cast<uint8_t>(sender >> 32 & kNoSite);
    tag.is_last = has(kLastBit);
    tag.turns_down_syn = has(kGreetingBit);
    tag.acks_original = has(kOriginalBit);
    tag.is_resend = has(kResendBit);
    tag.written = now - Duration{ago};
    tag.sent = tag.written + static_cast<uint16_t>(times >> 16) * 1ms;
    tag.retry = tag.sent + static_cast<uint16_t>(times) * 1ms;
  }
};

inline constexpr size_t kPatternBytes = size_t{1} << 14;

// One period of the streams, and enough of the next that any payload is one run of it.
inline const std::vector<uint8_t> kPattern = [] {
  std::vector<uint8_t> bytes(kPatternBytes + kMaxPacketBytes);
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<uint8_t>(scramble(i % kPatternBytes));
  return bytes;
}();

// Where in the pattern its payload begins.
inline size_t stream_offset(const Message& message, Direction direction) {
  return (hash_of(static_cast<uint64_t>(direction), message.tag.conn) + message.seq) % kPatternBytes;
}

}  // namespace ff::lab::format
