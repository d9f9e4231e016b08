#include "node/export_watch.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "io/bird.h"
#include "io/signals.h"

namespace ff {
namespace {

constexpr Duration kBetweenQuestionsToBird = 200ms;
constexpr const char* kNoBgpSession = "it has no BGP session with a router";

}  // namespace

ExportWatch::ExportWatch(const Config& config)
    : configured_socket_(config.routing.socket), socket_(configured_socket_) {
  for (const Service& service : config.settings.services)
    addresses_.insert(addresses_.end(), service.addresses.begin(), service.addresses.end());
  thread_ = start_without_signals(std::bind_front(&ExportWatch::run, this));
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

ExportWatch::Finding ExportWatch::ask() {
  try {
    if (socket_.empty()) socket_ = find_bird_socket();
    const BirdExports exports = ask_bird(socket_, addresses_);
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
