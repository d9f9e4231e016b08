#include "node/export_watch.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "io/clock.h"
#include "io/signals.h"

namespace ff {
namespace {

constexpr Duration kBetweenQuestionsToBird = 200ms;
constexpr Duration kRestForEachRoute = 500us;
constexpr const char* kNoBgpSession = "it has no BGP session with a router";

}  // namespace

ExportWatch::ExportWatch(const Config& config)
    : configured_socket_(config.routing.socket),
      socket_(configured_socket_),
      addresses_(addresses_of(config.settings.services)) {
  thread_ = start_without_signals(std::bind_front(&ExportWatch::run, this));
}

void ExportWatch::set_addresses(const std::vector<IpAddress>& addresses) {
  const std::lock_guard lock(mutex_);
  addresses_ = addresses;
}

const ExportWatch::Finding& ExportWatch::latest() {
  if (has_changed_) {
    const std::lock_guard lock(mutex_);
    has_changed_ = false;
    taken_ = found_;
  }
  return taken_;
}

std::string_view ExportWatch::fault() {
  const Bird bird = latest().bird;
  if (bird == Bird::kNoSession) return kNoBgpSession;
  return bird == Bird::kSilent && has_answered_ ? "BIRD has stopped answering, so it has no BGP session" : "";
}

// A long list of routes is dear to both processes, so it is read less often, unless the sessions change.
const BirdExports& ExportWatch::read_exports() {
  if (clock_now() < routes_due_) {
    const BirdExports now = ask_bird(socket_, {});
    if (now.sessions == exports_.sessions && now.established == exports_.established) return exports_;
  }
  std::unique_lock lock(mutex_);
  const std::vector<IpAddress> addresses = addresses_;
  lock.unlock();
  exports_ = ask_bird(socket_, addresses);
  routes_due_ = clock_now() + (std::ssize(addresses) - std::ssize(exports_.missing)) * kRestForEachRoute;
  return exports_;
}

ExportWatch::Finding ExportWatch::ask() {
  try {
    if (socket_.empty()) socket_ = find_bird_socket();
    const BirdExports& exports = read_exports();
    has_answered_.note(true);
    if (exports.established == 0)
      return {kNoBgpSession, exports.sessions > 0 ? Bird::kNoSession : Bird::kUnknown};
    if (exports.missing.empty()) return {""};
    return {fmt::format("BIRD exports no route for {}", exports.missing.front().to_string())};
  } catch (const std::runtime_error& error) {
    socket_ = configured_socket_;
    const auto* refusal = dynamic_cast<const std::system_error*>(&error);
    const bool is_barred = refusal != nullptr && refusal->code() == std::errc::permission_denied;
    return {fmt::format("BIRD cannot be asked: {}", error.what()),
            is_barred ? Bird::kUnknown : Bird::kSilent};
  }
}

void ExportWatch::run(const std::stop_token& stop) {
  std::condition_variable_any rest;
  while (!stop.stop_requested()) {
    const Finding finding = ask();
    std::unique_lock lock(mutex_);
    if (std::exchange(found_, finding) != finding) {
      has_changed_ = true;
      if (!finding.doubt.empty()) spdlog::info("no drain counts on this forwarder: {}", finding.doubt);
    }
    rest.wait_for(lock, stop, kBetweenQuestionsToBird, [] { return false; });
  }
}

}  // namespace ff
