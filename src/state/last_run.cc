#include "state/last_run.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "control/memory_copy.h"
#include "io/clock.h"
#include "state/table_in_memory.h"

namespace ff {
namespace {

constexpr Duration kBetweenNotes = 500ms;
constexpr Duration kRunsOnFor = 2s;  // After its last note, until it has ended.

struct RunNote {
  Time at;
  std::chrono::nanoseconds wall;
};

std::filesystem::path path_of_run_note(const std::filesystem::path& state_dir) {
  const std::filesystem::path path = state_dir / "last-run";
  return memory_copy_of(path).value_or(path);
}

bool is_unchanged_since(const std::filesystem::path& path, std::chrono::nanoseconds wall) {
  struct stat facts{};
  return stat(path.c_str(), &facts) == 0 && 1s * facts.st_ctim.tv_sec + 1ns * facts.st_ctim.tv_nsec <= wall;
}

}  // namespace

// The folder's own time changes if it is moved away and back.
std::optional<Time> LastRun::read(const std::filesystem::path& state_dir) {
  const std::filesystem::path path = path_of_run_note(state_dir);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  RunNote note{};
  if (pread(file.get(), &note, sizeof(note), 0) != sizeof(note) || !lies_in_memory(file) ||
      !is_unchanged_since(path, note.wall + kRunsOnFor) ||
      !is_unchanged_since(path.parent_path(), note.wall + kRunsOnFor))
    return std::nullopt;
  return note.at + kRunsOnFor;
}

LastRun::LastRun(const std::filesystem::path& state_dir, const Descriptor& table) {
  if (!lies_in_memory(table)) return;
  Descriptor file(
      open(path_of_run_note(state_dir).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (lies_in_memory(file)) file_ = std::move(file);
}

void LastRun::note(Time now) {
  if (file_.get() < 0 || now < due_) return;
  due_ = now + kBetweenNotes;
  const RunNote note{now, std::chrono::system_clock::now().time_since_epoch()};
  std::ignore = pwrite(file_.get(), &note, sizeof(note), 0);
}

}  // namespace ff
