// What one step of a TCP or UDP end did. The ends have no socket and no clock.
#pragma once

#include "lab/rules/round_trips.h"
#include "lab/traffic/message.h"

namespace ff::lab {

inline constexpr Duration kDelayedAck = 40ms;

struct Effects {
  std::vector<Message> packets;      // The caller fills in their tuple.
  std::optional<Delivery> delivery;  // The longest way of the bytes that were delivered.
  bool established = false;
  bool reset = false;  // Or refused.
  bool gave_up = false;
  bool peer_closed = false;
  bool got_last = false;  // The peer's last write has been delivered.
  bool stream_error = false;

  void clear() {
    packets.clear();
    delivery.reset();
    established = reset = gave_up = peer_closed = got_last = stream_error = false;
  }
};

struct EndOptions {
  ConnId conn = kNoConn;
  Duration rtt{};
  Duration retransmit{};  // If not zero, a game's own transport that resends this often.
  bool loss_probe = true;
  bool marks = true;
  uint16_t mss = 1444;  // What fits 1500 bytes over IPv4, beside the tag.
};

// The wait after a client's nth try to connect, counted from 1: Linux sends at 0, 1, 2, 3, 4, 5, 7, 11 s...
inline Duration connect_timeout(int tries) { return 1s * (1 << std::clamp(tries - 5, 0, 6)); }
inline constexpr Duration kConnectPatience = 131s;

// What a host with no such connection answers: a RST, an ICMP error, or nothing.
std::optional<Message> answer_unknown(const Message& message, Time now);

}  // namespace ff::lab
