#include "lab/traffic/talker.h"

namespace ff::lab {

Talker::Talker(Tuple tuple, EndOptions options, const Distribution& packets_per_s, Dice dice)
    : interval_(write_interval(dice.draw(packets_per_s))) {
  constexpr uint16_t kLongerHeaderBytes = 20;
  if (tuple.is_v6) options.mss -= kLongerHeaderBytes;
  if (tuple.is_udp) {
    end_.emplace<UdpEnd>(options, interval_);
  } else {
    end_.emplace<TcpEnd>(options, static_cast<uint32_t>(dice.bits()));
  }
}

void Talker::start_writing(Time now, Dice dice) {
  if (interval_ > 0s) write_at_ = now + from_ms(dice.share() * to_ms(interval_));
}

void Talker::skip_writes_until(Time time) {
  if (write_at_ < time) write_at_ += (time - write_at_) / interval_ * interval_;
}

bool Talker::write_smoothly(Time now, const Payloads& payloads, Message& blank) {
  const size_t bytes = payloads.at(write_at_);
  if (tcp() == nullptr || write_at_ > now || write_at_ + interval_ <= now ||
      !tcp()->can_write_smoothly(bytes, now))
    return false;
  write_at_ += interval_;
  tcp()->write_smoothly(bytes, now, blank);
  return true;
}

bool Talker::ack_smoothly(Time now, Message& blank) {
  if (tcp() == nullptr || write_at_ <= now || !tcp()->can_ack_smoothly(now)) return false;
  tcp()->ack_smoothly(now, blank);
  return true;
}

void Talker::expire(Time now, const Payloads& payloads, Effects& effects) {
  with_end([&](auto& end) {
    for (; write_at_ <= now; write_at_ += interval_) end.write(payloads.at(write_at_), now, effects);
    end.expire(now, effects);
  });
}

}  // namespace ff::lab
