// Rule 7: finds a tuple's route, or finds that there is none and tells the client. For a host in trouble this
// is done before the verdict, so that the reset can follow it at once. This class takes the packets, answers
// and timers to their cases, and settles those that the local home can. The others go to lookup/decider.h.
#pragma once

#include "fabric/lookup/decider.h"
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
  // For a packet that has no route to a live host.
  void prefetch(const Key& key) const {
    cases_.prefetch(key);
    resets_.prefetch(key);
  }
  void prefetch_passed(uint64_t id) const { passed_.prefetch(id); }
  void on_votes(Peer& from, const msg::Votes& votes);
  void on_found(const msg::Found& found);
  void on_absent(Peer& from, const msg::Absent& absent);
  void on_mine(const Peer& from, const msg::Mine& mine);
  void on_verified(Peer& from, const msg::Verified& verified);
  void on_kept(const msg::Kept& kept);
  SilenceDates& dates() { return dates_; }
  PendingResets& resets() { return resets_; }
  // The tuple may have got a cached route.
  void on_opened(const Flow& flow);
  bool has_backlog() const { return limits_.has_backlog(); }
  void on_introduction() { decider_.recheck_waiting(); }
  Time tick();
  void serialize(Archive& archive) { archive(cases_, passed_, resets_, decider_, yielding_, dates_); }

 private:
  void look_up_failed(const Key& key, Backlog backlog, const Openings::Failure& failure);
  bool has_no_time_for_case(const Key& key) const;
  void pass_again(const PassedPackets::Passed& passed);
  void rescue(const PassedPackets::Passed& passed);
  void release(const PassedPackets::Passed& passed);
  void look_up(const PassedPackets::Passed& passed);
  void look_up_client(const PendingResets::Sighting& client);

  // These may close the case.
  void on_hint(Case& open_case, const msg::Votes& hint);
  void pursue_unvouched(Case& open_case);
  void pursue_disowned(Case& open_case);
  void retry(Case& open_case);

  Time refuse_some();
  Time run_timers();

  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  Openings& openings_;
  const Votes& votes_;
  LookupLimits limits_{node_};
  Cases cases_;
  PendingResets resets_{node_, seats_, limits_, [this](const auto& client) { look_up_client(client); }};
  PassedPackets passed_{node_.clocks, resets_, node_.counters};
  Passing passing_;
  SilenceDates dates_{node_.clocks, node_.peers, node_.transport, node_.services};
  Decider decider_{node_, seats_, openings_, cases_, passing_, limits_, dates_};
  RefusalLine refusals_{node_};    // A successor leaves them to try again.
  std::deque<uint64_t> yielding_;  // Quiet cases that are due.
  TokenBucket rescues_{500, 64};   // Of passed packets, however busy the fabric is.
  Duration hint_takes_{};          // The longest of late.
};

}  // namespace ff
