// A table whose watermark has gone may be an older copy, whose agent ran on for any time. This note bounds
// that time. It lies beside a table that is in memory, where no snapshot keeps a file's time of change, and
// no copy or restore can imitate that time.
#pragma once

#include <filesystem>
#include <optional>

#include "io/descriptor.h"
#include "packet/time.h"

namespace ff {

class LastRun {
 public:
  // No agent has run here since then, if that can be told. Read it before anything in the folder is changed.
  static std::optional<Time> read(const std::filesystem::path& state_dir);

  // It does nothing for a table on a disk.
  LastRun(const std::filesystem::path& state_dir, const Descriptor& table);

  // At every tick.
  void note(Time now);

 private:
  Descriptor file_;
  Time due_{};
};

}  // namespace ff
