// Reads IPv4 and IPv6 packets. IP options and extension headers are skipped. Only the IPv4 header's
// checksum is verified: the others belong to the two ends.
#pragma once

#include "packet/flow.h"

namespace ff {

enum class PacketKind : uint8_t {
  kTcp,
  kUdp,
  kIcmpError,    // It quotes a packet that went the other way; `flow` is that packet's.
  kEchoRequest,  // `flow` has the addresses only.
  kFragment,     // Any piece of a larger packet; `flow` has the addresses only.
  kUnsupported,  // Well formed, but none of the above.
  kTruncated,
  kMalformed,
};

namespace tcp {
constexpr uint8_t kFin = 0x01;
constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kRst = 0x04;
constexpr uint8_t kPsh = 0x08;
constexpr uint8_t kAck = 0x10;
}  // namespace tcp

// A view of a packet: it owns no bytes.
struct Packet {
  PacketKind kind = PacketKind::kMalformed;
  Flow flow;
  Bytes bytes;    // The whole packet, cut to the length in its IP header.
  Bytes payload;  // What follows the TCP, UDP, ICMP or fragment header.

  uint32_t seq = 0;  // TCP's. For kIcmpError, that of the quoted segment.
  uint32_t ack = 0;
  uint8_t flags = 0;
  uint8_t icmp_type = 0;
  uint8_t icmp_code = 0;
  bool window_is_shut = false;  // TCP's is 0.
  uint32_t fragment_id = 0;

  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  bool has_tuple() const { return kind <= PacketKind::kIcmpError; }
  // A SYN that asks for a connection.
  bool is_syn() const { return (flags & (tcp::kSyn | tcp::kAck | tcp::kRst)) == tcp::kSyn; }
  bool is_port_unreachable() const {
    return kind == PacketKind::kIcmpError &&
           (flow.is_v4() ? icmp_type == 3 && icmp_code == 3 : icmp_type == 1 && icmp_code == 4);
  }
  // The sequence number after this segment's last.
  uint32_t end_seq() const {
    return seq + static_cast<uint32_t>(payload.size()) + (has(tcp::kSyn) ? 1 : 0) + (has(tcp::kFin) ? 1 : 0);
  }
};

Packet parse_packet(Bytes bytes, Direction direction);

// Whether every checksum in a parsed packet is right.
bool checksums_hold(const Packet& packet);

}  // namespace ff
