// An emulated packet in the compact form that the lab queues, and its translation to and from real IP bytes.
// A payload is a function of the connection, the direction and the sequence number, so none is ever stored.
#pragma once

#include <bit>
#include <functional>

#include "lab/check/story.h"
#include "packet/build.h"

namespace ff::lab {

// The anycast addresses. Each traffic group uses a port of its own.
inline constexpr std::string_view kServiceV4 = "198.51.100.1";
inline constexpr std::string_view kServiceV6 = "2001:db8::1";

struct Tuple {
  uint32_t address = 0;  // An IPv6 player's last 32 bits.
  uint16_t port = 0;
  uint16_t group : 14 = 0;
  uint16_t is_udp : 1 = 0;
  uint16_t is_v6 : 1 = 0;

  // Made as one word, since reading a key from its fields' fresh stores would stall the processor.
  static Tuple of(uint32_t address, uint16_t port, uint16_t group, bool is_udp, bool is_v6) {
    static_assert(std::endian::native == std::endian::little);
    return std::bit_cast<Tuple>(address | uint64_t{port} << 32 | uint64_t{group} << 48 |
                                uint64_t{is_udp} << 62 | uint64_t{is_v6} << 63);
  }
  uint64_t key() const { return std::bit_cast<uint64_t>(*this); }
  Flow flow() const;
};

// What the checker needs of a packet. It travels in an experimental TCP option, or at the head of a UDP
// payload; packets that the fabric makes have none.
struct Tag {
  ConnId conn = kNoConn;
  uint8_t site = kNoSite;           // Where the router sent it.
  bool is_last : 1 = false;         // Its sender's last write: the final exchange, or a UDP flow's goodbye.
  bool turns_down_syn : 1 = false;  // The 5-tuple's last connection answers a new client's SYN.
  bool acks_original : 1 = false;   // It acknowledges no resend. Linux learns this from echoed timestamps.
  bool is_resend : 1 = false;
  Time written;
  Time sent;
  Time retry;  // When it would be made up for, if it were lost.

  Loss lost(Reason reason, Time held_until = kNever) const {
    return {written, sent, std::min(retry, held_until), reason};
  }
};

struct Message {
  enum class Kind : uint8_t { kData, kHostUnreachable, kPortUnreachable };

  Tuple tuple;
  Kind kind = Kind::kData;
  uint8_t flags = 0;            // TCP's. In UDP, SYN marks a greeting.
  bool is_damaged : 1 = false;  // A checksum or a byte of the payload was wrong.
  bool has_sack : 1 = false;
  bool shuts_window : 1 = false;  // Only the fabric does.
  bool has_marks : 1 = false;     // Of a client's packet: Linux's IPv4 id, or UDP's IPv6 flow label.
  uint8_t from_site = kNoSite;    // Of a packet to a player: where it left the fabric. It is not sent.
  uint16_t length = 0;
  uint16_t mss = 0;
  uint16_t count = 0;  // How many packets its sender has sent. Only a player's is sent, as the IPv4 id.
  uint16_t sack_length = 1;
  uint32_t seq = 0;  // UDP: the datagram's number. ICMP: the quoted segment's, or datagram's ConnId.
  uint32_t ack = 0;  // UDP: microseconds between its sender's writes.
  uint32_t sack_end = 0;
  Tag tag;

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  uint32_t end_seq() const { return seq + length + (has(tcp::kSyn) ? 1 : 0) + (has(tcp::kFin) ? 1 : 0); }
  bool is_opening() const {
    return kind == Kind::kData && (flags & (tcp::kSyn | tcp::kAck | tcp::kRst)) == tcp::kSyn;
  }
  // As a plain packet, without the lab's own TCP options.
  size_t ip_bytes() const;
};

inline constexpr uint32_t kWindowBytes = 1 << 20;
inline constexpr size_t kUdpHeadBytes = 24;  // The least that a UDP payload can be.
inline constexpr size_t kMostPayloadBytes = 60000;

// `out` must hold kMaxPacketBytes.
Bytes encode(const Message& message, Direction direction, MutableBytes out);
// Checks the checksums and every byte. Nothing, if it is no packet between a player and the service.
std::optional<Message> decode(Bytes bytes, Direction direction, Time now);

// Finds the tags of the players' packets inside a fabric datagram, whatever wraps them.
void for_each_tag(Bytes datagram, Time now, const std::function<void(const Tag&)>& visit);

}  // namespace ff::lab
