#include "lab/fleet/clock_keeper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <span>

#include "io/descriptor.h"
#include "lab/fleet/machine.h"
#include "packet/time.h"

namespace ff::lab {
namespace {

constexpr Nanos kPieceLength = 1ms;
constexpr Nanos kMostLead = 4ms;
// A thread that is woken early is only found when its slot's turn comes. The factor shrinks its wait till
// then.
constexpr int kLooksForEachPiece = 8;
constexpr double kLeastFactor = 2;
// A factor that fits the load spares the sleepers from waking to a clock that stands.
constexpr double kFactorRise = 1.05;
constexpr double kFactorFall = 1 - (kPieceLength / (1.0 * SharedClock::kFallTime));
constexpr Nanos kLongestStand = 5s;  // Of real time. Then whoever holds the clock may be waiting for it.

// The kernel's letter for what a thread does, or 0 if it is gone.
char state_of(pid_t thread) {
  constexpr size_t kStateIsWithin = 64;
  const Descriptor file(open(fmt::format("/proc/{0}/task/{0}/stat", thread).c_str(), O_RDONLY | O_CLOEXEC));
  std::string line(kStateIsWithin, ' ');
  if (read(file.get(), line.data(), line.size()) <= 0) return '\0';
  const size_t name_end = line.rfind(") ");
  return line.at(name_end + 2);
}

// Not if a fault has stopped or killed it, or if it waits for another thread.
bool only_waits_for_the_machine(const ClockSlot& slot) {
  const bool was_timed = slot.is_timed;
  const char state = state_of(slot.owner);
  return state == 'R' || state == 'D' || (state == 'S' && was_timed);
}

// A dead process's number may be a stranger's by now.
void signal_child(pid_t pid, int signal) {
  siginfo_t ignored{};
  if (waitid(P_PID, pid, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0) kill(pid, signal);
}

}  // namespace

Nanos read_real_clock(clockid_t clock) {
  timespec now{};
  syscall(SYS_clock_gettime, clock, &now);
  return nanos_of(now);
}

void ClockKeeper::wind_up(SharedClock& clock, std::optional<double> factor) {
  clock.origin = read_real_clock();
  clock.wall_offset = read_real_clock(CLOCK_REALTIME) - clock.origin;
  clock.piece_length = factor ? kEndOfTime : kPieceLength;
  clock.pieces[0].begins = clock.origin;
  clock.pieces[0].factor = factor.value_or(kLeastFactor);
}

ClockKeeper::ClockKeeper(SharedClock& clock) : clock_(clock), factor_(clock.piece(0).factor) {
  // Signals are for the threads that the caller has yet to start.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  thread_ = std::jthread([this](const std::stop_token& stop) { keep(stop); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void ClockKeeper::keep(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-clock");
  prefer_this_thread();
  for (Nanos laid_at = read_real_clock(); !stop.stop_requested();) {
    const SharedClock::Reading reading = clock_.read([] { return read_real_clock(); });
    const bool is_stuck = read_real_clock() - laid_at > kLongestStand;
    for (int look = 0; look < kLooksForEachPiece && !reading.stands; ++look) look_at_next_slot(reading.now);
    const Nanos until =
        std::min(earliest_due(reading.now, is_stuck), earliest_woken(reading.now, is_stuck)) + kMostLead;
    if (clock_.has_one_pace() || lay_pieces(until, reading.stands)) laid_at = read_real_clock();
    const timespec nap = timespec_of(scaled(kPieceLength, factor_));
    syscall(SYS_nanosleep, &nap, nullptr);
  }
}

Nanos ClockKeeper::earliest_due(Nanos now, bool is_stuck) {
  Nanos earliest = now;
  for (ClockSlot& slot : std::span(clock_.slots).first(clock_.slots_used)) {
    Nanos due = slot.due;
    if (due > now || due == 0ns) continue;  // It is 0 until its first owner has written it.
    if (slot.signal != 0) {
      if (slot.due.compare_exchange_strong(due, kEndOfTime)) signal_child(slot.owner, slot.signal);
    } else if (due < earliest) {
      const bool holds = due > now - (kMostLead / 2) || (!is_stuck && only_waits_for_the_machine(slot));
      if (holds) earliest = due;
      if (!holds) slot.due.compare_exchange_strong(due, kEndOfTime);
    }
  }
  return earliest;
}

Nanos ClockKeeper::earliest_woken(Nanos now, bool is_stuck) {
  std::erase_if(woken_, [&](const Woken& woken) {
    if (is_stuck || woken.slot->due.load() != woken.due) return true;
    return woken.seen_at <= now - (kMostLead / 2) && state_of(woken.slot->owner) != 'R';
  });
  return woken_.empty() ? now : woken_.front().seen_at;
}

bool ClockKeeper::lay_pieces(Nanos until, bool has_stood) {
  const int64_t count = ((until - clock_.origin) / kPieceLength) - (clock_.newest + 1);
  if (count > 0 && has_stood) factor_ *= kFactorRise;
  for (int64_t laid = 0; laid < count; ++laid) {
    const SharedClock::Piece& last = clock_.piece(clock_.newest);
    SharedClock::Piece& next = clock_.pieces[(clock_.newest + 1) % SharedClock::kPieces];
    factor_ = std::max(kLeastFactor, factor_ * kFactorFall);
    next.begins = std::max(last.begins.load() + scaled(kPieceLength, last.factor), read_real_clock());
    next.factor = factor_;
    ++clock_.newest;
  }
  return count > 0;
}

void ClockKeeper::look_at_next_slot(Nanos now) {
  next_slot_ = next_slot_ + 1 < clock_.slots_used ? next_slot_ + 1 : 0;
  ClockSlot& slot = clock_.slots[next_slot_];
  const pid_t owner = slot.owner;
  const Nanos due = slot.due;
  if (owner == 0) return;
  const char state = state_of(owner);
  if (state == 'R' && due > now && slot.signal == 0) woken_.push_back({&slot, due, now});
  if (state != '\0' || sched_getscheduler(owner) >= 0) return;
  slot.due = kEndOfTime;
  slot.signal = 0;
  slot.owner = 0;
}

}  // namespace ff::lab
