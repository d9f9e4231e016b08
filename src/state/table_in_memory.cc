#include "state/table_in_memory.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <fstream>

#include "control/memory_copy.h"
#include "fabric/tables/hold_table.h"
#include "io/clock.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr int kTableFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW;
constexpr uid_t kLastSystemUser = 999;    // At any other's logout, systemd removes its files in /dev/shm.
constexpr Duration kAbandonedAfter = 1h;  // Its host has long stopped for good.

// It is if the machine's first process has the same one. Linux gives its first PID namespace a fixed number.
bool is_the_machines(const fs::path& mount_point) {
  struct stat own{};
  std::error_code ignored;
  if (fs::read_symlink("/proc/self/ns/pid", ignored) != "pid:[4026531836]" ||
      stat(mount_point.c_str(), &own) < 0)
    return false;
  const std::string mount =
      fmt::format(" {}:{} / {} ", major(own.st_dev), minor(own.st_dev), mount_point.string());
  std::ifstream mounts("/proc/1/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.find(mount) != std::string::npos) return true;
  }
  return false;
}

// The machine's own programs need /run too, so a full table must leave them half of what is free.
bool has_room_in_run(const fs::path& folder, size_t bytes) {
  struct statfs facts{};
  if (!is_the_machines(folder.parent_path()) || statfs(folder.parent_path().c_str(), &facts) < 0 ||
      facts.f_type != TMPFS_MAGIC || facts.f_bavail * facts.f_bsize < 2 * bytes)
    return false;
  mkdir(folder.c_str(), S_IRWXU);
  return faccessat(AT_FDCWD, folder.c_str(), W_OK, AT_EACCESS) == 0;
}

// One of kMovedTables.
std::optional<fs::path> choose_place(size_t bytes) {
  fs::path in_run = kMovedTables[0];
  const fs::path in_shared_memory = kMovedTables[1];
  if (geteuid() > kLastSystemUser) return std::nullopt;
  if (has_room_in_run(in_run.parent_path(), bytes)) return in_run;
  return is_the_machines(in_shared_memory.parent_path()) ? std::optional(in_shared_memory) : std::nullopt;
}

// The holes stay holes.
void copy_sparse(const Descriptor& from, const Descriptor& to) {
  constexpr const char* kFailure = "cannot copy it";
  checked(ftruncate(to.get(), lseek(from.get(), 0, SEEK_END)), kFailure);
  for (off_t at = 0; (at = lseek(from.get(), at, SEEK_DATA)) >= 0;) {
    const off_t end = checked(lseek(from.get(), at, SEEK_HOLE), kFailure);
    checked(lseek(to.get(), at, SEEK_SET), kFailure);
    while (at < end) checked(sendfile(to.get(), from.get(), &at, static_cast<size_t>(end - at)), kFailure);
  }
  checked(errno == ENXIO ? 0 : -1, kFailure);
}

// A state_dir that is emptied leaves its table behind.
void remove_abandoned_tables(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    const int opened = names_a_moved_table(entry) ? open(entry.path().c_str(), kTableFlags | O_NONBLOCK) : -1;
    if (opened < 0) continue;
    const Descriptor file(opened);
    HoldTable::Header header{};
    if (pread(opened, &header, sizeof(header), 0) > 0 && header.magic != 0 &&
        header.fenced_at < clock_now() - kAbandonedAfter && flock(opened, LOCK_EX | LOCK_NB) == 0) {
      fs::remove_all(folder_of_copies(entry), ignored);
      fs::remove(entry, ignored);
    }
  }
}

}  // namespace

bool lies_in_memory(const Descriptor& file) {
  struct statfs facts{};
  return fstatfs(file.get(), &facts) == 0 && facts.f_type == TMPFS_MAGIC;
}

bool is_unlinked(const Descriptor& file) {
  struct stat facts{};
  return fstat(file.get(), &facts) == 0 && facts.st_nlink == 0;
}

// After a reboot the link leads nowhere, or to whatever another user has put there.
Descriptor open_table_at(const fs::path& path) {
  const std::string failure = "cannot open " + path.string();
  std::error_code no_link;
  if (const fs::path target = fs::read_symlink(path, no_link); names_a_moved_table(target)) {
    struct stat folder{};
    struct stat table{};
    if (const int opened = open(target.c_str(), kTableFlags); opened >= 0) {
      Descriptor file(opened);
      if (fstat(opened, &table) == 0 && stat(path.parent_path().c_str(), &folder) == 0 &&
          (table.st_uid == geteuid() || table.st_uid == folder.st_uid))
        return file;
    }
    spdlog::warn("{} has gone, as after a reboot, so this host starts afresh", target.string());
    fs::remove(path);
  }
  return Descriptor(checked(open(path.c_str(), kTableFlags | O_CREAT, 0600), failure));
}

std::optional<Descriptor> move_table_to_memory(const fs::path& path, const Descriptor& locked, size_t bytes) {
  std::error_code no_link;
  const bool was_cleared = is_unlinked(locked) && names_a_moved_table(fs::read_symlink(path, no_link));
  const std::optional<fs::path> place =
      lies_in_memory(locked) && !was_cleared ? std::nullopt : choose_place(bytes);
  if (!place) return std::nullopt;
  for (const fs::path start : kMovedTables) remove_abandoned_tables(start.parent_path());
  try {
    std::string target = place->string() + "XXXXXX";
    Descriptor moved(
        checked(mkostemp(target.data(), O_CLOEXEC), "cannot write in " + place->parent_path().string()));
    absl::Cleanup tidy = [&] { unlink(target.c_str()); };
    checked(flock(moved.get(), LOCK_EX), "cannot lock its copy");
    copy_sparse(locked, moved);
    const fs::path link = path.string() + ".new";
    fs::remove(link);
    fs::create_symlink(target, link);
    fs::rename(link, path);
    std::move(tidy).Cancel();
    return moved;
  } catch (const std::system_error& error) {
    spdlog::warn("{} stays on its disk, which can hold the agent up: {}", path.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace ff
