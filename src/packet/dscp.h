// Reads an IP packet's class of service.
#pragma once

#include "packet/bytes.h"

namespace ff {

inline uint8_t dscp_of(Bytes packet) {
  if (packet.size() < 2) return 0;
  const unsigned first_bits = load_be<uint16_t>(packet.data());
  return (first_bits >> 12 == 6 ? first_bits >> 6 : first_bits >> 2) & 0x3f;
}

}  // namespace ff
