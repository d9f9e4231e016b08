// Which sequence numbers belong to an open connection, and how they move. `Numbers` is a Hold, or the
// kernel's copy of one's four numbers. This file compiles for both.
#pragma once

#include "packet/parse.h"

namespace ff::window {

// A packet outside these distances is dropped, and TCP sends it again if it was genuine.
constexpr uint32_t kNear = 1U << 20;
constexpr uint32_t kLargestWindow = 1U << 26;
// How far the kernel may take a connection past what the agent's table says.
constexpr uint32_t kMostLag = 1U << 24;

inline bool between(uint32_t value, uint32_t first, uint32_t last) { return value - first <= last - first; }
inline void advance(uint32_t& value, uint32_t to) {
  if (static_cast<int32_t>(to - value) > 0) value = to;
}

// It brings nothing that the server has acknowledged, and acknowledges just what may be in flight.
template <typename Numbers>
bool is_current(const Numbers& known, const Packet& packet) {
  return between(packet.seq, known.client_acked, known.client_next + kLargestWindow) &&
         between(packet.ack, known.server_acked, known.server_next);
}

// It repeats the oldest bytes that the server has not acknowledged.
template <typename Numbers>
bool client_resends(const Numbers& known, const Packet& packet) {
  return packet.seq == known.client_acked && known.client_next != known.client_acked &&
         packet.end_seq() != packet.seq;
}

// It repeats bytes whose acknowledgement has passed.
template <typename Numbers>
bool server_resends_acked(const Numbers& known, const Packet& packet) {
  return packet.end_seq() != packet.seq && static_cast<int32_t>(packet.end_seq() - known.server_acked) <= 0;
}

template <typename Numbers>
void follow_client(Numbers& known, const Packet& packet) {
  if (packet.end_seq() - known.client_acked <= kLargestWindow) advance(known.client_next, packet.end_seq());
  if (between(packet.ack, known.server_acked, known.server_next)) known.server_acked = packet.ack;
}

template <typename Numbers>
bool fits_server(const Numbers& known, const Packet& packet) {
  return between(packet.seq, known.server_acked - kNear, known.server_next + kLargestWindow);
}

template <typename Numbers>
void follow_server(Numbers& known, const Packet& packet) {
  advance(known.server_next, packet.end_seq());
  if (packet.has(tcp::kAck)) advance(known.client_acked, packet.ack);
  advance(known.client_next, known.client_acked);
}

}  // namespace ff::window
