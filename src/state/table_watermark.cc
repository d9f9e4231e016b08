#include "state/table_watermark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <vector>

#include "fabric/tables/hold_table.h"
#include "io/clock.h"

namespace ff {

// Each field is one store, since the agent may be killed between them.
struct TableWatermark::Progress {
  struct alignas(uint64_t) Holds {
    NodeId owner;
    uint32_t last_id;
  };

  Time fenced_at;  // is_recent() reads it here.
  Holds holds;
};

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolder = "/dev/shm";
constexpr std::string_view kPrefix = "flowfabric-witness-";
constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
// Long after its host has stopped, an old and empty table could still have etcd forget that host too soon.
constexpr Duration kKeptFor = 1h;

const HoldTable::Header& header_of(Bytes table) {
  return *reinterpret_cast<const HoldTable::Header*>(table.data());
}

std::string hash_of(const std::string& text) {
  std::array<uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                     nullptr, 0);
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string prefix_for(const TableOwner& owner) {
  return fmt::format("{}{}-", kPrefix,
                     hash_of(fmt::format("{}/{}/{}", owner.fabric, owner.site, owner.name)));
}

// Nothing in state_dir may name it, since that is restored with the table.
fs::path path_for(const TableOwner& owner, const fs::path& state_dir) {
  return fs::path(kFolder) / (prefix_for(owner) + hash_of(fs::canonical(state_dir)));
}

// Quicker than to map it. A machine that runs drills has thousands.
bool is_recent(const fs::path& path) {
  const int opened = open(path.c_str(), kFlags);
  if (opened < 0) return false;
  const Descriptor file(opened);
  Time last_used{};
  return read(opened, &last_used, sizeof last_used) > 0 && last_used >= clock_now() - kKeptFor;
}

std::vector<fs::path> paths_with(std::string_view prefix) {
  std::vector<fs::path> paths;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(kFolder, ignored)) {
    if (entry.path().filename().string().starts_with(prefix)) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

TableWatermark::TableWatermark(Descriptor file)
    : file_(std::move(file)), mapping_(Mapping::of_file(file_.get(), sizeof(Progress))) {
  std::ignore = written_at();  // If a write were the first to touch the page, that would change changed_at().
}

TableWatermark::Progress& TableWatermark::seen() const {
  return *reinterpret_cast<Progress*>(mapping_.bytes().data());
}

std::optional<TableWatermark> TableWatermark::keep(const TableOwner& owner, const fs::path& state_dir) {
  std::optional<TableWatermark> watermark = find(owner, state_dir);
  if (watermark) return watermark;  // A restart: players wait, and there are no more files than before.
  watermark = find_or_make(owner, state_dir);
  remove_unused();
  if (!watermark) {
    spdlog::warn("cannot keep {}, so an older copy of the table may go unnoticed",
                 path_for(owner, state_dir).string());
  }
  return watermark;
}

std::optional<TableWatermark> TableWatermark::find_or_make(const TableOwner& owner,
                                                           const fs::path& state_dir) {
  std::optional<TableWatermark> watermark = find(owner, state_dir);
  if (watermark) return watermark;
  const fs::path path = path_for(owner, state_dir);
  if (const int made = open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0600); made >= 0) {
    const Descriptor file(made);
    const Progress none{};
    if (flock(made, LOCK_SH) == 0 && write(made, &none, sizeof(none)) > 0)
      watermark = open_at(path, geteuid());
    if (!watermark) unlink(path.c_str());
  }
  return watermark;
}

std::optional<TableWatermark> TableWatermark::find(const TableOwner& owner, const fs::path& state_dir) {
  struct stat facts{};
  checked(stat(state_dir.c_str(), &facts), "cannot read " + state_dir.string());
  return open_at(path_for(owner, state_dir), facts.st_uid);
}

// Only this process's or `user`'s: anybody else could lie in it, or shrink it while it is mapped.
std::optional<TableWatermark> TableWatermark::open_at(const fs::path& path, uid_t user) {
  const int opened = open(path.c_str(), kFlags);
  if (opened < 0) return std::nullopt;
  Descriptor file(opened);
  struct stat facts{};
  if (fstat(opened, &facts) < 0 || facts.st_size != sizeof(Progress)) return std::nullopt;
  if (facts.st_uid != geteuid() && facts.st_uid != user) return std::nullopt;
  flock(opened, LOCK_SH | LOCK_NB);  // It fails only for one that is being removed.
  return TableWatermark(std::move(file));
}

void TableWatermark::remove_unused() {
  std::error_code ignored;
  for (const fs::path& path : paths_with(kPrefix)) {
    if (is_recent(path)) continue;
    const std::optional<TableWatermark> other = open_at(path, geteuid());
    if (other && other->seen().fenced_at < clock_now() - kKeptFor &&
        flock(other->file_.get(), LOCK_EX | LOCK_NB) == 0) {
      fs::remove(path, ignored);
    }
  }
}

// One whose agent runs is not this host's, whose address is ours by now, but that of a fabric with the same
// key.
bool TableWatermark::is_overtaken(const TableOwner& owner, Bytes table) {
  return std::ranges::any_of(paths_with(prefix_for(owner)), [&](const fs::path& path) {
    const std::optional<TableWatermark> other = open_at(path, geteuid());
    return other && other->has_followed(table) && other->has_seen_later_than(table) &&
           header_of(table).fenced_at <= other->seen().fenced_at &&  // A restored etcd gives an id again.
           lockf(other->file_.get(), F_TEST, 0) == 0;
  });
}

uint64_t TableWatermark::changed_at() const {
  struct stat facts{};
  checked(fstat(file_.get(), &facts), "cannot read the table's watermark");
  return static_cast<uint64_t>((1s * facts.st_ctim.tv_sec + 1ns * facts.st_ctim.tv_nsec).count());
}

bool TableWatermark::has_followed(Bytes table) const { return seen().holds.owner == header_of(table).owner; }

bool TableWatermark::has_seen_later_than(Bytes table) const {
  const HoldTable::Header& header = header_of(table);
  const Progress::Holds holds = seen().holds;
  return header.fenced_at < seen().fenced_at ||
         (header.owner == holds.owner && static_cast<int32_t>(header.last_hold_id - holds.last_id) < 0);
}

void TableWatermark::follow(Bytes table) {
  if (has_seen_later_than(table))
    throw std::runtime_error("an older copy has been written over the agent's table");
  // A record lock ends with its process, before the sockets close. A lock by flock() lasts as long as the
  // mapping, which any reader of /proc can keep.
  if (!is_following_) is_following_ = lockf(file_.get(), F_TLOCK, 0) == 0;
  const HoldTable::Header& header = header_of(table);
  seen().fenced_at = header.fenced_at;
  std::atomic_ref(seen().holds).store({header.owner, header.last_hold_id}, std::memory_order_relaxed);
}

void TableWatermark::forget() { seen() = {}; }

Time TableWatermark::written_at() const {
  return std::atomic_ref(seen().fenced_at).load(std::memory_order_acquire);
}

void TableWatermark::set_written_at(Time time) {
  std::atomic_ref(seen().fenced_at).store(time, std::memory_order_release);
}

}  // namespace ff
