// A far client that loses two segments in a gap cannot make up for both in time, since each step of TCP's
// recovery takes a round trip to the host. So the first step is taken near the client. When a site falls
// silent, the host asks its far clients how much they have written. If that is more than has come, the home
// in their new site sends a SACK for all but the first missing byte. Linux resends the first segment at once,
// and the rest when the server's ACK shows that the SACK was wrong. A sender keeps what is only SACKed (RFC
// 2018).
#pragma once

#include "fabric/tables/hold_table.h"
#include "fabric/tcp/far_clients.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"

namespace ff {

// At an ingress: the client's answer shows that it cannot have lost two segments.
bool is_needless_answer(const Packet& packet);
// At a home, for any moved packet. `isns` are its vote's.
void send_early_sack(Node& node, const Packet& packet, Isns isns);

class EarlyQuestions {
 public:
  EarlyQuestions(Node& node, HoldTable& table, const LentHolds& lent, const TcpEnds& ends)
      : node_(node), table_(table), lent_(lent), ends_(ends) {}

  void on_client_packet(SiteId from) {
    Way& way = ways_[from];
    const Duration pause = std::min(node_.now() - std::exchange(way.heard_at, node_.now()), kPauseTooLong);
    way.longest_pause = std::max(way.longest_pause - pause / 64, pause);
  }
  Time tick();

 private:
  static constexpr Duration kPauseTooLong = 60ms;  // For a silence to be told from it in time.

  struct Way {
    Time heard_at{};
    Duration longest_pause{};  // Of late.
  };

  void ask(Hold& hold);

  Node& node_;
  HoldTable& table_;
  const LentHolds& lent_;
  const TcpEnds& ends_;
  std::array<Way, kMaxSites> ways_{};
  TokenBucket questions_{kRepairsPerSecond, kRepairsAtOnce};
  Time search_began_{};
  size_t searched_ = 0;
};

}  // namespace ff
