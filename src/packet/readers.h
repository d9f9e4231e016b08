// The steps of parsing a packet. For use inside this folder, and by the BPF programs.
#pragma once

#include "packet/headers.h"

namespace ff::headers {

constexpr uint8_t kPlainIpv4 = 0x45;  // The first byte, with no options.

// A flow's two endpoints, as one packet sees them.
struct Ends {
  Endpoint& source;
  Endpoint& destination;
};

inline Ends ends_of(Flow& flow, Direction direction) {
  return direction == Direction::kToServer ? Ends{flow.client, flow.service}
                                           : Ends{flow.service, flow.client};
}

inline void read_addresses(Bytes bytes, bool v4, Ends ends) {
  if (v4) {
    ends.source.address = IpAddress::v4(load_be<uint32_t>(&bytes[12]));
    ends.destination.address = IpAddress::v4(load_be<uint32_t>(&bytes[16]));
  } else {
    std::memcpy(ends.source.address.bytes.data(), &bytes[8], 16);
    std::memcpy(ends.destination.address.bytes.data(), &bytes[24], 16);
  }
}

inline void read_ports(Bytes transport, Ends ends) {
  ends.source.port = load_be<uint16_t>(transport.data());
  ends.destination.port = load_be<uint16_t>(&transport[2]);
}

// Whether an address names one host on a network (RFC 1122, 3.2.2). An answer to a loopback address would go
// to our own host.
inline bool is_unicast(uint32_t v4) {
  const uint32_t first = v4 >> 24;
  return first != 0 && first != 127 && first < 224;
}
inline bool is_unicast(const IpAddress& v6) {
  return v6.bytes[0] != 0xff &&
         (load_be<uint64_t>(v6.bytes.data()) != 0 || load_be<uint64_t>(&v6.bytes[8]) > 1);
}

inline PacketKind read_tcp(Bytes segment, Ends ends, Packet& packet) {
  if (segment.size() < kTcpBytes) return PacketKind::kTruncated;
  const size_t header_bytes = static_cast<size_t>(segment[12] >> 4) * 4;
  if (header_bytes < kTcpBytes || header_bytes > segment.size()) return PacketKind::kMalformed;
  read_ports(segment, ends);
  packet.flow.protocol = Protocol::kTcp;
  packet.seq = load_be<uint32_t>(&segment[4]);
  packet.ack = load_be<uint32_t>(&segment[8]);
  packet.flags = segment[13];
  packet.window_is_shut = load_be<uint16_t>(&segment[14]) == 0;
  packet.payload = segment.subspan(header_bytes);
  return PacketKind::kTcp;
}

inline PacketKind read_udp(Bytes datagram, Ends ends, Packet& packet) {
  if (datagram.size() < kUdpBytes) return PacketKind::kTruncated;
  const size_t length = load_be<uint16_t>(&datagram[4]);
  if (length < kUdpBytes || length > datagram.size()) return PacketKind::kMalformed;
  read_ports(datagram, ends);
  packet.flow.protocol = Protocol::kUdp;
  packet.payload = datagram.subspan(kUdpBytes, length - kUdpBytes);
  return PacketKind::kUdp;
}

PacketKind read_icmp(Bytes message, bool v4, Ends ends, Packet& packet);

// Inlined at each of its calls, so that the common one is compiled for IPv4 with no options.
[[gnu::always_inline]] inline PacketKind read_packet(Bytes bytes, const IpLayer& ip, Ends ends,
                                                     Packet& packet) {
  if (!ip.valid) return ip.fault;
  if (bytes.size() < ip.total_bytes) return PacketKind::kTruncated;
  packet.bytes = bytes.first(ip.total_bytes);
  read_addresses(bytes, ip.v4, ends);

  if (ip.v4) {
    if (!Checksum().add(bytes.first(ip.header_bytes)).holds()) return PacketKind::kMalformed;
    if (!is_unicast(load_be<uint32_t>(&bytes[12])) || !is_unicast(load_be<uint32_t>(&bytes[16]))) {
      return PacketKind::kUnsupported;
    }
  } else {
    // A mapped address would let an IPv6 packet pass for part of an IPv4 flow.
    if (ends.source.address.is_v4() || ends.destination.address.is_v4()) return PacketKind::kMalformed;
    if (!is_unicast(ends.source.address) || !is_unicast(ends.destination.address)) {
      return PacketKind::kUnsupported;
    }
  }

  const Bytes rest = packet.bytes.subspan(ip.header_bytes);
  if (ip.is_fragment()) {
    packet.fragment_id = ip.fragment_id;
    packet.payload = rest;
    return PacketKind::kFragment;
  }
  if (ip.protocol == kTcp) return read_tcp(rest, ends, packet);
  if (ip.protocol == kUdp) return read_udp(rest, ends, packet);
  if (ip.protocol == (ip.v4 ? kIcmp : kIcmpv6)) return read_icmp(rest, ip.v4, ends, packet);
  return PacketKind::kUnsupported;
}

}  // namespace ff::headers
