// An agent's copy of the operator's blocks, kept in its state_dir. With it, a blocked network stays blocked
// when the agent restarts while etcd is out of reach.
#pragma once

#include <filesystem>
#include <memory>

#include "control/kept_copy.h"
#include "membership/block.h"

namespace ff {

// It is only a copy, so a failure to read or write it stops nothing.
class BlockFile {
 public:
  explicit BlockFile(const std::filesystem::path& state_dir) : path_(state_dir / "blocks") {}

  std::shared_ptr<const Blocks> load() const;
  void store(const std::shared_ptr<const Blocks>& blocks);

 private:
  std::filesystem::path path_;
  KeptCopy copy_{path_};
  std::shared_ptr<const Blocks> stored_;
};

}  // namespace ff
