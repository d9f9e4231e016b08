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

  // The answer to a padded tunnel has counts that no round reaches.
  static PortsHeard for_padded(uint16_t port) {
    return {{UINT64_MAX, UINT64_MAX}, {1U << port % kTunnelPorts, 0}, false};
  }
  PortSet wide() const { return (sent.low & sent.high) == UINT64_MAX ? static_cast<PortSet>(heard.low) : 0; }
};

}  // namespace ff::msg
