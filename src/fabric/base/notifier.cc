#include "fabric/base/notifier.h"

#include "fabric/base/timing.h"
#include "packet/headers.h"

namespace ff {
namespace {

constexpr uint32_t kResetRepeats = 2;
constexpr size_t kMostRepeatsWaiting = 131072;  // About a second's worth.
constexpr size_t kRepeatsPerTick = 256;
constexpr uint32_t kOfANote = 1;  // As its ISN, so that it does not pass for a UDP flow's refusal.

constexpr std::array kResetCounters{Counter::kResetGone, Counter::kResetDead, Counter::kResetCut,
                                    Counter::kResetHostRetired, Counter::kResetReleased};
constexpr std::array kRefusalCounters{
    Counter::kRefusedNoBackend, Counter::kRefusedTableFull, Counter::kRefusedConflict,
    Counter::kRefusedDeadHost,  Counter::kRefusedBusy,      Counter::kRefusedTimeout,
    Counter::kRefusedLimited,   Counter::kRefusedBlocked,   Counter::kRefusedUnclaimed};

size_t reset_bytes(const Flow& flow) { return headers::ip_bytes(flow.is_v4()) + headers::kTcpBytes; }

}  // namespace

// A tuple that is gone may be forged, and its owner gets no more packets than were sent in its name. An ICMP
// error is repeated only if a dead host's votes keep the tuple's next flow from opening.
void Notifier::send_reset(const Flow& flow, uint32_t seq, Proof proof, NodeId host) {
  // An open flow has one end, and its client must hear of that whatever others send. Its tuple opens
  // again only after a longer silence than this. A dead host's client may try a new session sooner, and no
  // flood can add to those tuples.
  const Duration silence = proof == Proof::kDead ? kMargin : kLinger;
  const auto cost = flow.is_tcp() || !resets_.has_told_since(flow, now_ - silence)
                        ? std::nullopt
                        : std::optional(AnswerBudget::kExtra);
  const bool repeated = proof == Proof::kDead || (proof == Proof::kCut && flow.is_tcp());
  send({flow, {.seq = seq, .flags = tcp::kRst}, repeated ? kResetRepeats : 0, false, cost, host});
  if (proof == Proof::kDead && flow.is_tcp()) later_resets_.add(flow, seq, host, now_);
}

void Notifier::reset(const Flow& flow, uint32_t seq, Proof proof, NodeId host) {
  send_reset(flow, seq, proof, host);
  record(resets_, {flow, kResetCounters[static_cast<size_t>(proof)], host, 0, now_});
}

bool Notifier::reset_uncounted(const Flow& flow, uint32_t seq, Proof proof, NodeId host, bool spares_copies) {
  if (spares_copies) {
    repeat(flow, seq);
    later_resets_.add(flow, seq, host, now_);
  } else {
    send_reset(flow, seq, proof, host);
  }
  return resets_.add({flow, Counter::kResetDead, host, 0, now_}) == EndingLog::News::kClient;
}

void Notifier::repeat(const Flow& flow, uint32_t seq) { send({flow, {.seq = seq, .flags = tcp::kRst}}); }

void Notifier::reset_unheard(const Flow& flow, uint32_t seq, Counter why) {
  record(resets_, {flow, why, NodeId::kNone, 0, now_});
  send({flow, {.seq = seq, .flags = tcp::kRst}, kResetRepeats});
}

void Notifier::refuse(const Flow& flow, uint32_t isn, Counter why) { send(refusal(flow, isn, why)); }

// Some kinds come in bulk, and to addresses that may be forged.
void Notifier::refuse(const Flow& flow, uint32_t isn, msg::Refusal why) {
  const bool in_bulk =
      is_for_want_of_a_turn(why) || why == msg::Refusal::kNoBackend || why == msg::Refusal::kUnclaimed;
  Notice notice =
      refusal(flow, isn, kRefusalCounters[std::min(static_cast<size_t>(why), kRefusalCounters.size() - 1)]);
  if (flow.is_tcp() && !in_bulk && budget_.spend(flow, reset_bytes(flow), AnswerBudget::kExtra, now_))
    notice.repeats = 1;
  send(notice);
}

Notifier::Notice Notifier::refusal(const Flow& flow, uint32_t isn, Counter why) {
  const bool in_bulk =
      why == Counter::kRefusedBusy || why == Counter::kRefusedLimited || why == Counter::kRefusedBlocked;
  bool is_news = true;
  if (in_bulk && flow.is_tcp() && !logged_as_busy_.take(now_)) {
    counters_.add(find_service(services_, flow), why);
  } else {
    is_news = record(refusals_, {flow, why, NodeId::kNone, flow.is_tcp() ? isn : 0, now_});
  }
  return {.flow = flow,
          .segment = {.ack = isn + 1, .flags = tcp::kRst | tcp::kAck},
          .in_bulk = in_bulk,
          .cost = is_news ? AnswerBudget::kNews : AnswerBudget::kExtra};
}

void Notifier::note_ended(const Flow& flow, Counter why) {
  record(refusals_, {flow, why, NodeId::kNone, kOfANote, now_});
}

void Notifier::note_limited(const Flow& flow) {
  if (logged_as_busy_.take(now_))
    refusals_.add({flow, Counter::kDropLimited, NodeId::kNone, kOfANote + 1, now_});
}

void Notifier::turn_away(const Packet& packet) {
  hear(packet);
  if (!packet.has(tcp::kAck)) return refuse(packet.flow, packet.end_seq() - 1, Counter::kRefusedNoService);
  record(refusals_, {packet.flow, Counter::kRefusedNoService, NodeId::kNone, 0, now_});
  send({packet.flow, {.seq = packet.ack, .flags = tcp::kRst}});
}

// A client answers a bare ACK only outside its window, and a NAT passes none beyond it. Of three numbers that
// are a third of the way round apart, one lies behind the window. The last is 0, as a challenge's is.
void Notifier::probe(const Flow& flow, Isns isns, Counter why) {
  constexpr uint32_t kThird = UINT32_MAX / 3;
  counters_.add(why);
  if (isns.known) return send_probe(flow, isns.server, isns.client, tcp::kSyn | tcp::kAck);
  for (const uint32_t seq : {2 * kThird, kThird, 0U}) {
    // With neither number known, one of two opposite acks is of bytes that the NAT takes for sent.
    if (isns == Isns{}) send_probe(flow, seq, 1U << 31, tcp::kAck);
    send_probe(flow, seq, isns.client, tcp::kAck);
  }
}

// conntrack passes a connecting client's RST only if the last ACK's seq was 0.
void Notifier::challenge(const Flow& flow, uint32_t ack) {
  counters_.add(Counter::kProbeAddressProof);
  send_probe(flow, 0, ack, tcp::kAck);
}

// A BSD client may take the window from a bare ACK, so it is not zero.
void Notifier::send_probe(const Flow& flow, uint32_t seq, uint32_t ack, uint8_t flags) {
  send({flow, {.seq = seq, .ack = ack, .flags = flags, .window = UINT16_MAX}});
}

void Notifier::probe_sender(const Flow& flow, uint32_t seq, uint32_t ack, Counter why) {
  constexpr uint32_t kBeyondAnyWindow = 3U << 29;  // A window is under 2^30, and 2^31 would be behind.
  probe(flow, {true, seq - 1, ack + kBeyondAnyWindow}, why);
}

void Notifier::nudge(const Flow& flow, uint32_t quoted_seq) {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_player(flow.client.address, build_unreachable(buffer, flow, Direction::kToClient,
                                                               Unreachable::kHost, quoted_seq));
}

// A connection is reset only once, but a client that goes on trying may be refused for one cause after
// another.
bool Notifier::record(EndingLog& log, const Ending& ending) {
  using enum EndingLog::News;
  const EndingLog::News news = log.add(ending);
  if (news == kClient || (news == kCause && &log == &refusals_))
    counters_.add(find_service(services_, ending.flow), ending.cause);
  return news == kClient;
}

bool Notifier::affords(const Notice& notice, size_t bytes) {
  return !notice.cost || budget_.spend(notice.flow, bytes, *notice.cost, now_);
}

// A moved flow that is refused cannot be told from a new one, so both get it.
void Notifier::say_goodbye(const Notice& notice) {
  const Flow& flow = notice.flow;
  const std::optional<ServiceId> service = find_service(services_, flow);
  if (!service || services_[*service].udp_goodbye.empty()) return;
  std::array<uint8_t, kMaxHeaderBytes + kMaxGoodbyeBytes> buffer;
  const Bytes goodbye = build_udp(buffer, flow, Direction::kToClient, services_[*service].udp_goodbye);
  if (!notice.cost || budget_.spend(flow, goodbye.size(), AnswerBudget::kExtra, now_)) emit(notice, goodbye);
}

// Of the ICMP errors, those that may be repeated may also come late.
void Notifier::emit(const Notice& notice, Bytes packet) {
  ports_.send_to_player(notice.flow.client.address, packet);
  if (messenger_ && !notice.in_bulk && (notice.flow.is_tcp() || notice.repeats > 0))
    messenger_(notice.flow, packet);
}

void Notifier::send(Notice notice) {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  const Flow& flow = notice.flow;
  if (flow.is_tcp()) {
    const Bytes packet = build_tcp(buffer, flow, Direction::kToClient, notice.segment);
    // A copy that waited could follow the client's next SYN, and make a NAT drop that connection's packets.
    do {
      emit(notice, packet);
    } while (notice.repeats-- > 0 && copies_.take(now_));
    return;
  }
  const Bytes error = build_unreachable(buffer, flow, Direction::kToClient, Unreachable::kPort);
  if (!affords(notice, error.size())) return;
  if (!notice.in_bulk) say_goodbye(notice);
  emit(notice, error);
  if (notice.repeats == 0 || repeats_.size() >= kMostRepeatsWaiting) return;
  --notice.repeats;
  notice.due = now_ + kBeat;
  repeats_.push_back(notice);
}

Time Notifier::tick(absl::FunctionRef<bool(NodeId)> is_dead) {
  for (size_t sent = 0; sent < kRepeatsPerTick && !repeats_.empty() && repeats_.front().due <= now_; ++sent) {
    if (!allowance_.take(now_)) break;
    const Notice notice = repeats_.front();
    repeats_.pop_front();
    // After a pause of this process, or the host's return, an ICMP error might end the tuple's next flow.
    if (now_ - notice.due < kSuspectAfter && is_dead(notice.host)) send(notice);
  }
  return repeats_.empty() ? Time::max() : std::max(repeats_.front().due, allowance_.opens_at());
}

Time Notifier::repeat_resets(absl::FunctionRef<bool(NodeId)> keeps_tuples_closed) {
  return later_resets_.tick(now_, allowance_, keeps_tuples_closed, std::bind_front(&Notifier::repeat, this),
                            std::bind_front(&Notifier::probe_after_reset, this));
}

// The tuple may have a new connection, which a SYN could harm. If that is still connecting it answers with a
// RST, which conntrack does not pass: see challenge().
void Notifier::probe_after_reset(const Flow& flow, uint32_t seq) {
  counters_.add(Counter::kProbeDyingHost);
  const uint32_t behind = seq == 1 ? UINT32_MAX : seq - 1;
  for (const uint32_t ack : {1U << 31, 0U}) send_probe(flow, behind, ack, tcp::kAck);
}

bool Notifier::carry_slice(Archive& archive) {
  constexpr size_t kEndingsPerSlice = 4096;
  const bool has_resets = resets_.carry_some(archive, kEndingsPerSlice);
  return refusals_.carry_some(archive, kEndingsPerSlice) && has_resets;
}

void Notifier::serialize(Archive& archive) {
  for (EndingLog* log : {&resets_, &refusals_}) {
    uint64_t unread = log->unread();
    log->carry_some(archive, EndingLog::kCapacity);
    archive(unread);
    log->leave_unread(unread);
  }
  archive(later_resets_);
  abandon_handover();  // If this process goes on, its next successor will have none of them.
}

void Notifier::abandon_handover() {
  for (EndingLog* log : {&resets_, &refusals_}) log->forget_successor();
}

}  // namespace ff
