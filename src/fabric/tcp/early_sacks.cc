#include "fabric/tcp/early_sacks.h"

namespace ff {
namespace {

// A question is a byte from before the server's SYN, and the answer quotes its number. The low bits are those
// of the next byte that the host expects.
constexpr uint32_t kQuotedBits = 0x3fff;
// The next bit is set for a busy client. Its next write draws the server's own SACK, unless it has closed.
constexpr uint32_t kOnlyForAFin = kQuotedBits + 1;
// The monitors' suspicion would be too late, and a false alarm costs only the questions.
constexpr Duration kLeastSilence = 20ms;
// A SACK that follows the loss probe too closely counts for nothing, and spoils the server's own.
constexpr Duration kLongestSilence = 110ms;
constexpr size_t kHoldsAtOnce = 2048;

uint32_t missing_bytes(const Packet& answer, uint32_t quoted) { return (answer.seq - quoted) & kQuotedBits; }

}  // namespace

bool is_needless_answer(const Packet& packet) {
  const std::optional<uint32_t> quoted = old_byte_reported_by(packet);
  return quoted && missing_bytes(packet, *quoted) < 2;
}

// It acknowledges only the SYN, so no byte can be lost by it. The server's next ACK corrects the window.
void send_early_sack(Node& node, const Packet& packet, Isns isns) {
  const std::optional<uint32_t> quoted = old_byte_reported_by(packet);
  if (!quoted || !isns.known || packet.seq - isns.client > UINT16_MAX) return;
  const uint32_t distance = isns.server - 1 - *quoted;
  if (distance > (kOnlyForAFin | kQuotedBits)) return;
  const uint32_t covered = (distance & kOnlyForAFin) != 0 ? 1 : missing_bytes(packet, *quoted) - 1;
  node.counters.add(Counter::kEarlySacks);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  const Segment segment{packet.ack, isns.client + 1, tcp::kAck, UINT16_MAX};
  node.ports.send_to_player(packet.flow.client.address,
                            build_sack(buffer, packet.flow, segment, packet.seq - covered, packet.seq));
}

// A router may move a client just after its question, so the search is made again after a beat.
Time EarlyQuestions::tick() {
  const Time now = node_.now();
  Time due = Time::max();
  SiteSet silent;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const auto [heard_at, longest_pause] = ways_[site];
    const Time from = heard_at + kLeastSilence + 2 * longest_pause;
    if (std::max(from, now) >= heard_at + kLongestSilence) continue;
    now >= from ? silent.set(site, true) : void(due = std::min(due, from));
  }
  if (silent.empty() || node_.clocks.starved() || !node_.settings.takes(Shortcut::kEarlySacks)) {
    searched_ = 0;
    return due;
  }
  if (searched_ == 0 && now < search_began_ + kBeat) return std::min(due, search_began_ + kBeat);
  if (searched_ == 0) search_began_ = now;
  const std::span<Hold> holds = table_.records();
  for (const size_t end = std::min(searched_ + kHoldsAtOnce, holds.size()); searched_ < end; ++searched_) {
    if (holds[searched_].id != HoldId::kNone && silent.has(holds[searched_].via_site()))
      ask(holds[searched_]);
  }
  if (searched_ == holds.size()) searched_ = 0;
  return now;
}

// Unless both segments would be in time behind a shut window. The gap may take a handshake's last ACK.
void EarlyQuestions::ask(Hold& hold) {
  const bool is_half_open = hold.flow.is_tcp() && hold.attempt == Hold::Attempt::kAnswered && !hold.open();
  if (!is_half_open && !hold.timer().is_known()) return;
  lent_.refresh(hold);
  ClientTimer timer = is_half_open ? timer_of_links(node_, hold.via_site()) : hold.timer();
  if (is_half_open) timer.votes = ClientTimer::span_of(node_.peers.longest_round_trip() / 2);
  const Duration way = longest_way(node_, timer, hold.via_site());
  // The ACKs that are on their way to a busy client start its timer again.
  const bool is_busy = timer.is_busy(node_.now());
  const Duration timeout = timer.estimate().timeout + (is_busy ? timer.trip : Duration{});
  const Duration second_comes = timeout + 3 * way - Duration{timer.trip} / 2;
  if (second_comes + kTimerError / 2 <= kOutageAllowed || !questions_.take(node_.now())) return;
  const uint32_t expected = is_half_open ? hold.attempt_isn + 1 : hold.client_next;
  const uint32_t distance =
      ((hold.attempt_server_isn - 1 - expected) & kQuotedBits) | (is_busy ? kOnlyForAFin : 0);
  ends_.ask_client(hold, distance + 1, Counter::kProbeYoungClient);
}

}  // namespace ff
