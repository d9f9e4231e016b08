// In a container, a volume on a disk may be all that outlives the agent. A write to a mapped page of such a
// file waits whenever its file system does. So the agent changes a private copy of the table, and the pages
// that have changed are written to the file before anything that follows from them is sent.
#pragma once

#include <unistd.h>

#include "state/changed_pages.h"
#include "state/disk_thread.h"

namespace ff {

class TableOnDisk {
 public:
  // `table` is a private mapping of the file.
  TableOnDisk(int file, MutableBytes table, bool is_ours)
      : file_(file), table_(table), changed_(table), is_ours_(is_ours) {}
  // A successor that has failed before its first save must leave the file to the agent that still runs.
  ~TableOnDisk() {  // NOLINT(bugprone-exception-escape)
    thread_.wait();
    if (is_ours_) save();
  }

  // While the disk is behind, the changes are left for a later call.
  void save() {
    is_ours_ = true;
    if (thread_.is_behind()) return;
    for (const MutableBytes run : has_failed_ ? last_runs_ : std::span<MutableBytes>{}) changed_.note(run);
    if (changed_.empty()) return;
    last_runs_ = changed_.take();
    copy_.clear();
    for (const MutableBytes run : last_runs_) copy_.insert(copy_.end(), run.begin(), run.end());
    thread_.run([this] { has_failed_ = !write_copy(); });
  }
  void finish_saving() {
    thread_.wait();
    save();
    thread_.wait();
  }
  bool has_changes() const { return !changed_.empty(); }
  bool is_behind() const { return thread_.is_behind() || has_failed_; }
  DiskThread& thread() { return thread_; }

 private:
  // The header comes last, so that a file which lacks a change is seen to be out of date.
  bool write_copy() const {
    size_t at = copy_.size();
    for (size_t index = last_runs_.size(); index-- > 0;) {
      const MutableBytes run = last_runs_[index];
      at -= run.size();
      if (pwrite(file_, &copy_[at], run.size(), run.data() - table_.data()) != std::ssize(run)) return false;
    }
    return true;
  }

  const int file_;
  const MutableBytes table_;
  ChangedPages changed_;
  std::vector<MutableBytes> last_runs_;
  std::vector<uint8_t> copy_;  // Of those, since the table may change before they are written.
  bool is_ours_;
  bool has_failed_ = false;
  DiskThread thread_;
};

}  // namespace ff
