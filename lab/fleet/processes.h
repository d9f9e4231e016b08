// Child processes that are kept in the state that the faults in force call for. No call waits for a child,
// and no child outlives the parent, however the parent ends.
#pragma once

#include <csignal>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "io/poller.h"

namespace ff::lab {

struct Command {
  std::vector<std::string> arguments;    // The first is the program, looked up in PATH if it has no slash.
  std::vector<std::string> environment;  // NAME=value, on top of the parent's.
  std::filesystem::path log;             // Takes standard output and error.
  std::vector<int> cores;                // Empty: any that the parent may use.
  std::function<void(pid_t)> on_start;   // Optional.
};

struct Usage {
  double cpu_s = 0;        // Of every run so far, ended ones too.
  uint64_t rss_bytes = 0;  // Of the present run, like the next.
  double waited_s = 0;     // For a core, by its first thread.
  double ran_s = 0;        // That thread.
};

// Any thread may use it.
class Processes {
 public:
  using Id = size_t;

  struct Exit {
    Id id = 0;
    std::string how;
  };

  // Children run with a nice value that much higher than the caller's.
  explicit Processes(int nicer_by = 0);
  ~Processes();

  // The process starts out held once.
  Id add(Command command);
  // For its next start.
  void set_command(Id id, Command command);
  Command command(Id id) const;

  // A process runs while nothing holds it, and is frozen while anything pauses it.
  void hold(Id id, int signal = SIGKILL);
  void release(Id id);
  void pause(Id id);
  void resume(Id id);
  // Starts the command again with one more argument, beside the running process, which should then end. The
  // two count as one run.
  void succeed(Id id, std::string argument);

  // Started, and neither held nor paused.
  bool is_running(Id id) const;
  bool is_gone(Id id) const;
  // How often it has been started.
  uint32_t runs(Id id) const;
  Usage usage(Id id) const;
  double cpu_s(Id id) const;  // As in usage(), but quick.

  // Processes that have ended by themselves since the last call. Each is now held once more.
  std::vector<Exit> take_exits();

 private:
  struct Child {
    Command command;
    pid_t pid = 0;
    Descriptor pidfd;
    pid_t predecessor = 0;
    Descriptor predecessor_fd;
    std::optional<std::string> successor_argument;
    int holds = 1;
    int pauses = 0;
    bool signalled = false;  // The present run was told to end.
    uint32_t runs = 0;
    double ended_cpu_s = 0;

    void signal(int number) const;
  };

  void supervise(const std::stop_token& stop);
  bool start_next();
  void reap(Id id);
  void reap_predecessor(Id id);

  const int nicer_by_;
  mutable std::mutex mutex_;
  std::deque<Child> children_;
  std::deque<Id> to_start_;
  std::vector<Exit> exits_;
  Poller poller_;
  Doorbell doorbell_;
  // The kernel kills the children when the thread that started them ends.
  std::jthread thread_;
};

// Runs a command to its end. Throws if it fails.
void run_command(const Command& command);

// Starts a command that is not tied to the parent's life, reading from `input`.
pid_t start_detached(const Command& command, int input);

}  // namespace ff::lab
