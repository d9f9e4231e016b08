// A new connection's first packet may go to a host only once a quorum of homes has recorded that host. So its
// ingress keeps the packet, asks for a round, and then sends the packet as an Admit until the host has
// admitted it. Whether the round may start at all is for admission/admission_control.h to say.
#pragma once

#include <functional>

#include "fabric/admission/admission_control.h"
#include "fabric/connection/home.h"
#include "fabric/connection/parts.h"
#include "fabric/connection/slow_runners.h"
#include "fabric/tcp/second_copies.h"
#include "table/pending.h"

namespace ff {

class Openings {
 public:
  // A UDP flow that fails to open may be an old one, so it is handed back to be looked up, not refused.
  struct Failure {
    msg::Refusal why;
    NodeId admitted_to;  // The host that may have its first packet.
    bool looked_up;      // Before this attempt.
    Time began;
    Time since;  // The flow's first packet here, which may have begun an earlier round.
    NodeId offered_to = NodeId::kNone;  // The round may have won unheard, and a collector admitted it there.
  };
  using HandBack = std::function<void(const Key&, Backlog, const Failure&)>;

  Openings(const IngressParts& parts, Home& home, HandBack hand_back);

  void prefetch(const Key& key) {
    openings_.prefetch(key);
    admission_.prefetch(key);
  }
  void prefetch(uint64_t id) const { openings_.prefetch(id); }
  void prefetch_end(uint64_t id, const Key& key) const {
    openings_.prefetch(id);
    openings_.prefetch(key);
  }
  void on_syn(const Key& key, const Packet& syn, Time received);
  void open_udp(const Key& key, Backlog backlog, bool looked_up, Time since);
  bool has(const Key& key) const { return openings_.find(key) != nullptr; }
  // Keeps a UDP packet if its flow is being opened.
  bool keep(const Key& key, Bytes packet, Time received, DatagramName name);
  // Keeps a TCP packet that follows a SYN whose host is about to answer.
  bool keep_after_syn(const Key& key, const Packet& packet, Time received);

  // As a home: some ingress has left this SYN for its client to repeat.
  void on_left(const msg::Owed& left) { left_.add(node_.hasher.key(left.flow), left.isn, node_.now()); }
  // As a home, before the round begins.
  void tell_if_left(Peer& ingress, const msg::Open& open);

  void on_proposed(Peer& from, const msg::Proposed& proposed);
  void on_chosen(Peer& from, const msg::Chosen& chosen);
  void on_refused(const Peer& from, const msg::Refused& refused);
  void on_rejected(Peer& from, const msg::Rejected& rejected);
  void on_admitted(uint64_t id, Route route);
  void on_reused(const msg::Reused& reused);
  void on_no_place(const msg::NoPlace& no_place);
  void on_confirmed(const Key& key);

  SecondCopies& second_copies() { return second_copies_; }
  AdmissionControl& admission() { return admission_; }
  Time tick();
  void serialize(Archive& archive);

 private:
  // An opening goes through these in order, and back to kVoting if its round was too old for the gate. It is
  // done when end() erases it, in any of them.
  enum class Stage : uint8_t {
    kQueued,     // It waits for its turn.
    kVoting,     // It has asked for a round.
    kAdmitting,  // That round has won, and the host has yet to answer.
  };
  // At its host.
  enum class Place : uint8_t {
    kAssumed,
    kNone,
    kIfSynsAreReal,  // It may then borrow a repeater's.
  };
  struct Voting {
    NodeId runner = NodeId::kNone;  // Of the latest round.
    bool is_last = false;           // The ingress will not run another itself.
    bool copy_waits = false;        // It came after the offer, and is admitted when the round ends.
    bool is_put_off = false;        // The runner has yet to be asked, since the last round was rejected.

    void serialize(Archive& archive) { archive(runner, is_last, copy_waits); }
  };
  struct Opening : PendingItem {
    Stage stage = Stage::kQueued;
    Place place = Place::kAssumed;
    Share share = Share::kNone;
    bool persist = true;  // False only for a UDP flow that has not been looked up.
    bool resent = false;  // A home has seen its SYN before.
    bool reused = false;  // The server may have an old socket, and need one SYN to clear it and one to open.
    uint32_t rounds = 0;  // That it has asked for.
    uint32_t admits = 0;  // That its host may have been sent.
    Voting voting;
    NodeId admitted_to = NodeId::kNone;
    NodeId offered_to = NodeId::kNone;
    Ballot offered_at{};
    msg::Chosen chosen{};
    Backlog backlog;
    Answer answer;
    Time since{};  // See Failure.
    Time started{};
    Time pass_at = Time::max();  // The first packet then goes to another site too.

    bool is_queued() const { return stage == Stage::kQueued; }
    bool is_voting() const { return stage == Stage::kVoting; }
    bool has_won() const { return stage == Stage::kAdmitting; }
    Time deadline() const { return backlog.front().received + kDeadline; }  // Rule 2.
  };

  void on_copy(Opening& opening);
  void on_second_syn(Opening& opening, Bytes syn, Time received);
  NodeId first_runner(ShardId shard) const;
  NodeId best_read(const Opening& opening) const;
  bool homes_have_stalled(ShardId shard) const;
  void review_patience(Opening& opening) const;
  void on_long_wait(Opening& opening);
  bool is_better_repeated(const Opening& opening) const;
  bool leave_for_repeat(Opening& opening);
  bool has_room(const Key& key, const Answer& answer);
  void turn_away_udp(const Key& key, Backlog backlog, const Failure& failure);
  Opening& begin(const Key& key, Backlog backlog, const Answer& answer, bool persist);
  void note_repeat(Opening& opening);
  bool start(Opening& opening);
  Time start_some();
  Time check_last_tries();
  Time challenge_some();
  void on_timer(Opening& opening);
  void ask_for_round(Opening& opening, NodeId runner);
  DatagramName name_first(Opening& opening);
  void admit(Opening& opening);
  void await_host(Opening& opening, const Peer& host);
  void await_round(Opening& opening, Time at_latest);
  void pursue(Opening& opening);
  void pass_to_another_site(Opening& opening);
  void retry(Opening& opening);
  void borrow_or_wait(Opening& opening, bool has_spare);
  void end(Opening& opening);
  void fail(Opening& opening, msg::Refusal why);

  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  BacklogBudget& budget_;
  const OwnRoute& own_route_;
  HandBack hand_back_;
  Pending<Opening, true> openings_{node_.hasher, node_.first_id};
  // Second SYNs that a host has taken. Should it fail before its server answers, the third would be late.
  struct LastTry {
    Key key;
    uint32_t isn = 0;
    Time due{};
  };
  std::deque<LastTry> last_tries_;
  FirstTries left_;
  SlowRunners slow_runners_{node_};
  AnswerTimer answers_;
  AdmissionControl admission_;
  SecondCopies second_copies_{node_, budget_};
};

}  // namespace ff
