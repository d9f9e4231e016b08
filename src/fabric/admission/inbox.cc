#include "fabric/admission/inbox.h"

namespace ff {
namespace {

// A turn takes about 0.2 ms, and more as the letters age, so that a flood of packets cannot starve them.
constexpr size_t kShortestTurnBytes = 16 << 10;
constexpr size_t kLongestTurnBytes = 128 << 10;
constexpr size_t kTurnBytesPerMsWaited = 256;
constexpr size_t kBytesAtOnce = 4608;

constexpr size_t kMaxQueuedBytes = 32 << 20;
constexpr size_t kLetterOverheadBytes = 64;
constexpr Duration kStaleAfter = 200ms;

size_t weight_of(Bytes body) { return body.size() + kLetterOverheadBytes; }

}  // namespace

bool Inbox::keep(const Letter& letter) {
  if (letter.channel != Channel::kTable || letter.from->info.site == node_.self.site) return false;
  if (queue_.empty() && read_bytes_ < kShortestTurnBytes) {
    read_bytes_ += weight_of(letter.body);
    return false;
  }
  if (queued_bytes_ >= kMaxQueuedBytes) {
    counters_.add(Counter::kDatagramInboxFull);
    return true;
  }
  queued_bytes_ += weight_of(letter.body);
  queue_.push_back({letter.from->info.id, node_.clocks.awake(), {letter.body.begin(), letter.body.end()}});
  return true;
}

void Inbox::take_turn(Read read) {
  const size_t longest_turn = load_.far_behind() ? kShortestTurnBytes : kLongestTurnBytes;
  const size_t turn_bytes =
      std::clamp(to_ms(longest_wait()) * kTurnBytesPerMsWaited, kShortestTurnBytes, longest_turn);
  while (!queue_.empty() && read_bytes_ < turn_bytes) read_bytes_ += read_some(read);
  read_bytes_ = 0;
  load_.note_inbox(longest_wait());
}

Duration Inbox::longest_wait() const {
  return queue_.empty() ? Duration{} : node_.clocks.awake() - queue_.front().at;
}

size_t Inbox::read_some(Read read) {
  letters_.clear();
  const bool stale = longest_wait() >= kStaleAfter;
  size_t bytes = 0;
  auto next = queue_.begin();
  for (; next != queue_.end() && bytes < kBytesAtOnce; ++next) {
    bytes += weight_of(next->body);
    if (Peer* from = node_.peers.find(next->from))
      letters_.push_back({.from = from, .body = next->body, .stale = stale});
  }
  read(letters_);
  queue_.erase(queue_.begin(), next);
  queued_bytes_ -= bytes;
  return bytes;
}

}  // namespace ff
