// Splits a packet that has no options or extension headers, so that any path carries it, and reads a first
// piece.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "packet/parse.h"

namespace ff {

// Calls `send` with the packet itself if it fits IPv6's least MTU, and otherwise with each fragment.
void for_each_fragment(Bytes packet, uint32_t id, absl::FunctionRef<void(Bytes)> send);

// The UDP datagram that a fragment begins, with no payload.
std::optional<Packet> datagram_begun_by(const Packet& fragment, Direction direction);

}  // namespace ff
