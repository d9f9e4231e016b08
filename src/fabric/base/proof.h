// Why an open connection may be ended. docs/internals/protocol.md gives the evidence that each needs.
#pragma once

#include <cstdint>

namespace ff {

enum class Proof : uint8_t {
  kGone,      // No host has the connection.
  kDead,      // The host that has it is dead.
  kCut,       // Its TCP client has had no way to that host for a second.
  kRetired,   // The host's own word: it has stopped for good.
  kReleased,  // The host's own word: this UDP flow's server no longer has the port.
};

}  // namespace ff
