// What a host sends to its exit in place of a sealed datagram with a Reply message, so that the exit's kernel
// can send the packet on. It has the addresses and ports of those datagrams, but for the source port's last
// bits, and no UDP checksum. One with no packet only tries the way. This file compiles for the kernel too.
//
//   0 kReplyMarker   1 channel   2 host's site   3 DSCP (these three only for those who watch the network)
//   4 exit (32 bits)   8 host (32)   12 pass (32)   16 token (64)   24 the server's packet
#pragma once

#include "membership/ids.h"
#include "packet/flow.h"
#include "packet/headers.h"
#include "wire/channel.h"
#include "wire/siphash.h"

namespace ff {

// In the place of a sealed datagram's version.
constexpr uint8_t kReplyMarker = 0x20 | kWireVersion;

// A host's source ports, which spread its replies over paths and receive queues. Each is the agent's own,
// with its last bits flipped by the port's number.
constexpr uint8_t kReplyPorts = 4;

struct ReplyHeader {
  static constexpr size_t kBytes = 24;
  // In an empty tunnel, this byte is twice its source port's number. The exit's kernel adds one, to show that
  // it would have taken a full tunnel.
  static constexpr size_t kKernelsMarkAt = 3;

  static bool begins(Bytes datagram) { return datagram.size() >= kBytes && datagram[0] == kReplyMarker; }
  static ReplyHeader read(const uint8_t* at) {
    return {NodeId{load_be<uint32_t>(at + 4)}, NodeId{load_be<uint32_t>(at + 8)}, load_be<uint32_t>(at + 12),
            load_be<uint64_t>(at + 16)};
  }
  void write(uint8_t* at, SiteId site, uint8_t dscp) const {
    store_be(at, uint32_t{kReplyMarker} << 24 | uint32_t{site} << 8 | dscp);
    store_be(at + 4, static_cast<uint32_t>(exit));
    store_be(at + 8, static_cast<uint32_t>(host));
    store_be(at + 12, pass);
    store_be(at + 16, token);
  }

  // It shows that a holder of the key lets this exit send this flow's replies, while the pass lasts.
  uint64_t token_for(const Flow& flow, const SipKey& key) const {
    SipHash hash(key);
    for (const IpAddress* address : {&flow.client.address, &flow.service.address}) {
      hash.add(load_be<uint64_t>(address->bytes.data()));
      hash.add(load_be<uint64_t>(&address->bytes[8]));
    }
    hash.add(flow.client.port | uint64_t{flow.service.port} << 16 |
             uint64_t{static_cast<uint8_t>(flow.protocol)} << 32);
    hash.add(static_cast<uint32_t>(exit) | uint64_t{static_cast<uint32_t>(host)} << 32);
    return hash.finish(pass, 6 * sizeof(uint64_t) + sizeof(pass));
  }

  NodeId exit = NodeId::kNone;
  NodeId host = NodeId::kNone;
  uint32_t pass = 0;  // See fabric/replies/lent_exit.h.
  uint64_t token = 0;
};

// All that goes before the server's packet.
struct ReplyWrapping {
  static constexpr uint32_t bytes(bool v4) {
    return headers::ip_bytes(v4) + headers::kUdpBytes + ReplyHeader::kBytes;
  }

  // An IPv4 one may be fragmented on its way, as sealed datagrams may.
  template <bool kV4>
  void write(uint8_t* at, uint32_t packet_bytes, uint16_t ip_id) const {
    constexpr uint32_t kIpBytes = headers::ip_bytes(kV4);
    constexpr uint32_t kHops = 64;
    const uint32_t udp_bytes = bytes(kV4) - kIpBytes + packet_bytes;
    if constexpr (kV4) {
      store_be(at, 0x45000000U | dscp << 18 | (kIpBytes + udp_bytes));
      store_be(at + 4, uint32_t{ip_id} << 16);
      store_be(at + 8, kHops << 24 | headers::kUdp << 16);
      store_be(at + 12, from.address.low32());
      store_be(at + 16, to.address.low32());
      headers::seal_ipv4_header({at, kIpBytes});
    } else {
      store_be(at, 0x60000000U | dscp << 22);
      store_be(at + 4, udp_bytes << 16 | headers::kUdp << 8 | kHops);
      __builtin_memcpy(at + 8, &from.address, sizeof(IpAddress));
      __builtin_memcpy(at + 24, &to.address, sizeof(IpAddress));
    }
    store_be(at + kIpBytes, (uint32_t{from.port} ^ port) << 16 | to.port);
    store_be(at + kIpBytes + 4, udp_bytes << 16);
    header.write(at + kIpBytes + headers::kUdpBytes, site, packet_bytes != 0 ? dscp : 2 * port);
  }

  alignas(4) Endpoint from;
  alignas(4) Endpoint to;
  SiteId site;
  uint8_t dscp;
  ReplyHeader header;
  uint8_t port = 0;
};

}  // namespace ff
