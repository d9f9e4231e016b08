// One end of a TCP connection, like Linux where a balancer can tell: when it resends, which resets it
// accepts, and what draws a challenge ACK. It keeps no segment that comes out of order.
#pragma once

#include "lab/rules/round_trips.h"
#include "lab/sim/history.h"
#include "packet/build.h"

namespace ff::lab::sim {

// The answer of a machine that has no such connection.
std::optional<Segment> reset_for(const Packet& packet);

class TcpEnd {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // A segment that is not `ours` answers one from another connection.
    virtual void transmit(const Segment& segment, bool ours) = 0;
    virtual void on_open() = 0;
    virtual void on_message(size_t index, Bytes message) = 0;
    // `cause` is the packet that reset or refused it, if any.
    virtual void on_end(End end, const Packet* cause) = 0;
  };

  struct Options {
    Direction direction = Direction::kToServer;  // Of what it sends.
    uint32_t isn = 0;
    std::optional<Duration> fixed_timeout;  // A game's own timer, in place of Linux's.
    bool hurries_syn = false;
  };

  TcpEnd(Timeline& timeline, Owner& owner, Connection& connection, const Options& options)
      : timeline_(timeline), owner_(owner), connection_(connection), options_(options) {}

  void connect();
  void accept(const Packet& syn);
  // Returns false if the connection is over and the packet is no longer its business.
  bool receive(const Packet& packet);

  void write();
  void close();
  // Ends at once; only kAborted tells the peer.
  void drop(End end);
  // Resends now, and forgets the back-off.
  void hurry();

  bool over() const { return state_ == State::kOver; }
  bool writable() const { return state_ == State::kOpen && !closing_; }
  bool all_acknowledged() const { return acknowledged_ == sent(); }
  uint32_t peer_isn() const { return peer_isn_; }
  uint32_t next_seq() const { return options_.isn + sent(); }
  bool has_sent_up_to(uint32_t seq) const { return seq - options_.isn <= sent(); }
  // Whether a SYN would end the open connection on FreeBSD 9, or make any BSD discard bytes that it must
  // resend.
  bool would_be_harmed_by(const Packet& packet) const;

 private:
  enum class State : uint8_t { kSynSent, kSynReceived, kOpen, kOver };

  // The segment whose round trip is being measured.
  struct Timed {
    uint32_t offset = 0;
    Time sent;
  };

  // Sequence space used so far, the SYN and the FIN included.
  uint32_t sent() const { return static_cast<uint32_t>(1 + messages_ * kMessageBytes + (closing_ ? 1 : 0)); }
  bool in_window(uint32_t seq) const;

  void receive_connecting(const Packet& packet);
  void receive_segment(const Packet& packet);
  void receive_error(const Packet& packet);
  bool take_ack(const Packet& packet);
  void take_data(const Packet& packet);
  void challenge();
  void send_ack();
  void send_new(uint32_t offset);
  void send_from(uint32_t offset);
  void arm_timer();
  void on_timeout();
  void finish(End end, const Packet* cause);

  Timeline& timeline_;
  Owner& owner_;
  Connection& connection_;
  Options options_;
  State state_ = State::kSynSent;
  size_t messages_ = 0;
  uint32_t acknowledged_ = 0;  // Counted from the ISN.
  uint32_t peer_isn_ = 0;
  std::optional<uint32_t> resent_to_;  // Set if the last resend did not fit one segment.
  uint32_t expected_seq_ = 0;
  size_t messages_received_ = 0;
  bool closing_ = false;
  bool peer_closed_ = false;
  bool resent_syn_early_ = false;
  RoundTrips round_trips_;
  std::optional<Timed> timed_;
  int timeouts_ = 0;
  uint32_t recovered_at_ = 0;     // What had been sent at the last timeout of an open connection.
  bool began_with_probe_ = true;  // Linux sends none until all that is acknowledged.
  uint64_t timer_ = 0;            // Only the newest timer counts.
  std::optional<Time> challenged_;
};

}  // namespace ff::lab::sim
