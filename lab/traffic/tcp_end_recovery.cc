// How TcpEnd finds a loss and mends it: its timer, the loss probe, the timeout and RACK. tests/linux_tcp
// compares them with the kernel's.
#include <algorithm>

#include "lab/traffic/tcp_end.h"

namespace ff::lab {
namespace {

constexpr Duration kDataPatience = 924s;
constexpr Duration kShortestTimer = 2ms;
constexpr int kDuplicatesForALoss = 3;
constexpr size_t kMostResentAtOnce = 128;  // By a game's transport, which never backs off.

}  // namespace

// An ICMP error undoes a back-off, and nothing else hastens a lone segment. So its third try can be one
// timeout after its second.
std::optional<LongWait> TcpEnd::long_wait(Time now) const {
  if (!is_linux() || unacked_.empty() || now - unacked_.front().written <= kMostAddedDelay)
    return std::nullopt;
  const Time written = unacked_.front().written;
  const Duration wait = of_path_.linux_timeout();
  const Time first = wheel_.fires(written, first_wait(of_path_));
  const Time second = has_loss_probe_ ? wheel_.fires(first, wait) : first;
  return LongWait{written, unacked_.size() > 1 ? unacked_[1].written : now, {first, second}, second + wait};
}

Duration TcpEnd::timeout(const RoundTrips& trips) const {
  return is_linux() ? std::min(trips.linux_timeout() * (1 << backoff_), kLongestTimeout)
                    : Duration{retransmit_us_};
}

// From a lone segment to its first resend.
Duration TcpEnd::first_wait(const RoundTrips& trips) const {
  if (!is_linux()) return Duration{retransmit_us_};
  return has_loss_probe_ ? std::min(trips.probe_wait(true), trips.linux_timeout()) : trips.linux_timeout();
}

// How much sooner the timer would fire if the fabric had not held the handshake up.
Duration TcpEnd::handshakes_cost() const {
  if (!is_linux()) return {};
  const Duration of_probe = first_wait(measured_) - first_wait(of_path_);
  if (timer_ == Timer::kProbe) return of_probe;
  const Duration of_timeouts = (measured_.linux_timeout() - of_path_.linux_timeout()) * ((2 << backoff_) - 1);
  const bool has_probed = std::ranges::any_of(unacked_, [](const Piece& piece) { return piece.was_probe; });
  return of_timeouts + (has_probed ? of_probe : Duration{});
}

// A game's own transport has a punctual timer. Linux leaves one in its bucket if it is set for the same tick.
void TcpEnd::arm(Timer timer, Time now, Duration wait) {
  timer_ = timer;
  const uint16_t due = wheel_.due(now, wait);
  if (!is_linux()) {
    timer_at_ = now + wait;
  } else if (std::exchange(timer_due_, due) != due || timer_at_ == kNever || timer_at_ <= now) {
    timer_at_ = wheel_.fires(now, wait);
  }
}

void TcpEnd::disarm() {
  timer_ = Timer::kTimeout;
  timer_at_ = kNever;
}

// In place of another timer, the timeout counts from the oldest segment.
void TcpEnd::arm_timeout(Time now) {
  arm(Timer::kTimeout, now,
      timer_ == Timer::kTimeout ? timeout() : std::max(until_timeout(now), Duration{1}));
}

// After an ACK for something new, with more still on its way.
void TcpEnd::arm_probe(Time now) {
  const bool one_in_flight = unacked_.front().end() == snd_nxt_;
  arm(Timer::kProbe, now, std::min(measured_.probe_wait(one_in_flight), timeout()));
}

// For a new segment. Not beyond the oldest one's timeout, unless that is past and the timer is late.
void TcpEnd::put_probe_off(bool is_alone, Time now) {
  const Duration left = is_alone ? timeout() : until_timeout(now);
  const Duration wait = measured_.probe_wait(is_alone);
  arm(Timer::kProbe, now, left > Duration{} ? std::min(wait, left) : wait);
}

// After an ACK for something new.
void TcpEnd::restart_timer(Time now) {
  if (unacked_.empty() || unacked_.front().sent == kNever) return disarm();
  // The peer has taken a SACK back, unless its next ACK is on its way.
  if (is_linux() && unacked_.front().was_sacked)
    return arm(Timer::kTimeout, now, std::max<Duration>(measured_.smoothed() / 2, 10ms));
  if (is_linux()) return may_probe() ? arm_probe(now) : arm_timeout(now);
  // While ACKs keep coming, however late, nothing times out.
  const Time sent = unacked_.front().sent;
  timer_at_ = (sent <= now - timeout() ? now : sent) + timeout();
}

// Not while it knows of a gap, or recovers from a loss.
bool TcpEnd::may_probe() const {
  return has_loss_probe_ && !before(snd_una_, recovered_at_) &&
         std::ranges::none_of(unacked_, [](const Piece& piece) { return piece.was_sacked; });
}

// It is a segment that the congestion window has held back, or else the newest again. It is no back-off, and
// the timeout counts anew from it. Only one may be out, and only the oldest segment passes a shut window.
void TcpEnd::probe(Time now, Effects& effects) {
  Piece* piece = std::ranges::find(unacked_, kNever, &Piece::sent);
  if (piece == unacked_.end() || window_is_shut_) --piece;
  const bool has_probed = std::ranges::any_of(unacked_, [](const Piece& one) { return one.was_probe; });
  if (has_probed || (window_is_shut_ && piece != unacked_.begin())) return arm_timeout(now);
  piece->was_probe = true;
  piece->takes_window = !piece->was_sacked;
  arm(Timer::kTimeout, now, timeout());
  send_piece(*piece, now, effects);
}

void TcpEnd::time_out() {
  if (!timed_out_) window_.time_out();
  recovered_at_ = snd_nxt_;
  heeds_errors_ = (timed_out_ && heeds_errors_) || !window_is_shut_;
  timed_out_ = true;
  backoff_ = std::min<uint8_t>(backoff_ + 1, kMostBackoff);
}

void TcpEnd::resend(Time now, Effects& effects) {
  if (now - progress_at_ >= kDataPatience) return abandon(effects.gave_up);
  if (unacked_.front().sent == kNever) return ask_for_window(now, effects);
  if (unacked_.front().was_sacked) {
    for (Piece& piece : unacked_) piece.was_sacked = false;
  }
  if (is_linux()) time_out();
  arm(Timer::kTimeout, now, timeout());
  // Linux joins to the oldest segment those that it has sent since, as far as they fit.
  const auto is_joined = [&](const Piece& piece) {
    return !window_is_shut_ && piece.sent != kNever && !piece.was_sacked &&
           piece.seq + piece.length - snd_una_ <= mss_;
  };
  const size_t count = is_linux() ? std::ranges::find_if_not(unacked_, is_joined) - unacked_.begin()
                                  : std::min(unacked_.size(), kMostResentAtOnce);
  for (size_t i = 0; i < std::max<size_t>(count, 1); ++i) send_piece(unacked_[i], now, effects);
}

// RFC 6069: an unreachable host shows that the loss was no congestion, and undoes one step of the back-off.
void TcpEnd::receive_icmp(const Message& message, Time now, Effects& effects) {
  if (message.seq != snd_una_) return;
  if (state_ == State::kSynSent || state_ == State::kSynReceived) return abandon(effects.reset);
  if (state_ != State::kOpen || message.kind != Message::Kind::kHostUnreachable || backoff_ == 0) return;
  if (!heeds_errors_) return;
  --backoff_;
  const Duration left = until_timeout(now);
  left > Duration{} ? arm(Timer::kTimeout, now, left) : resend(now, effects);
}

void TcpEnd::take_sack(const Message& message, Time now) {
  const uint32_t begin = message.sack_end - message.sack_length;
  if (!before(snd_una_, begin) || before(snd_nxt_, message.sack_end)) return;
  const auto is_covered = [&](const Piece& piece) {
    return !before(piece.seq, begin) && !before(message.sack_end, piece.end());
  };
  const std::optional<Piece> latest = latest_of(
      unacked_, [&](const Piece& piece) { return is_covered(piece) && proves_arrival(piece, now); });
  for (Piece& piece : unacked_) {
    if (!is_covered(piece)) continue;
    piece.was_sacked = true;
    piece.takes_window = piece.is_lost = false;
  }
  if (latest) find_losses(*latest, now);
}

// Whether an ACK for it is news of its last sending. One that is quicker than any round trip so far may be
// for an earlier one.
bool TcpEnd::proves_arrival(const Piece& piece, Time now) const {
  return !piece.was_sacked && !(piece.was_resent && now - piece.sent < Duration{least_trip_us_});
}

std::optional<TcpEnd::Piece> TcpEnd::latest_of(std::span<const Piece> pieces,
                                               absl::FunctionRef<bool(const Piece&)> counts) {
  std::optional<Piece> latest;
  for (const Piece& piece : pieces) {
    if (counts(piece) && (!latest || latest->left_before(piece))) latest = piece;
  }
  return latest;
}

// As RACK has it (RFC 8985), a segment is lost if a later one has arrived and it has had as long to. At the
// first signs of a gap it gets a quarter of a round trip more.
void TcpEnd::find_losses(const Piece& arrived, Time now) {
  const auto sacked = std::ranges::count_if(unacked_, [](const Piece& piece) { return piece.was_sacked; });
  const bool is_sure = !is_linux() || before(snd_una_, recovered_at_) || sacked >= kDuplicatesForALoss;
  const Duration grace = is_sure ? Duration{} : Duration{least_trip_us_} / 4;
  Duration longest{};
  for (Piece& piece : unacked_) {
    if (!piece.is_on_its_way() || !piece.left_before(arrived)) continue;
    const Duration left = piece.sent + grace - arrived.sent;
    if (left <= Duration{}) declare_lost(piece);
    longest = std::max(longest, left);
  }
  if (longest > Duration{}) arm(Timer::kReordering, now, longest + kShortestTimer);
}

// The segments that a later one has overtaken have not come after all.
void TcpEnd::end_reordering(Time now, Effects& effects) {
  const std::optional<Piece> latest =
      latest_of(unacked_, [](const Piece& piece) { return piece.was_sacked; });
  for (Piece& piece : unacked_) {
    if (latest && piece.is_on_its_way() && piece.left_before(*latest)) declare_lost(piece);
  }
  unacked_.front().is_lost ? arm(Timer::kTimeout, now, timeout()) : arm_timeout(now);
  transmit(now, effects);
}

void TcpEnd::declare_lost(Piece& piece) {
  piece.give_up_for_lost();
  if (before(piece.seq, recovered_at_)) return;
  recovered_at_ = snd_nxt_;
  window_.cut();
}

}  // namespace ff::lab
