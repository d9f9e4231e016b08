// The kernel's tunnels take other paths than sealed datagrams do. These messages test those paths.
#pragma once

#include "wire/fields.h"
#include "wire/tunnel.h"

namespace ff::msg {

struct PortsUsed {  // By the kernel's tunnels: see wire/tunnel.h.
  uint16_t round;
  PortCounts sent;
};
struct PortsHeard {
  PortCounts sent;
  PortCounts heard;
  bool is_overloaded;  // The agent may have dropped the others itself.
  PortSet wide;        // If any, it says only that a padded tunnel has come by these.
};

}  // namespace ff::msg
