#include "fabric/admission/admission_control.h"

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr size_t kLineRoom = 4096;
// A UDP client that is turned away has no second try, so it is kept until it may have sent its next packet.
constexpr size_t kFirstUdpLineRoom = 65536;
// The window: rounds may run this far ahead of their answers, and this many may always run.
constexpr Duration kMostQueueing = 100ms;
constexpr size_t kLeastWindow = 1024;

}  // namespace

AdmissionControl::AdmissionControl(const Knowledge& node, Transport& transport, Counters& counters,
                                   Notifier& notifier, Seats& seats, const Votes& votes, AnswerTimer& answers)
    : node_(node),
      counters_(counters),
      notifier_(notifier),
      seats_(seats),
      votes_(votes),
      answers_(answers),
      lines_{Lines{WaitingLine(kLineRoom), WaitingLine(kLineRoom), WaitingLine(kLineRoom)},
             Lines{WaitingLine(kLineRoom), WaitingLine(kLineRoom), WaitingLine(kLineRoom)},
             Lines{WaitingLine(kFirstUdpLineRoom), WaitingLine(kLineRoom), WaitingLine(0)},
             Lines{WaitingLine(kFirstUdpLineRoom), WaitingLine(kLineRoom), WaitingLine(0)},
             Lines{WaitingLine(kFirstUdpLineRoom), WaitingLine(kLineRoom), WaitingLine(0)}},
      proofs_(node, transport, notifier, seats),
      guard_(node, transport, counters, seats) {}

AdmissionControl::Kind AdmissionControl::kind_of(const Flow& flow) const {
  if (guard_.is_familiar(flow)) return flow.is_tcp() ? kFamiliarTcp : kFamiliarUdp;
  if (!flow.is_tcp()) return guard_.is_quiet(flow) ? kQuietUdp : kOtherUdp;
  // After a failure a stranger cannot be left to send again, and would be refused with the flood.
  const bool is_spared =
      wants_repeats() && !answers_.may_defer({.received = node_.now()}) && guard_.stands_apart(flow);
  return is_spared ? kFamiliarTcp : kOtherTcp;
}

WaitingLine& AdmissionControl::line_for(const Flow& flow, const Answer& answer) {
  Lines& lines = lines_[kind_of(flow)];
  if (answer.proven) return lines.proven;
  return answer.repeated ? lines.repeated : lines.first;
}

Answer AdmissionControl::on_syn(const Key& key, uint32_t isn, Time received) {
  Answer answer{isn, received, received + kDeadline, first_tries_.has(key, isn, node_.now())};
  if (wants_repeats() && !guard_.is_familiar(key.flow)) guard_.note_syn(key.flow);
  answer.proven = proofs_.has(key.flow);
  answer.repeated |= answer.proven || guard_.has_shed(key.flow);
  if (answer.repeated) {
    answers_.resume(answer);
    note_repeated_syn();
  } else {
    shares_.note_first_syn(kind_of(key.flow) == kFamiliarTcp);
  }
  return answer;
}

void AdmissionControl::note_repeated_syn() {
  shares_.note_repeated_syn();
  if (shares_.repeats_look_forged()) proofs_.note_shortage();
}

bool AdmissionControl::is_flood(const Flow& flow, const Answer& answer) {
  return shares_.is_flooded(kind_of(flow) == kFamiliarTcp) && answers_.may_defer(answer);
}

bool AdmissionControl::has_room(const Flow& flow, const Answer& answer) {
  if (shares_.is_noisy(flow)) return false;  // In a line it would hold up those behind it.
  WaitingLine& line = line_for(flow, answer);
  if (!flow.is_tcp()) return line.has_room(pace_, node_.now());
  const bool familiar = kind_of(flow) == kFamiliarTcp;
  // A flood's rounds would take every moment that we win back, and keep all the homes behind too.
  if ((node_.load.lately_behind() || node_.load.has_swamped_site()) && is_flood(flow, answer)) return false;
  // In a flood the wait would be mostly in vain, and a client takes its timeout from its handshake's length.
  if (!answer.repeated && !line.empty() &&
      (shares_.out_of_credit(familiar) || (proofs_.challenges() && shares_.syns_look_forged())))
    return false;
  return line.has_room(pace_, node_.now());
}

void AdmissionControl::on_repeat(const Flow& flow, Answer& answer, std::optional<uint64_t> waits_as) {
  WaitingLine& line = lines_[kind_of(flow)].repeated;
  if (flow.is_tcp()) note_repeated_syn();
  if (answer.repeated || (waits_as && !line.has_room(pace_, node_.now()))) return;
  answer.repeated = true;
  if (waits_as) line.join(*waits_as);
}

// New connections get the time that open ones leave, here and at the homes.
bool AdmissionControl::has_time(const Answer& answer) const {
  if (!node_.load.has_time_for_opening(answer.received)) return false;
  // The inbox then holds the lookups and resets of open connections.
  if (node_.load.inbox_behind() && answers_.follows_an_outage(answer.received)) return false;
  const Duration ahead = node_.now() - answered_up_to_ - patience_for(node_.peers.roll_round_trip());
  return running_ < kLeastWindow || ahead < kMostQueueing;
}

// Those that are no part of a SYN flood have no further try to wait for, and cost little beside it.
bool AdmissionControl::may_pass_flood(const Flow& flow, const Answer& answer) {
  return (answer.repeated || !flow.is_tcp()) && shares_.is_flooded(/*familiar=*/false) &&
         beside_flood_.open(node_.now());
}

Share AdmissionControl::take_turn(const Flow& flow, const Answer& answer) {
  const bool goes_first = !has_time(answer);
  if (goes_first && !may_pass_flood(flow, answer)) return Share::kNone;
  const Kind kind = kind_of(flow);
  const Share share = shares_.take(flow, {.repeated = answer.repeated,
                                          .last_chance = !answers_.may_defer(answer),
                                          .familiar = kind == kFamiliarTcp || kind == kFamiliarUdp,
                                          .quiet = kind == kQuietUdp,
                                          .proven = answer.proven});
  if (share == Share::kNone) {
    guard_.note_shortage();
    return share;
  }
  if (goes_first) beside_flood_.spend(node_.now(), 1);
  if (running_++ == 0 || all_are_answered_) answered_up_to_ = node_.now();
  all_are_answered_ = false;
  last_start_ = node_.now();
  pace_.count_served(node_.now());
  return share;
}

Time AdmissionControl::serve_lines(absl::FunctionRef<bool(uint64_t)> waits,
                                   absl::FunctionRef<bool(uint64_t)> start) {
  const auto has_next = [&](WaitingLine& line) {
    while (!line.empty() && !waits(line.front())) line.pop();
    return !line.empty();
  };
  const auto start_next = [&](WaitingLine& line) { return has_next(line) && start(line.front()); };
  // Those that the repeaters' line has served must not fill the first.
  for (Lines& lines : lines_) has_next(lines.first);
  const auto serve = [&](size_t kind) {
    Lines& lines = lines_[kind];
    return start_next(lines.proven) || start_next(lines.repeated) || start_next(lines.first);
  };
  // UDP's kinds share one turn, or they would crowd TCP out.
  const auto serve_udp = [&] {
    for (size_t tries = kFamiliarUdp; tries < kKinds; ++tries) {
      if (serve(kFamiliarUdp + udp_turns_++ % (kKinds - kFamiliarUdp))) return true;
    }
    return false;
  };
  for (size_t started = 0; started < kStartsPerTick;) {
    const size_t before = started;
    for (const Kind kind : {kFamiliarTcp, kOtherTcp}) started += serve(kind) ? 1 : 0;
    started += serve_udp() ? 1 : 0;
    if (started > before) continue;
    return std::ranges::all_of(lines_, &Lines::empty) ? Time::max() : node_.now() + 1ms;
  }
  return node_.now();
}

void AdmissionControl::turn_away_syn(const Key& key, const Answer& answer, Bytes syn) {
  const bool may_help = shares_.syns_look_forged() || real_deferrals_.take(node_.now());
  if (!may_help || !answers_.may_defer(answer) || !defer(key, answer))
    return notifier_.refuse(key.flow, answer.isn, msg::Refusal::kBusy);
  proofs_.on_deferred(key.flow, syn, answer.received);
}

bool AdmissionControl::may_borrow_at_gate(const Flow& flow, const msg::NoPlace& answer) {
  if (!guard_.is_familiar(flow)) return false;
  return flow.is_tcp() ? !answer.needs_proof && !shares_.is_flooded(/*familiar=*/true) : answer.has_spare;
}

bool AdmissionControl::defer(const Key& key, const Answer& answer) {
  if (!first_tries_.add(key, answer.isn, node_.now())) return false;
  counters_.add(Counter::kDeferredSyns);
  answers_.defer(key, answer);
  guard_.expect_again(key.flow);
  return true;
}

void AdmissionControl::on_ended(const Flow& flow, Share unused) {
  invariant(running_ > 0, "only an opening that has had its turn ends here");
  --running_;
  shares_.give_back(flow, unused, false);
}

void AdmissionControl::on_confirmed(const Flow& flow, Share share) {
  guard_.on_confirmed(flow);
  shares_.give_back(flow, share, true);
}

bool AdmissionControl::take_proof(const Key& key, const Packet& reset) {
  const uint32_t isn = AddressProofs::challenged_isn(key, reset.seq);
  if (!first_tries_.has(key, isn, node_.now())) return false;
  proofs_.on_answer(key.flow, isn);
  return true;
}

void AdmissionControl::tick() {
  shares_.tick(seats_, votes_);
  first_tries_.tick(node_.now());
  guard_.tick(udp_flows_wait());
  pace_.tick(node_.now());
}

// The shares begin afresh, as does the cache that knows who has a place in them.
void AdmissionControl::serialize(Archive& archive) {
  for (Lines& lines : lines_) lines.serialize(archive);
  archive(running_, guard_, proofs_);
}

}  // namespace ff
