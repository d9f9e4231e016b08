#include "node/table_witness.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>

#include "fabric/gate/hold_table.h"
#include "io/clock.h"

namespace ff {

// Each field is one store, since the agent may be killed between them.
struct TableWitness::Progress {
  struct alignas(uint64_t) Holds {
    NodeId owner;
    uint32_t last_id;
  };

  Time fenced_at;
  Holds holds;
};

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolder = "/dev/shm";
constexpr std::string_view kPrefix = "flowfabric-witness-";
constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

const HoldTable::Header& header_of(Bytes table) {
  return *reinterpret_cast<const HoldTable::Header*>(table.data());
}

}  // namespace

TableWitness::TableWitness(std::string name, Descriptor file)
    : name_(std::move(name)),
      file_(std::move(file)),
      mapping_(Mapping::of_file(file_.get(), sizeof(Progress))) {}

TableWitness::Progress& TableWitness::seen() const {
  return *reinterpret_cast<Progress*>(mapping_.bytes().data());
}

TableWitness TableWitness::create() {
  remove_needless();
  uint64_t number = 0;
  randombytes_buf(&number, sizeof(number));
  std::string name = fmt::format("{}{:016x}", kPrefix, number);
  const std::string failure = fmt::format("cannot keep the table's witness in {}", kFolder);
  Descriptor file(
      checked(open((fs::path(kFolder) / name).c_str(), kFlags | O_CREAT | O_EXCL, 0600), failure));
  checked(flock(file.get(), LOCK_SH), failure);
  const Progress none{};
  checked(write(file.get(), &none, sizeof(none)), failure);
  return {std::move(name), std::move(file)};
}

std::optional<TableWitness> TableWitness::find(const std::string& name) {
  if (!name.starts_with(kPrefix) || name.find('/') != std::string::npos) return std::nullopt;
  const int opened = open((fs::path(kFolder) / name).c_str(), kFlags);
  if (opened < 0) return std::nullopt;
  Descriptor file(opened);
  struct stat facts{};
  if (fstat(opened, &facts) < 0 || facts.st_size != sizeof(Progress)) return std::nullopt;
  flock(opened, LOCK_SH | LOCK_NB);  // It fails only for one that is being removed.
  return TableWitness(name, std::move(file));
}

// Another user could shrink a file of theirs while it is mapped.
void TableWitness::remove_needless() {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(kFolder, ignored)) {
    struct stat facts{};
    if (lstat(entry.path().c_str(), &facts) < 0 || facts.st_uid != geteuid()) continue;
    const std::optional<TableWitness> other = find(entry.path().filename());
    if (other && other->seen().fenced_at < clock_now() && flock(other->file_.get(), LOCK_EX | LOCK_NB) == 0)
      fs::remove(entry.path(), ignored);
  }
}

bool TableWitness::is_needless_for(Bytes table) { return header_of(table).fenced_at <= clock_now(); }

bool TableWitness::has_seen_later_than(Bytes table) const {
  const HoldTable::Header& header = header_of(table);
  const Progress::Holds holds = seen().holds;
  return header.fenced_at < seen().fenced_at ||
         (header.owner == holds.owner && static_cast<int32_t>(header.last_hold_id - holds.last_id) < 0);
}

void TableWitness::follow(Bytes table) {
  if (has_seen_later_than(table))
    throw std::runtime_error("an older copy has been written over the agent's table");
  const HoldTable::Header& header = header_of(table);
  seen().fenced_at = header.fenced_at;
  std::atomic_ref(seen().holds).store({header.owner, header.last_hold_id}, std::memory_order_relaxed);
}

void TableWitness::forget_holds() { seen().holds.owner = NodeId::kNone; }

}  // namespace ff
