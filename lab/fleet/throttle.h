// Keeps a process short of CPU, as a quota would, for as long as this lives.
#pragma once

#include <condition_variable>

#include "lab/fleet/processes.h"

namespace ff::lab {

class Throttle {
 public:
  Throttle(Processes& processes, Processes::Id process, Duration waits, Duration runs)
      : thread_([&processes, process, waits, runs](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any stopped;
          const auto sleep = [&](Duration span) { stopped.wait_for(lock, stop, span, [] { return false; }); };
          while (!stop.stop_requested()) {
            processes.pause(process);
            sleep(waits);
            processes.resume(process);
            sleep(runs);
          }
        }) {}

 private:
  std::jthread thread_;
};

}  // namespace ff::lab
