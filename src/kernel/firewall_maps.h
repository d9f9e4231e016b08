// What a forwarder shares with the programs of firewall_test.cc. A successor
// inherits the maps, so a change to these layouts needs a new version of the handover.
#pragma once

#include "packet/address.h"

namespace ff::bpf {

// In the `tc_index` of a packet that is not to be shed: a trial's, or one that has been sifted already.
constexpr uint32_t kSpared = 0x7100;

// Whom the test's packets of one family seem to come from, and by which device.
struct FirewallTrial {
  uint32_t device = 0;
  std::array<uint8_t, 8> hardware_address{};
  Endpoint source;
  uint32_t secret = 0;  // The SYNs' number, which a sender who forges that source does not know.
};

// For one anycast address.
struct FirewallArrivals {
  uint32_t syns = 0;
  uint32_t acks = 0;
  uint32_t datagrams = 0;
};

}  // namespace ff::bpf
