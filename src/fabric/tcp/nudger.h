// The nudge. When players' packets may have been lost for a while, it undoes the back-off of both ends' TCP
// with ICMP errors (RFC 6069), so that they try again before the promised second is over. See
// docs/internals/tcp.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "fabric/knowledge.h"
#include "fabric/offload/lent_holds.h"
#include "fabric/tables/hold_table.h"
#include "fabric/tcp/canaries.h"
#include "fabric/tcp/tcp_repair.h"
#include "table/pacing.h"

namespace ff {

class Nudger {
 public:
  Nudger(const Knowledge& node, Counters& counters, HoldTable& table, const LentHolds& lent, TcpRepair& tcp);

  // `node.peers` can be believed only with a fresh view.
  Time tick(bool fresh_view);

 private:
  using GapDate = uint16_t;  // When it began, in beats. It wraps.

  // A time in which some connections' packets did not arrive, and how far the search for them has got.
  struct Gap {
    Time began;
    SiteSet sites;
    absl::flat_hash_set<NodeId> forwarders;
    bool agent_was_down = false;  // So the servers' packets were lost too, unseen.
    bool is_local = false;        // No other site's router has to converge.
    Time search_from{};
    uint8_t more_errors = 0;  // Than usual, for a back-off that has had time to grow.
    size_t searched = 0;
    std::shared_ptr<Canaries> canaries{};  // Null if its length is known.
  };

  struct Nudge {
    uint32_t record;
    HoldId id;
    uint8_t rounds_left;
    bool agent_was_down;
    uint8_t more_errors;
    GapDate date;
    std::shared_ptr<const Canaries> canaries;
  };

  // Busy, quiet and half-open connections have a queue each, and so have those behind a router of seconds.
  struct Queue {
    uint8_t rounds;
    Duration interval;
    std::map<Time, std::deque<Nudge>> by_due;  // A gap's nudges are due at only a few different times.
    size_t size = 0;

    Time due() const { return by_due.empty() ? Time::max() : by_due.begin()->first; }
    void push(Time at, const Nudge& nudge) {
      by_due[at].push_back(nudge);
      ++size;
    }
  };

  void watch_self(bool fresh_view);
  bool is_cut_off() const;
  void watch_shortage();
  void watch_peers();
  void add(Gap gap);
  Time search();
  Time ask_canaries();
  void enlist(const Gap& gap, uint32_t record);
  void enlist_server(const Gap& gap, uint32_t record);
  bool is_latest(const Nudge& nudge) const { return latest_gaps_[nudge.record] == nudge.date; }
  void stop_awaiting(const Nudge& nudge, Hold& hold) const { hold.awaited &= !is_latest(nudge); }
  Time first_due(const Gap& gap, const Hold& hold) const;
  Nudge take_first(Queue& queue);
  Time watch_half_open();
  Time serve(Queue& queue);
  bool outlasts_router(const Nudge& nudge, const Hold& hold) const;
  Time serve_lasting();
  bool send_round(const Nudge& nudge, const Hold& hold, bool busy);
  Time ask_shut_servers();
  bool may_probe(const Nudge& nudge, const Queue& queue) const;
  void spend(size_t packets);
  bool way_is_back(const Hold& hold) const;
  size_t send(const Hold& hold, Direction direction, size_t errors);

  const Knowledge& node_;
  Counters& counters_;
  HoldTable& table_;
  const LentHolds& lent_;
  TcpRepair& tcp_;

  Time ticked_at_;
  std::optional<Time> shortage_began_;
  bool fresh_view_ = false;
  uint64_t changes_seen_ = 0;
  Time watched_at_{};
  SiteSet troubled_sites_;
  std::vector<NodeId> live_forwarders_;

  std::deque<Gap> gaps_;
  std::vector<std::shared_ptr<Canaries>> canaries_;  // Of the gaps that are not yet judged.
  Queue busy_;
  Queue quiet_;
  Queue half_open_;
  Queue lasting_;
  Queue shut_servers_;
  // For each record whose client is awaited. An earlier gap's nudges must not end the wait for a later one's.
  std::vector<GapDate> latest_gaps_;
  TokenBucket searches_;
  TokenBucket packets_;
  TokenBucket reserve_;
  TokenBucket lasting_nudges_;
};

}  // namespace ff
