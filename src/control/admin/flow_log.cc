#include "control/admin/flow_log.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <fcntl.h>

#include <boost/asio/steady_timer.hpp>
#include <future>

#include "control/background.h"
#include "io/clock.h"
#include "io/signals.h"

namespace ff {
namespace {

constexpr Duration kRest = 100ms;
constexpr Duration kLastWritePatience = 100ms;
constexpr size_t kMostAtOnce = 1000;  // Of each log.

// A disk that fills may take a part of a line. That is overwritten with spaces, which JSON allows before the
// next line. Cutting it off could take another node's line too.
bool append_line(int file, const std::string& line) {
  const ssize_t taken = ::write(file, line.data(), line.size());
  if (taken == std::ssize(line)) return true;
  if (taken > 0) {
    fcntl(file, F_SETFL, O_NONBLOCK);  // With O_APPEND, pwrite() would append too.
    const std::string spaces(static_cast<size_t>(taken), ' ');
    std::ignore = pwrite(file, spaces.data(), spaces.size(), lseek(file, 0, SEEK_CUR) - taken);
  }
  return false;
}

}  // namespace

struct FlowLog::Writer {
  void write(const std::vector<Ending>& endings, const Config& config);
  void end_rest() {
    is_busy = false;
    const std::scoped_lock lock(mutex);
    if (wake) wake();
  }

  std::mutex mutex;
  std::function<void()> wake;  // Empty once the log has gone.
  std::atomic<bool> is_busy = false;
  std::atomic<uint64_t> left_out = 0;

  // The thread's.
  Background thread;
  boost::asio::steady_timer rest{thread.io()};
  HostNames host_names;
  bool has_warned = false;
};

FlowLog::FlowLog(std::function<void()> wake) : writer_(std::make_shared<Writer>()) {
  writer_->wake = std::move(wake);
}

FlowLog::~FlowLog() {
  if (!has_started_) return;
  {
    const std::scoped_lock lock(writer_->mutex);
    writer_->wake = nullptr;
  }
  std::packaged_task<void()> stop([writer = writer_] { writer->thread.stop(); });
  const std::future<void> stopped = stop.get_future();
  start_without_signals(std::move(stop)).detach();
  stopped.wait_for(kLastWritePatience);
}

uint64_t FlowLog::left_out() const { return writer_->left_out; }

void FlowLog::collect(std::span<const EndingLog* const> logs, const std::shared_ptr<const Config>& config,
                      const std::shared_ptr<const Membership>& membership) {
  if (config->flow_log.empty()) {
    for (const EndingLog* log : logs) log->leave_unread(0);
    return;
  }
  Writer& writer = *writer_;
  if (writer.is_busy.exchange(true)) return;
  if (!std::exchange(has_started_, true)) writer.thread.start();
  std::vector<Ending> fresh;
  for (const EndingLog* log : logs) writer.left_out += log->read_on(fresh, kMostAtOnce);
  writer.thread.post([&writer, config, membership, endings = std::move(fresh)] {
    writer.rest.expires_after(kRest);
    writer.rest.async_wait([&writer](const boost::system::error_code& /*never*/) { writer.end_rest(); });
    writer.host_names.observe(membership);
    if (!endings.empty()) writer.write(endings, *config);
  });
}

// The file is opened anew each time, so it may be rotated. Each line is one write, so several nodes may share
// it, and a pipe gets none in part.
void FlowLog::Writer::write(const std::vector<Ending>& endings, const Config& config) {
  const int file =
      open(config.flow_log.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0640);
  const absl::Cleanup closing = [file] { close(file); };
  const absl::Time now = absl::Now();
  nlohmann::json rows = endings_json(endings, host_names, config.settings.services, clock_now())["endings"];
  size_t written = 0;
  for (; file >= 0 && written < rows.size(); ++written) {
    nlohmann::json& row = rows[written];
    date_ending(row, now);
    row.erase("age_ms");
    row.erase("lasted_ms");
    row["by"] = node_name(config);
    if (!append_line(file, row.dump() + "\n")) break;
  }
  left_out += rows.size() - written;
  if (written < rows.size() && !std::exchange(has_warned, true))
    spdlog::warn("node.flow_log: cannot write to {}; lines are left out, and counted",
                 config.flow_log.string());
}

}  // namespace ff
