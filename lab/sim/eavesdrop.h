// For the trace: the fabric's own messages about tuples, in words.
#pragma once

#include <string>
#include <vector>

#include "packet/bytes.h"

namespace ff::lab::sim {

// A line for each message, with its fields in the order of fabric/messages.h. Heartbeats, copies and
// tunnelled packets are left out.
std::vector<std::string> eavesdrop(Bytes datagram);
// The players' packets that it carries to a gate.
std::vector<std::vector<uint8_t>> tunnelled_packets(Bytes datagram);
// Those that it asks a relay to carry there.
std::vector<std::vector<uint8_t>> packets_to_relay(Bytes datagram);

}  // namespace ff::lab::sim
