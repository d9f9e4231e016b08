#include "control/admin/handover_watch.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace ff {
namespace {

constexpr Duration kCallPatience = 10s;  // To read its file, a successor may have to ask etcd.

// A successor leaves its parent, and may stand still before it has told its id. Its descriptors show it.
void kill_holders_of(const std::filesystem::path& socket) {
  namespace fs = std::filesystem;
  std::error_code gone;
  for (fs::directory_iterator process("/proc", gone); process != end(process); process.increment(gone)) {
    pid_t id = 0;
    if (absl::SimpleAtoi(process->path().filename().string(), &id) && id != getpid() &&
        fs::read_symlink(process->path() / "fd" / std::to_string(kReportDescriptor), gone) == socket)
      kill(id, SIGKILL);
  }
}

}  // namespace

HandoverWatch::HandoverWatch(Background& background, const Config& config) : background_(background) {
  if (config.threads > 1) obstacle_ = "a forwarder with --threads cannot hand over: stop it and start it";
  if (config.is_supervised)
    obstacle_ = "this agent runs under --supervise: start the new container, or send the supervisor SIGUSR2";
}

AdminResponse HandoverWatch::serve(const AdminRequest& request) const {
  if (request.post) {
    if (!obstacle_.empty()) return {409, obstacle_ + "\n"};
    if (under_way_ > 0) return {409, "another handover is under way\n"};
    kill(getpid(), SIGUSR2);
  }
  const nlohmann::json state{
      {"process", getpid()},     {"version", FLOWFABRIC_VERSION}, {"has_taken_over", has_taken_over_},
      {"under_way", under_way_}, {"failures", failures_},         {"last_failure", failure_}};
  return {200, state.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
          "application/json"};
}

void HandoverWatch::follow(Descriptor report, ino_t other_end) {
  if (under_way_++ == 0) refusal_.clear();
  boost::asio::co_spawn(background_.io(), await_failure(std::move(report), other_end), boost::asio::detached);
}

boost::asio::awaitable<void> HandoverWatch::await_failure(Descriptor report, ino_t other_end) {
  namespace asio = boost::asio;
  asio::posix::stream_descriptor stream(background_.io(), fcntl(report.get(), F_DUPFD_CLOEXEC, 0));
  asio::steady_timer deadline(background_.io(), kCallPatience);
  const auto was_killed = std::make_shared<bool>();
  deadline.async_wait([this, other_end, was_killed, calls = calls_](boost::system::error_code cancelled) {
    *was_killed = !cancelled && calls_ == calls;
    if (*was_killed) kill_holders_of(fmt::format("socket:[{}]", other_end));
  });
  std::string said;
  co_await asio::async_read(stream, asio::dynamic_buffer(said), asio::as_tuple(asio::use_awaitable));
  failure_ = said.empty() ? "the new process ended without a word" : "the new process says: " + said;
  if (*was_killed) failure_ = "the new process did not call in time, and was killed";
  if (!refusal_.empty()) failure_ += "\nthe running one says: " + refusal_;
  ++failures_;
  --under_way_;
}

}  // namespace ff
