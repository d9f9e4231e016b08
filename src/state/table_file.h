// An agent's table, in a file. It is good for as long as the game servers' connections are: it outlives the
// agent, and is blank again after a reboot.
#pragma once

#include <filesystem>

#include "control/config/config.h"
#include "io/descriptor.h"
#include "io/mapping.h"
#include "state/table_on_disk.h"

namespace ff {

class TableFile {
 public:
  // Throws if another agent has the folder, or if a kept table has another size.
  TableFile(const AgentConfig& config, size_t bytes) : TableFile(config, bytes, lock(config.state_dir)) {}
  // The two halves of that. A successor inherits the descriptor, and the lock with it. Its table is kInUse,
  // and is never emptied.
  enum class State : uint8_t { kIdle, kInUse };
  static Descriptor lock(const std::filesystem::path& folder);
  TableFile(const AgentConfig& config, size_t bytes, Descriptor locked, State state = State::kIdle);
  // Between the two: see state/table_in_memory.h.
  static std::optional<Descriptor> move_to_memory(const std::filesystem::path& folder,
                                                  const Descriptor& locked, size_t bytes);
  // A table's size follows from the number of sites that the file listed when it was made. The second notes
  // that number, unless one is noted, so that the file may list more later.
  static size_t bytes_for(const Config& config);
  static void pin_sites(const Config& config);
  // Leaves an empty file, which any later max_flows fits.
  static void discard(const Descriptor& locked);
  // The kept table, if it is of this boot and size.
  static std::optional<Mapping> peek(const AgentConfig& config, size_t bytes, const Descriptor& locked);

  MutableBytes bytes() const { return mapping_.bytes(); }
  // The file is sparse, and touching a page for which its file system has no room would raise SIGBUS. So each
  // part of bytes() is reserved first, but for the very start. The first returns false and the second throws.
  bool reserve(Bytes part);
  void require(Bytes part);
  void wipe();
  // A table that has moved to memory gets a new file if somebody has removed it there. True if it has.
  bool put_back_if_cleared();
  const Descriptor& file() const { return file_; }

  // A table in memory is always saved. One on a disk is after save(), unless the disk is behind.
  void save();
  // The same, however long the disk takes.
  void finish_saving() {
    if (disk_) disk_->finish_saving();
  }
  bool has_unsaved_hold() const { return disk_ && last_hold_id() != saved_hold_id_; }
  bool awaits_save() const { return disk_ && disk_->has_changes() && !disk_->is_behind(); }
  bool disk_is_behind() const { return disk_ && disk_->is_behind(); }

  // Holds name backends by position, so while the table lives its list may only grow. Throws InputError if
  // `backends` breaks that.
  void check_backends(const std::vector<BackendConfig>& backends) const;
  // The same, and records the list.
  void pin_backends(const std::vector<BackendConfig>& backends);

 private:
  uint32_t last_hold_id() const;
  // Returns the task's error number, or 0 if the disk holds it up.
  int write(const std::function<int()>& task);

  std::filesystem::path folder_;
  Descriptor file_;
  Mapping mapping_;
  std::unique_ptr<TableOnDisk> disk_;
  std::vector<bool> reserved_;  // By step.
  uint32_t saved_hold_id_ = 0;
  bool is_full_ = false;
  std::string pinned_;  // The backends' names, one a line.
};

}  // namespace ff
