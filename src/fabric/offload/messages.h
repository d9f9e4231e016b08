// The kernel's tunnels take other paths than sealed datagrams do. These messages test those paths.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct PortsUsed {  // By the kernel's tunnels: see wire/tunnel.h.
  uint16_t round;
  uint16_t ports;
};
struct PortsHeard {
  uint16_t used;
  uint16_t heard;
};

}  // namespace ff::msg
