#include "control/kept_copy.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "control/memory_copy.h"
#include "control/replace_file.h"
#include "io/descriptor.h"
#include "packet/time.h"

namespace ff {
namespace {

constexpr off_t kRoomBytes = off_t{1} << 18;

std::filesystem::path room_for(const std::filesystem::path& path) { return path.string() + ".room"; }

void remove_memory_copy(const std::filesystem::path& path) {
  if (const std::optional<std::filesystem::path> copy = memory_copy_of(path)) unlink(copy->c_str());
}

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
    if (!keeps_room_ || !write_in_room(text)) {
      spdlog::warn("{}", error.what());
      if (keeps_room_) replace_memory_copy(path_, text);
      return try_later(text);
    }
  }
  if (!keeps_room_) return;
  remove_memory_copy(path_);
  keep_room();
}

// On a full disk it takes what the last write has freed.
void KeptCopy::keep_room() {
  keeps_room_ = true;
  std::error_code absent;
  if (std::filesystem::file_size(room_for(path_), absent) == kRoomBytes) return;
  const Descriptor room(open(room_for(path_).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  for (off_t bytes = kRoomBytes; bytes > 0 && posix_fallocate(room.get(), 0, bytes) != 0;) bytes /= 2;
}

bool KeptCopy::write_in_room(const std::string& text) const {
  const std::filesystem::path path = room_for(path_);
  const Descriptor room(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  return ::write(room.get(), text.data(), text.size()) == std::ssize(text) &&
         ftruncate(room.get(), std::ssize(text)) == 0 && fsync(room.get()) == 0 &&
         ::rename(path.c_str(), path_.c_str()) == 0;
}

void KeptCopy::try_later(const std::string& text) try {
  retrier_ = std::jthread(write_when_possible, path_, text);
} catch (const std::system_error& error) {
  spdlog::warn("{} stays as it is until the next change: {}", path_.string(), error.what());
}

void KeptCopy::remove() {
  retrier_ = {};
  if (keeps_room_) remove_memory_copy(path_);
  std::error_code absent;
  std::filesystem::remove(path_, absent);
}

}  // namespace ff
