// Slow work that events cause, such as writes to etcd, done away from the timeline and retried until it
// works.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace ff::lab {

class Chores {
 public:
  Chores();
  ~Chores();

  // `work` fails by throwing. Chores with one `subject` are done in order; others do not wait for them.
  // One that is not `due` may outlast the run.
  void add(std::string subject, std::function<void()> work, bool due = true);

  // "subject: last failure" for each one that is not done yet.
  std::vector<std::string> unfinished() const;

 private:
  struct Chore {
    std::string subject;
    std::function<void()> work;
    bool due = true;
    std::chrono::steady_clock::time_point not_before;
    bool taken = false;
    std::string failure = "not done yet";
  };

  void serve(const std::stop_token& stop);
  std::list<Chore>::iterator next();

  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::list<Chore> chores_;
  std::vector<std::jthread> workers_;
};

}  // namespace ff::lab
