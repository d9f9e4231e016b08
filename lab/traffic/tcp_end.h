// One end of a TCP connection, like Linux's in all that decides a promise: when it resends, what resets it,
// and what it answers.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "lab/traffic/congestion.h"

namespace ff::lab {

class TcpEnd {
 public:
  TcpEnd() = default;
  TcpEnd(const EndOptions& options, uint32_t isn);

  void connect(Time now, Effects& effects);
  void accept(const Message& syn, Time now, Effects& effects);
  // Does nothing while the send buffer is full.
  void write(size_t bytes, Time now, Effects& effects);
  void write_last(Time now, Effects& effects);
  void close(Time now, Effects& effects);
  void receive(const Message& message, Time now, Effects& effects);
  void expire(Time now, Effects& effects);

  // An end is smooth while it is open, and nothing is lost, late or out of order. The steps below then do
  // what those above would, in far fewer instructions. Those above end its smoothness, until review() finds
  // it again.
  void review();
  bool can_write_smoothly(size_t bytes, Time now) const;
  bool can_ack_smoothly(Time now) const { return stays_smooth(now) && ack_at_ <= now; }
  // These two fill in a blank message.
  void write_smoothly(size_t bytes, Time now, Message& message);
  void ack_smoothly(Time now, Message& message);
  // Returns whether it has taken the message, whose bytes are then delivered. It sends nothing.
  bool receive_smoothly(const Message& message, Time now);

  [[gnu::always_inline]] void prefetch() const {
    for (const size_t at : {size_t{0}, unacked_.size() / 2, unacked_.size()})
      __builtin_prefetch(unacked_.data() + at);
  }
  void set_rtt(Duration rtt) { rtt_us_ = static_cast<uint32_t>(rtt.count()); }
  Time deadline() const { return std::min(timer_at_, ack_at_); }
  // Both FINs have been acknowledged, or the connection was reset or given up.
  bool is_finished() const { return state_ == State::kTimeWait || state_ == State::kClosed; }
  bool is_reset_by(const Message& message) const {
    return message.flags == tcp::kRst && message.seq == rcv_nxt_;
  }
  // The oldest byte that the peer is not known to have, as if it were delivered `now`.
  std::optional<Delivery> undelivered(Time now) const;
  // That byte's tries, if it has waited for long enough to be late.
  std::optional<LongWait> long_wait(Time now) const;

 private:
  enum class State : uint8_t { kClosed, kSynSent, kSynReceived, kOpen, kTimeWait };
  // As in Linux, one timer serves for all of these.
  enum class Timer : uint8_t { kTimeout, kProbe, kReordering };

  static constexpr Duration kLongestTimeout = 120s;
  static constexpr uint8_t kMostBackoff = 10;

  static bool before(uint32_t a, uint32_t b) { return static_cast<int32_t>(a - b) < 0; }

  struct Piece {
    uint32_t seq = 0;
    uint16_t length = 0;
    bool is_fin : 1 = false;
    bool is_last : 1 = false;
    bool is_lost : 1 = false;  // And not yet sent again.
    bool was_resent : 1 = false;
    bool was_probe : 1 = false;
    bool was_sacked : 1 = false;
    bool takes_window : 1 = false;
    Time written;
    Time sent = kNever;

    uint32_t end() const { return seq + length + (is_fin ? 1 : 0); }
    bool is_on_its_way() const { return sent != kNever && !is_lost && !was_sacked; }
    bool left_before(const Piece& other) const {
      return sent != other.sent ? sent < other.sent : before(seq, other.seq);
    }
    void give_up_for_lost() {
      is_lost = sent != kNever;
      takes_window = false;
    }
  };

  Duration rtt() const { return Duration{rtt_us_}; }
  Duration since_syn(Time now) const { return now - progress_at_ - Duration{syn_after_us_}; }
  bool is_linux() const { return retransmit_us_ == 0; }
  Duration timeout(const RoundTrips& trips) const;
  Duration timeout() const { return timeout(measured_); }
  Duration until_timeout(Time now) const { return unacked_.front().sent + timeout() - now; }
  Duration first_wait(const RoundTrips& trips) const;
  Duration handshakes_cost() const;
  void measure_handshake(Duration sample);
  void measure(Duration sample);
  int in_flight() const;
  uint32_t bare_seq() const;
  void transmit(Time now, Effects& effects);
  void send_new(Piece& piece, Time now, Effects& effects);
  Message& emit(uint8_t flags, uint32_t seq, Time now, Effects& effects);
  void send_syn(Time now, Effects& effects);
  void send_piece(Piece& piece, Time now, Effects& effects);
  void send_ack(Time now, Effects& effects);
  void plan_ack(Time now);
  void note_data_sent(Time now) { is_interactive_ = is_interactive_ || now - kDelayedAck < received_at_; }
  void challenge(Time now, Effects& effects);
  bool may_challenge(Time now);
  void queue(uint16_t length, bool is_last, Time now, Effects& effects);
  Time retry_time(Time now) const { return std::max(now, timer_at_ - handshakes_cost()); }
  void arm(Timer timer, Time now, Duration wait);
  void disarm();
  void arm_timeout(Time now);
  void arm_probe(Time now);
  void put_probe_off(bool is_alone, Time now);
  void restart_timer(Time now);
  bool may_probe() const;
  void probe(Time now, Effects& effects);
  void ask_for_window(Time now, Effects& effects);
  void time_out();
  void end_reordering(Time now, Effects& effects);
  void resend(Time now, Effects& effects);
  void resend_handshake(Time now, Effects& effects);
  void abandon(bool& effect);

  void receive_icmp(const Message& message, Time now, Effects& effects);
  void receive_connecting(const Message& message, Time now, Effects& effects);
  void receive_half_open(const Message& message, Time now, Effects& effects);
  void receive_open(const Message& message, Time now, Effects& effects);
  bool is_in_window(const Message& message) const;
  void take_handshake(const Message& syn);
  void take_ack(const Message& message, Time now, Effects& effects);
  void take_progress(const Message& message, Time now);
  void take_sack(const Message& message, Time now);
  bool proves_arrival(const Piece& piece, Time now) const;
  static std::optional<Piece> latest_of(std::span<const Piece> pieces,
                                        absl::FunctionRef<bool(const Piece&)> counts);
  void find_losses(const Piece& arrived, Time now);
  void declare_lost(Piece& piece);
  void take_data(const Message& message, Time now, Effects& effects);
  void deliver(const Piece& piece, Time now, Effects& effects);

  bool stays_smooth(Time now) const { return is_smooth_ && now < timer_at_; }
  void fill_in_ack(Time now, Message& message);
  void take_ack_smoothly(uint32_t ack, Time now);

  ConnId conn_ = kNoConn;
  uint32_t snd_una_ = 0;
  uint32_t snd_nxt_ = 0;
  uint32_t rcv_nxt_ = 0;
  uint32_t rtt_us_ = 0;
  uint32_t retransmit_us_ = 0;
  uint32_t recovered_at_ = 0;  // The window is cut once for all losses before this sequence number.
  uint32_t round_ends_at_ = 0;
  uint32_t syn_after_us_ = 0;  // From the beginning of the handshake to its last SYN.
  uint32_t least_trip_us_ = UINT32_MAX;
  RoundTrips measured_;
  // The same without the fabric's delay to the handshake. The checker is told of these timeouts, so that a
  // slow fabric earns no excuse.
  RoundTrips of_path_;
  CongestionWindow window_;
  uint16_t mss_ = 0;
  uint16_t sent_ = 0;
  uint16_t timer_due_ = 0;
  State state_ = State::kClosed;
  Timer timer_ = Timer::kTimeout;
  TimerWheel wheel_;
  uint8_t backoff_ = 0;  // In the handshake, the number of tries.
  bool is_smooth_ : 1 = false;
  bool has_loss_probe_ : 1 = false;
  bool writes_marks_ : 1 = false;
  bool timed_out_ : 1 = false;
  bool window_is_shut_ : 1 = false;
  bool heeds_errors_ : 1 = false;    // It has timed out with the window open.
  bool got_original_ : 1 = false;    // The last segment that came was no resend.
  bool is_interactive_ : 1 = false;  // It has answered data with data, so its ACKs wait for a ride.
  bool fin_queued_ : 1 = false;
  bool fin_received_ : 1 = false;
  Time timer_at_ = kNever;
  Time ack_at_ = kNever;
  Time received_at_ = Time::min();  // The last data.
  Time challenged_at_ = Time::min();
  Time peer_retry_;   // When the peer will resend what an ACK now would acknowledge.
  Time progress_at_;  // When the handshake began, or the last ACK took something.
  absl::InlinedVector<Piece, 1> unacked_;
  std::unique_ptr<std::vector<Piece>> out_of_order_;  // Sorted.
};

}  // namespace ff::lab
