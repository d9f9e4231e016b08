// The ledger has a record for every vote of a home, so its size matters as much as the table's. A record has
// two parts of fixed layout. The second has what neighbouring votes usually share, and a run of records
// repeats it only where it changes. These layouts are the format of a file.
#pragma once

#include "fabric/tables/tombstones.h"

namespace ff {

template <size_t kAddressBytes>
class LedgerRecords {
 public:
  static constexpr uint8_t kIpv6 = 1;  // In a record's first byte.

  // Returns the place after the record. It may touch all of kLongest bytes.
  uint8_t* write(uint8_t* at, const PackedFlow<kAddressBytes>& flow, const Vote& vote, VoteEvent event) {
    const bool is_udp = flow.protocol == Protocol::kUdp;
    const bool is_closed = vote.finished > is_udp;  // Its client needs no probe.
    const bool has_server_isn = vote.has_server_isn > is_closed;
    const auto host = static_cast<uint32_t>(vote.host);
    const uint64_t ballot = vote.ballot_ms;
    const uint64_t high = host >> 16 | ballot >> 32 << 16 | uint64_t{static_cast<uint8_t>(event)} << 32;
    const bool differs = high != high_ || std::memcmp(&flow.service, &service_, kAddressBytes) != 0;
    auto& own = *reinterpret_cast<Own*>(at);
    own.flags = static_cast<uint8_t>((kAddressBytes == 16 ? kIpv6 : 0) | kUdp * is_udp |
                                     kHasShared * differs | kSuperseded * vote.superseded |
                                     kHasIsn * vote.has_isn | kHasServerIsn * has_server_isn |
                                     kFinished * vote.finished | kTombstone * (event == VoteEvent::kBuried));
    own.client = flow.client;
    own.client_port = flow.client_port;
    own.service_port = flow.service_port;
    own.host = static_cast<uint16_t>(host);
    own.ballot = static_cast<uint32_t>(ballot);
    own.hold = vote.hold;
    own.isn = vote.isn;
    own.server_isn = vote.server_isn;
    if (event == VoteEvent::kBuried) {
      own.service_port = static_cast<uint16_t>(vote.server_isn);
      own.ballot = vote.isn;
    }
    at += event == VoteEvent::kBuried ? offsetof(Own, hold) : own_bytes(has_server_isn);
    if (!differs) return at;
    high_ = high;
    service_ = flow.service;
    *reinterpret_cast<Shared*>(at) = {service_, static_cast<uint32_t>(high), event};
    return at + sizeof(Shared);
  }

  // The same for a tombstone. One that follows another needs only six stores.
  uint8_t* write(uint8_t* at, Print print, NodeId host, uint32_t isn, uint8_t lasts_s) {
    const auto number = static_cast<uint32_t>(host);
    if (high_ != (number >> 16 | uint64_t{static_cast<uint8_t>(VoteEvent::kBuried)} << 32)) [[unlikely]]
      return write(at, print.stand_in(), {.host = host, .isn = isn, .server_isn = lasts_s},
                   VoteEvent::kBuried);
    auto& own = *reinterpret_cast<Own*>(at);
    own.flags = kTombstone;
    boost::endian::store_big_u32(own.client.data(), print.position);
    own.client_port = boost::endian::native_to_little(print.check);
    own.service_port = lasts_s;
    own.ballot = isn;
    own.host = static_cast<uint16_t>(number);
    return at + offsetof(Own, hold);
  }

  // Calls `visit(packed_flow, vote, event)`, and returns the place after the record.
  const uint8_t* read(const uint8_t* at, auto&& visit) {
    Own own = *reinterpret_cast<const Own*>(at);
    const auto has = [&](uint8_t flag) { return (own.flags & flag) != 0; };
    at += has(kTombstone) ? offsetof(Own, hold) : own_bytes(has(kHasServerIsn));
    if (has(kTombstone))
      own = {own.flags, own.client, own.client_port, 0, own.host, 0, {}, own.ballot, own.service_port};
    if (has(kHasShared)) {
      const Shared shared = *reinterpret_cast<const Shared*>(at);
      service_ = shared.service;
      high_ = shared.high | uint64_t{static_cast<uint8_t>(shared.event)} << 32;
      at += sizeof(Shared);
    }
    visit(PackedFlow<kAddressBytes>{own.client, service_, own.client_port, own.service_port,
                                    has(kUdp) ? Protocol::kUdp : Protocol::kTcp},
          Vote{.host = NodeId{static_cast<uint32_t>(high_ << 16 | own.host)},
               .hold = own.hold,
               .isn = own.isn,
               .server_isn = has(kHasServerIsn | kTombstone) ? own.server_isn : 0,
               .ballot_ms = (high_ >> 16 & 0x3ff) << 32 | own.ballot,
               .superseded = has(kSuperseded),
               .has_isn = has(kHasIsn),
               .has_server_isn = has(kHasServerIsn),
               .finished = has(kFinished)},
          static_cast<VoteEvent>(high_ >> 32));
    return at;
  }

 private:
  static constexpr uint8_t kUdp = 2;
  static constexpr uint8_t kHasShared = 4;
  static constexpr uint8_t kSuperseded = 8;
  static constexpr uint8_t kHasIsn = 16;
  static constexpr uint8_t kHasServerIsn = 32;
  static constexpr uint8_t kFinished = 64;
  // Its record ends with `ballot`, which has its ISN. `service_port` has its seconds.
  static constexpr uint8_t kTombstone = 128;

  struct [[gnu::packed]] Own {
    uint8_t flags;
    std::array<uint8_t, kAddressBytes> client;
    uint16_t client_port;
    uint16_t service_port;
    uint16_t host;  // The low bits of this and the next.
    uint32_t ballot;
    HoldId hold;
    uint32_t isn;
    uint32_t server_isn;  // Left out if there is none.
  };
  struct [[gnu::packed]] Shared {
    std::array<uint8_t, kAddressBytes> service;
    uint32_t high;  // The other bits of the host, and above them those of the ballot.
    VoteEvent event;
  };

  static size_t own_bytes(bool has_server_isn) {
    return offsetof(Own, server_isn) + sizeof(uint32_t) * has_server_isn;
  }

  std::array<uint8_t, kAddressBytes> service_{};
  uint64_t high_ = UINT64_MAX;  // With the event on top. No record has this value.

 public:
  static constexpr size_t kLongest = sizeof(Own) + sizeof(Shared);
};

}  // namespace ff
