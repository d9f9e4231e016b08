// What a client and a game server have in common: a TCP or UDP end, and a steady beat of writes.
#pragma once

#include <cmath>
#include <variant>

#include "lab/scenario/scenario.h"
#include "lab/traffic/draws.h"
#include "lab/traffic/tcp_end.h"
#include "lab/traffic/udp_end.h"

namespace ff::lab {

// The sizes of one end's writes.
struct Payloads {
  const Quantiles& bytes;
  uint64_t salt = 0;

  size_t at(Time write) const {
    const double drawn = bytes.at(hash_of(salt, write.time_since_epoch().count()));
    return static_cast<size_t>(std::lrint(std::clamp<double>(drawn, 1, kMostPayloadBytes)));
  }
};

class Talker {
 public:
  Talker() = default;
  // `dice` decides its rate and its first sequence number.
  Talker(Tuple tuple, EndOptions options, const Distribution& packets_per_s, Dice dice);

  // Calls `act` with the end, whichever kind it is.
  template <typename Act>
  decltype(auto) with_end(Act&& act) {
    TcpEnd* tcp = std::get_if<TcpEnd>(&end_);
    return tcp != nullptr ? act(*tcp) : act(*std::get_if<UdpEnd>(&end_));
  }

  // The first write comes at a random point of the beat.
  void start_writing(Time now, Dice dice);
  void stop_writing() { write_at_ = kNever; }
  // Leaves out the writes that were due before `time`.
  void skip_writes_until(Time time);
  // Makes the writes, resends and ACKs that are due.
  void expire(Time now, const Payloads& payloads, Effects& effects);
  void prefetch() const {
    if (const TcpEnd* tcp = std::get_if<TcpEnd>(&end_)) tcp->prefetch();
  }
  bool is_reset_by(const Message& message) const {
    const TcpEnd* tcp = std::get_if<TcpEnd>(&end_);
    return tcp != nullptr && tcp->is_reset_by(message);
  }
  Time deadline() {
    return std::min(write_at_, with_end([](auto& end) { return end.deadline(); }));
  }

 private:
  Time write_at_ = kNever;
  Duration interval_{};
  std::variant<TcpEnd, UdpEnd> end_;
};

}  // namespace ff::lab
