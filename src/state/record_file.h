// The kernel's maps go with the agent, and the next one must lead each open flow to the same server. So the
// targets are kept in state_dir too, as files of plain records. Nothing is synced, since a reboot ends every
// flow anyway, and a failure is only logged, since it costs nothing until the agent restarts.
#pragma once

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <span>
#include <vector>

#include "control/memory_copy.h"
#include "io/descriptor.h"
#include "state/disk_thread.h"

namespace ff {

template <typename Record>
class RecordFile {
 public:
  explicit RecordFile(std::filesystem::path path) : path_(std::move(path)) {}

  std::vector<Record> read() const {
    const Descriptor file(open(latest_of(path_).c_str(), O_RDONLY | O_CLOEXEC));
    std::vector<Record> records(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0) / sizeof(Record));
    const ssize_t size = pread(file.get(), records.data(), records.size() * sizeof(Record), 0);
    records.resize(std::max<ssize_t>(size, 0) / sizeof(Record));
    return records;
  }

  // Each at its position. It takes no longer for a long file.
  void put(const std::vector<std::pair<size_t, Record>>& records) {
    if (records.empty()) return;
    in_turn([=, this] {
      const std::optional<std::filesystem::path> copy = memory_copy_of(path_);
      if (copy && latest_of(path_) == path_) replace_memory_copy(path_, text_of(read()));
      for (const auto& [position, record] : records) {
        if (copy && !write(*copy, 0, position, {&record, 1})) unlink(copy->c_str());
        if (!write(path_, O_CREAT, position, {&record, 1})) note_failure();
      }
    });
  }

  void replace(const std::vector<Record>& records) {
    in_turn([=, this] {
      replace_memory_copy(path_, text_of(records));
      const std::filesystem::path draft = path_.string() + ".new";
      const bool is_written =
          write(draft, O_CREAT | O_TRUNC, 0, records) && ::rename(draft.c_str(), path_.c_str()) == 0;
      is_written ? void(has_failed_ = false) : note_failure();
    });
  }

  // False from a failed write until a replace() has succeeded.
  bool is_whole() const { return !has_failed_; }
  // A successor has only the file.
  void require_written() const {
    if (has_failed_ || (is_late_ && writes_ > 0))
      throw std::runtime_error("the disk has yet to take " + path_.string());
  }

 private:
  static std::string_view text_of(std::span<const Record> records) {
    return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
  }

  static bool write(const std::filesystem::path& path, int flags, size_t position,
                    std::span<const Record> records) {
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | flags, 0600));
    return pwrite(file.get(), records.data(), records.size_bytes(),
                  static_cast<off_t>(position * sizeof(Record))) ==
           static_cast<ssize_t>(records.size_bytes());
  }

  void in_turn(const std::function<void()>& task) {
    ++writes_;
    is_late_ = !disk_.run([task, this] { task(), --writes_; });
  }

  void note_failure() {
    if (!has_failed_.exchange(true))
      spdlog::warn("cannot write {}, so a restart of the agent may end connections", path_.string());
  }

  std::filesystem::path path_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<size_t> writes_ = 0;  // Under way.
  std::atomic<bool> is_late_ = false;
  DiskThread disk_;
};

}  // namespace ff
