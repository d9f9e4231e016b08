#include "control/kept_copy.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "control/replace_file.h"
#include "packet/time.h"

namespace ff {
namespace {

void write_when_possible(const std::stop_token& stop, const std::filesystem::path& path,
                         const std::string& text) {
  constexpr Duration kBetweenTries = 500ms;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, kBetweenTries, [&] { return stop.stop_requested(); })) {
    try {
      return replace_file(path, text);
    } catch (const std::system_error& error) {
      spdlog::debug("{}", error.what());
    }
  }
}

}  // namespace

void KeptCopy::write(const std::string& text) {
  retrier_ = {};
  try {
    replace_file(path_, text);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
    try_later(text);
  }
}

void KeptCopy::try_later(const std::string& text) try {
  retrier_ = std::jthread(write_when_possible, path_, text);
} catch (const std::system_error& error) {
  spdlog::warn("{} stays as it is until the next change: {}", path_.string(), error.what());
}

void KeptCopy::remove() {
  retrier_ = {};
  std::error_code absent;
  std::filesystem::remove(path_, absent);
}

}  // namespace ff
