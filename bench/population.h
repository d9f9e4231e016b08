// The players of a benchmark. Everything about a flow follows from its number and the seed, so a sink can
// check any packet with no table of its own.
#pragma once

#include <array>

#include "hashing/mix.h"
#include "membership/service.h"
#include "packet/build.h"
#include "packet/time.h"

namespace ff::bench {

constexpr size_t kPacketBytes = 128;
constexpr uint16_t kServicePort = 7777;
inline const IpAddress kServiceAddress = IpAddress::v4(0xc6336401);  // 198.51.100.1

inline Service game_service() {
  return {"game", {kServiceAddress}, {Protocol::kTcp, Protocol::kUdp}, {{1, UINT16_MAX}}};
}

struct PacketBuffer {
  std::array<uint8_t, kPacketBytes + kMaxHeaderBytes> bytes;
};

class Population {
 public:
  Population(uint64_t seed, uint32_t flows, Protocol protocol)
      : seed_(remix(seed)), flows_(flows), protocol_(protocol) {}

  uint32_t flows() const { return flows_; }

  // An odd multiplier gives each number its own address in 100.64.0.0/10 and port from 32768.
  Flow flow(uint64_t number) const {
    const uint64_t bits = number * (seed_ | 1) + (seed_ >> 20);
    const Endpoint client{IpAddress::v4(0x64400000 | (static_cast<uint32_t>(bits >> 15) & 0x3fffff)),
                          static_cast<uint16_t>(bits | 0x8000)};
    return {client, {kServiceAddress, kServicePort}, protocol_};
  }

  // Random bits that belong to the flow.
  uint64_t mark(const Flow& flow) const {
    return remix(seed_ ^ (uint64_t{flow.client.address.low32()} << 16 | flow.client.port));
  }

  // The flow of a stream's `position`th packet. A fifth of the flows send four fifths of the packets.
  uint32_t draw(uint64_t position) const {
    const uint64_t bits = remix(seed_ + position);
    const uint32_t busy = flows_ / 5;
    return static_cast<uint32_t>(bits % 5 != 0 ? (bits >> 8) % busy : busy + (bits >> 8) % (flows_ - busy));
  }

  // A packet of kPacketBytes in the middle of the flow. `serial` tells it from the trial's others.
  Bytes packet(uint32_t number, PacketBuffer& buffer, Time sent = {}, uint64_t serial = 0) const {
    const Flow of = flow(number);
    std::array<uint8_t, kPacketBytes> payload{};
    store_be(payload.data(), mark(of));
    store_be(&payload[sizeof(uint64_t)], number);
    store_be(&payload[kSentOffset], static_cast<uint64_t>(sent.time_since_epoch().count()));
    store_be(&payload[kSerialOffset], serial);
    if (!of.is_tcp())
      return build_udp(buffer.bytes, of, Direction::kToServer, Bytes(payload).subspan(0, kUdpPayload));
    return build_tcp(buffer.bytes, of, Direction::kToServer,
                     {.seq = number, .flags = tcp::kAck, .payload = Bytes(payload).first(kTcpPayload)});
  }

  static Time sent_at(const Packet& packet) {
    return Time{Duration{load_be<uint64_t>(&packet.payload[kSentOffset])}};
  }

  static uint64_t serial_of(Bytes payload) { return load_be<uint64_t>(&payload[kSerialOffset]); }

  // Whether this is what packet() built.
  bool intact(const Packet& packet) const {
    return packet.bytes.size() == kPacketBytes && packet.kind <= PacketKind::kUdp && checksums_hold(packet) &&
           load_be<uint64_t>(packet.payload.data()) == mark(packet.flow);
  }

  // The same for a payload whose headers have been rewritten or taken off.
  bool intact(Bytes payload) const {
    return load_be<uint64_t>(payload.data()) == mark(flow(load_be<uint32_t>(&payload[sizeof(uint64_t)])));
  }

  static constexpr size_t kTcpPayload = kPacketBytes - 40;
  static constexpr size_t kUdpPayload = kPacketBytes - 28;

 private:
  static constexpr size_t kSentOffset = sizeof(uint64_t) + sizeof(uint32_t);
  static constexpr size_t kSerialOffset = kSentOffset + sizeof(uint64_t);

  uint64_t seed_;
  uint32_t flows_;
  Protocol protocol_;
};

}  // namespace ff::bench
