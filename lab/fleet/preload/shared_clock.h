// The slowed clock, as the memory that a drill shares with all its processes. The drill writes the time, and
// each thread writes how far it has come.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <ctime>

namespace ff::lab {

// The preloaded library's environment.
inline constexpr const char* kClockOffsetVariable = "FLOWFABRIC_CLOCK_OFFSET";  // A file of one Nanos.
inline constexpr const char* kSlowClockVariable = "FLOWFABRIC_SLOW_CLOCK";      // A file of one SharedClock.
inline constexpr const char* kOneCoreVariable = "FLOWFABRIC_ONE_CORE";          // Set for nodes.
inline constexpr const char* kGoProgramVariable = "FLOWFABRIC_GO_PROGRAM";      // Set for etcd.

using Nanos = std::chrono::nanoseconds;

inline constexpr Nanos kEndOfTime = Nanos::max() / 4;

inline Nanos nanos_of(const timespec& time) {
  const bool is_far = time.tv_sec >= std::chrono::floor<std::chrono::seconds>(kEndOfTime).count();
  return is_far ? kEndOfTime : std::chrono::seconds(time.tv_sec) + Nanos(time.tv_nsec);
}

inline timespec timespec_of(Nanos time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

inline Nanos scaled(Nanos span, double factor) {
  const std::chrono::duration<double, std::nano> product = span * factor;
  return product < kEndOfTime ? std::chrono::ceil<Nanos>(product) : kEndOfTime;
}

// What a thread, or a timer of the kernel's, needs of the clock.
struct alignas(64) ClockSlot {
  std::atomic<pid_t> owner;    // 0: the slot is free.
  std::atomic<Nanos> due;      // A thread has work from then on.
  std::atomic<bool> is_timed;  // The thread sleeps, and will go on by itself when it is due.
  std::atomic<int> signal;     // Of a timer: what its process gets when it is due.
};

// Slowed time is laid in pieces of one length, each with its own pace. After the newest it stands still.
struct SharedClock {
  struct Piece {
    std::atomic<Nanos> begins;  // On the real CLOCK_MONOTONIC.
    std::atomic<double> factor;
  };
  struct Reading {
    Nanos now;
    double factor;
    bool stands;
  };

  static constexpr int64_t kPieces = 64;
  static constexpr size_t kSlots = 65536;
  // The factor falls to no less than 1/e in so much slowed time.
  static constexpr Nanos kFallTime = std::chrono::milliseconds(200);

  template <typename RealClock>
  Reading read(RealClock real_clock) const {
    while (true) {
      const int64_t last = newest;
      const Nanos real = real_clock();
      int64_t index = last;
      while (index > std::max<int64_t>(0, last - (kPieces / 2)) && piece(index).begins.load() > real) --index;
      const double factor = piece(index).factor;
      const Nanos into = std::min(scaled(real - piece(index).begins.load(), 1 / factor), piece_length);
      if (newest - last >= kPieces / 4) continue;  // The pieces may have been written over.
      return {origin + (index * piece_length) + into, factor, into == piece_length};
    }
  }

  ClockSlot& claim_slot(pid_t owner) {
    for (size_t index = 0; index < kSlots; ++index) {
      ClockSlot& slot = slots[index];
      pid_t nobody = 0;
      if (slot.owner != 0 || !slot.owner.compare_exchange_strong(nobody, owner)) continue;
      slot.due = kEndOfTime;
      for (size_t used = 0; used <= index && !slots_used.compare_exchange_weak(used, index + 1);) {
      }
      return slot;
    }
    abort();
  }

  const Piece& piece(int64_t index) const { return pieces[index % kPieces]; }
  bool has_one_pace() const { return piece_length == kEndOfTime; }

  Nanos origin;  // The slowed time at which the first piece begins.
  Nanos piece_length;
  Nanos wall_offset;  // What the wall clock is ahead of the others.
  std::atomic<int64_t> newest;
  std::array<Piece, kPieces> pieces;

  std::atomic<bool> go_has_read;
  std::atomic<size_t> slots_used;  // None after so many has ever had an owner.
  std::array<ClockSlot, kSlots> slots;
};

}  // namespace ff::lab
