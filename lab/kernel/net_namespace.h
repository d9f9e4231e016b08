// A network namespace with no name on the machine. It ends with this object and the last process in it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/descriptor.h"

namespace ff::lab {

// Moves this process, which must have one thread, to a new namespace that has only a loopback device.
void isolate_process();
// Runs `script` in the calling thread's namespace, and throws at the first command that fails.
void run_script(const std::string& script);

class NetNamespace {
 public:
  NetNamespace();
  ~NetNamespace();

  // What setns(), nsenter and `ip` can open, for as long as this object lives.
  std::string path() const;
  // Sockets and devices that `work` opens stay in the namespace.
  void inside(const std::function<void()>& work) const;
  void run(const std::string& script) const;

  // Signals every process that has entered the namespace.
  void signal_programs(int signal) const;
  // A reboot: path() stays, and leads to an empty namespace.
  void renew();

 private:
  Descriptor fd_;
};

// The command line that runs `arguments` in the namespace at `path`.
std::vector<std::string> in_namespace(const std::string& path, std::vector<std::string> arguments);

// Signals every other process in the namespace at `path`, and returns how many there were.
size_t signal_namespace(const std::string& path, int signal);

}  // namespace ff::lab
