#include "fabric/tcp/shut_windows.h"

namespace ff {
namespace {

constexpr Duration kLongestRoundTrip = kClientRetriesAfter / 2;  // A longer one may be that of a resend.
constexpr Duration kDelayedAck = 40ms;
constexpr Duration kLongestShut = 750ms;  // A write may wait for as long.
constexpr Duration kGuardsTick = kBeat / 5;
constexpr size_t kStepsAtOnce = 1024;

// A probe puts the resend off by another timeout. A write just after the timer is due puts the probe off by
// two round trips, and its SACK takes a third.
bool needs_guard(const Node& node, const ClientTimer& timer, SiteId site) {
  const auto [smoothed, timeout] = timer.estimate();
  const Duration way = longest_way(node, timer, site);
  const Duration resent = timeout + std::max(timeout, 2 * smoothed + 2 * way);
  return resent + way - Duration{timer.trip} / 2 + 3 * kTimerError / 2 > kOutageAllowed;
}

bool is_beyond_a_hole(const Hold& hold, const Packet& packet) {
  return static_cast<int32_t>(packet.seq - hold.client_acked) > 0;
}

// For the next agent, and so that the kernel passes none of its packets.
void mark(Hold& hold, ClientTimer timer, bool is_guarded) {
  timer.is_guarded = is_guarded;
  if (timer.is_known()) hold.set_timer(timer);
}

}  // namespace

ShutWindows::ShutWindows(Node& node, HoldTable& table, const TcpEnds& ends)
    : node_(node), table_(table), ends_(ends) {}

void ShutWindows::on_admitted(const Hold& hold, const msg::Admit& admit) {
  const Peer* ingress = node_.peers.find(admit.ingress);
  if (ingress == nullptr) return;
  const Duration way = way_from(node_, ingress->info.site);
  const Duration votes = std::max(time_between(admit.ballot, node_.clocks.ballot()) - way, Duration{});
  handshake_of(hold) = {.hold = hold.id,
                        .admitted_ms = ClientTimer::clock_ms(node_.now()),
                        .votes = ClientTimer::span_of(votes)};
}

void ShutWindows::follow_syn_ack(const Hold& hold, const Packet& packet) {
  Handshake& handshake = handshake_of(hold);
  if (handshake.hold != hold.id) return;
  handshake.window = scaled_window(packet);
  if (leaves_out_sack(packet)) handshake.hold = HoldId::kNone;  // It has no probe to stop.
}

void ShutWindows::on_handshake(Hold& hold, const Packet& last) {
  if (const Guard* guard = guard_of(hold)) mark(hold, guard->timer, true);
  Handshake& handshake = handshake_of(hold);
  if (handshake.hold != hold.id) return;
  handshake.hold = HoldId::kNone;
  const uint16_t now_ms = ClientTimer::clock_ms(node_.now());
  const Duration trip = 1ms * std::max<uint16_t>(now_ms - handshake.admitted_ms, 1);
  // If the handshake's own last ACK was lost, we have timed something else.
  const bool is_timed = is_bare_ack(last) && !is_beyond_a_hole(hold, last) && !old_byte_reported_by(last);
  if (is_timed && trip > kLongestRoundTrip) return;
  const ClientTimer timer{
      .trip = is_timed ? ClientTimer::span_of(trip) : timer_of_links(node_, hold.via_site()).trip,
      .votes = handshake.votes,
      .round_began_ms = now_ms,
      .window = handshake.window};
  hold.set_timer(timer);
}

// If the gap has taken the handshake's last ACK, the client is open all the same.
void ShutWindows::on_gap(Hold& hold, Time began) {
  if (!hold.connecting()) return guard(hold, hold.timer(), began);
  Handshake& handshake = handshake_of(hold);
  if (handshake.hold != hold.id) return;
  handshake.hold = HoldId::kNone;
  ClientTimer timer = timer_of_links(node_, hold.via_site());
  timer.votes = handshake.votes;
  timer.window = handshake.window;
  guard(hold, timer, began);
}

// A quick router moves a client before its site is suspected, and the search for the gap's clients then
// misses it.
void ShutWindows::on_move(Hold& hold, const Packet& packet) {
  back_at_[hold.via_site()] = node_.now();
  if (!hold.awaited && packet.kind == PacketKind::kTcp && is_beyond_a_hole(hold, packet))
    guard(hold, hold.timer(), node_.now() - way_from(node_, hold.via_site()) - kSuspectAfter);
}

// The window is shut as late as can be, since a timeout that finds it shut resends only one segment.
void ShutWindows::guard(Hold& hold, const ClientTimer& timer, Time began) {
  if (timer.window == 0 || timer.is_guarded || hold.server_window_shut ||
      !node_.settings.takes(Shortcut::kShutWindows))
    return;
  if (timer.is_busy(node_.now())) return;  // It has lost many segments, and its next writes will show that.
  const Duration timeout = timer.estimate().timeout;
  // A longer one is late itself. Or the client delayed its handshake's last ACK, and has a far shorter one.
  if (timeout > kOutageAllowed || !needs_guard(node_, timer, hold.via_site()) ||
      !new_guards_.take(node_.now()))
    return;
  mark(hold, timer, true);
  began -= kBeat;  // The news of it may have waited for a monitor's beat.
  const Time due = began + timeout - kTimerError - longest_way(node_, timer, hold.via_site());
  guards_.try_emplace(
      hold.id, Guard{.hold = &hold, .timer = timer, .site = hold.via_site(), .began = began, .due = due});
}

// Linux keeps a bare ACK's number within the window, so one that follows the shutting proves nothing.
bool ShutWindows::follow_ack(const Hold& hold, const Packet& packet) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr || guard->step != Guard::Step::kWaiting)
    return guard != nullptr && guard->step == Guard::Step::kShut;
  is_beyond_a_hole(hold, packet) ? void(back_at_[guard->site] = node_.now()) : stand_down(*guard);
  return false;
}

bool ShutWindows::follow_segment(const Hold& hold, const Packet& packet) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr || guard->step == Guard::Step::kOpened) return false;
  if (is_beyond_a_hole(hold, packet)) back_at_[guard->site] = node_.now();
  // After a timeout, Linux would send the new writes before a second lost segment (RFC 5682). So the ACK
  // leaves with the window still shut.
  if (guard->step == Guard::Step::kShut && guard->kept.empty() && !is_beyond_a_hole(hold, packet)) {
    guard->due = std::min(guard->due, node_.now() + kDelayedAck);
    return false;
  }
  // Of two segments, only one can have been the probe.
  const bool is_first = guard->kept.empty() || packet.seq == guard->kept_seq;
  const Time from = is_first && is_beyond_a_hole(hold, packet) ? sack_counts_from(*guard) : node_.now();
  if (from <= node_.now()) {
    stand_down(*guard);  // Either it has lost nothing, or the server's answer tells it what it has.
    return false;
  }
  // A reply that was overtaken may have opened it again.
  guard->step == Guard::Step::kWaiting ? shut(*guard) : ends_.tell_window(hold, 0);
  guard->kept.assign(packet.bytes.begin(), packet.bytes.end());
  guard->kept_seq = packet.seq;
  guard->due = from;
  return true;
}

// For a segment that has just come. It may have had a probe before the shutting, or be one itself.
Time ShutWindows::sack_counts_from(const Guard& guard) const {
  const ClientTimer& timer = guard.timer;
  const auto [smoothed, timeout] = timer.estimate();
  const Duration way = way_from(node_, guard.hold->via_site()) + access_of(node_, timer, guard.site);
  // Linux's is no longer than this, though a busy link or agent may have made ours a little too short.
  const Duration least_trip =
      Duration{timer.trip} + kGuardsTick / 2 +
      std::min<Duration>(timer.votes, timer.samples == 0 ? kOutageAllowed : kDelayedAck);
  const Time first_lost = guard.began - kTimerError + 2 * kGuardsTick;  // A shutting waits for its tick.
  const Time shut_at = guard.step == Guard::Step::kShut ? guard.shut_at : node_.now();
  // A client's first packets come by a forwarder of our own site, which hides how far away it is.
  const bool is_hidden = guard.hold->via_site() == node_.self.site;
  const Time shut_by = shut_at + (is_hidden ? longest_way(node_, timer, guard.site) : way);
  if (guard.kept.empty() && first_lost + timeout < shut_by) return shut_at + least_trip;
  const Time sent = node_.now() - way;
  if (sent < first_lost + std::min(2 * smoothed, timeout)) return node_.now();
  return std::min(sent - way, shut_at) + least_trip;
}

// A window that is open for an instant lets a write out, so the server's own packets are changed.
void ShutWindows::follow_server(const Hold& hold, const Packet& packet, MutableBytes bytes) {
  Guard* guard = guard_of(hold);
  if (guard == nullptr || packet.kind != PacketKind::kTcp || packet.has(tcp::kSyn | tcp::kRst)) return;
  guard->window = tcp_window(packet);
  if (guard->step != Guard::Step::kShut) return;
  set_tcp_window(bytes, 0);
  if (guard->kept.empty() && guard->due <= node_.now() + kDelayedAck) guard->due = node_.now();
}

Time ShutWindows::tick() {
  const Time now = node_.now();
  open_inherited();
  if (guards_.empty()) return inherited_ > 0 ? now + 1ms : Time::max();
  if (now < guards_due_) return guards_due_;
  const bool has_quorum = node_.peers.has_quorum();
  size_t steps = 0;
  absl::erase_if(guards_, [&](auto& entry) {
    auto& [id, guard] = entry;
    // While the way is cut, a probe that is stopped only brings on a timeout that is lost too.
    const bool is_cut = guard.step == Guard::Step::kWaiting && now < guard.began + kOutageAllowed &&
                        (back_at_[guard.site] < guard.began || !has_quorum);
    if (now < guard.due || is_cut || steps == kStepsAtOnce) return false;
    ++steps;
    return guard.hold->id != id || !step(guard);
  });
  if (guards_.empty()) guards_ = {};
  return guards_due_ = now + (steps == kStepsAtOnce ? 1ms : kGuardsTick);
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
  const Guard::Step was = guard.step;
  if (was == Guard::Step::kWaiting && node_.now() < guard.began + kOutageAllowed) {
    shut(guard);
    return true;
  }
  if (was != Guard::Step::kWaiting && guard.kept.empty() && guard.window != 0)
    ends_.tell_window(*guard.hold, guard.window);
  was == Guard::Step::kShut ? open(guard) : mark(*guard.hold, guard.hold->timer(), false);
  return was == Guard::Step::kShut;
}

void ShutWindows::shut(Guard& guard) {
  guard.step = Guard::Step::kShut;
  guard.shut_at = node_.now();
  guard.due = node_.now() + std::min(guard.timer.estimate().timeout + kTimerError, kLongestShut);
  ends_.tell_window(*guard.hold, 0);
}

// The server's packets are no longer changed.
void ShutWindows::open(Guard& guard) {
  guard.step = Guard::Step::kOpened;
  guard.due = node_.now() + kLongestTrip;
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
