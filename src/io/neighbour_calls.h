// Asks whether an address on one of the host's links is there, by ARP or neighbour discovery. A container's
// kernel answers those whatever its firewall and its server do.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "io/descriptor.h"
#include "io/devices.h"

namespace ff {

using HardwareAddress = std::array<uint8_t, 6>;

struct NeighbourAnswer {
  IpAddress address;
  unsigned device = 0;
  std::optional<HardwareAddress> hardware_address;  // In IPv6, only if all on the link were asked.
};

class NeighbourCalls {
 public:
  NeighbourCalls();

  // Without a hardware address, all on the link get the question. `sender` is one of the host's addresses,
  // which in IPv6 Linux chooses itself. Without one nothing is sent: such a question says that the host is
  // about to take the address (RFC 5227), and a guest that is starting would give it up.
  void call(const IpAddress& address, const std::optional<HardwareAddress>& at, unsigned index,
            const Device& device, const IpAddress& sender) const;
  // Also for the answers to other questions than ours.
  void read_answers(absl::FunctionRef<void(const NeighbourAnswer&)> on_answer) const;

 private:
  Descriptor arp_;
  Descriptor discovery_;
};

}  // namespace ff
