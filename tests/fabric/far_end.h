// A client, what stands before it, and its server, each as touchy as some real one is. They note every harm
// that a segment does them. They keep no congestion window, and resend at a fixed pace.
#pragma once

#include <optional>
#include <string>

#include "tests/fabric/wired_fabric.h"

namespace ff {

enum class FarKind : uint8_t {
  kLinux,
  kGvisor,           // Resends nothing into a shut window, and reports an ICMP error to its program.
  kApple,            // The same, and it takes the window of a segment that is behind its own.
  kNeedsTimestamps,  // RFC 7323, 3.2.
  kFastOpen,
  kSynCookies,     // Its server keeps no socket before the handshake's end, or after the close.
  kStrictTracker,  // Drops what is outside the windows, and any SYN on an open connection.
  kResettingNat,   // Answers the same with a RST.
};

class FarEnd {
 public:
  FarEnd(FarKind kind, const Flow& flow, const Time& now) : kind_(kind), flow_(flow), now_(now) {}

  void connect();
  void write(uint32_t bytes) { unsent_ += bytes; }
  void server_writes(uint32_t bytes);
  // The server answers the next request and closes, and then so does the client.
  void close_after_a_request() { is_short_ = true; }
  // As if so many more bytes had gone each way. It takes three calls, a round trip apart, to show the fabric.
  void skip(uint32_t up, uint32_t down, int call);
  uint32_t uploaded() const { return client_.next - client_.isn; }
  uint32_t downloaded() const { return server_.next - server_.isn; }

  void tick();
  void on_client_packet(const Packet& packet);  // One that has come to the client.
  void on_server_packet(const Packet& packet);

  // With those that show only once all is calm again.
  std::vector<std::string> harms() const;

  std::vector<Owned> from_client;
  std::vector<Owned> from_server;
  int shuttings = 0;

 private:
  enum class State : uint8_t { kClosed, kConnecting, kOpen };
  struct End {
    uint32_t isn;
    uint32_t next = isn + 1;
    uint32_t acked = isn;
    uint32_t expected = 0;
    State state = State::kClosed;
    Time resends_at{};
    Time answers_from{};  // One segment in 500 ms that is outside its window.
  };

  void send(Direction direction, Segment segment, uint32_t length = 0);
  void send_syn();
  void acknowledge(Direction direction);
  void challenge(Direction direction);
  bool passes_tracker(const Packet& packet);
  void on_connecting_client(const Packet& packet, bool has_options);
  void on_closed_server(const Packet& packet);
  void take_window(const Packet& packet);
  bool is_linux() const { return kind_ != FarKind::kGvisor && kind_ != FarKind::kApple; }
  End& sender(Direction direction) { return direction == Direction::kToServer ? client_ : server_; }

  FarKind kind_;
  Flow flow_;
  const Time& now_;
  End client_{.isn = 4'000'000'000};
  End server_{.isn = 70'000};
  uint16_t true_window_ = 60'000;  // The server reads nothing, so it is far less after the first bytes.
  uint16_t believed_window_ = 0;
  uint32_t unsent_ = 0;
  bool is_short_ = false;
  bool has_opened_ = false;
  std::vector<std::string> harms_;
};

}  // namespace ff
