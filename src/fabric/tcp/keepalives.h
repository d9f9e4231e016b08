// A TCP client or server may vanish without a word, and its hold would then never end. So a connection that
// has been idle for long is asked whether it lives, and reset if it never answers.
#pragma once

#include "fabric/tcp/tcp_ends.h"

namespace ff {

class Keepalives {
 public:
  Keepalives(const Clocks& clocks, const Rules& rules, Counters& counters, const LentHolds& lent,
             const TcpEnds& ends)
      : clocks_(clocks), rules_(rules), counters_(counters), lent_(lent), ends_(ends) {}

  // Both are for an open connection.
  static Seconds due_at(const Hold& hold);
  void keep_alive(Hold& hold, Seconds now, bool quorum_in_sight);
  void note_overload() { overloaded_at_ = clocks_.awake(); }

 private:
  bool may_be_silenced(const Hold& hold, Seconds now) const;

  const Clocks& clocks_;
  const Rules& rules_;
  Counters& counters_;
  const LentHolds& lent_;
  const TcpEnds& ends_;
  Time overloaded_at_{};  // On the awake clock.
};

}  // namespace ff
