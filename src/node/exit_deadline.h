// A node's threads write files, and a file system can hold a write up for any time. A process that waited for
// them as it ended would keep its sockets and its table from the next one, whose players wait for only
// seconds. A node bears a crash at any time, so one that is slow to end is cut short.
#pragma once

#include <memory>
#include <optional>

#include "io/descriptor.h"
#include "packet/time.h"

namespace ff {

// Declare it after whatever has a thread to wait for. The time runs from its destruction.
class ExitDeadline {
 public:
  static constexpr Duration kSoon = 500ms;
  static constexpr Duration kBeforePlayersAreReset = 3s;

  ExitDeadline() = default;
  ExitDeadline(const ExitDeadline&) = delete;
  ExitDeadline& operator=(const ExitDeadline&) = delete;
  ~ExitDeadline();

  // Nothing, if the process goes on.
  void set(std::optional<Duration> patience) { patience_ = patience; }
  // No successor shares the lock on this file.
  void give_up_lock_on(std::weak_ptr<const Descriptor> file) { locked_ = std::move(file); }

 private:
  std::optional<Duration> patience_ = kBeforePlayersAreReset;  // A failure has yet to be logged.
  std::weak_ptr<const Descriptor> locked_;
};

}  // namespace ff
