#include "node/exit_deadline.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <filesystem>

#include "io/signals.h"

namespace ff {
namespace {

// Not even SIGKILL ends a thread that waits for a frozen file system, and until the last thread has ended
// Linux closes nothing. Closing a plain file could wait too.
void close_sockets_and_devices() {
  const Descriptor nothing(open("/dev/null", O_RDWR | O_CLOEXEC));
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const std::string target = std::filesystem::read_symlink(entry, ignored).string();
    if (int number = 0; absl::SimpleAtoi(entry.path().filename().string(), &number) &&
                        number > STDERR_FILENO && (!target.starts_with('/') || target == "/dev/net/tun"))
      dup2(nothing.get(), number);
  }
}

[[noreturn]] void exit_after(Duration patience, int status, const std::weak_ptr<const Descriptor>& locked,
                             spdlog::logger& log) {
  constexpr Duration kForTheLog = 20ms;
  std::this_thread::sleep_for(patience - kForTheLog);
  log.warn("this process ends without waiting for its threads, since a file system may hang");
  std::this_thread::sleep_for(kForTheLog);
  close_sockets_and_devices();
  if (const std::shared_ptr<const Descriptor> file = locked.lock()) flock(file->get(), LOCK_UN);
  std::_Exit(status);
}

}  // namespace

ExitDeadline::~ExitDeadline() {
  if (!patience_) return;
  const int status = std::uncaught_exceptions() > 0 ? EXIT_FAILURE : EXIT_SUCCESS;
  start_without_signals([patience = *patience_, status, locked = locked_, log = spdlog::default_logger()] {
    exit_after(patience, status, locked, *log);
  }).detach();
}

}  // namespace ff
