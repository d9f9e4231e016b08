// Rule 3: gets a quorum of homes to record one host for a tuple. The ingress's local home usually runs the
// round, so that a forwarder's wide-area messages go to the same few peers.
#pragma once

#include <deque>

#include "fabric/admission/table_delay.h"
#include "fabric/connection/home.h"
#include "fabric/connection/overdue_sites.h"
#include "fabric/placement/residents.h"
#include "table/pending.h"

namespace ff {

class Rounds {
 public:
  Rounds(Node& node, Home& home, const Residents& residents, OwnRoute& own_route)
      : node_(node),
        home_(home),
        residents_(residents),
        table_delay_(node, node.transport, home.seats(), own_route) {}

  void prefetch(uint64_t id) const { rounds_.prefetch(id); }
  void on_open(Peer& from, const msg::Open& open);
  void on_placed(const msg::Placed& placed);
  void on_stamp(Peer& from, const msg::Stamp& stamp) const;
  void on_grant(Peer& from, const msg::Grant& grant);
  void on_deny(Peer& from, const msg::Deny& deny);
  void on_claimed(Peer& from, const msg::Claimed& claimed);
  void on_yielded(Peer& from, const msg::Yielded& yielded);
  void on_pong(Peer& from, const msg::Pong& pong) { table_delay_.on_pong(from, pong); }
  Time tick();
  void serialize(Archive& archive);

 private:
  // What a round has won. A tuple that moves needs a win for the same host in each of its shards (rule 15).
  struct Win {
    NodeId host = NodeId::kNone;
    Ballot ballot = Ballot::kNone;
    Revision current_to = Revision::kNone;
    bool may_be_old = false;
  };

  struct Round : PendingItem {
    NodeId ingress = NodeId::kNone;
    msg::Open request{};
    Time deadline{};
    Duration patience{};
    NodeId host = NodeId::kNone;
    Ballot ballot = Ballot::kNone;
    Revision epoch = Revision::kNone;
    Revision current_to = Revision::kNone;  // Up to here the shard has had no later epoch.
    MapStep step = MapStep::kNone;
    ShardId other_shard = 0;  // The key's own, unless the tuple moves.
    Win won_in_other;
    Round* twin = nullptr;  // It runs in the other shard meanwhile. With none, this one goes on to that.
    Panel panel;
    SiteSet granted;
    SiteSet denied;
    SiteSet full;
    SiteSet objected;                           // For a claim.
    EtcdRevision claims = EtcdRevision::kNone;  // By which its host was chosen. kNone if it follows a vote.
    NodeId rival = NodeId::kNone;
    SiteSet collectors;
    bool may_be_prolonged = false;  // Once, by a stall. A SYN's repeat can then use its votes.
    bool overrides = false;
    bool may_be_old = false;
    bool rival_races = false;  // The rival is a UDP flow's, and its round may still be running.
    bool sent_blind = false;   // No quorum was in sight when its last proposal left.
    bool host_was_silent = false;
  };

  struct Waiting {
    msg::Placed request;
    Time since;
  };

  Time start_waiting();
  bool should_lapse(const Key& key, NodeId host) const;
  NodeId voted_host(const Key& key) const;
  NodeId choose_host(const Key& key, const msg::Open& request, NodeId ingress,
                     NodeId known = NodeId::kNone) const;
  void start(NodeId ingress, const msg::Open& open, NodeId known);
  bool leave_to_better_informed(const Key& key, const msg::Placed& request);
  EtcdRevision own_claims() const { return node_.peers.membership()->claims.read_to(); }
  void begin(Round& round, NodeId host, EtcdRevision claims);
  void name_collector(Round& round);
  msg::Propose proposal_of(const Round& round) const;
  void propose(Round& round);
  void await_grants(Round& round);
  Duration lateness(const Round& round) const;
  void count(Round& round, SiteId site, bool may_be_old);
  void on_won(Round& round);
  void reconsider(Round& round);
  void break_tie(const Round& round);
  bool sees_a_quorum(const Round& round) const;
  bool may_be_queued(const Round& round) const;
  bool may_resend(Round& round);
  bool meets_a_stall(const Round& round) const;
  void retry(Round& round);
  void hurry_outdated();
  size_t live_seats_outside(const Round& round, SiteSet excluded) const;
  size_t seats_that_may_grant(const Round& round, SiteSet excluded) const;
  void refuse(Round& round, msg::Refusal why);

  Node& node_;
  Home& home_;
  const Residents& residents_;
  TableDelay table_delay_;
  OverdueSites overdue_sites_{node_};
  Pending<Round, false> rounds_{node_.hasher, node_.first_id};
  std::deque<Waiting> waiting_;
  TokenBucket stamp_requests_{1000, 100};
  TokenBucket blind_resends_{200, 2000};
  uint64_t seat_changes_seen_ = 0;
  Periodic outdated_timer_{10ms};
};

}  // namespace ff
