#include "state/ledger_file.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "control/config/key_file.h"
#include "control/replace_file.h"
#include "io/clock.h"
#include "state/older_ledger.h"
#include "state/table_owner.h"

namespace ff {
namespace {

constexpr std::string_view kFormat = "6 4";  // The layouts of the file and of its records.
constexpr int kWithoutBookmark = 5;          // That is all that this format lacks.
constexpr std::array<std::pair<int, std::string_view>, 4> kOlderFormats{
    {{2, "2 3"}, {3, "3 3"}, {4, "4 4"}, {kWithoutBookmark, "5 4"}}};
constexpr std::string_view kMovedLedgers = "/dev/shm/flowfabric-ledger-";
constexpr size_t kLedgerStepBytes = size_t{1} << 18;
constexpr size_t kMostBytes = size_t{1} << 33;
constexpr const char* kName = "ledger";
// A killed forwarder's lock goes at about the same time as its sockets, which this one has bound.
constexpr Duration kLedgerLockPatience = 50ms;
constexpr Duration kTryAgainAfter = 10s;

using LedgerStamp = std::array<char, 240>;

struct Head {
  uint64_t id;
  Time written_at;
  LedgerStamp stamp;
};

constexpr size_t kLedgerAt = sizeof(Head) + LedgerMemory::kBookmarkBytes;

size_t whole_steps(size_t bytes) {
  return (bytes + kLedgerStepBytes - 1) / kLedgerStepBytes * kLedgerStepBytes;
}

// What must be the same for the ledger to be trusted.
LedgerStamp stamp_of(std::string_view format, const Config& config, const Descriptor& file) {
  const TableOwner owner = TableOwner::of(config, file.get());
  LedgerStamp stamp{};
  fmt::format_to_n(stamp.data(), stamp.size(), "{} {} {} {} {} {} {}", format, owner.fabric, config.node.site,
                   config.forwarder_number, owner.inode, owner.born,
                   read_small_file("/proc/sys/kernel/random/boot_id"));
  return stamp;
}

// It goes by the file and not by its folder, which a successor's configuration may name otherwise.
TableWatermark watermark_of(const Config& config, const Descriptor& file) {
  TableOwner owner = TableOwner::of(config, file.get());
  owner.name = fmt::format("ledger/{}/{}/{}", config.forwarder_number, owner.inode, owner.born);
  std::optional<TableWatermark> watermark = TableWatermark::find_or_make(owner, "/");
  if (!watermark) throw std::runtime_error("a ledger needs a small file in /dev/shm too");
  return std::move(*watermark);
}

// Those need room for each change of a page. With none, the packet thread waits for seconds, or gets SIGBUS.
bool copies_on_write(const std::filesystem::path& folder) {
  constexpr uint32_t kZfs = 0x2fc12fc1;
  struct statfs facts{};
  checked(statfs(folder.c_str(), &facts), "cannot read " + folder.string());
  const auto kind = static_cast<uint32_t>(facts.f_type);
  return kind == BTRFS_SUPER_MAGIC || kind == kZfs;
}

Descriptor lock_file(const std::filesystem::path& path) {
  Descriptor file(checked(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600),
                          "cannot open " + path.string()));
  for (const Time end = clock_now() + kLedgerLockPatience; flock(file.get(), LOCK_EX | LOCK_NB) < 0;) {
    if (clock_now() > end) throw std::runtime_error("another forwarder is using " + path.string());
    std::this_thread::sleep_for(1ms);
  }
  return file;
}

// A ledger outlasts no reboot, so shared memory will do. It counts for as long as `link` leads to it.
Descriptor lock_in_memory(const Config& config, const std::filesystem::path& link) {
  const std::string name = fmt::format("{} {}", seed_fingerprint(config.settings.keys), link.string());
  const std::string path = fmt::format("{}{:016x}", kMovedLedgers, XXH3_64bits(name.data(), name.size()));
  Descriptor file = lock_file(path);
  struct stat facts{};
  checked(fstat(file.get(), &facts), "cannot read " + path);
  if (facts.st_uid != geteuid() || facts.st_nlink != 1) throw std::runtime_error(path + " is another user's");
  std::error_code no_link;
  if (std::filesystem::read_symlink(link, no_link) == path) return file;
  checked(ftruncate(file.get(), 0), "cannot empty " + path);
  std::filesystem::remove(link);
  std::filesystem::create_symlink(path, link);
  return file;
}

Descriptor lock(const Config& config) {
  std::filesystem::create_directories(config.forwarder_state_dir);
  const std::string name =
      fmt::format("ledger-{}-{}", config.sites[config.node.site], config.forwarder_number);
  if (copies_on_write(config.forwarder_state_dir))
    return lock_in_memory(config, std::filesystem::canonical(config.forwarder_state_dir) / name);
  const std::filesystem::path path = config.forwarder_state_dir / name;
  std::error_code no_link;  // There is one if the folder has been moved off such a file system.
  if (std::filesystem::read_symlink(path, no_link).string().starts_with(kMovedLedgers))
    std::filesystem::remove(path);
  return lock_file(path);
}

}  // namespace

std::unique_ptr<LedgerFile> LedgerFile::open(const Config& config, Inheritance& inheritance,
                                             bool is_successor) {
  if (is_successor && !inheritance.all().contains(kName)) return nullptr;
  try {
    Descriptor file = inheritance.open(kName, [&] { return lock(config); });
    return std::make_unique<LedgerFile>(config, std::move(file), is_successor);
  } catch (const std::runtime_error& error) {
    if (is_successor) throw;
    inheritance.remove(kName);
    spdlog::warn(
        "forwarder.state_dir: {}; a crash beside a host's death may stop new connections for minutes",
        error.what());
    return nullptr;
  }
}

LedgerFile::LedgerFile(const Config& config, Descriptor locked, bool is_successor)
    : file_(std::move(locked)),
      mapping_(Mapping::of_file(file_.get(), kMostBytes)),
      watermark_(watermark_of(config, file_)) {
  const Time marked = watermark_.written_at();  // First, since a predecessor may be writing.
  const Head wanted{.stamp = stamp_of(kFormat, config, file_)};
  Head head{};
  checked(pread(file_.get(), &head, sizeof head, 0), "cannot read the ledger");
  size_ = static_cast<size_t>(checked(lseek(file_.get(), 0, SEEK_END), "cannot read the ledger"));
  const bool may_be_old = marked == Time{} ? !is_successor : head.written_at < marked;
  const bool is_trusted = head.id != 0 && !may_be_old;
  bool is_whole = size_ % kLedgerStepBytes == 0 && size_ <= kMostBytes;
  if (const size_t found = size_; is_trusted && is_whole && !is_successor && head.stamp == wanted.stamp)
    is_whole = Ledger(this, config.settings.shards).bytes() + kLedgerAt <= found;
  for (const auto& [format, name] : kOlderFormats) {
    if (!is_trusted || is_successor || head.stamp != stamp_of(name, config, file_)) continue;
    is_whole = is_whole && convert(format, config.settings.shards);
    if (!is_whole) break;
    head.stamp = wanted.stamp;
    checked(pwrite(file_.get(), &head.stamp, sizeof head.stamp, offsetof(Head, stamp)),
            "cannot write the ledger");
  }
  if (!is_whole) spdlog::warn("the ledger has been cut short or damaged, so this forwarder begins a new one");
  if (!is_trusted || !is_whole || head.stamp != wanted.stamp) {
    if (is_successor) throw std::runtime_error("this program cannot go on with the running one's ledger");
    checked(ftruncate(file_.get(), 0), "cannot empty the ledger");
    size_ = 0;
    if (!grow(kLedgerStepBytes)) throw std::runtime_error("there is no room for the ledger");
    head = wanted;
    head.written_at = std::max(clock_now(), marked + 1us);
    watermark_.set_written_at(head.written_at);
    while (head.id == 0) randombytes_buf(&head.id, sizeof head.id);
    checked(pwrite(file_.get(), &head, sizeof head, 0), "cannot write the ledger");
  }
  id_ = head.id;
  opened_with_ = head.written_at;
}

// The file has no stamp meanwhile, so a crash leaves it blank and not wrong.
bool LedgerFile::convert(int format, uint32_t shards) {
  const std::vector<uint8_t> older(bookmark(), bookmark() + size_ - sizeof(Head));
  const LedgerStamp none{};
  checked(pwrite(file_.get(), &none, sizeof none, offsetof(Head, stamp)), "cannot write the ledger");
  std::memset(bookmark(), 0, kLedgerStepBytes - sizeof(Head));
  if (format == kWithoutBookmark) {
    if (!reserve(older.size())) return false;
    std::ranges::copy(older, start());
  }
  Ledger ledger(this, shards);
  if (format == kWithoutBookmark ? ledger.bytes() > older.size()
                                 : !convert_older_ledger(older, format, shards, ledger))
    return false;
  size_ = whole_steps(kLedgerAt + ledger.bytes());
  checked(ftruncate(file_.get(), static_cast<off_t>(size_)), "cannot shorten the ledger");
  return true;
}

uint8_t* LedgerFile::start() const { return mapping_.bytes().data() + kLedgerAt; }

uint8_t* LedgerFile::bookmark() const { return mapping_.bytes().data() + sizeof(Head); }

void LedgerFile::drop_bookmark() {
  std::memset(bookmark(), 0, kBookmarkBytes);
  on_written();
}

Time& LedgerFile::written_at() const { return reinterpret_cast<Head*>(mapping_.bytes().data())->written_at; }

// A successor whose predecessor's watermark has gone has only the ledger's word, until its own first write.
Time LedgerFile::marked_at() const { return std::max(watermark_.written_at(), opened_with_); }

// The watermark then stays ahead, so the next process finds the file old too.
bool LedgerFile::is_latest() {
  const Time marked = marked_at();
  if (!is_outdated_ && std::atomic_ref(written_at()).load(std::memory_order_acquire) < marked) {
    is_outdated_ = true;
    spdlog::warn("an older copy has been written over the ledger, so this forwarder goes on without one");
  }
  return !is_outdated_;
}

// Only the order of these times matters, so it counts and reads no clock.
void LedgerFile::on_written() {
  const Time next = std::max(marked_at(), written_at()) + 1us;
  if (is_latest()) std::atomic_ref(written_at()).store(next, std::memory_order_release);
  watermark_.set_written_at(next);
}

void LedgerFile::on_damaged() {
  if (!std::exchange(is_damaged_, true))
    spdlog::warn("a part of the ledger is damaged, so its votes must come from other nodes");
}

bool LedgerFile::reserve(size_t bytes) {
  if (!is_latest()) return false;
  const size_t needed = kLedgerAt + bytes;
  if (needed <= size_) return true;
  // A predecessor may have made it longer.
  size_ = std::clamp<off_t>(lseek(file_.get(), 0, SEEK_END), 0, kMostBytes);
  if (needed <= size_) return true;
  if (clock_now() < is_full_until_) return false;
  if (grow(whole_steps(needed))) return true;
  is_full_until_ = clock_now() + kTryAgainAfter;
  spdlog::warn("forwarder.state_dir has no room for the whole ledger, so a crash may lose votes");
  return false;
}

// Touching a page for which there is no room would raise SIGBUS. And the system needs its own part of /run,
// as does an agent's table, which grows when it must.
bool LedgerFile::grow(size_t size) {
  constexpr size_t kMostLeftFree = size_t{1} << 30;
  struct statvfs room{};
  if (size > kMostBytes || fstatvfs(file_.get(), &room) != 0) return false;
  const size_t left_free = std::min(room.f_blocks * room.f_frsize / 2, kMostLeftFree);
  if (room.f_blocks != 0 && room.f_bavail * room.f_frsize < size - size_ + left_free) return false;
  if (posix_fallocate(file_.get(), static_cast<off_t>(size_), static_cast<off_t>(size - size_)) != 0)
    return false;
  size_ = size;
  return true;
}

}  // namespace ff
