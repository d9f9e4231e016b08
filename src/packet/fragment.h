// Splits a packet so that any path carries it, and reads a first piece.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "packet/parse.h"

namespace ff {

// Whether it is a UDP datagram, or a fragment of anything.
bool is_splittable(Bytes packet);

// Calls `send` with the packet itself if it fits IPv6's least MTU, and otherwise with each fragment. A packet
// that is a fragment already keeps its own id. The pieces have no IP options, and no extension headers but
// those that followed the packet's own fragment header.
void for_each_fragment(Bytes packet, uint32_t id, absl::FunctionRef<void(Bytes)> send);

// The UDP datagram that a fragment begins, with no payload.
std::optional<Packet> datagram_begun_by(const Packet& fragment, Direction direction);

// An IPv6 sender that has fragmented a datagram may have been told that it was too big for the server's link.
// So a joined one that could pass for unfragmented keeps a fragment header, which says that it is whole,
// and no other extension header.
Bytes marked_as_joined(Bytes packet, std::vector<uint8_t>& room);
// Nothing unless the packet has that mark.
std::optional<std::vector<uint8_t>> without_joined_mark(Bytes packet);

}  // namespace ff
