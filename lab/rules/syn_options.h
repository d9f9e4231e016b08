// The fabric tells a client's TCP by its SYN, so an emulated client's must have the real options.
#pragma once

#include "packet/build.h"
#include "packet/headers.h"

namespace ff::lab {

// SACK and a window scale of 7, as from a Linux with no timestamps. With no MSS, no agent changes the SYN.
inline constexpr std::array<uint8_t, 8> kLinuxSynOptions{1, 1, 4, 2, 1, 3, 3, 7};

// The first `option_bytes` of the segment's payload are its options.
inline Bytes build_with_options(MutableBytes out, const Flow& flow, Direction direction,
                                const Segment& segment, size_t option_bytes) {
  constexpr size_t kLengthAt = 12;
  constexpr size_t kChecksumAt = 16;
  const Bytes packet = build_tcp(out, flow, direction, segment);
  const MutableBytes message = out.first(packet.size()).subspan(headers::ip_bytes(flow.is_v4()));
  message[kLengthAt] = static_cast<uint8_t>((headers::kTcpBytes + option_bytes) / 4 << 4);
  store_be<uint16_t>(&message[kChecksumAt], 0);
  store_be(&message[kChecksumAt], headers::sum_transport(flow, headers::kTcp, message).value());
  return packet;
}

inline Bytes build_syn(MutableBytes out, const Flow& flow, Segment syn, Bytes options) {
  syn.payload = options;
  return build_with_options(out, flow, Direction::kToServer, syn, options.size());
}

}  // namespace ff::lab
