// TCP sends a RST only once, and a client that only listens then waits for good. One may be lost with an
// exit, in a cut, or while this agent stands still. So each is remembered for a moment, and if there has been
// such trouble its client is probed. One that is still open answers, and so draws another. The RST itself is
// not repeated, since it could close a NAT's mapping for the tuple's next connection.
#pragma once

#include <deque>

#include "fabric/tables/hold_table.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"

namespace ff {

class OwedResets {
 public:
  OwedResets(const Knowledge& node, HoldTable& table, const TcpEnds& ends)
      : node_(node), table_(table), ends_(ends) {}

  // Its client has just been sent a RST.
  void add(const Hold& hold);
  // `is_in_trouble` while replies, or the clients' answers, may be lost.
  Time tick(bool is_in_trouble);

 private:
  struct Owed {
    Flow flow;
    uint32_t seq;  // Behind the client's window.
    uint32_t ack;
    uint32_t isn;
    NodeId via;
    Time reset_at;
    Time turn_at;
    uint8_t probes = 0;
    bool was_sent = true;  // The RST or a probe, in that turn.
  };

  // False if nothing more is owed.
  bool take_turn(Owed& owed, bool is_in_trouble);

  const Knowledge& node_;
  HoldTable& table_;
  const TcpEnds& ends_;
  std::deque<Owed> owed_;  // By their turns.
  TokenBucket pace_{50'000, 1000};
  Time ticked_at_ = node_.now();
  Time troubled_at_{};
};

}  // namespace ff
