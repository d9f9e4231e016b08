// A host that may not send from the anycast addresses has forwarders send its replies: its exits.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct GetPass {    // A host asks this of its exits at every beat. An empty tunnel asks the same.
  bool has_kernel;  // It can send tunnels.
};
struct Pass {
  uint32_t pass;
  bool is_fit;  // The forwarder neither drains nor has a fault, and reads this host's replies in time.
  uint8_t heard_ports;  // A bit for the number of the port whose empty tunnel this answers.
};
struct Reply {
  uint32_t pass;  // 0 if the host has no fresh one.
  Bytes packet;
};

}  // namespace ff::msg
