#include "fabric/tcp/shut_windows.h"

namespace ff {
namespace {

// Our reckoning of a timer, and of a gap's beginning, may be out by this much. Timers fire late, too.
constexpr Duration kTimerError = 120ms;
constexpr Duration kSlowFabric =
    100ms;  // In a loss's first second, forwarders may hold a packet for so long.
constexpr Duration kQuickRouter = 200ms;
constexpr Duration kRouterSpreads =
    60ms;  // From the news of its first moved client, until it has moved most.
// A write that leaves later than this, and so restarts the timer, needs its SACK from too far away.
constexpr Duration kLatestShut = 450ms;
constexpr Duration kLongestTimeout = 1150ms;  // With a longer one, even a lone segment's probe is late.
constexpr Duration kLongestAccess = 50ms;
constexpr Duration kDelayedAck = 40ms;
constexpr Duration kGuardsTick = kBeat / 5;
constexpr size_t kStepsAtOnce = 1024;
constexpr size_t kSearchedAtOnce = 2048;

// For the next agent, and so that the kernel passes none of its packets.
void mark(Hold& hold, ClientTimer timer, bool is_guarded) {
  timer.is_guarded = is_guarded;
  if (timer.is_known()) hold.set_timer(timer);
}

// The client may be open though its handshake's last ACK has not come.
Segment bare_ack_of(const Hold& hold) {
  return hold.open() ? Segment{hold.server_next, hold.client_acked, tcp::kAck}
                     : Segment{hold.attempt_server_next, hold.attempt_isn + 1, tcp::kAck};
}

}  // namespace

// The news of it may have waited for a monitor's beat.
void ShutWindows::on_gap(Hold& hold, Time began) {
  guard(hold, began - kBeat, for_gaps_);
  if (Guard* guard = guard_of(hold)) guard->is_gap_certain = true;
}

// A quick router moves a client before its site is suspected, and the search for the gap's clients then
// misses it.
void ShutWindows::on_move(Hold& hold, const Packet& packet) {
  ways_.on_client_back(hold.via_site());
  if (!hold.awaited && packet.kind == PacketKind::kTcp && is_beyond_a_hole(hold, packet))
    on_gap(hold, now() - ways_.from(hold.via_site()) - kSuspectAfter);
}

Time ShutWindows::search_silent_sites() {
  Time due = Time::max();
  const std::span<Hold> holds = table_.records();
  if (const SiteSet silent = ways_.take_silent(due); !silent.empty() && !node_.clocks.starved()) {
    silent_ = unsearched_ > 0 ? silent_ | silent : silent;
    unsearched_ = holds.size();
  }
  for (const size_t last = unsearched_ - std::min(unsearched_, kSearchedAtOnce); unsearched_ > last;) {
    Hold& hold = holds[--unsearched_];
    if (hold.id != HoldId::kNone && hold.flow.is_tcp() && silent_.has(hold.via_site()) &&
        ways_.is_silent(hold.via_site()))
      guard(hold, ways_.last_sent_at(hold.via_site()), for_silences_);
  }
  return unsearched_ > 0 ? now() : due;
}

void ShutWindows::guard(Hold& hold, Time began, TokenBucket& allowance) {
  // All clients' resends will come at once, and so many guards would take the time that those need.
  if (guards_.size() >= 3 * node_.settings.crowd && (!node_.peers.has_quorum() || ways_.most_are_silent()))
    given_up_until_ = now() + kOutageAllowed;
  if (now() < given_up_until_) return;
  lent_.refresh(hold);
  Guard guard{.hold = &hold, .timer = handshakes_.timer_of(hold), .site = hold.via_site(), .began = began};
  if (guard.timer.window == 0 || guard.timer.is_guarded || hold.server_window_shut ||
      guards_.contains(hold.id))
    return;
  // A NAT's RST could end this handshake, and a Fast Open request would then be read twice.
  if (hold.connecting() && !hold.one_isn) return;
  // A client that seems so far from its site may have delayed its handshake's last ACK, and have a far
  // shorter timeout.
  const bool is_credible = ways_.access(guard.timer, guard.site) <= kLongestAccess;
  if (guard.timer.estimate().timeout > (is_credible ? kLongestTimeout : kOutageAllowed)) return;
  if (!needs_guard(guard) || !allowance.take(now())) return;
  lent_.take_back(hold);
  mark(hold, hold.timer(), true);
  guard.due = now();
  guards_.try_emplace(hold.id, std::move(guard));
}

// A probe puts the resend off by another timeout. A write just after the timer is due puts the probe off by
// two round trips, and its SACK takes a third. A busy client has lost many segments, and its next writes will
// show that.
bool ShutWindows::needs_guard(const Guard& guard) const {
  const auto [smoothed, timeout] = guard.timer.estimate();
  if (!node_.settings.takes(Shortcut::kShutWindows) || guard.timer.is_busy(now())) return false;
  const Duration resent = timeout + std::max(timeout, 2 * smoothed + 2 * longest_way(guard));
  return resent + detour(guard) + kTimerError / 2 + kSlowFabric + kGuardsTick > kOutageAllowed;
}

// Linux keeps a bare ACK's number within the window, so one that follows the shutting proves nothing.
bool ShutWindows::follow_ack(Hold& hold, const Packet& packet) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr) return false;
  mark(hold, hold.timer().is_known() ? hold.timer() : guard->timer, true);  // It may have opened only now.
  if (!is_bare_ack(packet) || guard->step >= Guard::Step::kShut)
    return is_bare_ack(packet) && guard->step == Guard::Step::kShut;
  is_beyond_a_hole(hold, packet) ? ways_.on_client_back(guard->site) : stand_down(*guard);
  return false;
}

bool ShutWindows::follow_segment(const Hold& hold, const Packet& packet) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr || guard->step == Guard::Step::kOpened) return false;
  if (is_beyond_a_hole(hold, packet)) ways_.on_client_back(guard->site);
  // After a timeout, Linux would send the new writes before a second lost segment (RFC 5682). So the ACK
  // leaves with the window still shut.
  if (guard->step == Guard::Step::kShut && guard->kept.empty() && !is_beyond_a_hole(hold, packet)) {
    guard->due = std::min(guard->due, now() + kDelayedAck);
    return false;
  }
  // Of two segments, only one can have been the probe.
  const bool is_first = guard->kept.empty() || packet.seq == guard->kept_seq;
  const Time from = is_first && is_beyond_a_hole(hold, packet) ? sack_counts_from(*guard) : now();
  if (from <= now()) {
    stand_down(*guard);  // Either it has lost nothing, or the server's answer tells it what it has.
    return false;
  }
  // A reply that was overtaken may have opened it again.
  guard->step < Guard::Step::kShut ? shut(*guard) : static_cast<void>(tell_window(*guard, true));
  guard->kept.assign(packet.bytes.begin(), packet.bytes.end());
  guard->kept_seq = packet.seq;
  guard->due = from;
  return true;
}

// For a segment that has just come. It may have had a probe before the shutting, or be one itself.
Time ShutWindows::sack_counts_from(const Guard& guard) const {
  const ClientTimer& timer = guard.timer;
  const auto [smoothed, timeout] = timer.estimate();
  const Duration way = ways_.from(guard.hold->via_site()) + ways_.access(timer, guard.site);
  // Linux's is no longer than this, though a busy link or agent may have made ours a little too short.
  const Duration least_trip =
      Duration{timer.trip} + kGuardsTick / 2 +
      std::min<Duration>(timer.votes, timer.samples == 0 ? kOutageAllowed : kDelayedAck);
  const Time first_lost = guard.began - kTimerError + 2 * kGuardsTick;  // A shutting waits for its tick.
  const Time shut_at = guard.step == Guard::Step::kShut ? guard.shut_at : now();
  // A client's first packets come by a forwarder of our own site, which hides how far away it is.
  const bool is_hidden = guard.hold->via_site() == node_.self.site;
  const Time shut_by = shut_at + (is_hidden ? longest_way(guard) : way);
  if (guard.kept.empty() && first_lost + timeout < shut_by) return shut_at + least_trip;
  const Time sent = now() - way;
  if (sent < first_lost + std::min(2 * smoothed, timeout)) return now();
  return std::min(sent - way, shut_at) + least_trip;
}

// A window that is open for an instant lets a write out, so the server's own packets are changed.
void ShutWindows::follow_server(const Hold& hold, const Packet& packet, MutableBytes bytes) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr || packet.kind != PacketKind::kTcp || packet.has(tcp::kSyn | tcp::kRst)) return;
  guard->answer.resize(kMaxBareAckBytes);
  guard->answer.resize(
      build_bare_ack(guard->answer, packet, bare_ack_of(hold).seq, Direction::kToClient).size());
  if (guard->step != Guard::Step::kShut) return;
  set_tcp_window(bytes, 0);
  if (guard->kept.empty() && guard->due <= now() + kDelayedAck) guard->due = now();
}

Time ShutWindows::tick() {
  open_inherited();
  const Time due = std::min(search_silent_sites(), inherited_ > 0 ? now() + 1ms : Time::max());
  if (guards_.empty()) return due;
  if (now() < guards_due_) return std::min(due, guards_due_);
  std::vector<HoldId> ready;
  for (const auto& [id, guard] : guards_) {
    if (now() >= guard.due && !waits_for_the_way(guard)) ready.push_back(id);
  }
  // The map's order differs from process to process, and a simulated run must replay.
  const size_t steps = std::min(ready.size(), kStepsAtOnce);
  std::ranges::partial_sort(ready, ready.begin() + static_cast<ptrdiff_t>(steps));
  for (const HoldId id : std::span(ready).first(steps)) {
    Guard& guard = guards_.at(id);
    const bool has_hold = guard.hold->id == id;
    if (has_hold && step(guard)) continue;
    if (has_hold) mark(*guard.hold, guard.hold->timer(), false);
    guards_.erase(id);
  }
  if (guards_.empty()) guards_ = {};
  guards_due_ = now() + (steps == kStepsAtOnce ? 1ms : kGuardsTick);
  return std::min(due, guards_due_);
}

bool ShutWindows::is_pointless(const Guard& guard) const {
  return guard.step < Guard::Step::kShut &&
         (now() < given_up_until_ || now() >= guard.began + kOutageAllowed ||
          !(guard.is_gap_certain || ways_.is_silent(guard.site)));
}

// While the way is cut, a probe that is stopped only brings on a timeout that is lost too.
bool ShutWindows::waits_for_the_way(const Guard& guard) const {
  return guard.step == Guard::Step::kCut && !is_pointless(guard) &&
         !(ways_.is_back(guard.site, guard.began) && node_.peers.has_quorum());
}

void ShutWindows::open_inherited() {
  constexpr size_t kSweptAtOnce = 8192;
  for (const size_t last = inherited_ - std::min(inherited_, kSweptAtOnce); inherited_ > last;) {
    Hold& hold = table_.records()[--inherited_];
    if (hold.id != HoldId::kNone && hold.timer().is_guarded)
      guards_.try_emplace(hold.id, Guard{.hold = &hold, .timer = hold.timer(), .step = Guard::Step::kShut});
  }
}

// False once the guard has said its last word.
bool ShutWindows::step(Guard& guard) {
  const Guard::Step step = guard.step;
  if (is_pointless(guard)) return false;
  if (step < Guard::Step::kShut) {
    step_toward_shutting(guard);
    return true;
  }
  const bool has_asked = guard.kept.empty() && !tell_window(guard, false);
  if (step != Guard::Step::kShut) return false;
  open(guard);
  if (has_asked) guard.due = now() + kBetweenProbes;  // A server answers one question in 500 ms.
  return true;
}

// Only the server's own ACK has its window, and the timestamp without which a client may ignore it (RFC 7323,
// 3.2). So its last one is repeated, or else it is asked for one, and then this returns false. A server that
// has only answered the SYN may keep no socket to ask, but its window is still the first.
bool ShutWindows::tell_window(const Guard& guard, bool is_shut) const {
  const Hold& hold = *guard.hold;
  if (!hold.open() && hold.attempt != Hold::Attempt::kAnswered) return true;
  Segment present = bare_ack_of(hold);
  const Packet last = parse_packet(guard.answer, Direction::kToClient);
  if (last.kind == PacketKind::kTcp && last.seq == present.seq && last.ack == present.ack) {
    std::vector<uint8_t> copy = guard.answer;
    if (is_shut) set_tcp_window(copy, 0);
    ends_.send_to_client(hold, copy, Counter::kProbeYoungClient);
  } else if (hold.open() && !hold.is_unused()) {
    ends_.prompt_server(hold);
    return false;
  } else if (!hold.lagging) {
    present.window = is_shut ? 0 : guard.timer.window;
    ends_.send_to_client(hold, present, Counter::kProbeYoungClient);
  }
  return true;
}

// That is as late as can be, since a timeout that finds the window shut resends only one segment.
void ShutWindows::step_toward_shutting(Guard& guard) {
  using Step = Guard::Step;
  if (guard.step == Step::kCut && now() > guard.began + kQuickRouter + 3 * kGuardsTick) {
    guard.step = Step::kMoving;
    guard.due = now() + kRouterSpreads - ways_.from(guard.site);
  }
  if (guard.due > now()) return;
  guard.step = Step::kBack;
  guard.due =
      guard.began + std::min(guard.timer.estimate().timeout - kTimerError, kLatestShut) - longest_way(guard);
  if (guard.due <= now()) shut(guard);
}

// A write may wait for as long as it stays shut.
void ShutWindows::shut(Guard& guard) {
  lent_.take_back(*guard.hold);  // The kernel may have finished its handshake.
  mark(*guard.hold, guard.hold->timer().is_known() ? guard.hold->timer() : guard.timer, true);
  guard.step = Guard::Step::kShut;
  guard.shut_at = now();
  guard.due = now() + std::min(guard.timer.estimate().timeout + kTimerError,
                               kOutageAllowed - detour(guard) - 3 * kSlowFabric / 2);
  tell_window(guard, true);
}

// The server's packets are no longer changed.
void ShutWindows::open(Guard& guard) {
  guard.step = Guard::Step::kOpened;
  guard.due = now() + kLongestTrip;
  const std::vector<uint8_t> kept = std::exchange(guard.kept, {});
  if (!kept.empty()) ends_.hand_over(*guard.hold, kept);
}

void ShutWindows::stand_down(Guard& guard) {
  if (guard.step == Guard::Step::kShut) return open(guard);
  Hold& hold = *guard.hold;
  mark(hold, hold.timer(), false);
  guards_.erase(hold.id);
}

}  // namespace ff
