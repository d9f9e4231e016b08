#include "fabric/tcp/deaf_servers.h"

namespace ff {
namespace {

constexpr Duration kBetweenLooks = 2 * kBeat;
constexpr Duration kFirstQuestionAfter = 200ms;  // A server may delay its ACK.
constexpr uint32_t kFewestQuestions = 6;
// An end that has stopped resending has been heard, or else it starts a new wait with its next try.
constexpr Duration kLongestWait = 5s;
constexpr size_t kMostWaits = 4096;
constexpr size_t kMostFirstSegments = 256;

// A server that has yet to accept drops its client's bytes, and may answer a question with a RST.
bool must_answer(const Hold& hold) { return hold.open() && !hold.connecting() && !hold.is_unused(); }

bool awaits_first_bytes(const Hold& hold) {
  return hold.open() && !hold.connecting() && hold.is_unused() && hold.client_next != hold.client_acked;
}

}  // namespace

void DeafServers::keep_if_first(const Hold& hold, const Packet& resend) {
  if (resend.kind != PacketKind::kTcp || !awaits_first_bytes(hold) ||
      first_segments_.size() >= kMostFirstSegments)
    return;
  first_segments_.try_emplace(
      hold.id, FirstSegment{hold.flow, {resend.bytes.begin(), resend.bytes.end()}, node_.clocks.awake()});
}

bool DeafServers::repeats(HoldId id, const FirstSegment& segment) {
  const Hold* hold = find(id, segment.flow);
  if (hold == nullptr || !awaits_first_bytes(*hold) || node_.clocks.awake() - segment.since > kOutageAllowed)
    return false;
  return ends_.repeat_if_dropped(*hold, segment.bytes);
}

Hold* DeafServers::find(HoldId id, const Flow& flow) const {
  Hold* hold = table_.find(node_.hasher.key(flow));
  return hold != nullptr && hold->id == id ? lent_.refreshed(hold) : nullptr;
}

void DeafServers::suspect(const Hold& hold) {
  if (!hold.flow.is_tcp() || !must_answer(hold)) return;
  if (const auto found = waits_.find(hold.id); found != waits_.end()) {
    found->second.has_resent |= found->second.questions > 0;
  } else if (waits_.size() < kMostWaits) {
    const Time now = node_.clocks.awake();
    waits_.emplace(hold.id, Wait{hold.flow, hold.client_acked, hold.server_next, now, now});
  }
}

void DeafServers::on_dropped(Hold& hold, Abort abort) {
  if (const auto found = waits_.find(hold.id); found != waits_.end()) found->second.has_resent = true;
  lent_.refresh(hold);
  if (awaits_first_bytes(hold)) reset(hold, abort);
}

void DeafServers::reset(Hold& hold, Abort abort) {
  notifier_.reset_unheard(hold.flow, hold.server_next);
  abort(hold);
}

void DeafServers::tick(bool is_in_order, Abort abort) {
  if (!is_in_order) forget_all();
  if ((waits_.empty() && first_segments_.empty()) || node_.clocks.awake() < looked_at_ + kBetweenLooks)
    return;
  looked_at_ = node_.clocks.awake();
  absl::erase_if(first_segments_, [&](const auto& entry) { return !repeats(entry.first, entry.second); });
  absl::erase_if(waits_, [&](auto& entry) { return !goes_on(entry.first, entry.second, abort); });
}

// A socket answers only so many questions, so their failure counts only beside a resend's.
bool DeafServers::goes_on(HoldId id, Wait& wait, Abort abort) {
  const Duration waited = node_.clocks.awake() - wait.since;
  if (waited < kFirstQuestionAfter) return true;
  Hold* hold = find(id, wait.flow);
  if (hold == nullptr || !must_answer(*hold) || hold->client_acked != wait.client_acked) return false;
  // A server that hears nothing soon runs out of window. By then its resends are too rare to begin anew with.
  if (std::exchange(wait.server_next, hold->server_next) != hold->server_next)
    wait.still_since = node_.clocks.awake();
  const bool is_still = node_.clocks.awake() - wait.still_since > kOutageAllowed;
  if (is_still && wait.questions >= kFewestQuestions && wait.resend_failed) {
    reset(*hold, abort);
    return false;
  }
  ++wait.questions;
  ends_.ask_server(*hold);
  wait.resend_failed = wait.has_resent;
  return waited < kLongestWait;
}

}  // namespace ff
