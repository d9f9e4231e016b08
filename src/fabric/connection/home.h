// A forwarder as the home of its shards: it votes, keeps routes, and answers lookups and copies.
#pragma once

#include "fabric/connection/auditor.h"
#include "fabric/connection/grants.h"
#include "fabric/connection/half_open_holds.h"
#include "fabric/connection/home_limits.h"
#include "fabric/recovery/depositor.h"
#include "fabric/recovery/resumption.h"
#include "fabric/recovery/route_fetch.h"
#include "fabric/tables/bars.h"
#include "fabric/tables/pages.h"

namespace ff {

constexpr Duration kBetweenStamps = 250ms;

class Home {
 public:
  explicit Home(Node& node, LedgerMemory* ledger = nullptr);

  void prefetch_seat(ShardId shard) const {
    seats_.prefetch(shard);
    vote_log_.prefetch(shard);
  }
  void on_propose(Peer& from, const msg::Propose& propose);
  // After a batch of proposals.
  void send_grants() { grants_.send(); }
  void on_routed(Peer& from, const msg::Routed& routed);
  void on_finished(const msg::Finished& finished);
  void on_half_open(const msg::HalfOpen& news);
  void on_release(const msg::Release& release);
  void on_absent(const Peer& host, const msg::Absent& absent);
  void on_read(Peer& from, const msg::Read& read, Channel channel);
  void on_closed(const msg::Closed& closed);
  void on_told(const msg::Told& told);
  void on_copy(Peer& from, const msg::Copy& copy);
  void on_sole_copy(Peer& from, const msg::Copy& copy, Revision line);
  void on_page(Peer& from, const msg::Page& page);
  void on_record(Peer& host, const msg::Record& record);
  void on_membership(const Membership& membership);
  // After the first membership.
  // Rule 14. Nothing else may be called until resume_a_shard() has returned false.
  void resume(const Resumption& resumption);
  bool resume_a_shard();
  void tick();
  void ask_about_missing_hosts();
  // Copies, audits and deposits.
  Time repair();

  // Its votes for the tuple.
  msg::Votes hint(const Key& key);

  // Whether its votes for the tuple count toward a quorum's answer.
  bool is_witness(const Key& key) const;
  bool is_half_open(const Flow& flow, Route route) {
    return half_open_.has_any() && half_open_.has(node_.hasher.key(flow), route);
  }

  Seats& seats() { return seats_; }
  Bookmark& bookmark() { return bookmark_; }
  Votes& votes() { return votes_; }
  HomeLimits& limits() { return limits_; }
  LastHolds& last_holds() { return last_holds_; }
  Transfers& transfers() { return transfers_; }
  Depositor& depositor() { return depositor_; }
  const RouteFetch& route_fetch() const { return route_fetch_; }
  std::optional<Time>& whole_copy_due() { return whole_copy_due_; }

  // All but the votes' table, which a VoteCopier has carried before.
  void serialize(Archive& archive) {
    archive(votes_, seats_, vote_log_, transfers_, depositor_, auditor_, bars_, overflowed_, cut_off_,
            in_touch_at_, woke_at_, must_reach_, last_holds_);
  }

 private:
  struct Early {  // A proposal that came before its epoch did, or while its shard was catching up.
    ShardId shard;
    NodeId runner;
    msg::Propose propose;
  };

  void on_seats_changed(ShardId shard, Seat before);
  bool may_grant(ShardId shard) const;
  void answer_early_proposals();
  bool objects_for_claim(Peer& runner, const Key& key, const msg::Propose& propose);
  void grant(Peer& runner, ShardId shard, const msg::Propose& propose, bool may_be_old);
  void stamp(Peer& forwarder, Ballot ballot);
  void pass_on_fetched(Peer& ingress, const Key& key);
  void make_room_for_shard(const msg::Page& page);
  bool has_missed_letters(Duration gap);
  void notice_absence();
  bool complete(ShardId shard) const;
  bool list(const msg::Copy& copy, msg::Page& whole);
  template <typename Message>
  void spread(ShardId shard, NodeId host, Message message);
  SiteSet sites_to_tell(ShardId shard, const Flow& flow, NodeId host) const;

  Node& node_;
  Seats seats_;
  Votes votes_;
  Bookmark bookmark_;
  VoteLog vote_log_;
  Transfers transfers_;
  RouteFetch route_fetch_;
  PageServer pages_;
  HomeLimits limits_{node_, votes_};
  LastHolds last_holds_{node_, node_.transport};
  Auditor auditor_;
  Depositor depositor_{node_, node_.transport, seats_, transfers_, votes_, vote_log_, bookmark_};
  HalfOpenHolds half_open_;
  Grants grants_{node_.transport};
  Bars bars_{node_};
  std::deque<Early> early_;
  uint64_t changes_seen_ = 0;
  bool overflowed_ = false;  // It has had no room for a vote that other homes may have.
  bool cut_off_ = false;
  std::optional<Time> whole_copy_due_;  // On the awake clock. It has missed the releases of a short cut.
  Ballot joined_at_{};                  // When it was last not cut off.
  Time trusted_pause_ended_{};  // No refresh has followed that pause. On the awake clock, like the next.
  Time in_touch_at_ = node_.clocks.awake();
  // After a long pause, or a time alone, its seats may have moved. So may its site's votes, after a time out
  // of touch. Its answers then count for no quorum until it has had time to hear the other sites, and has
  // then read as far in etcd as any of them.
  std::vector<ShardId> unread_;     // Their votes are still only in the ledger.
  std::vector<ShardId> unresumed_;  // They do not count as caught up yet.
  std::optional<Time> woke_at_;
  Revision must_reach_ = Revision::kNone;
};

}  // namespace ff
