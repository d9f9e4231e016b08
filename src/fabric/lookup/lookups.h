// Rule 7: finds a tuple's route, or finds that there is none and tells the client. For a host in trouble this
// is done before the verdict, so that the reset can follow it at once. This class keeps the cases, gathers
// their facts, and carries out what lookup/decision.h makes of them.
#pragma once

#include "fabric/connection/openings.h"
#include "fabric/lookup/case.h"
#include "fabric/lookup/passed_packets.h"
#include "fabric/lookup/refusal_line.h"

namespace ff {

class Lookups {
 public:
  Lookups(const IngressParts& parts, Openings& openings, const Votes& votes);

  void on_miss(const Key& key, const Packet& packet, Time received, DatagramName name);
  // A packet that went off as msg::Moved.
  void on_returned(Peer& from, const Key& key, const Packet& packet, Time received,
                   const msg::Returned& returned);
  // The cached `route` leads to a host that is not alive, or that we have no address for.
  void on_doubtful_route(const Key& key, const Packet& packet, Time received, Route route, DatagramName name);
  // A client of a host in trouble that has sent nothing here: a UDP one, or one whose own ingress has failed.
  void on_silent_client(const Key& key, Route route, Evidence evidence = {});
  void on_failed_opening(const Key& key, Backlog backlog, const Openings::Failure& failure);
  void on_not_mine(const Key& key, NodeId host, const msg::NotMine& not_mine);

  void prefetch(uint64_t id) const { cases_.prefetch(id); }
  void on_votes(Peer& from, const msg::Votes& votes);
  void on_found(const msg::Found& found);
  void on_absent(Peer& from, const msg::Absent& absent);
  void on_mine(const Peer& from, const msg::Mine& mine);
  void on_verified(Peer& from, const msg::Verified& verified);
  void on_kept(const msg::Kept& kept) { passed_.on_answer(node_.hasher.key(kept.flow), kept.received); }
  // The tuple may have got a cached route.
  void on_opened(const Flow& flow);
  void on_introduction() { recheck_waiting(); }
  Time tick();
  void serialize(Archive& archive) {
    cases_.serialize(archive, [&](Case& open_case) { open_case.serialize(archive, budget_); });
    archive(waiting_, recheck_, yielding_, changes_seen_, route_lowered_, router_settles_at_);
  }

 private:
  // Null if there is no room. A new case has no `due` time, and is not wide.
  Case* find_or_open(const Key& key);
  void note(Case& open_case, Evidence evidence);
  void take(Case& open_case, const Packet& packet, Time received, DatagramName name = {});
  void look_up_failed(const Key& key, Backlog backlog, const Openings::Failure& failure);
  Time refuse_some();
  void recall_last_use(Case& open_case);
  // False if the tuple has a case, or its local home has failed.
  bool pass_to_home(const Key& key, const Packet& packet, Time received);
  void brief_homes(Case& open_case);
  void report_closed(const Key& key, const Packet& packet);
  void go_wide(Case& open_case, bool bars = false);
  void pass_to_every_site(Case& open_case);
  bool needs_hosts(const Case& open_case) const;
  void do_without_homes(Case& open_case);
  Facts facts_of(const Case& open_case) const;
  void wait(Case& open_case, Duration at_most);

  // These may close the case. Whatever a wide lookup learns leads to advance().
  void on_hint(Case& open_case, const msg::Votes& hint);
  void pursue(Case& open_case);
  void pursue_unvouched(Case& open_case);
  void pursue_disowned(Case& open_case);
  void advance(Case& open_case);
  void retry(Case& open_case);
  void end(Case& open_case, Proof proof);
  void end_cut(Case& open_case);
  // These return whether they did.
  bool follow_cached_route(Case& open_case);
  bool drop_unanswerable(Case& open_case);

  // Returns whether the packets are on their way to a live host.
  bool follow_hint(Case& open_case);

  // These close the case.
  void resolve(Case& open_case, Route route);
  void open(Case& open_case, bool looked_up);
  void close(Case& open_case, Counter backlog_cause);

  void recheck_waiting();
  Time take_back_unanswered();
  Time run_timers();

  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  Openings& openings_;
  const Votes& votes_;
  BacklogBudget& budget_;
  LookupLimits limits_{node_};
  Pending<Case, true> cases_;
  PassedPackets passed_{node_};
  RefusalLine refusals_{node_};  // A successor leaves them to try again.
  std::vector<uint64_t> waiting_;
  std::deque<uint64_t> recheck_;
  std::deque<uint64_t> yielding_;         // Quiet cases that are due.
  TokenBucket rechecks_{400'000, 4'000};  // So that a verdict's resets do not all go in one burst.
  TokenBucket rescues_{500, 64};          // Of passed packets, however busy the fabric is.
  uint64_t changes_seen_ = 0;
  bool route_lowered_ = false;
  Time router_settles_at_{};  // It has followed the last lowering by then.
  Duration hint_takes_{};     // The longest of late.
};

}  // namespace ff
