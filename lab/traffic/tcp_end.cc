#include "lab/traffic/tcp_end.h"

#include <algorithm>
#include <climits>

namespace ff::lab {
namespace {

constexpr Duration kChallengeInterval = 500ms;
constexpr Duration kSynAfterBadAck = 10ms;
constexpr Duration kHalfOpenPatience = 63s;
constexpr Duration kLabTicks = 5ms;  // What the emulator adds to a round trip.
constexpr Duration kTimeToRead = 100us;
constexpr uint16_t kOptionBytes = 16;
constexpr uint32_t kWindowUnit = 128;  // Of Linux's usual scale.
constexpr size_t kMostUnacked = 2048;

}  // namespace

TcpEnd::TcpEnd(const EndOptions& options, uint32_t isn)
    : conn_(options.conn),
      snd_una_(isn),
      snd_nxt_(isn + 1),
      rtt_us_(static_cast<uint32_t>(options.rtt.count())),
      retransmit_us_(static_cast<uint32_t>(options.retransmit.count())),
      recovered_at_(isn),
      round_ends_at_(isn + 1),
      mss_(options.mss),
      wheel_(static_cast<uint8_t>(isn)),
      has_loss_probe_(options.loss_probe && is_linux()),
      writes_marks_(options.marks) {}

void TcpEnd::connect(Time now, Effects& effects) {
  state_ = State::kSynSent;
  progress_at_ = now;
  resend_handshake(now, effects);
}

void TcpEnd::accept(const Message& syn, Time now, Effects& effects) {
  state_ = State::kSynReceived;
  progress_at_ = now;
  peer_retry_ = syn.tag.retry;
  take_handshake(syn);
  resend_handshake(now, effects);
}

void TcpEnd::write(size_t bytes, Time now, Effects& effects) {
  if (unacked_.size() >= kMostUnacked) return;
  if (!unacked_.empty() && unacked_.back().end() - snd_una_ + bytes > kWindowBytes / 2) return;
  while (bytes > 0) {
    const auto length = static_cast<uint16_t>(std::min<size_t>(bytes, mss_));
    queue(length, false, now, effects);
    bytes -= length;
  }
}

void TcpEnd::write_last(Time now, Effects& effects) { queue(1, true, now, effects); }

void TcpEnd::close(Time now, Effects& effects) { queue(0, false, now, effects); }

void TcpEnd::expire(Time now, Effects& effects) {
  is_smooth_ = false;
  if (timer_at_ <= now) {
    if (state_ != State::kOpen) {
      resend_handshake(now, effects);
    } else if (timer_ == Timer::kProbe) {
      probe(now, effects);
    } else {
      timer_ == Timer::kTimeout ? resend(now, effects) : end_reordering(now, effects);
    }
  }
  if (ack_at_ > now) return;
  is_interactive_ = false;
  send_ack(now, effects);
}

std::optional<Delivery> TcpEnd::undelivered(Time now) const {
  if (unacked_.empty()) return std::nullopt;
  const Piece& oldest = unacked_.front();
  return Delivery{.written = oldest.written,
                  .delivered = now,
                  .first_retry = first_wait(of_path_),
                  .is_fin = oldest.is_fin};
}

// An answer that comes sooner than the path allows is one to an earlier try.
void TcpEnd::measure_handshake(Duration sample) {
  measured_.add(std::max(sample, rtt()));
  least_trip_us_ = static_cast<uint32_t>(std::max(sample, rtt()).count());
  of_path_.add(std::clamp(sample, rtt(), rtt() + kLabTicks));
}

// A longer one may follow a lost ACK, and the checker could not tell whose fault the longer timeout was.
void TcpEnd::measure(Duration sample) {
  least_trip_us_ = static_cast<uint32_t>(std::min<int64_t>(least_trip_us_, sample.count()));
  const bool ends_round = before(round_ends_at_, snd_una_);
  if (ends_round) round_ends_at_ = snd_nxt_;
  sample = std::min(std::max(sample, rtt()), rtt() + kLabTicks + kDelayedAck);
  measured_.add(sample, ends_round);
  of_path_.add(sample, ends_round);
}

int TcpEnd::in_flight() const {
  return static_cast<int>(
      std::ranges::count_if(unacked_, [](const Piece& piece) { return piece.takes_window; }));
}

// Sends what is lost or new, as far as the window allows. Linux joins small segments when it resends them;
// here they stay apart, and share a place in the window.
void TcpEnd::transmit(Time now, Effects& effects) {
  int room = is_linux() ? window_.segments() - in_flight() : INT_MAX;
  int joinable_bytes = 0;
  for (Piece& piece : unacked_) {
    if (!piece.is_lost && piece.sent != kNever) continue;
    const bool joins = piece.is_lost && joinable_bytes > 0 && piece.length <= joinable_bytes;
    const bool is_oldest = &piece == &unacked_.front();
    if (window_is_shut_ && !(is_oldest && piece.is_lost)) {
      if (timer_at_ == kNever) arm(Timer::kTimeout, now, timeout());
      return;
    }
    if (!joins && room-- <= 0 && !is_oldest) return;
    joinable_bytes = (joins ? joinable_bytes : mss_) - piece.length;
    piece.takes_window = !joins;
    if (is_oldest && (piece.sent == kNever || timer_ != Timer::kReordering))
      arm(Timer::kTimeout, now, timeout());
    piece.is_lost ? send_piece(piece, now, effects) : send_new(piece, now, effects);
  }
}

void TcpEnd::send_new(Piece& piece, Time now, Effects& effects) {
  if (may_probe()) {
    put_probe_off(&piece == &unacked_.front(), now);
  } else if (timer_ == Timer::kProbe) {
    arm_timeout(now);
  }
  send_piece(piece, now, effects);
}

Message& TcpEnd::emit(uint8_t flags, uint32_t seq, Time now, Effects& effects) {
  const bool acks = (flags & tcp::kAck) != 0;
  if (acks) ack_at_ = kNever;
  // Filled in place: copying a temporary's fresh narrow stores as wide words stalls the processor.
  Message& message = effects.packets.emplace_back();
  message.flags = flags;
  message.has_marks = writes_marks_;
  message.count = ++sent_;
  message.seq = seq;
  message.ack = acks ? rcv_nxt_ : 0;
  message.has_sack = out_of_order_ != nullptr;
  if (message.has_sack) {
    message.sack_end = out_of_order_->back().end();
    message.sack_length = static_cast<uint16_t>(message.sack_end - out_of_order_->back().seq);
  }
  message.tag.conn = conn_;
  message.tag.acks_original = got_original_;
  message.tag.written = message.tag.sent = now;
  message.tag.retry = peer_retry_;
  return message;
}

void TcpEnd::send_syn(Time now, Effects& effects) {
  const bool is_client = state_ == State::kSynSent;
  Message& syn = emit(is_client ? tcp::kSyn : tcp::kSyn | tcp::kAck, snd_una_, now, effects);
  syn_after_us_ = static_cast<uint32_t>((now - progress_at_).count());
  syn.mss = mss_ + kOptionBytes;
  syn.tag.retry = peer_retry_ > now ? std::min(peer_retry_, timer_at_) : timer_at_;
}

void TcpEnd::send_piece(Piece& piece, Time now, Effects& effects) {
  const bool is_resend = std::exchange(piece.sent, now) != kNever;
  note_data_sent(now);
  piece.is_lost = false;
  piece.was_resent = is_resend;
  if (before(snd_nxt_, piece.end())) snd_nxt_ = piece.end();
  Message& message = emit(tcp::kAck | (piece.is_fin ? tcp::kFin : tcp::kPsh), piece.seq, now, effects);
  message.has_sack = message.has_sack && piece.length + kOptionBytes <= mss_;
  message.length = piece.length;
  message.tag.is_last = piece.is_last;
  message.tag.is_resend = is_resend;
  message.tag.written = piece.written;
  message.tag.retry = retry_time(now);
}

void TcpEnd::ask_for_window(Time now, Effects& effects) {
  arm(Timer::kTimeout, now, 2 * timeout());
  emit(tcp::kAck, snd_una_ - 1, now, effects);
}

// Linux keeps a bare ACK's number within the window.
uint32_t TcpEnd::bare_seq() const {
  return window_is_shut_ && snd_nxt_ - snd_una_ >= kWindowUnit ? snd_una_ : snd_nxt_;
}

void TcpEnd::send_ack(Time now, Effects& effects) { emit(tcp::kAck, bare_seq(), now, effects); }

// Otherwise the ACK leaves as soon as the program has read the data.
void TcpEnd::plan_ack(Time now) {
  received_at_ = now;
  ack_at_ = std::min(ack_at_, now + (is_interactive_ || !is_linux() ? kDelayedAck : kTimeToRead));
}

bool TcpEnd::may_challenge(Time now) {
  if (now < challenged_at_ + kChallengeInterval) return false;
  challenged_at_ = now;
  return true;
}

void TcpEnd::challenge(Time now, Effects& effects) {
  if (may_challenge(now)) emit(tcp::kAck, bare_seq(), now, effects).tag.retry = now + kChallengeInterval;
}

// A piece of no length is the FIN.
void TcpEnd::queue(uint16_t length, bool is_last, Time now, Effects& effects) {
  is_smooth_ = false;
  if (state_ != State::kOpen || fin_queued_) return;
  fin_queued_ = length == 0;
  const uint32_t seq = unacked_.empty() ? snd_nxt_ : unacked_.back().end();
  if (unacked_.empty()) {
    if (now - std::exchange(progress_at_, now) > timeout()) window_.restart_after_idle();
  } else if (Piece& last = unacked_.back();
             last.sent == kNever && !fin_queued_ && !last.is_last && last.length + length <= mss_) {
    last.length += length;
    last.is_last = is_last;
    return;
  }
  Piece& piece = unacked_.emplace_back();
  piece.seq = seq;
  piece.length = length;
  piece.is_fin = fin_queued_;
  piece.is_last = is_last;
  piece.written = now;
  if (!timed_out_) transmit(now, effects);
}

void TcpEnd::resend_handshake(Time now, Effects& effects) {
  const bool is_client = state_ == State::kSynSent;
  if (now - progress_at_ >= (is_client ? kConnectPatience : kHalfOpenPatience))
    return abandon(effects.gave_up);
  const Duration linux_wait = is_client ? connect_timeout(backoff_ + 1) : 1s * (1 << backoff_);
  arm(Timer::kTimeout, now, is_linux() ? linux_wait : timeout());
  backoff_ = std::min<uint8_t>(backoff_ + 1, kMostBackoff + 1);
  send_syn(now, effects);
}

void TcpEnd::abandon(bool& effect) {
  effect = true;
  state_ = State::kClosed;
  timer_at_ = ack_at_ = kNever;
}

void TcpEnd::receive(const Message& message, Time now, Effects& effects) {
  is_smooth_ = false;
  if (message.is_damaged) {
    effects.stream_error = true;
    return;
  }
  if (message.kind != Message::Kind::kData) return receive_icmp(message, now, effects);
  if (message.tag.conn == conn_ && message.end_seq() != message.seq) peer_retry_ = message.tag.retry;
  switch (state_) {
    case State::kSynSent:
      return receive_connecting(message, now, effects);
    case State::kSynReceived:
      return receive_half_open(message, now, effects);
    case State::kOpen:
      return receive_open(message, now, effects);
    case State::kTimeWait:
      if (message.has(tcp::kFin) || message.length > 0) send_ack(now, effects);
      if (message.has(tcp::kSyn)) challenge(now, effects);
      return;
    case State::kClosed:
      if (std::optional<Message> answer = answer_unknown(message, now)) effects.packets.push_back(*answer);
      return;
  }
}

void TcpEnd::receive_connecting(const Message& message, Time now, Effects& effects) {
  if (!message.has(tcp::kAck)) return;
  if (message.ack != snd_nxt_) {
    if (backoff_ <= 1) timer_at_ = std::min(timer_at_, wheel_.fires(now, kSynAfterBadAck));
    if (message.has(tcp::kRst)) return;
    Tag& tag = emit(tcp::kRst, message.ack, now, effects).tag;
    tag.retry = timer_at_;
    // It has the number of the connection that drew it, and belongs to that one's server.
    if (message.tag.conn != kNoConn && message.tag.conn != conn_) tag.conn = message.tag.conn;
  } else if (message.has(tcp::kRst)) {
    abandon(effects.reset);
  } else if (message.has(tcp::kSyn)) {
    take_handshake(message);
    measure_handshake(since_syn(now));
    state_ = State::kOpen;
    effects.established = true;
    take_ack(message, now, effects);
    send_ack(now, effects);
  }
}

void TcpEnd::receive_half_open(const Message& message, Time now, Effects& effects) {
  if (message.is_opening() && message.end_seq() == rcv_nxt_) {
    if (may_challenge(now)) send_syn(now, effects);
  } else if (message.has(tcp::kAck) && !message.has(tcp::kRst) && message.ack != snd_nxt_) {
    if (std::optional<Message> answer = answer_unknown(message, now)) effects.packets.push_back(*answer);
  } else if (!is_in_window(message) || message.has(tcp::kSyn)) {
    if (!message.has(tcp::kRst)) challenge(now, effects);
  } else if (message.has(tcp::kRst)) {
    abandon(effects.reset);
  } else if (message.has(tcp::kAck)) {
    // If data completes the handshake, the ACK before it was lost.
    measure_handshake(message.end_seq() == message.seq ? since_syn(now) : rtt());
    state_ = State::kOpen;
    effects.established = true;
    receive_open(message, now, effects);
  }
}

// The order of RFC 5961.
void TcpEnd::receive_open(const Message& message, Time now, Effects& effects) {
  if (message.has(tcp::kRst)) {
    if (message.seq == rcv_nxt_) return abandon(effects.reset);
    if (is_in_window(message)) challenge(now, effects);
    return;
  }
  if (message.has(tcp::kSyn)) return challenge(now, effects);
  const bool has_data = message.end_seq() != message.seq;
  if (!is_in_window(message)) return has_data ? send_ack(now, effects) : challenge(now, effects);
  if (!message.has(tcp::kAck)) return;
  if (before(snd_nxt_, message.ack) || before(message.ack, snd_una_ - kWindowBytes)) {
    return challenge(now, effects);
  }
  if (is_linux() &&
      (before(snd_una_, message.ack) || (message.ack == snd_una_ && !before(message.seq, rcv_nxt_))))
    window_is_shut_ = message.shuts_window;
  if (has_data) take_data(message, now, effects);
  take_ack(message, now, effects);
  if (ack_at_ <= now) send_ack(now, effects);
  if (fin_received_ && fin_queued_ && unacked_.empty()) state_ = State::kTimeWait;
}

bool TcpEnd::is_in_window(const Message& message) const {
  const uint32_t window =
      state_ == State::kSynReceived ? UINT16_MAX : kWindowBytes;  // A SYN's is not scaled.
  return !before(message.end_seq(), rcv_nxt_) && before(message.seq, rcv_nxt_ + window);
}

void TcpEnd::take_handshake(const Message& syn) {
  rcv_nxt_ = syn.seq + 1;
  if (syn.mss > kOptionBytes) mss_ = std::min<uint16_t>(mss_, syn.mss - kOptionBytes);
}

void TcpEnd::take_ack(const Message& message, Time now, Effects& effects) {
  if (before(snd_una_, message.ack)) take_progress(message, now);
  if (message.has_sack) take_sack(message, now);
  if (!timed_out_ || message.has_sack) transmit(now, effects);
}

void TcpEnd::take_progress(const Message& message, Time now) {
  snd_una_ = message.ack;
  progress_at_ = now;
  if (before(recovered_at_, snd_una_)) recovered_at_ = snd_una_;
  Piece* const rest =
      std::ranges::find_if(unacked_, [this](const Piece& piece) { return before(snd_una_, piece.end()); });
  // Karn's rule: an ACK for something that was resent says nothing about the round trip.
  const bool is_sample =
      rest != unacked_.begin() &&
      std::none_of(unacked_.begin(), rest, [](const Piece& piece) { return piece.was_resent; });
  if (is_sample) measure(now - unacked_.front().sent);
  const int was_in_flight = in_flight();
  const Time oldest_sent = unacked_.empty() ? kNever : unacked_.front().sent;
  const std::optional<Piece> latest =
      latest_of({unacked_.begin(), rest}, [&](const Piece& piece) { return proves_arrival(piece, now); });
  unacked_.erase(unacked_.begin(), rest);
  const bool recovers = timed_out_;
  timed_out_ = false;
  backoff_ = 0;
  // If the first copy arrived after all, the timeout proves no loss (RFC 3522).
  if (recovers && message.tag.acks_original) {
    window_.undo_timeout();
  } else if (recovers) {
    for (Piece& piece : unacked_) {
      if (piece.sent < oldest_sent && !piece.was_sacked) piece.give_up_for_lost();
    }
  } else {
    window_.acknowledge(was_in_flight - in_flight(), was_in_flight);
  }
  restart_timer(now);
  if (is_linux() && latest && !(recovers && message.tag.acks_original)) find_losses(*latest, now);
}

void TcpEnd::take_data(const Message& message, Time now, Effects& effects) {
  const Piece piece{.seq = message.seq,
                    .length = message.length,
                    .is_fin = message.has(tcp::kFin),
                    .is_last = message.tag.is_last,
                    .written = message.tag.written};
  got_original_ = !message.tag.is_resend;
  // Linux also answers a segment at once that comes after a timeout's silence.
  const bool is_plain = piece.seq == rcv_nxt_ && !out_of_order_ && got_original_;
  plan_ack(now);
  if (!is_plain || (piece.is_fin && fin_queued_)) ack_at_ = now;
  if (!before(rcv_nxt_, piece.end())) return;
  if (message.tag.conn != conn_ || fin_received_) {
    effects.stream_error = true;
    return;
  }
  if (before(rcv_nxt_, piece.seq)) {
    if (!out_of_order_) out_of_order_ = std::make_unique<std::vector<Piece>>();
    const auto place = std::ranges::lower_bound(*out_of_order_, piece.seq, before, &Piece::seq);
    if (place == out_of_order_->end() || place->seq != piece.seq) out_of_order_->insert(place, piece);
    return;
  }
  deliver(piece, now, effects);
  if (!out_of_order_) return;
  auto next = out_of_order_->begin();
  for (; next != out_of_order_->end() && !before(rcv_nxt_, next->seq); ++next) deliver(*next, now, effects);
  out_of_order_->erase(out_of_order_->begin(), next);
  if (out_of_order_->empty()) out_of_order_.reset();
}

void TcpEnd::deliver(const Piece& piece, Time now, Effects& effects) {
  // Segments are always resent whole, so one that straddles another was changed on its way.
  if (piece.seq != rcv_nxt_) effects.stream_error = true;
  rcv_nxt_ = piece.end();
  if (!effects.delivery)
    effects.delivery = Delivery{.written = piece.written,
                                .delivered = now,
                                .first_retry = first_wait(of_path_),
                                .is_fin = piece.is_fin};
  if (piece.is_last) effects.got_last = true;
  if (piece.is_fin) fin_received_ = effects.peer_closed = true;
}

}  // namespace ff::lab
