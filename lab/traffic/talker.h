// What a client and a game server have in common: a TCP or UDP end, and a steady beat of writes.
#pragma once

#include <variant>

#include "lab/scenario/scenario.h"
#include "lab/traffic/draws.h"
#include "lab/traffic/tcp_end.h"
#include "lab/traffic/udp_end.h"

namespace ff::lab {

// The sizes of one end's writes.
struct Payloads {
  const Quantiles<uint16_t>& bytes;
  uint64_t salt = 0;

  size_t at(Time write) const { return bytes.at(hash_of(salt, write.time_since_epoch().count())); }
};

class Talker {
 public:
  Talker() = default;
  // `dice` decides its rate and its first sequence number.
  Talker(Tuple tuple, EndOptions options, const Distribution& packets_per_s, Dice dice);

  // Calls `act` with the end, whichever kind it is.
  template <typename Act>
  decltype(auto) with_end(Act&& act) {
    return tcp() != nullptr ? act(*tcp()) : act(*std::get_if<UdpEnd>(&end_));
  }

  // The first write comes at a random point of the beat.
  void start_writing(Time now, Dice dice);
  void stop_writing() { write_at_ = kNever; }
  // Leaves out the writes that were due before `time`.
  void skip_writes_until(Time time);
  // Makes the writes, resends and ACKs that are due.
  void expire(Time now, const Payloads& payloads, Effects& effects);
  [[gnu::always_inline]] void prefetch() const {
    if (tcp() != nullptr) tcp()->prefetch();
  }
  bool is_reset_by(const Message& message) const { return tcp() != nullptr && tcp()->is_reset_by(message); }
  std::optional<LongWait> long_wait(Time now) const {
    return tcp() != nullptr ? tcp()->long_wait(now) : std::nullopt;
  }
  Time write_at() const { return write_at_; }
  // Of its resends and ACKs.
  Time ends_deadline() {
    return with_end([](auto& end) { return end.deadline(); });
  }
  Time deadline() { return std::min(write_at_, ends_deadline()); }

  // The quick steps of a TCP end. Each returns whether it could be taken, and otherwise changes nothing.
  bool write_smoothly(Time now, const Payloads& payloads, Message& blank);
  bool ack_smoothly(Time now, Message& blank);
  bool receive_smoothly(const Message& message, Time now) {
    return tcp() != nullptr && tcp()->receive_smoothly(message, now);
  }
  void review() {
    if (tcp() != nullptr) tcp()->review();
  }

 private:
  TcpEnd* tcp() { return std::get_if<TcpEnd>(&end_); }
  const TcpEnd* tcp() const { return std::get_if<TcpEnd>(&end_); }

  Time write_at_ = kNever;
  Duration interval_{};
  std::variant<TcpEnd, UdpEnd> end_;
};

}  // namespace ff::lab
