#include "lab/sim/tcp_end.h"

namespace ff::lab::sim {
namespace {

constexpr uint16_t kWindow = 65535;
constexpr size_t kMessagesPerSegment = 128;
constexpr Duration kChallengeGap = 500ms;
constexpr Duration kEarlySynDelay = 12ms;
// The last SYN leaves at 67 s. The last gap ends the attempt.
constexpr std::array<Duration, 11> kSynGaps{1s, 1s, 1s, 1s, 1s, 2s, 4s, 8s, 16s, 32s, 64s};
constexpr int kSynAckTries = 6;
constexpr int kMostDoublings = 8;
// A client never gives up, so that a timeout cannot hide a connection that hangs.
constexpr int kServerTries = 9;

int32_t distance(uint32_t from, uint32_t to) { return static_cast<int32_t>(to - from); }

}  // namespace

std::optional<Segment> reset_for(const Packet& packet) {
  if (packet.kind != PacketKind::kTcp || packet.has(tcp::kRst)) return std::nullopt;
  if (packet.has(tcp::kAck)) return Segment{.seq = packet.ack, .flags = tcp::kRst};
  return Segment{.ack = packet.end_seq(), .flags = tcp::kRst | tcp::kAck};
}

void TcpEnd::connect() {
  send_from(0);
  arm_timer();
}

void TcpEnd::accept(const Packet& syn) {
  state_ = State::kSynReceived;
  expected_seq_ = syn.seq + 1;
  connect();
}

bool TcpEnd::receive(const Packet& packet) {
  if (over()) {
    const bool resent_fin = peer_closed_ && packet.has(tcp::kFin) && packet.end_seq() == expected_seq_;
    if (resent_fin) send_ack();
    return resent_fin;
  }
  if (packet.kind == PacketKind::kIcmpError) {
    receive_error(packet);
  } else if (state_ == State::kSynSent) {
    receive_connecting(packet);
  } else {
    receive_segment(packet);
  }
  return true;
}

void TcpEnd::write() {
  if (!writable()) return;
  const uint32_t offset = sent();
  ++messages_;
  connection_.stream(options_.direction).written.push_back(timeline_.now());
  send_new(offset);
}

void TcpEnd::close() {
  if (!writable()) return;
  const uint32_t offset = sent();
  closing_ = true;
  send_new(offset);
}

void TcpEnd::drop(End end) {
  if (over()) return;
  if (end == End::kAborted && state_ == State::kOpen) {
    owner_.transmit({.seq = next_seq(), .ack = expected_seq_, .flags = tcp::kRst | tcp::kAck}, true);
  }
  peer_closed_ = false;
  finish(end, nullptr);
}

void TcpEnd::hurry() {
  if (state_ != State::kOpen || all_acknowledged()) return;
  timeouts_ = 0;
  send_from(acknowledged_);
  arm_timer();
}

bool TcpEnd::would_be_harmed_by(const Packet& packet) const {
  constexpr int32_t kLargestWindow = 1 << 30;
  if (state_ != State::kOpen || !packet.has(tcp::kSyn)) return false;
  if (distance(expected_seq_, packet.seq) >= kLargestWindow) return false;
  const bool acknowledges =
      distance(options_.isn + acknowledged_, packet.ack) > 0 && distance(packet.ack, next_seq()) >= 0;
  return packet.seq != peer_isn_ || acknowledges;
}

bool TcpEnd::in_window(uint32_t seq) const { return seq - expected_seq_ < kWindow; }

void TcpEnd::receive_connecting(const Packet& packet) {
  if (!packet.has(tcp::kAck)) return;
  if (packet.ack != next_seq()) {
    const std::optional<Segment> reset = reset_for(packet);
    if (!reset) return;
    owner_.transmit(*reset, false);
    if (std::exchange(resent_syn_early_, true)) return;
    timeline_.after(kEarlySynDelay, [this] {
      if (state_ == State::kSynSent) send_from(0);
    });
  } else if (packet.has(tcp::kRst)) {
    finish(End::kRefused, &packet);
  } else if (packet.has(tcp::kSyn)) {
    peer_isn_ = packet.seq;
    expected_seq_ = packet.seq + 1;
    take_ack(packet);
    send_ack();
  }
}

void TcpEnd::receive_segment(const Packet& packet) {
  if (packet.has(tcp::kRst)) {
    if (packet.seq == expected_seq_) return finish(End::kReset, &packet);
    if (in_window(packet.seq)) challenge();
    return;
  }
  if (packet.has(tcp::kSyn)) {
    const bool resent = state_ == State::kSynReceived && packet.is_syn() && packet.seq + 1 == expected_seq_;
    return resent ? send_from(0) : challenge();
  }
  if (state_ == State::kSynReceived && packet.ack != next_seq()) {
    return owner_.transmit({.seq = packet.ack, .flags = tcp::kRst}, false);
  }
  if (!in_window(packet.end_seq())) return packet.end_seq() == packet.seq ? challenge() : send_ack();
  if (!packet.has(tcp::kAck) || !take_ack(packet)) return;
  take_data(packet);
  if (closing_ && peer_closed_ && all_acknowledged()) finish(End::kClosed, nullptr);
}

// An ICMP error aborts a handshake. Later it only undoes one step of the back-off (RFC 6069).
void TcpEnd::receive_error(const Packet& packet) {
  if (packet.seq != options_.isn + acknowledged_) return;
  if (state_ != State::kOpen) return finish(End::kRefused, &packet);
  if (timeouts_ > 0) hurry();
}

bool TcpEnd::take_ack(const Packet& packet) {
  const int32_t advance = distance(options_.isn + acknowledged_, packet.ack);

  if (distance(next_seq(), packet.ack) > 0 || advance < -kWindow) {
    challenge();
    return false;
  }
  if (advance <= 0) return true;
  acknowledged_ += advance;
  if (timed_ && acknowledged_ > timed_->offset)
    round_trips_.add(timeline_.now() - std::exchange(timed_, std::nullopt)->sent);
  timeouts_ = 0;
  if (resent_to_ && acknowledged_ >= *resent_to_) {
    resent_to_.reset();
    if (!all_acknowledged()) send_from(acknowledged_);
  }
  const bool opens = std::exchange(state_, State::kOpen) != State::kOpen;
  arm_timer();
  if (opens) owner_.on_open();
  return true;
}

void TcpEnd::take_data(const Packet& packet) {
  if (packet.end_seq() == packet.seq) return;
  const uint32_t sent_before = sent();
  // No end sends less than a message, so this one fails its check.
  if (packet.seq == expected_seq_ && packet.payload.size() == 1)
    owner_.on_message(messages_received_, packet.payload);
  if (distance(expected_seq_, packet.seq) <= 0) {
    for (size_t at = expected_seq_ - packet.seq; at + kMessageBytes <= packet.payload.size();
         at += kMessageBytes) {
      expected_seq_ += kMessageBytes;
      owner_.on_message(messages_received_++, packet.payload.subspan(at, kMessageBytes));
    }
    if (packet.has(tcp::kFin) && packet.end_seq() == expected_seq_ + 1) {
      ++expected_seq_;
      peer_closed_ = true;
      close();
    }
  }
  const bool ack_rode_along = sent() != sent_before;
  if (!ack_rode_along) send_ack();
}

void TcpEnd::challenge() {
  if (challenged_ && timeline_.now() - *challenged_ < kChallengeGap) return;
  challenged_ = timeline_.now();
  send_ack();
}

void TcpEnd::send_ack() {
  owner_.transmit({.seq = next_seq(), .ack = expected_seq_, .flags = tcp::kAck, .window = kWindow}, true);
}

void TcpEnd::send_new(uint32_t offset) {
  const Timed timed = timed_.value_or(Timed{offset, timeline_.now()});
  send_from(offset);
  timed_ = timed;
  if (acknowledged_ == offset) arm_timer();
}

// Resent data is not timed. A handshake is, from its last try.
void TcpEnd::send_from(uint32_t offset) {
  timed_ = offset == 0 ? std::optional(Timed{0, timeline_.now()}) : std::nullopt;
  Segment segment{.seq = options_.isn + offset, .ack = expected_seq_, .flags = tcp::kAck, .window = kWindow};
  Buffer payload;
  if (offset == 0) {
    segment.flags = state_ == State::kSynSent ? tcp::kSyn : tcp::kSyn | tcp::kAck;
  } else {
    const size_t first = (offset - 1) / kMessageBytes;
    const size_t last = std::min(messages_, first + kMessagesPerSegment);
    for (size_t index = first; index < last; ++index) {
      const Message message = connection_.message(options_.direction, index);
      payload.insert(payload.end(), message.begin(), message.end());
    }
    if (last < messages_) resent_to_ = static_cast<uint32_t>(1 + last * kMessageBytes);
    if (closing_ && last == messages_) segment.flags |= tcp::kFin;
  }
  segment.payload = payload;
  owner_.transmit(segment, true);
}

void TcpEnd::arm_timer() {
  const uint64_t timer = ++timer_;
  if (all_acknowledged()) return;
  Duration wait = options_.fixed_timeout.value_or(
      round_trips_.wait({round_trips_.smoothed(), std::min(timeouts_, kMostDoublings), began_with_probe_}));
  if (state_ == State::kSynSent) {
    if (!options_.hurries_syn) wait = kSynGaps[timeouts_];
  } else if (state_ == State::kSynReceived) {
    wait = 1s * (1 << timeouts_);
  }
  timeline_.after(wait, [this, timer] {
    if (timer == timer_ && !over()) on_timeout();
  });
}

void TcpEnd::on_timeout() {
  if (timeouts_++ == 0) began_with_probe_ = acknowledged_ >= recovered_at_;
  if (state_ == State::kOpen) recovered_at_ = sent();
  const bool impatient = options_.direction == Direction::kToClient && !options_.fixed_timeout;
  if ((state_ == State::kSynSent && !options_.hurries_syn && std::cmp_equal(timeouts_, kSynGaps.size())) ||
      (state_ == State::kSynReceived && timeouts_ == kSynAckTries) ||
      (impatient && timeouts_ == kServerTries)) {
    return drop(End::kTimedOut);
  }
  send_from(acknowledged_);
  arm_timer();
}

void TcpEnd::finish(End end, const Packet* cause) {
  state_ = State::kOver;
  owner_.on_end(end, cause);
}

}  // namespace ff::lab::sim
