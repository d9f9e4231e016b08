#include "fabric/ingress/resets.h"

namespace ff {
namespace {

constexpr uint32_t kRepeats = 2;
constexpr Duration kInterval = 50ms;
constexpr size_t kPerTick = 256;

constexpr std::array kRefusalCounters{Counter::kRefusedNoBackend, Counter::kRefusedTableFull,
                                      Counter::kRefusedConflict,  Counter::kRefusedDeadHost,
                                      Counter::kRefusedBusy,      Counter::kRefusedTimeout};

}  // namespace

// An unknown tuple may be forged, and its owner gets no more packets than were sent in its name.
void Resets::reset(const Flow& flow, uint32_t seq, Counter why, bool only_once) {
  node_.counters.add(why);
  say({flow, seq, false, only_once || why == Counter::kResetUnknownTuple ? 0 : kRepeats});
}

// If a refusal is lost, the client's next SYN may be too late. Two kinds come in bulk, and to addresses that
// may be forged, so they are not repeated.
void Resets::refuse(const Flow& flow, uint32_t isn, msg::Refusal why) {
  node_.counters.add(kRefusalCounters[std::min(static_cast<size_t>(why), kRefusalCounters.size() - 1)]);
  const bool in_bulk = why == msg::Refusal::kBusy || why == msg::Refusal::kNoBackend;
  say({flow, isn, true, flow.is_tcp() && !in_bulk ? 1U : 0U});
}

void Resets::say(Word word) {
  word.refusal ? node_.refuse_player(word.flow, word.number) : node_.reset_player(word.flow, word.number);
  if (word.repeats == 0) return;
  --word.repeats;
  word.due = node_.now() + kInterval;
  repeats_.push_back(word);
}

Time Resets::tick() {
  for (size_t said = 0; said < kPerTick && !repeats_.empty() && repeats_.front().due <= node_.now(); ++said) {
    if (!allowance_.take(node_.now())) break;
    // After a pause of this process, an ICMP error might end the tuple's next flow.
    const Word& word = repeats_.front();
    if (word.flow.is_tcp() || node_.now() - word.due < kSuspectAfter) say(word);
    repeats_.pop_front();
  }
  return repeats_.empty() ? Time::max() : std::max(repeats_.front().due, allowance_.opens_at());
}

}  // namespace ff
