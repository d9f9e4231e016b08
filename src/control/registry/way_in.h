// Rule 14. A forwarder gets its id by registering or by resuming, and never by both. This says which, and
// what becomes of its saved copy of etcd meanwhile. It has no thread and touches no file.
#pragma once

#include <cstdint>

namespace ff {

struct WayIn {
  enum class Choice : uint8_t {
    kOpen,       // No registration of this process can be written.
    kAsks,       // Its only one has been sent, and etcd may yet refuse it.
    kRegisters,  // One has been written, or may be at any time.
    kResumes,
  };
  enum class Copy : uint8_t {
    kInUse,      // It may be resumed from, and written anew.
    kSetAside,   // No process would find it, but it can be put back.
    kForgotten,  // It is removed, and not written until the forwarder follows etcd.
  };
  enum class Event : uint8_t {
    kWillRegister,
    kRefused,  // The registration has not been written, and never will be. A time-out does not show that.
    kWantsToResume,
    kHistoryLost,  // Another history may give the same id again.
    kFollows,      // It has read an etcd that has its id, and all that it has seen.
  };

  Choice choice = Choice::kOpen;
  Copy copy = Copy::kInUse;

  bool may_resume() const { return choice == Choice::kOpen && copy == Copy::kInUse; }
  bool resumes() const { return choice == Choice::kResumes; }
  WayIn after(Event event) const;

  bool operator==(const WayIn&) const = default;
};

}  // namespace ff
