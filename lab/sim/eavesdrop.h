// For the trace: the fabric's own messages about tuples, in words.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <typeindex>
#include <vector>

#include "membership/ids.h"
#include "packet/parse.h"

namespace ff::lab::sim {

// A line for each message, with its fields in the order of fabric/messages.h. Heartbeats, copies and
// tunnelled packets are left out.
std::vector<std::string> eavesdrop(Bytes datagram);
// The players' packets that it carries to a gate.
std::vector<std::vector<uint8_t>> tunnelled_packets(Bytes datagram);
// Those that it asks a relay to carry there.
std::vector<std::vector<uint8_t>> packets_to_relay(Bytes datagram);

// A message's kind, and its tuple if it is about one, or else a blank one. To carry a player's packet is not.
using Topic = std::pair<std::type_index, Flow>;
void each_topic(Bytes datagram, absl::FunctionRef<void(NodeId sender, const Topic&)> visit);

}  // namespace ff::lab::sim
