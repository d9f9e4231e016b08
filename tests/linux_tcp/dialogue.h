#pragma once

#include <fmt/format.h>

#include "tests/linux_tcp/subjects.h"
#include "tests/linux_tcp/transcript.h"

namespace ff::lab {

// The server's side of a script. Sequence numbers count from each side's first, and a wait from the packet
// before it, either way.
class Dialogue : public Transcript {
 public:
  Dialogue(Subject& subject, Tuple tuple) : client(subject), tuple_(tuple) {
    client.connect();
    isn_ = client.next(client.now() + 1s).value().seq;
    cue_ = client.now();
  }

  void accept() {
    send(tcp::kSyn | tcp::kAck, 0, 1);
    listen(50ms);
  }

  void send(uint8_t flags, int32_t seq, int32_t ack, uint16_t length = 0) {
    cue_ = client.now();
    client.receive({.tuple = tuple_,
                    .flags = flags,
                    .length = length,
                    .mss = 1460,
                    .seq = kServerIsn + seq,
                    .ack = isn_ + ack});
  }

  void ack(uint32_t to) {
    acked_ = to;
    shut_window(false);
  }

  // A handshake and `kRounds` of one byte each, by when the timeout is a round trip and about 200 ms.
  static constexpr uint32_t kRounds = 19;
  void grow_old(Duration round_trip) {
    client.set_path(round_trip);
    listen(round_trip);
    accept();
    for (uint32_t round = 0; round < kRounds; ++round) {
      write(1);
      listen(round_trip);
      ack(acked_ + 1);
    }
  }

  void sack(uint32_t to) {
    cue_ = client.now();
    Message message{.tuple = tuple_, .flags = tcp::kAck, .seq = kServerIsn + 1, .ack = isn_ + acked_};
    message.has_sack = true;
    message.sack_end = isn_ + to;
    client.receive(message);
  }

  void shut_window(bool shuts) {
    cue_ = client.now();
    Message message{.tuple = tuple_, .flags = tcp::kAck, .seq = kServerIsn + 1, .ack = isn_ + acked_};
    message.shuts_window = shuts;
    client.receive(message);
  }

  void unreachable(uint32_t quoted_seq) {
    cue_ = client.now();
    client.receive({.tuple = tuple_, .kind = Message::Kind::kHostUnreachable, .seq = isn_ + quoted_seq});
  }

  void write(size_t bytes) {
    cue_ = client.now();
    client.write(bytes);
  }

  void close() {
    cue_ = client.now();
    client.close();
  }

  void listen(Duration time) {
    const Time deadline = client.now() + time;
    std::optional<Message> last;
    while (std::optional<Message> message = client.next(deadline)) {
      // The emulated client resends at one instant what the kernel joins in one segment.
      if (last && message->tag.is_resend && client.now() == cue_ && last->end_seq() == message->seq) {
        message->seq = last->seq;
        message->length += last->length;
        cue_ -= waits.back();
        lines.pop_back();
        waits.pop_back();
      }
      last = message;
      const bool quotes_old_byte =
          message->has_sack && static_cast<int32_t>(kServerIsn - message->sack_end) >= 0;
      note(
          fmt::format("{}{} seq {} ack {} length {}{}", message->has(tcp::kSyn) ? "SYN" : "",
                      message->has(tcp::kRst) ? "RST" : "", message->seq - isn_,
                      message->has(tcp::kAck) ? message->ack - kServerIsn : 0, message->length,
                      quotes_old_byte ? fmt::format(" quotes -{}", kServerIsn + 1 - message->sack_end) : ""));
    }
    add(client.has_failed() ? "failed" : "alive", {});
  }

  Subject& client;

 private:
  void note(const std::string& line) {
    add(line, client.now() - cue_);
    cue_ = client.now();
  }

  static constexpr uint32_t kServerIsn = 1000000;

  Tuple tuple_;
  uint32_t isn_ = 0;
  uint32_t acked_ = 1;
  Time cue_;
};

}  // namespace ff::lab
