#include "lab/kernel/net_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <future>

#include "lab/fleet/processes.h"

namespace ff::lab {
namespace {

// A program may fork while the list of processes is being read.
constexpr int kSweeps = 3;

Descriptor make_namespace() {
  return std::async(std::launch::async,
                    [] {
                      isolate_process();
                      return Descriptor(checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                                "cannot open a namespace"));
                    })
      .get();
}

}  // namespace

void isolate_process() {
  checked(unshare(CLONE_NEWNET), "cannot make a network namespace (the lab needs root)");
  // Duplicate address detection would keep every new IPv6 link silent for a second.
  run_script("ip link set lo up; sysctl -q net.ipv6.conf.default.accept_dad=0");
}

void run_script(const std::string& script) {
  run_command({.arguments = {"sh", "-ec", script}, .log = "/dev/stderr"});
}

NetNamespace::NetNamespace() : fd_(make_namespace()) {}

NetNamespace::~NetNamespace() { signal_programs(SIGKILL); }

std::string NetNamespace::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), fd_.get()); }

void NetNamespace::inside(const std::function<void()>& work) const {
  std::async(std::launch::async, [&] {
    checked(setns(fd_.get(), CLONE_NEWNET), "cannot enter a namespace");
    work();
  }).get();
}

void NetNamespace::run(const std::string& script) const {
  inside([&] { run_script(script); });
}

void NetNamespace::signal_programs(int signal) const {
  for (int sweep = 0; sweep < kSweeps && signal_namespace(path(), signal) > 0; ++sweep) {
  }
}

void NetNamespace::renew() {
  signal_programs(SIGKILL);
  checked(dup3(make_namespace().get(), fd_.get(), O_CLOEXEC), "cannot replace a namespace");
}

std::vector<std::string> in_namespace(const std::string& path, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"nsenter", "--net=" + path});
  return arguments;
}

size_t signal_namespace(const std::string& path, int signal) {
  struct stat wanted{};
  if (stat(path.c_str(), &wanted) < 0) return 0;
  size_t found = 0;
  for (const std::filesystem::directory_entry& process : std::filesystem::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(process.path().filename().c_str(), nullptr, 10));
    struct stat theirs{};
    if (pid <= 0 || pid == getpid() || stat((process.path() / "ns/net").c_str(), &theirs) < 0) continue;
    if (theirs.st_dev == wanted.st_dev && theirs.st_ino == wanted.st_ino && kill(pid, signal) == 0) ++found;
  }
  return found;
}

}  // namespace ff::lab
