// A node's log. A thread of its own writes it, so that a reader who stalls holds up nobody: the oldest lines
// are dropped instead.
#pragma once

#include <spdlog/async.h>

#include <memory>
#include <string>

namespace ff {

class NodeLog {
 public:
  // It becomes spdlog's default.
  explicit NodeLog(const std::string& name);
  // Writes what is left. The process is about to end, and does so soon even if nobody reads.
  ~NodeLog();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

}  // namespace ff
