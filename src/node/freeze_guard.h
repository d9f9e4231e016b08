// A successor has the node's sockets and lock, so one that freezes would keep the node from starting again.
// Nobody else can be relied on to end it: its predecessor may have crashed, and the next process may be in
// another container. So while this object lives, a timer of the kernel's kills the process if it stands
// still.
#pragma once

#include <ctime>
#include <thread>

namespace ff {

class FreezeGuard {
 public:
  FreezeGuard();
  ~FreezeGuard();

 private:
  void put_off() const;

  timer_t timer_{};
  std::jthread thread_;
};

}  // namespace ff
