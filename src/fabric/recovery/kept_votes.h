// A table with no watermark may be an older copy that no monitor can expose, and lack UDP flows that are
// still open. To deny such a flow would free its votes, and give it to a second server. So the host frees no
// UDP vote for as long as a flow may be idle, and the votes lead each of those flows back to it.
//
// Where that is not enough, the flow is refused. A vote names no backend, so a host with several servers
// answers as a closed port would, unless every grant says that the flow is new. And a home that rebuilds from
// this table with no ledger has lost those votes, so it grants no UDP flow until the doubt is over.
#pragma once

#include "fabric/recovery/last_beat.h"

namespace ff {

class KeptVotes {
 public:
  KeptVotes(HoldTable::Header& header, const LastBeat& last_beat) : header_(header), last_beat_(last_beat) {}

  void begin() { header_.keeps_udp_votes_s = kUdpIdle / 1s; }
  bool are_kept() const { return header_.keeps_udp_votes_s > 0; }
  uint16_t seconds_left() const { return header_.keeps_udp_votes_s; }
  // Even with a watermark, the monitors have the last word.
  bool may_free(const Flow& flow) const {
    return !last_beat_.awaits_answer() && (flow.is_tcp() || !are_kept());
  }
  bool lacks_none() const { return !last_beat_.awaits_answer() && !are_kept(); }
  // Like a flow's idle time, this passes only with a quorum in sight.
  void tick(Time now, bool quorum_in_sight) {
    if (!are_kept() || !quorum_in_sight || now - counted_at_ < 1s) return;
    if (std::exchange(counted_at_, now) != Time{}) --header_.keeps_udp_votes_s;
  }

 private:
  HoldTable::Header& header_;
  const LastBeat& last_beat_;
  Time counted_at_{};
};

}  // namespace ff
