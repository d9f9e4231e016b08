// Sizes and numbers from the IP, TCP, UDP and ICMP standards, and a reader of the IP layer. For use inside
// this folder.
#pragma once

#include "packet/checksum.h"
#include "packet/parse.h"

namespace ff::headers {

constexpr size_t kIpv4Bytes = 20;
constexpr size_t kIpv6Bytes = 40;
constexpr size_t kFragmentBytes = 8;
constexpr size_t kTcpBytes = 20;
constexpr size_t kUdpBytes = 8;
constexpr size_t kIcmpBytes = 8;
constexpr size_t kQuotedBytes = 8;  // The least that an ICMP error quotes of what follows the IP header.

constexpr uint8_t kHopByHop = 0;
constexpr uint8_t kIcmp = 1;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kUdp = 17;
constexpr uint8_t kRouting = 43;
constexpr uint8_t kFragment = 44;
constexpr uint8_t kIcmpv6 = 58;
constexpr uint8_t kDestinationOptions = 60;

constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint16_t kFragmentOffset = 0x1fff;

constexpr size_t ip_bytes(bool v4) { return v4 ? kIpv4Bytes : kIpv6Bytes; }

// Where things are in a packet.
struct IpLayer {
  bool valid = false;
  PacketKind fault = PacketKind::kMalformed;  // Why it is not valid.
  bool v4 = false;
  uint8_t protocol = 0;
  size_t protocol_at = 0;   // The byte that names the protocol or, in an IPv6 fragment, the fragment header.
  size_t header_bytes = 0;  // With options and extension headers.
  size_t total_bytes = 0;   // As the header claims.

  uint32_t fragment_id = 0;
  size_t fragment_offset = 0;
  bool more_fragments = false;

  bool is_fragment() const { return more_fragments || fragment_offset != 0; }
};

inline IpLayer read_ipv4(Bytes bytes) {
  if (bytes.size() < kIpv4Bytes) return {.fault = PacketKind::kTruncated};
  const size_t header_bytes = size_t{bytes[0] & 0x0fU} * 4;
  const size_t total_bytes = load_be<uint16_t>(&bytes[2]);
  if (header_bytes < kIpv4Bytes || total_bytes < header_bytes) return {.fault = PacketKind::kMalformed};
  if (bytes.size() < header_bytes) return {.fault = PacketKind::kTruncated};
  const auto fragment = load_be<uint16_t>(&bytes[6]);
  return {.valid = true,
          .v4 = true,
          .protocol = bytes[9],
          .protocol_at = 9,
          .header_bytes = header_bytes,
          .total_bytes = total_bytes,
          .fragment_id = load_be<uint16_t>(&bytes[4]),
          .fragment_offset = static_cast<size_t>(fragment & kFragmentOffset) * 8,
          .more_fragments = (fragment & kMoreFragments) != 0};
}

constexpr bool is_extension(uint8_t protocol) {
  return protocol == kHopByHop || protocol == kRouting || protocol == kFragment ||
         protocol == kDestinationOptions;
}

IpLayer skip_extensions(Bytes bytes, IpLayer ip);

inline IpLayer read_ipv6(Bytes bytes) {
  if (bytes.size() < kIpv6Bytes) return {.fault = PacketKind::kTruncated};
  const IpLayer ip{.valid = true,
                   .protocol = bytes[6],
                   .protocol_at = 6,
                   .header_bytes = kIpv6Bytes,
                   .total_bytes = kIpv6Bytes + load_be<uint16_t>(&bytes[4])};
  return is_extension(ip.protocol) ? skip_extensions(bytes, ip) : ip;
}

// Reads the headers of either family. What follows them may be cut short, as it is in an ICMP error.
inline IpLayer read_ip(Bytes bytes) {
  if (bytes.empty()) return {.fault = PacketKind::kTruncated};
  if (bytes[0] >> 4 == 4) return read_ipv4(bytes);
  if (bytes[0] >> 4 == 6) return read_ipv6(bytes);
  return {.fault = PacketKind::kMalformed};
}

inline void seal_ipv4_header(MutableBytes header) {
  store_be<uint16_t>(&header[10], 0);
  store_be(&header[10], Checksum().add(header).value());
}

// The sum of a TCP, UDP or ICMP message of `flow`, with the pseudo-header if its protocol has one.
inline Checksum sum_transport(const Flow& flow, uint8_t protocol, Bytes message) {
  Checksum sum;
  if (protocol != kIcmp) {
    sum.add_pseudo_header(flow.client.address, flow.service.address, protocol, message.size());
  }
  return sum.add(message);
}

}  // namespace ff::headers
