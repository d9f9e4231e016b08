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
          const auto ran = [&] { return std::chrono::duration<double>(processes.usage(process).ran_s); };
          processes.pause(process);
          while (!stop.stop_requested()) {
            sleep(waits);
            // On busy cores a short turn may pass in the wait for one. A quota would not count that.
            const auto before = ran();
            for (int tries = 0; tries < kMostTries && abs(ran() - before) < std::min(runs / 2, kLeastTurn);
                 ++tries) {
              processes.resume(process);
              sleep(runs);
              processes.pause(process);
              sleep(kStopsWithin);
            }
          }
          processes.resume(process);
        }) {}

 private:
  static constexpr int kMostTries = 100;
  static constexpr Duration kLeastTurn = 150us;
  static constexpr Duration kStopsWithin = 100us;  // Its time is counted only then.

  std::jthread thread_;
};

}  // namespace ff::lab
