// What TcpEnd does while it is smooth, as in header prediction. Each step has exactly the effect of the
// general one, which tests/lab/quick_paths_test.cc checks.
#include "lab/traffic/tcp_end.h"

namespace ff::lab {

void TcpEnd::review() {
  const auto is_untroubled = [](const Piece& piece) {
    return piece.takes_window && piece.is_on_its_way() && !piece.was_resent;
  };
  is_smooth_ = state_ == State::kOpen && !fin_queued_ && !fin_received_ && is_linux() && !timed_out_ &&
               backoff_ == 0 && !window_is_shut_ && !out_of_order_ && recovered_at_ == snd_una_ &&
               conn_ != kNoConn && std::ranges::all_of(unacked_, is_untroubled);
}

bool TcpEnd::can_write_smoothly(size_t bytes, Time now) const {
  constexpr int kMostInFlight = 128;  // Too few to fill the send buffer.
  return stays_smooth(now) && bytes <= mss_ &&
         std::ssize(unacked_) < std::min(window_.segments(), kMostInFlight);
}

[[gnu::flatten]] void TcpEnd::write_smoothly(size_t bytes, Time now, Message& message) {
  const bool is_alone = unacked_.empty();
  if (is_alone && now - std::exchange(progress_at_, now) > timeout()) window_.restart_after_idle();
  Piece& piece = unacked_.emplace_back();
  piece.seq = snd_nxt_;
  piece.length = static_cast<uint16_t>(bytes);
  piece.takes_window = true;
  piece.written = piece.sent = now;
  if (has_loss_probe_) {
    put_probe_off(is_alone, now);
  } else if (is_alone) {
    arm(Timer::kTimeout, now, timeout());
  }

  note_data_sent(now);
  fill_in_ack(now, message);
  message.flags = tcp::kAck | tcp::kPsh;
  message.length = static_cast<uint16_t>(bytes);
  message.tag.retry = retry_time(now);
  snd_nxt_ += bytes;
}

void TcpEnd::ack_smoothly(Time now, Message& message) {
  is_interactive_ = false;
  fill_in_ack(now, message);
}

void TcpEnd::fill_in_ack(Time now, Message& message) {
  ack_at_ = kNever;
  message.flags = tcp::kAck;
  message.has_marks = writes_marks_;
  message.count = ++sent_;
  message.seq = snd_nxt_;
  message.ack = rcv_nxt_;
  message.tag.conn = conn_;
  message.tag.acks_original = got_original_;
  message.tag.written = message.tag.sent = now;
  message.tag.retry = peer_retry_;
}

[[gnu::flatten]] bool TcpEnd::receive_smoothly(const Message& message, Time now) {
  const Tag& tag = message.tag;
  const bool is_usual = message.kind == Message::Kind::kData && (message.flags & ~tcp::kPsh) == tcp::kAck &&
                        !message.is_damaged && !message.has_sack && !message.shuts_window && !tag.is_last &&
                        !tag.is_resend;
  const bool is_next =
      tag.conn == conn_ && message.seq == rcv_nxt_ && message.ack - snd_una_ <= snd_nxt_ - snd_una_;
  if (!is_smooth_ || !is_usual || !is_next || ack_at_ <= now || now - tag.written > kMostAddedDelay)
    return false;
  if (message.length > 0) {
    peer_retry_ = tag.retry;
    got_original_ = true;
    plan_ack(now);
    rcv_nxt_ += message.length;
  }
  if (message.ack != snd_una_) take_ack_smoothly(message.ack, now);
  return true;
}

void TcpEnd::take_ack_smoothly(uint32_t ack, Time now) {
  const uint32_t first = std::exchange(snd_una_, ack);
  recovered_at_ = ack;
  progress_at_ = now;
  const auto is_taken = [&](const Piece& piece) { return piece.seq + piece.length - first <= ack - first; };
  if (is_taken(unacked_.front())) measure(now - unacked_.front().sent);
  const auto was_in_flight = static_cast<int>(unacked_.size());
  if (ack == snd_nxt_) {
    window_.acknowledge(was_in_flight, was_in_flight);
    unacked_.clear();
    disarm();
    return;
  }
  unacked_.erase(unacked_.begin(), std::ranges::find_if_not(unacked_, is_taken));
  window_.acknowledge(was_in_flight - static_cast<int>(unacked_.size()), was_in_flight);
  has_loss_probe_ ? arm_probe(now) : arm_timeout(now);
}

}  // namespace ff::lab
