// Parses a TCP or UDP packet that has no IP options and is no fragment, with the readers that parse_packet()
// uses. Of other UDP packets it finds only the flow.
#pragma once

#include "packet/readers.h"
#include "table/shared_slots.h"

namespace ff::bpf {

// `load(at, to, size)` copies from the packet, which has `size` bytes. Of the result's views only the sizes
// may be used.
template <typename Load>
bool parse_plain(Load load, uint32_t size, Direction direction, Packet& packet) {
  using namespace headers;
  alignas(8) std::array<uint8_t, kIpv6Bytes + kTcpBytes + 4> head;
  const Bytes bytes(head.data(), size);
  constexpr size_t kLeast = kIpv4Bytes + kUdpBytes;
  const auto read = [&](IpLayer ip, size_t ip_bytes, uint8_t protocol) {
    const size_t end = ip_bytes + (protocol == kTcp ? kTcpBytes : kUdpBytes);
    if (!ip.valid || ip.is_fragment() || ip.total_bytes != size) return false;
    if (end > kLeast && !load(kLeast, &head[kLeast], end - kLeast)) return false;
    ip.header_bytes = ip_bytes;
    ip.protocol = protocol;
    packet.kind = read_packet(bytes, ip, ends_of(packet.flow, direction), packet);
    return packet.kind <= PacketKind::kUdp;
  };
  if (!load(0, head.data(), kLeast)) return false;
  if (head[0] == kPlainIpv4) {
    if (head[9] == kTcp) return read(read_ipv4(bytes), kIpv4Bytes, kTcp);
    return head[9] == kUdp && read(read_ipv4(bytes), kIpv4Bytes, kUdp);
  }
  if (head[0] >> 4 != 6) return false;
  if (head[6] == kTcp) return read(read_ipv6(bytes), kIpv6Bytes, kTcp);
  return head[6] == kUdp && read(read_ipv6(bytes), kIpv6Bytes, kUdp);
}

// For a packet that parse_plain() has refused. The slot's key, if it is a datagram's first fragment or a
// datagram with IPv4 options.
template <typename Load>
bool find_odd_datagram(Load load, Direction direction, SlotKey& key) {
  using namespace headers;
  alignas(8) std::array<uint8_t, kIpv6Bytes + kFragmentBytes> head;
  alignas(4) std::array<uint8_t, 4> ports;
  if (!load(0, head.data(), kIpv4Bytes)) return false;
  Flow flow{.protocol = Protocol::kUdp};
  if (head[0] >> 4 == 4) {
    if (head[9] != kUdp || (load_be<uint16_t>(&head[6]) & kFragmentOffset) != 0 ||
        !load((head[0] & 0x0fU) * 4, ports.data(), ports.size()))
      return false;
    read_addresses(head, /*v4=*/true, ends_of(flow, direction));
  } else {
    if (head[6] != kFragment || !load(kIpv4Bytes, &head[kIpv4Bytes], head.size() - kIpv4Bytes) ||
        head[kIpv6Bytes] != kUdp || load_be<uint16_t>(&head[kIpv6Bytes + 2]) >> 3 != 0 ||
        !load(head.size(), ports.data(), ports.size()))
      return false;
    read_addresses(head, /*v4=*/false, ends_of(flow, direction));
  }
  read_ports(ports, ends_of(flow, direction));
  key = SlotKey::of(flow);
  return true;
}

}  // namespace ff::bpf
