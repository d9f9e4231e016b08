#include "node/node_log.h"

#include <poll.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "io/signals.h"
#include "packet/time.h"

namespace ff {
namespace {

constexpr size_t kMaxWaitingLines = 1024;
// An agent's restart waits for this, and must take less than a second.
constexpr int kLastLinesPatienceMs = 100;

[[noreturn]] void exit_once_log_stalls(int status) {
  for (pollfd log{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&log, 1, kLastLinesPatienceMs) != 0;)
    std::this_thread::sleep_for(10ms);
  std::_Exit(status);
}

}  // namespace

NodeLog::NodeLog(const std::string& name) {
  // The writer takes its mask of signals from the thread that starts it.
  start_without_signals(
      [this] { writer_ = std::make_shared<spdlog::details::thread_pool>(kMaxWaitingLines, 1); });
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>(name, std::make_shared<spdlog::sinks::stderr_color_sink_mt>(),
                                             writer_, spdlog::async_overflow_policy::overrun_oldest));
}

NodeLog::~NodeLog() {
  const int status = std::uncaught_exceptions() > 0 ? EXIT_FAILURE : EXIT_SUCCESS;
  start_without_signals([status] { exit_once_log_stalls(status); }).detach();
  spdlog::set_level(spdlog::level::off);
}

}  // namespace ff
