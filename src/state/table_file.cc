#include "state/table_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <thread>

#include "control/replace_file.h"
#include "fabric/agent.h"
#include "fabric/tables/hold_table.h"
#include "io/clock.h"
#include "state/table_in_memory.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTable = "table";
constexpr std::string_view kBootId = "boot_id";
constexpr std::string_view kSites = "sites";
constexpr std::string_view kBackends = "backends";

// It takes some 30 microseconds in memory, and has room for 680 holds.
constexpr size_t kStepBytes = size_t{1} << 16;

// A killed agent holds its lock until the kernel has torn it down, and a frozen successor for 3 s before.
constexpr Duration kLockPatience = 5s;

std::string read_if_present(const fs::path& path) { return fs::exists(path) ? read_small_file(path) : ""; }

std::string names_of(const std::vector<BackendConfig>& backends) {
  std::string names;
  for (const BackendConfig& backend : backends) names += backend.name + '\n';
  return names;
}

// Btrfs would need new room for every change of a page. It takes the flag only for an empty file, and other
// file systems refuse it.
void write_in_place(const Descriptor& file) {
  int flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) < 0) return;
  flags = (flags & ~FS_COMPR_FL) | FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

void resize(const Descriptor& file, size_t bytes) {
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "cannot size the agent's table");
}

Mapping map_table(const Descriptor& file, const AgentConfig& config, size_t bytes, TableFile::State state) {
  const std::string boot_id = read_small_file(config.boot_id_file);
  if (read_if_present(config.state_dir / kBootId) != boot_id) {
    if (state == TableFile::State::kInUse) {
      throw InputError(
          fmt::format("{} says that the running agent's connections have ended, so it takes a "
                      "stop and a start",
                      config.boot_id_file.string()));
    }
    resize(file, 0);  // First, so that a crash in between cannot give an old table the new id.
    replace_file(config.state_dir / kBootId, boot_id);
  }
  const size_t kept_bytes = fs::file_size(config.state_dir / kTable);
  if (kept_bytes != 0 && kept_bytes != bytes) {
    throw InputError(
        fmt::format("the table in {} was made with another max_flows or number of sites, or is damaged: "
                    "put that back; or drain the host and run `flowfabric agent --leave` first",
                    config.state_dir.string()));
  }
  if (kept_bytes == 0) write_in_place(file);
  resize(file, bytes);
  return lies_in_memory(file) ? Mapping::of_file(file.get(), bytes)
                              : Mapping::copy_of_file(file.get(), bytes);
}

// A full XFS refuses even a range that it has allocated. The second try fails only where a write would.
int allocate(int file, size_t at, size_t size) {
  const int error = posix_fallocate(file, static_cast<off_t>(at), static_cast<off_t>(size));
  if (error != ENOSPC) return error;
  return madvise(&Mapping::of_file(file, at + size).bytes()[at], size, MADV_POPULATE_WRITE) == 0 ? 0 : error;
}

// In place, since the list only grows, and that seldom needs room on the disk. A power cut blanks the table
// anyway.
int write_names(const fs::path& path, std::string_view names, bool is_first) {
  const int flags = O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW | (is_first ? O_TRUNC : 0);
  const Descriptor file(open(path.c_str(), flags, 0600));
  for (ssize_t written = 0; !names.empty(); names.remove_prefix(written)) {
    written = file.get() < 0 ? -1 : write(file.get(), names.data(), names.size());
    if (written < 0) return errno;
  }
  return 0;
}

}  // namespace

Descriptor TableFile::lock(const fs::path& folder) {
  fs::create_directories(folder);
  const fs::path path = folder / kTable;
  for (const Time end = clock_now() + kLockPatience;; std::this_thread::sleep_for(1ms)) {
    Descriptor file = open_table_at(path);
    // The agent that had it may have moved it since.
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0 && !is_unlinked(file)) return file;
    if (clock_now() > end) throw std::runtime_error("another agent is using " + folder.string());
  }
}

std::optional<Descriptor> TableFile::move_to_memory(const fs::path& folder, const Descriptor& locked,
                                                    size_t bytes) {
  return move_table_to_memory(folder / kTable, locked, bytes);
}

TableFile::TableFile(const AgentConfig& config, size_t bytes, Descriptor locked, State state)
    : folder_(config.state_dir), file_(std::move(locked)), mapping_(map_table(file_, config, bytes, state)) {
  if (!lies_in_memory(file_))
    disk_ = std::make_unique<TableOnDisk>(file_.get(), mapping_.bytes(), state == State::kIdle);
  require(mapping_.bytes().first(1));
  if (Agent::table_owner(mapping_.bytes())) pinned_ = read_if_present(folder_ / kBackends);
}

bool TableFile::put_back_if_cleared() {
  std::optional<Descriptor> moved =
      !disk_ && is_unlinked(file_) ? move_to_memory(folder_, file_, bytes().size()) : std::nullopt;
  if (!moved) return false;
  mapping_.cover(0, moved->get(), bytes().size());
  file_ = std::move(*moved);
  // The copy has holes for the pages that were reserved and never used.
  for (size_t step = 0; step < reserved_.size(); ++step) {
    if (!reserved_[step]) continue;
    reserved_[step] = false;
    reserve(bytes().subspan(step * kStepBytes, 1));
  }
  return true;
}

uint32_t TableFile::last_hold_id() const {
  return reinterpret_cast<const HoldTable::Header*>(bytes().data())->last_hold_id;
}

void TableFile::save() {
  if (!disk_) return;
  disk_->save();
  saved_hold_id_ = last_hold_id();
}

int TableFile::write(const std::function<int()>& task) {
  if (!disk_) return task();
  const auto error = std::make_shared<int>();
  return disk_->thread().run([=] { *error = task(); }) ? *error : 0;
}

bool TableFile::reserve(Bytes part) {
  if (part.empty()) return true;
  reserved_.resize(bytes().size() / kStepBytes + 1);
  const auto first = static_cast<size_t>(part.data() - bytes().data());
  for (size_t step = first / kStepBytes; step * kStepBytes < first + part.size(); ++step) {
    if (reserved_[step]) continue;
    const size_t at = step * kStepBytes;
    const size_t size = std::min(kStepBytes, bytes().size() - at);
    const int error = write([=, file = file_.get()] { return allocate(file, at, size); });
    if (!std::exchange(is_full_, error != 0) && is_full_)
      spdlog::error("the table in {} cannot grow: {}", folder_.string(),
                    std::generic_category().message(error));
    if (is_full_) return false;
    reserved_[step] = true;
  }
  return true;
}

void TableFile::require(Bytes part) {
  if (!reserve(part))
    throw std::runtime_error("there is no room for the agent's table in " + folder_.string());
}

void TableFile::wipe() {
  if (disk_) disk_->thread().wait();
  discard(file_);
  reserved_.clear();
  pinned_.clear();
  write_in_place(file_);
  resize(file_, bytes().size());
  require(bytes().first(1));
}

size_t TableFile::bytes_for(const Config& config) {
  Settings settings = config.settings;
  if (size_t sites = 0;
      absl::SimpleAtoi(read_if_present(config.agent.state_dir / kSites), &sites) && sites <= kMaxSites)
    settings.sites = sites;
  return Agent::table_bytes(settings);
}

// A full disk must not stop an agent that has connections. The next start tries again.
void TableFile::pin_sites(const Config& config) {
  const fs::path path = config.agent.state_dir / kSites;
  if (read_if_present(path).empty())
    write_names(path, fmt::to_string(config.settings.sites), /*is_first=*/true);
}

void TableFile::discard(const Descriptor& locked) { resize(locked, 0); }

std::optional<Mapping> TableFile::peek(const AgentConfig& config, size_t bytes, const Descriptor& locked) {
  if (read_if_present(config.state_dir / kBootId) != read_small_file(config.boot_id_file) ||
      fs::file_size(config.state_dir / kTable) != bytes) {
    return std::nullopt;
  }
  return Mapping::of_file(locked.get(), bytes);
}

void TableFile::check_backends(const std::vector<BackendConfig>& backends) const {
  if (!names_of(backends).starts_with(pinned_)) {
    throw InputError(fmt::format(
        "the [[backend]] list must begin with those in {}, in that order, because this host's connections "
        "name them by position: give one weight 0 instead of removing it",
        (folder_ / kBackends).string()));
  }
}

void TableFile::pin_backends(const std::vector<BackendConfig>& backends) {
  const std::string names = names_of(backends);
  if (names == pinned_) return;
  check_backends(backends);
  const fs::path path = folder_ / kBackends;
  if (const int error = write(std::bind_front(write_names, path, names, pinned_.empty())))
    throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
  pinned_ = names;
}

}  // namespace ff
