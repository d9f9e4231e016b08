// Turns bytes into a Packet. Every length is checked before it is used.
#include "packet/parse.h"

#include "packet/readers.h"

namespace ff {
namespace {

using namespace headers;

// `ends` comes in as the error's own, and leaves as those of the flow that it quotes.
PacketKind read_quote(bool v4, Ends ends, Packet& packet) {
  const Bytes quote = packet.payload;
  const IpLayer ip = headers::read_ip(quote);
  if (!ip.valid) return ip.fault;
  if (ip.v4 != v4) return PacketKind::kMalformed;
  if (ip.fragment_offset != 0) return PacketKind::kUnsupported;
  if (ip.protocol != headers::kTcp && ip.protocol != headers::kUdp) return PacketKind::kUnsupported;
  const Bytes transport = quote.subspan(ip.header_bytes);
  if (transport.size() < headers::kQuotedBytes) return PacketKind::kTruncated;

  const IpAddress addressee = ends.destination.address;
  const Ends quoted{.source = ends.destination, .destination = ends.source};
  read_addresses(quote, v4, quoted);
  if (quoted.source.address != addressee || quoted.destination.address.is_v4() != v4) {
    return PacketKind::kMalformed;
  }
  read_ports(transport, quoted);
  packet.flow.protocol = static_cast<Protocol>(ip.protocol);
  if (packet.flow.is_tcp()) packet.seq = load_be<uint32_t>(&transport[4]);
  return PacketKind::kIcmpError;
}

}  // namespace

[[gnu::noinline]] PacketKind headers::read_icmp(Bytes message, bool v4, Ends ends, Packet& packet) {
  if (message.size() < headers::kIcmpBytes) return PacketKind::kTruncated;
  const uint8_t type = message[0];
  packet.icmp_type = type;
  packet.icmp_code = message[1];
  packet.payload = message.subspan(headers::kIcmpBytes);
  if (type == (v4 ? 8 : 128)) return PacketKind::kEchoRequest;
  // Unreachable, too big, time exceeded and parameter problem; in ICMPv6, unknown errors too (RFC 4443, 2.4).
  const bool is_error = v4 ? type == 3 || type == 11 || type == 12 : type < 128;
  return is_error ? read_quote(v4, ends, packet) : PacketKind::kUnsupported;
}

[[gnu::flatten]] Packet parse_packet(Bytes bytes, Direction direction) {
  // GCC clears a fresh packet with `rep stos`, which takes a third of the parse. One that it cannot see into,
  // it copies with six moves.
  static constexpr Packet kBlank;
  const Packet* blank = &kBlank;
  asm("" : "+r"(blank));
  Packet packet = *blank;
  const Ends ends = ends_of(packet.flow, direction);
  if (!bytes.empty() && bytes[0] == kPlainIpv4) {
    packet.kind = read_packet(bytes, headers::read_ipv4(bytes), ends, packet);
  } else {
    packet.kind = read_packet(bytes, headers::read_ip(bytes), ends, packet);
  }
  return packet;
}

bool checksums_hold(const Packet& packet) {
  if (packet.kind == PacketKind::kTruncated || packet.kind == PacketKind::kMalformed) return false;
  if (packet.kind == PacketKind::kFragment || packet.kind == PacketKind::kUnsupported) return true;

  const IpLayer ip = headers::read_ip(packet.bytes);
  if (ip.v4 && !Checksum().add(packet.bytes.first(ip.header_bytes)).holds()) return false;
  Bytes message = packet.bytes.subspan(ip.header_bytes);
  if (packet.kind == PacketKind::kUdp) {
    // Only over IPv4 may a sender leave the checksum out.
    if (load_be<uint16_t>(&message[6]) == 0) return ip.v4;
    message = message.first(headers::kUdpBytes + packet.payload.size());
  }
  Flow own;  // An ICMP error's addresses are not those of `packet.flow`.
  read_addresses(packet.bytes, ip.v4, ends_of(own, Direction::kToServer));
  return headers::sum_transport(own, ip.protocol, message).holds();
}

}  // namespace ff
