#include "lab/fleet/processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstring>

#include "io/clock.h"
#include "lab/fleet/usage.h"
#include "lab/traffic/cores.h"

namespace ff::lab {
namespace {

constexpr uint32_t kDoorbellToken = UINT32_MAX;
constexpr uint32_t kPredecessorBit = 1U << 30;
constexpr int kCannotRun = 127;

// Everything that the child needs, made ready beforehand: it shares the parent's memory and may not allocate.
struct Launch {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::optional<cpu_set_t> cores;
  int input = -1;
  int output = -1;
  pid_t parent = 0;  // 0: the child may outlive it.
};

[[noreturn]] void become(const Launch& launch) {
  // Its own process group keeps the terminal's Ctrl-C for the parent.
  setpgid(0, 0);
  if (launch.parent != 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != launch.parent) _exit(kCannotRun);
  }
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (launch.cores) sched_setaffinity(0, sizeof(cpu_set_t), &*launch.cores);
  dup2(launch.input, STDIN_FILENO);
  dup2(launch.output, STDOUT_FILENO);
  dup2(launch.output, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execvpe(launch.arguments.front(), launch.arguments.data(), launch.environment.data());
  _exit(kCannotRun);
}

// vfork, since fork would copy the page tables of millions of emulated connections and stall their threads.
// posix_spawn cannot ask for the parent-death signal.
pid_t start_child(const Launch& launch) {
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) become(launch);
  return checked(pid, "cannot start a process");
}

pid_t spawn(Command command, std::optional<int> detached_input = std::nullopt) {
  const Descriptor nothing(checked(open("/dev/null", O_RDWR | O_CLOEXEC), "cannot open /dev/null"));
  Descriptor log;
  if (!command.log.empty()) {
    log = Descriptor(checked(open(command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600),
                             "cannot open " + command.log.string()));
  }
  Launch launch{.input = detached_input.value_or(nothing.get()),
                .output = command.log.empty() ? nothing.get() : log.get(),
                .parent = detached_input ? 0 : getpid()};
  for (std::string& argument : command.arguments) launch.arguments.push_back(argument.data());
  launch.arguments.push_back(nullptr);
  for (std::string& variable : command.environment) launch.environment.push_back(variable.data());
  for (char** variable = environ; *variable != nullptr; ++variable) launch.environment.push_back(*variable);
  launch.environment.push_back(nullptr);
  if (!command.cores.empty()) launch.cores = core_set(command.cores);
  const pid_t pid = start_child(launch);
  if (command.on_start) command.on_start(pid);
  return pid;
}

Descriptor watch_process(Poller& poller, pid_t pid, size_t token) {
  Descriptor pidfd(checked(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)), "cannot watch it"));
  poller.watch(pidfd.get(), static_cast<uint32_t>(token));
  return pidfd;
}

std::string describe_exit(int status) {
  if (WIFSIGNALED(status)) return fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(status)));
  if (WEXITSTATUS(status) == kCannotRun) return "could not be run (is it installed?)";
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

double cpu_seconds_in(const rusage& used) {
  return in_seconds(std::chrono::seconds(used.ru_utime.tv_sec + used.ru_stime.tv_sec) +
                    Duration(used.ru_utime.tv_usec + used.ru_stime.tv_usec));
}

}  // namespace

Processes::Processes(int nicer_by) : nicer_by_(nicer_by) {
  poller_.watch(doorbell_.fd(), kDoorbellToken);
  thread_ = std::jthread([this](const std::stop_token& stop) { supervise(stop); });
}

Processes::~Processes() {
  thread_.request_stop();
  doorbell_.ring();
  thread_.join();
  for (const Child& child : children_) {
    child.signal(SIGKILL);
  }
  for (const Child& child : children_) {
    for (const pid_t pid : {child.pid, child.predecessor}) {
      if (pid != 0) waitpid(pid, nullptr, 0);
    }
  }
}

void Processes::Child::signal(int number) const {
  for (const pid_t each : {pid, predecessor}) {
    if (each != 0) kill(each, number);
  }
}

Processes::Id Processes::add(Command command) {
  const std::scoped_lock lock(mutex_);
  children_.push_back({.command = std::move(command)});
  return children_.size() - 1;
}

void Processes::set_command(Id id, Command command) {
  const std::scoped_lock lock(mutex_);
  children_.at(id).command = std::move(command);
}

Command Processes::command(Id id) const {
  const std::scoped_lock lock(mutex_);
  return children_.at(id).command;
}

void Processes::hold(Id id, int signal) {
  const std::scoped_lock lock(mutex_);
  Child& child = children_.at(id);
  ++child.holds;
  child.signalled = true;
  child.signal(signal);
}

void Processes::release(Id id) {
  const std::scoped_lock lock(mutex_);
  if (--children_.at(id).holds > 0) return;
  to_start_.push_back(id);
  doorbell_.ring();
}

void Processes::pause(Id id) {
  const std::scoped_lock lock(mutex_);
  Child& child = children_.at(id);
  if (++child.pauses == 1) child.signal(SIGSTOP);
}

void Processes::resume(Id id) {
  const std::scoped_lock lock(mutex_);
  Child& child = children_.at(id);
  if (--child.pauses == 0) child.signal(SIGCONT);
}

void Processes::succeed(Id id, std::string argument) {
  const std::scoped_lock lock(mutex_);
  children_.at(id).successor_argument = std::move(argument);
  to_start_.push_back(id);
  doorbell_.ring();
}

bool Processes::is_running(Id id) const {
  const std::scoped_lock lock(mutex_);
  const Child& child = children_.at(id);
  return child.pid != 0 && !child.signalled && child.pauses == 0;
}

bool Processes::is_gone(Id id) const {
  const std::scoped_lock lock(mutex_);
  return children_.at(id).pid == 0;
}

uint32_t Processes::runs(Id id) const {
  const std::scoped_lock lock(mutex_);
  return children_.at(id).runs;
}

double Processes::cpu_s(Id id) const {
  const std::scoped_lock lock(mutex_);
  const Child& child = children_.at(id);
  double used_s = child.ended_cpu_s;
  for (const pid_t pid : {child.pid, child.predecessor}) used_s += pid != 0 ? cpu_seconds(pid) : 0;
  return used_s;
}

Usage Processes::usage(Id id) const {
  std::unique_lock lock(mutex_);
  const pid_t pid = children_.at(id).pid;
  lock.unlock();
  if (pid == 0) return {.cpu_s = cpu_s(id)};
  const Scheduled first = first_thread_of(pid);
  return {cpu_s(id), resident_bytes(pid), first.waited_s, first.ran_s};
}

std::vector<Processes::Exit> Processes::take_exits() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(exits_, {});
}

void Processes::supervise(const std::stop_token& stop) {
  // On Linux this concerns the calling thread alone, and its children inherit it.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nicer_by_);
  while (!stop.stop_requested()) {
    const bool busy = start_next();
    for (const uint32_t token : poller_.wait_until(clock_now() + (busy ? 0s : 1s))) {
      if (token == kDoorbellToken) {
        doorbell_.clear();
      } else if ((token & kPredecessorBit) != 0) {
        reap_predecessor(token & ~kPredecessorBit);
      } else {
        reap(token);
      }
    }
  }
}

bool Processes::start_next() {
  std::unique_lock lock(mutex_);
  if (to_start_.empty()) return false;
  const Id id = to_start_.front();
  to_start_.pop_front();
  Child& child = children_[id];
  const std::optional<std::string> argument = std::exchange(child.successor_argument, std::nullopt);
  const bool succeeds = argument && child.pid != 0 && child.predecessor == 0 && !child.signalled;
  if (child.holds > 0 || (child.pid != 0 && !succeeds))
    return true;  // A release, or reap(), will queue it again.
  child.signalled = false;
  Command command = child.command;
  if (succeeds) command.arguments.push_back(*argument);
  lock.unlock();
  try {
    const pid_t pid = spawn(std::move(command));
    lock.lock();
    if (succeeds) {
      child.predecessor = child.pid;
      child.predecessor_fd = watch_process(poller_, child.predecessor, id | kPredecessorBit);
    } else {
      ++child.runs;
    }
    child.pid = pid;
    if (child.pauses > 0) kill(pid, SIGSTOP);
    if (child.signalled) kill(pid, SIGKILL);
    child.pidfd = watch_process(poller_, pid, id);
  } catch (const std::system_error& error) {
    if (!lock.owns_lock()) lock.lock();
    ++child.holds;
    exits_.push_back({id, fmt::format("did not start: {}", error.what())});
  }
  return true;
}

void Processes::reap(Id id) {
  const std::scoped_lock lock(mutex_);
  Child& child = children_[id];
  int status = 0;
  rusage used{};
  if (child.pid == 0 || wait4(child.pid, &status, WNOHANG, &used) <= 0) return;
  child.pid = 0;
  child.pidfd = Descriptor();
  child.ended_cpu_s += cpu_seconds_in(used);
  if (child.signalled) {
    to_start_.push_back(id);
  } else {
    ++child.holds;
    exits_.push_back({id, describe_exit(status)});
  }
}

void Processes::reap_predecessor(Id id) {
  const std::scoped_lock lock(mutex_);
  Child& child = children_[id];
  rusage used{};
  if (child.predecessor == 0 || wait4(child.predecessor, nullptr, WNOHANG, &used) <= 0) return;
  child.predecessor = 0;
  child.predecessor_fd = Descriptor();
  child.ended_cpu_s += cpu_seconds_in(used);
}

void run_command(const Command& command) {
  int status = 0;
  const pid_t pid = spawn(command);
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0)
    throw std::runtime_error(fmt::format("{} {}", command.arguments.front(), describe_exit(status)));
}

pid_t start_detached(const Command& command, int input) { return spawn(command, input); }

}  // namespace ff::lab
