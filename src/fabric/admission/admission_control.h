// In a flood or an overload, more connections ask to open than the forwarder has time for, or than the tables
// have places for. This decides whether a new connection's round starts now, waits in a line, or never
// starts.
//
// Familiar networks have their own turns, and repeats go first. A first SYN that gets no turn is deferred: it
// draws no answer, unless the flood repeats its SYNs too (address_proofs.h). Deferring would only double a
// lasting overload of real clients, so those are refused.
#pragma once

#include "fabric/admission/address_proofs.h"
#include "fabric/admission/answer_timer.h"
#include "fabric/admission/first_tries.h"
#include "fabric/admission/flood_guard.h"
#include "fabric/admission/waiting_line.h"
#include "fabric/tables/unconfirmed_shares.h"

namespace ff {

class AdmissionControl {
 public:
  AdmissionControl(const Knowledge& node, Transport& transport, Counters& counters, Notifier& notifier,
                   Seats& seats, const Votes& votes, AnswerTimer& answers);

  // A first packet has come.
  void prefetch(const Key& key) { first_tries_.prefetch(key, node_.now()); }
  Answer on_syn(const Key& key, uint32_t isn, Time received);
  bool was_turned_away(const Key& udp_flow) {
    return first_tries_.has(udp_flow, 0, node_.now()) || guard_.has_shed(udp_flow.flow);
  }
  // Whether it may at least wait.
  bool has_room(const Flow& flow, const Answer& answer);

  // The turn to start a round. `id` names the opening.
  bool has_line(const Flow& flow, const Answer& answer) {
    return flow.is_tcp() || answer.repeated ? !line_for(flow, answer).empty() : udp_flows_wait();
  }
  void join_line(const Flow& flow, const Answer& answer, uint64_t id) { line_for(flow, answer).join(id); }
  // The client has sent its first packet again, so an opening that waits joins the repeaters' line too.
  void on_repeat(const Flow& flow, Answer& answer, std::optional<uint64_t> waits_as);
  // The share in which the flow now has a place. With kNone, its round may not start yet.
  Share take_turn(const Flow& flow, const Answer& answer);
  // Calls `start` for the first of each line that still `waits`. Returns when to call again.
  Time serve_lines(absl::FunctionRef<bool(uint64_t id)> waits, absl::FunctionRef<bool(uint64_t id)> start);

  // An opening has got no turn, or no place at its host.
  void turn_away_syn(const Key& key, const Answer& answer, Bytes syn);
  void turn_away_udp(const Key& key) {
    first_tries_.add(key, 0, node_.now());
    guard_.expect_again(key.flow);
  }
  // A gate knows nothing of familiar networks, so their clients may pass there for repeaters.
  bool may_borrow_at_gate(const Flow& flow, const msg::NoPlace& answer);
  // Leaves a SYN unanswered, and remembers it. False if there is no room for that.
  bool defer(const Key& key, const Answer& answer);
  // Whether a SYN waits behind a flood or a lasting overload, which more waiting would not outlast.
  bool is_swamped(const Flow& flow, const Answer& answer) {
    return line_for(flow, answer).overflows(node_.now()) || is_flood(flow, answer);
  }
  bool syns_look_real() const { return shares_.syns_look_real(); }
  bool wants_repeats() const { return first_tries_.in_use(node_.now()) || guard_.is_flooded(); }

  // An opening has had its turn.
  void on_round_won(Time started) {
    answered_up_to_ = std::max(answered_up_to_, started);
    all_are_answered_ |= started == last_start_;
  }
  // `unused` is the place that it has not passed on to a route.
  void on_ended(const Flow& flow, Share unused);
  void on_confirmed(const Flow& flow, Share share);

  // Whether this RST answers a challenge.
  bool take_proof(const Key& key, const Packet& reset);
  AddressProofs& proofs() { return proofs_; }
  FloodGuard& guard() { return guard_; }

  void tick();
  void serialize(Archive& archive);

 private:
  // Each kind of client has its own lines, and the kinds are served in turn.
  enum Kind : uint8_t { kFamiliarTcp, kOtherTcp, kFamiliarUdp, kQuietUdp, kOtherUdp, kKinds };
  struct Lines {
    WaitingLine first;
    WaitingLine repeated;
    WaitingLine proven;

    bool empty() const { return first.empty() && repeated.empty() && proven.empty(); }
    void serialize(Archive& archive) { archive(first, repeated, proven); }
  };

  bool udp_flows_wait() const {
    return !std::ranges::all_of(std::span(lines_).subspan(kFamiliarUdp), &Lines::empty);
  }
  Kind kind_of(const Flow& flow) const;
  WaitingLine& line_for(const Flow& flow, const Answer& answer);
  void note_repeated_syn();
  bool is_flood(const Flow& flow, const Answer& answer);
  bool has_time(const Answer& answer) const;
  bool may_pass_flood(const Flow& flow, const Answer& answer);

  const Knowledge& node_;
  Counters& counters_;
  Notifier& notifier_;
  const Seats& seats_;
  const Votes& votes_;
  AnswerTimer& answers_;
  size_t running_ = 0;     // The openings that have had their turn.
  Time answered_up_to_{};  // When the newest round that has won was started.
  size_t udp_turns_ = 0;
  Time last_start_{};
  bool all_are_answered_ = false;
  std::array<Lines, kKinds> lines_;
  Pace pace_;
  UnconfirmedShares shares_{node_};
  FirstTries first_tries_;
  AddressProofs proofs_;
  FloodGuard guard_;
  TokenBucket real_deferrals_{1'000, 4'000};  // As many as a line takes when they come back.
  TokenBucket beside_flood_{1'000, 200};
};

}  // namespace ff
