// Signals as a readable descriptor.
#pragma once

#include <fcntl.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>
#include <initializer_list>
#include <optional>
#include <thread>
#include <tuple>

#include "io/descriptor.h"

namespace ff {

class Signals {
 public:
  // Blocks the signals for good, in this thread and those that it starts later.
  explicit Signals(std::initializer_list<int> numbers) {
    sigset_t set;
    sigemptyset(&set);
    for (const int number : numbers) sigaddset(&set, number);
    pthread_sigmask(SIG_BLOCK, &set, nullptr);
    fd_ = Descriptor(checked(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "cannot wait for signals"));
  }

  // For a SignalRelay.
  explicit Signals(Descriptor relayed) : fd_(std::move(relayed)) {}

  int fd() const { return fd_.get(); }

  std::optional<int> take() const {
    signalfd_siginfo info{};
    if (read(fd(), &info, sizeof(info)) < 0) return std::nullopt;
    return static_cast<int>(info.ssi_signo);
  }

 private:
  Descriptor fd_;
};

// The thread is born with all signals blocked, and so never takes one that is meant for the node.
template <typename Run>
std::jthread start_without_signals(Run run) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::jthread thread(std::move(run));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

// Gives one thread signals of its own, since only one reader gets each of the process's.
class SignalRelay {
 public:
  // Call it once, before pass_on().
  Signals receiver() {
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), "cannot open a pipe");
    sender_ = Descriptor(ends[1]);
    return Signals(Descriptor(ends[0]));
  }

  // It is lost if the receiver has left hundreds unread.
  void pass_on(int number) const {
    const signalfd_siginfo info{.ssi_signo = static_cast<uint32_t>(number)};
    std::ignore = write(sender_.get(), &info, sizeof(info));
  }

 private:
  Descriptor sender_;
};

}  // namespace ff
