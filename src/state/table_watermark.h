// How far an agent's table has got, kept in the machine's shared memory, where no backup or snapshot of
// state_dir reaches. An older table would deny the flows that have opened since, and they would be given to
// other hosts. So would an older copy of a forwarder's ledger.
#pragma once

#include <filesystem>
#include <optional>

#include "io/descriptor.h"
#include "io/mapping.h"
#include "state/table_in_memory.h"
#include "state/table_owner.h"

namespace ff {

class TableWatermark {
 public:
  // A blank one if there was none, and nothing if none can be kept. Making one removes those long unused.
  static std::optional<TableWatermark> keep(const TableOwner& owner, const std::filesystem::path& state_dir);
  static std::optional<TableWatermark> find_or_make(const TableOwner& owner,
                                                    const std::filesystem::path& state_dir);
  static std::optional<TableWatermark> find(const TableOwner& owner, const std::filesystem::path& state_dir);
  // Whether its host has since run on with a copy of it, in any folder.
  static bool is_overtaken(const TableOwner& owner, Bytes table);

  // When the file was last made or written by a system call, which no copy or restore can imitate. The
  // agent's own writes leave it alone.
  uint64_t changed_at() const;
  bool is_removed() const { return is_unlinked(file_); }
  bool has_followed(Bytes table) const;
  bool has_seen_later_than(Bytes table) const;
  // Throws if an older table has been written over this one.
  void follow(Bytes table);
  // The table has been wiped, and may get the same id again from an etcd that was restored.
  void forget();

  // For a ledger, which has no more than the time of its last write. Time{} if it is blank.
  Time written_at() const;
  void set_written_at(Time time);

 private:
  struct Progress;

  explicit TableWatermark(Descriptor file);
  static std::optional<TableWatermark> open_at(const std::filesystem::path& path, uid_t user);
  static void remove_unused();
  Progress& seen() const;

  Descriptor file_;  // Its shared lock keeps it from being removed.
  Mapping mapping_;
  bool is_following_ = false;
};

}  // namespace ff
