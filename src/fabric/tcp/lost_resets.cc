#include "fabric/tcp/lost_resets.h"

namespace ff {
namespace {

// A RST that answers our question has the number that we gave it, and the client may be further on.
bool may_be_ignored(const Hold& hold, const Packet& reset) {
  return reset.has(tcp::kRst) && !reset.has(tcp::kAck) && !hold.open() && !hold.connecting() &&
         (hold.lagging || reset.seq != hold.server_next);
}

}  // namespace

void LostResets::tick(bool is_in_order) {
  if (is_in_order) ask_after_absence();
  probe_aborted_again();
}

void LostResets::ask_after_absence() {
  constexpr size_t kRecordsAtOnce = 20'000;
  const std::span<Hold> records = table_.records();
  if (unasked_ == 0 && std::exchange(asks_again_, false)) unasked_ = records.size();
  for (size_t seen = 0; unasked_ > 0 && seen < kRecordsAtOnce && lag_questions_.open(node_.now()); ++seen) {
    Hold& hold = records[--unasked_];
    keep_reset_if_owed(hold);
    if (hold.id == HoldId::kNone || !hold.open() || hold.connecting()) continue;
    lent_.take_back(hold);  // The server's answer must come to us.
    // Its resends will find out, unless the server has acknowledged them in the kernel.
    if (hold.is_unused() && !hold.lagging && hold.client_next != hold.client_acked) continue;
    lag_questions_.spend(node_.now(), 1);
    // A server that defers its accept must not be asked: see keepalives.cc.
    hold.is_unused() ? ends_.probe_client(hold) : ends_.ask_server(hold);
    answers_due_by_ = node_.now() + kBetweenProbes;
    if (hold.is_unused()) probed_.push_back({node_.now() + kBetweenProbes, &hold, hold.id});
  }
  // The client ignores the first if it has just answered a home's probe, which no agent heard.
  for (; !probed_.empty() && probed_.front().due <= node_.now(); probed_.pop_front()) {
    const auto& [due, hold, id] = probed_.front();
    if (hold->id != id || !hold->open() || hold->connecting() || !hold->is_unused()) continue;
    lent_.take_back(*hold);
    if (hold->is_unused()) ends_.probe_client(*hold);
  }
}

bool LostResets::answers_question(const Hold& hold, const Packet& packet) const {
  return packet.has(tcp::kRst) && node_.now() < answers_due_by_ && !hold.is_unused() &&
         packet.seq == hold.question_for_server().ack;
}

void LostResets::probe_if_ignored(const Hold& hold, const Packet& packet) {
  if (may_be_ignored(hold, packet)) ends_.probe_client(hold);
}

// The client ignores the first probe if it has just answered a home's, which no agent heard. Its server's RST
// waits for an answer: a probe, or the RST that it draws, would close the client's next connection at a NAT.
void LostResets::probe_aborted_again() {
  for (; !aborted_.empty() && aborted_.front().due <= node_.now(); aborted_.pop_front()) {
    const auto [due, hold, id] = aborted_.front();
    const auto kept = kept_resets_.find(id);
    if (kept == kept_resets_.end()) continue;
    if (hold->id != id || hold->state != Hold::State::kAborted || hold->connecting()) {
      kept_resets_.erase(kept);
    } else if (std::exchange(kept->second.is_probed_twice, true)) {
      send_kept_reset(*hold);
    } else {
      ends_.probe_client(*hold);
      aborted_.push_back({node_.now() + kBetweenProbes, hold, id});
    }
  }
}

void LostResets::keep_reset(Hold& hold, uint32_t seq) {
  hold.owes_reset = true;
  kept_resets_[hold.id] = {seq};
  aborted_.push_back({node_.now() + kBetweenProbes, &hold, hold.id});
  ends_.probe_client(hold);
}

// An earlier agent may have gone before it sent one.
void LostResets::keep_reset_if_owed(Hold& hold) {
  if (hold.id != HoldId::kNone && hold.owes_reset && hold.state == Hold::State::kAborted &&
      !hold.connecting() && !kept_resets_.contains(hold.id))
    keep_reset(hold, hold.question_for_server().ack);
}

bool LostResets::keeps_reset(Hold& hold, const Packet& packet, bool was_asked) {
  if (!packet.has(tcp::kRst)) return false;
  if (was_asked && may_be_ignored(hold, packet)) {
    keep_reset(hold, packet.seq);
    return true;
  }
  const auto kept = kept_resets_.find(hold.id);
  if (kept != kept_resets_.end() && kept->second.seq == packet.seq && !packet.has(tcp::kAck)) return true;
  kept_resets_.erase(hold.id);
  hold.owes_reset = false;
  return false;
}

void LostResets::send_kept_reset(Hold& hold) {
  if (hold.state != Hold::State::kAborted) return;
  hold.owes_reset = false;
  const auto kept = kept_resets_.extract(hold.id);
  if (kept.empty() || hold.connecting()) return;
  ends_.send_to_client(hold, {.seq = kept.mapped().seq, .flags = tcp::kRst}, Counter::kReplies);
}

void LostResets::serialize(Archive& archive) {
  if (!kept_resets_.empty()) unasked_ = table_.records().size();  // So the successor finds their holds.
  archive(unasked_);
  Archive::require(unasked_ <= table_.records().size());
}

}  // namespace ff
