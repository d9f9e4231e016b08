// A container's runtime restarts a process slowly: the kubelet waits 10 s after a second crash, and players
// wait for only 5. It also takes a process that has handed over for one that has failed. So in a container
// this small parent runs the agent, and outlives it.
//
// Kubernetes may delete a pod before its successor runs. So there the agent serves on through the pod's grace
// period, until another pod has taken over.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <set>

#include "io/clock.h"
#include "io/poller.h"
#include "io/signals.h"
#include "node/handover.h"
#include "node/node.h"

namespace ff {
namespace {

// An agent that cannot start must not take a whole core by trying.
constexpr Duration kBetweenStarts = 200ms;
// After a handover, the successor's own supervisor gets this long to restart it.
constexpr Duration kStandInAfter = 1s;
constexpr int kStatusOfBadInput = 2;

// A supervisor locks this file while it waits for a successor.
constexpr const char* kLeavingFile = "leaving.lock";

class Supervisor {
 public:
  explicit Supervisor(const Config& config) : config_(config) { poller_.watch(signals_.fd(), 0); }

  void run() {
    while (!is_stopping_ || !agents_.empty()) {
      if (agents_.empty()) start_if_due();
      if (leaving_) call_for_successor();
      poller_.wait_until(clock_now() + (agents_.empty() || leaving_ ? 50ms : 1h));
      while (const std::optional<int> signal = signals_.take()) on_signal(*signal);
    }
  }

 private:
  bool is_locked(const char* name) const {
    const Descriptor file(open((config_.agent.state_dir / name).c_str(), O_RDONLY | O_CLOEXEC));
    return flock(file.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK;
  }
  bool is_table_in_use() const { return is_locked("table"); }

  // Another supervisor may be looking at the lock, so this is repeated.
  void call_for_successor() {
    if (!leaving_)
      leaving_.emplace(
          open((config_.agent.state_dir / kLeavingFile).c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
    flock(leaving_->get(), LOCK_EX | LOCK_NB);
  }

  void start_if_due() {
    is_stopping_ = leaving_ && is_table_in_use();  // Another pod has been quicker after a crash.
    if (is_stopping_) return;
    if (stands_by_ && is_table_in_use() && !is_locked(kLeavingFile)) start_at_ = clock_now() + kStandInAfter;
    if (clock_now() >= start_at_) start();
  }

  void start() {
    start_at_ = clock_now() + kBetweenStarts;
    std::vector<std::string> options{"--supervised"};
    if (is_table_in_use()) options.emplace_back("--take-over");
    if (const std::optional<pid_t> agent = start_node(config_, options)) agents_.insert(*agent);
  }

  void on_signal(int signal) {
    if (signal == SIGCHLD) return reap();
    if (signal == SIGUSR2) return is_stopping_ || leaving_ ? void() : start();
    if (signal == SIGTERM && config_.follows_pods && !agents_.empty()) {
      spdlog::info("this pod is to end, and serves on until another has taken over");
      return call_for_successor();
    }
    is_stopping_ |= signal != SIGHUP;
    for (const pid_t agent : agents_) kill(agent, signal);
  }

  void reap() {
    int status = 0;
    for (pid_t ended = 0; (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (agents_.erase(ended) == 0 || !agents_.empty() || is_stopping_) continue;
      if (WIFEXITED(status) && WEXITSTATUS(status) == kStatusOfBadInput)
        throw InputError("the agent cannot run with this file");
      stands_by_ |= status == 0;
      is_stopping_ = leaving_ && status == 0;
      if (WIFSIGNALED(status))
        spdlog::error("signal {} has ended the agent, which starts again", WTERMSIG(status));
    }
  }

  const Config& config_;
  const Signals signals_{SIGTERM, SIGINT, SIGHUP, SIGUSR2, SIGCHLD};
  Poller poller_;
  std::set<pid_t> agents_;  // Two, during a handover.
  Time start_at_{};
  std::optional<Descriptor> leaving_;
  bool stands_by_ = false;  // It has handed over once, and takes no table back unasked.
  bool is_stopping_ = false;
};

}  // namespace

void supervise_agent(const Config& config) { Supervisor(config).run(); }

}  // namespace ff
