// Sends every RST, ICMP error and probe that the fabric makes up for a client. It counts each connection
// that it ends or refuses once, however often the client has to be told.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>

#include "fabric/base/answer_budget.h"
#include "fabric/base/ending_log.h"
#include "fabric/base/later_resets.h"
#include "fabric/base/ports.h"
#include "fabric/base/proof.h"
#include "fabric/messages.h"
#include "membership/service.h"
#include "packet/build.h"
#include "table/pacing.h"

namespace ff {

// The fabric could have opened the connection, and has chosen not to. A flood draws very many of these.
inline bool is_for_want_of_a_turn(msg::Refusal why) {
  return why == msg::Refusal::kBusy || why == msg::Refusal::kLimited || why == msg::Refusal::kBlocked;
}

class Notifier {
 public:
  // `now` follows the node's clock.
  Notifier(const std::vector<Service>& services, Ports& ports, Counters& counters, const Time& now)
      : services_(services), ports_(ports), counters_(counters), now_(now) {}

  // Ends an open connection. `seq` must be exactly what a TCP client expects next.
  void reset(const Flow& flow, uint32_t seq, Proof proof, NodeId host);
  // The same for a dead host's client, which the caller must have counted if this returns true.
  // With `spares_copies`, a RST has only its later repeats.
  bool reset_uncounted(const Flow& flow, uint32_t seq, Proof proof, NodeId host, bool spares_copies = false);
  // Answers a TCP client that has been reset, and still sends.
  void repeat(const Flow& flow, uint32_t seq);
  // The same for a TCP connection of this host whose server no longer hears it.
  void reset_unheard(const Flow& flow, uint32_t seq, Counter why = Counter::kResetUnanswered);
  // Ends an attempt to connect. A UDP flow's needs a proof too, since its ICMP error names only the tuple.
  void refuse(const Flow& flow, uint32_t isn, Counter why);
  // The same after a round. Most TCP clients are told twice, since their next SYN may be too late.
  void refuse(const Flow& flow, uint32_t isn, msg::Refusal why);
  // Only for the log: the flow's server has ended it, or a limit drops its packets. It sends nothing.
  void note_ended(const Flow& flow, Counter why);
  void note_limited(const Flow& flow);
  // Answers a packet, other than a RST, for a port of no service.
  void turn_away(const Packet& packet);

  // For a packet that may draw an answer, which it then pays for.
  void hear(const Packet& packet) {
    if (packet.kind == PacketKind::kUdp) budget_.earn(packet.flow, packet.bytes.size());
  }
  AnswerBudget& budget() { return budget_; }

  // An open client answers a probe with an ACK, and a connecting or closed one with a RST whose sequence
  // number is the probe's ack. Only a SYN-ACK is sure to pass a NAT, but one with the wrong numbers harms
  // some TCPs: see "Probes" in docs/internals/protocol.md. So the form depends on what is known. A SYN-ACK
  // with the server's own ISN, or bare ACKs if that is unknown. Neither acknowledges anything.
  void probe(const Flow& flow, Isns isns, Counter why);
  // One bare ACK, for a client that is connecting.
  void challenge(const Flow& flow, uint32_t ack);
  // A SYN-ACK beyond any window, for a client that has just sent these numbers.
  void probe_sender(const Flow& flow, uint32_t seq, uint32_t ack, Counter why);
  // An ICMP host-unreachable, which ends nothing: see tcp/nudger.h.
  void nudge(const Flow& flow, uint32_t quoted_seq);

  // If set, it gets a copy of each notice and probe that does no harm by coming late.
  void copy_to(std::function<void(const Flow&, Bytes)> messenger) { messenger_ = std::move(messenger); }

  // Sends the repeats of ICMP errors that are due. Only a forwarder has any.
  Time tick(absl::FunctionRef<bool(NodeId)> is_dead);
  // The same for the RSTs of dead hosts' clients.
  Time repeat_resets(absl::FunctionRef<bool(NodeId)> keeps_tuples_closed);

  // Refusals and notes are kept apart, so that a flood of them leaves the resets.
  const EndingLog& resets() const { return resets_; }
  const EndingLog& refusals() const { return refusals_; }
  // What this process has told clients before it had this node.
  void inherit(const Notifier& earlier) {
    resets_ = earlier.resets_;
    refusals_ = earlier.refusals_;
  }

  // The logs may be long, so a forwarder's go ahead in slices. When saving, true once they have caught up.
  bool carry_slice(Archive& archive);
  // What no slice has carried.
  void serialize(Archive& archive);
  void abandon_handover();

 private:
  struct Notice {
    Flow flow;
    Segment segment;  // Unless the flow is UDP.
    uint32_t repeats = 0;
    bool in_bulk = false;  // As in an overload, which has no time for a goodbye.
    std::optional<AnswerBudget::Kind> cost;
    NodeId host = NodeId::kNone;
    Time due{};
  };

  void send_reset(const Flow& flow, uint32_t seq, Proof proof, NodeId host);
  void send_probe(const Flow& flow, uint32_t seq, uint32_t ack, uint8_t flags);
  void probe_after_reset(const Flow& flow, uint32_t seq);
  // False if the client is only being told again.
  bool record(EndingLog& log, const Ending& ending);
  // It is recorded, and yet to be sent.
  Notice refusal(const Flow& flow, uint32_t isn, Counter why);
  bool affords(const Notice& notice, size_t bytes);
  void send(Notice notice);
  void emit(const Notice& notice, Bytes packet);
  void say_goodbye(const Notice& notice);

  const std::vector<Service>& services_;
  Ports& ports_;
  Counters& counters_;
  const Time& now_;
  std::function<void(const Flow&, Bytes)> messenger_;
  AnswerBudget budget_;
  EndingLog resets_;
  EndingLog refusals_;
  std::deque<Notice> repeats_;
  LaterResets later_resets_;
  TokenBucket logged_as_busy_{1'000, 1'000};  // The log costs an overloaded node more than the RST.
  // After a site loss, the first notices matter more than the repeats. A RST's copies cannot wait.
  TokenBucket allowance_{150'000, 1'500};
  TokenBucket copies_{150'000, 20'000};
};

}  // namespace ff
