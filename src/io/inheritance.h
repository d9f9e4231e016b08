// The descriptors that pass from a process to its successor, by name.
#pragma once

#include <fcntl.h>

#include <map>

#include "io/descriptor.h"

namespace ff {

class Inheritance {
 public:
  void add(const std::string& name, Descriptor descriptor) { kept_[name] = std::move(descriptor); }
  void remove(const std::string& name) { kept_.erase(name); }

  // A copy of the descriptor of that name. If there is none yet, `make()` opens it.
  template <typename Make>
  Descriptor open(const std::string& name, Make&& make) {
    if (!kept_.contains(name)) add(name, make());
    return Descriptor(checked(fcntl(kept_.at(name).get(), F_DUPFD_CLOEXEC, 0), "cannot copy a descriptor"));
  }

  const std::map<std::string, Descriptor>& all() const { return kept_; }

 private:
  std::map<std::string, Descriptor> kept_;
};

}  // namespace ff
