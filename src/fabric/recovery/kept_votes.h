// A table with no witness may be an older copy that no monitor can expose, and lack UDP flows that are still
// open. To deny such a flow would free its votes, and give it to a second server. So the host frees no UDP
// vote for as long as a flow may be idle, and the votes lead each of those flows back to it.
//
// Where that is not enough, the flow is refused. A vote names no backend, so a host with several servers
// answers as a closed port would, unless every grant says that the flow is new. And a home that rebuilds from
// this table with no ledger has lost those votes, so it grants no UDP flow until the doubt is over.
//
// The votes of flows that the host has shed are kept in the same way.
#pragma once

#include "fabric/recovery/last_beat.h"
#include "fabric/recovery/shed_flows.h"

namespace ff {

class KeptVotes {
 public:
  KeptVotes(HoldTable::Header& header, const LastBeat& last_beat, ShedFlows& shed)
      : header_(header), last_beat_(last_beat), shed_(shed) {}

  void begin() { header_.keeps_udp_votes_s = kUdpIdle / 1s; }
  bool are_kept() const { return header_.keeps_udp_votes_s > 0; }
  uint16_t seconds_left() const { return shed_.any() ? msg::kWhileASiteIsSilent : header_.keeps_udp_votes_s; }
  // Even with a witness, the monitors have the last word.
  bool may_free(const Flow& flow) const {
    return !last_beat_.awaits_answer() && (flow.is_tcp() || !are_kept()) && !shed_.may_have(flow);
  }
  // Like a flow's idle time, this passes only with a quorum in sight. Beside a silent site, the flows that
  // the table may lack are then overdue, and count as shed.
  void tick(Time now, bool quorum_in_sight, bool has_missed_a_site) {
    if (!are_kept() || !quorum_in_sight || now - counted_at_ < 1s) return;
    if (header_.keeps_udp_votes_s == 1 && has_missed_a_site) shed_.add_unknown();
    if (std::exchange(counted_at_, now) != Time{}) --header_.keeps_udp_votes_s;
  }

 private:
  HoldTable::Header& header_;
  const LastBeat& last_beat_;
  ShedFlows& shed_;
  Time counted_at_{};
};

}  // namespace ff
