// A new connection at its ingress: a round, then the first packet as an Admit, until the host says Mine.
#pragma once

#include <functional>

#include "fabric/home/collector.h"
#include "fabric/ingress/address_proof.h"
#include "fabric/ingress/answer_timer.h"
#include "fabric/ingress/parts.h"
#include "fabric/ingress/waiting_line.h"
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

  Openings(const IngressParts& parts, AddressProof& proof, const Recall& recall, HandBack hand_back);

  void on_syn(const Key& key, const Packet& syn, Time received);
  // True if the RST answered a challenge or a prompt, and so was for us.
  bool on_reset(const Key& key, uint32_t seq);
  // Call it when challenges begin.
  void challenge_put_off();
  void open_udp(const Key& key, Backlog backlog, bool looked_up, Time since);
  // Keeps a UDP packet if its flow is being opened.
  bool keep(const Key& key, Bytes packet, Time received);

  void on_proposed(Peer& from, const msg::Proposed& proposed);
  void on_chosen(Peer& from, const msg::Chosen& chosen);
  void on_refused(const msg::Refused& refused);
  void on_rejected(Peer& from, const msg::Rejected& rejected);
  void on_mine(uint64_t id, Route route);
  // A host has said that it holds a UDP flow, in answer to a question.
  void on_open_already(const Key& key, Route route);

  Time tick();
  void carry(Archive& archive);

 private:
  struct Opening : PendingItem {
    Backlog backlog;
    Answer answer;
    bool persist = true;         // False only for a UDP flow that has not been looked up.
    bool put_off = false;        // Its round has yet to be asked for.
    bool last_round = false;     // The ingress will not run another itself.
    bool copy_expected = false;  // A challenged client sends its SYN again.
    bool copy_waiting = false;   // It came after the offer, and is admitted when the round ends.
    Time since{};                // See Failure.
    std::optional<msg::Chosen> chosen;
    NodeId admitted_to = NodeId::kNone;
    NodeId offered_to = NodeId::kNone;
    Ballot offered_at{};

    Time deadline() const { return answer.received + kDeadline; }  // Rule 2.
  };

  void on_copy(Opening& opening);
  bool has_room() const;
  Opening& begin(const Key& key, Backlog backlog, uint32_t isn, bool persist);
  void start(Opening& opening);
  void start_some();
  void ask_for_round(Opening& opening, NodeId runner);
  void admit(Opening& opening);
  void await_mine(Opening& opening, const Peer& host);
  void await_round(Opening& opening, Time at_latest);
  void pursue(Opening& opening);
  void retry(Opening& opening);
  void end(Opening& opening);
  void fail(Opening& opening, msg::Refusal why);

  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  AddressProof& proof_;
  BacklogBudget& budget_;
  HandBack hand_back_;
  Pending<Opening, true> openings_;
  WaitingLine put_off_;
  AnswerTimer answers_;
};

}  // namespace ff
