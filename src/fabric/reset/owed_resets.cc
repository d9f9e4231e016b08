#include "fabric/reset/owed_resets.h"

namespace ff {
namespace {

constexpr size_t kMostOwed = size_t{1} << 19;
constexpr size_t kTurnsPerTick = 1024;
constexpr uint8_t kProbesInTime = kAnswerDue / kBetweenProbes;
constexpr uint8_t kMostProbes = kSlowestRouterTakes / kBetweenProbes + kProbesInTime;
static_assert(kBetweenProbes > 2 * kSuspectAfter, "a RST's trouble has been noticed by its first turn");

}  // namespace

void OwedResets::add(const Hold& hold) {
  if (owed_.size() < kMostOwed)
    owed_.push_back(
        {hold.flow, hold.server_acked - 1, hold.client_acked, hold.isn, hold.via, node_.now(), node_.now()});
}

Time OwedResets::tick(bool is_in_trouble) {
  const Time now = node_.now();
  if (now - std::exchange(ticked_at_, now) >= kSuspectAfter || is_in_trouble) troubled_at_ = now;
  for (size_t turns = 0; !owed_.empty(); ++turns) {
    // In a calm the turns only forget, which can wait.
    if (const Time due = owed_.front().turn_at + kBetweenProbes; due > now)
      return owed_.front().turn_at <= troubled_at_ + kSuspectAfter ? due : Time::max();
    if (turns == kTurnsPerTick || !pace_.open(now)) return std::max(now, pace_.opens_at());
    Owed owed = owed_.front();
    owed_.pop_front();
    if (take_turn(owed, is_in_trouble)) owed_.push_back(owed);
  }
  return Time::max();
}

bool OwedResets::take_turn(Owed& owed, bool is_in_trouble) {
  const bool has_left = owed.was_sent && troubled_at_ + kSuspectAfter < owed.turn_at;
  if ((has_left && owed.probes == 0) || owed.probes == kMostProbes ||
      node_.now() - owed.reset_at > kFenceAfter)
    return false;
  Hold* hold = table_.find(node_.hasher.key(owed.flow));
  if (hold != nullptr && (hold->open() || hold->connecting() || hold->finished())) return false;
  // The tuple has had a whole connection since, so this one's client has gone.
  if (hold != nullptr && hold->state == Hold::State::kAborted && hold->isn != owed.isn) return false;
  const bool has_answered = hold != nullptr && owed.probes > 0 && hold->keepalives == 0;
  // Its answers may go to a lost site until its router has left that.
  const bool is_way_whole = node_.peers.alive(owed.via);
  if (has_left && (has_answered || (owed.probes >= kProbesInTime && is_way_whole))) return false;
  owed.turn_at = node_.now();
  owed.was_sent = owed.probes < kProbesInTime || !is_in_trouble;
  if (!owed.was_sent) return true;
  ++owed.probes;
  pace_.spend(node_.now(), 1);
  if (hold != nullptr) hold->keepalives = 1;
  // A BSD client may take the window from a bare ACK, so it is not zero.
  ends_.send_to_client(Hold{.flow = owed.flow}, {owed.seq, owed.ack, tcp::kAck, UINT16_MAX},
                       Counter::kProbeKeepalive);
  return true;
}

}  // namespace ff
