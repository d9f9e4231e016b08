// How much has passed between clients and their servers. This file compiles for the kernel too.
#pragma once

#include <cstdint>

namespace ff {

struct Volume {
  uint64_t packets;
  uint64_t bytes;  // Of TCP's or UDP's payload.
};

struct ServiceTraffic {
  Volume delivered;
  Volume replies;
};

}  // namespace ff
