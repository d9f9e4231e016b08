// Whose table a state_dir holds. A copy of a live table would answer for its host's connections, or end them,
// and another fabric's would speak under an id that is somebody else's here.
#pragma once

#include "control/config/config.h"

namespace ff {

struct TableOwner {
  std::string site;
  std::string name;
  Endpoint address;
  Endpoint wan_address;
  std::string fabric;  // The fingerprint of its hash seed.
  uint64_t inode = 0;  // The table's.

  static TableOwner of(const Config& config, int table);
  // Nothing for a table of 0.3.0 or before, which belongs to the first agent that opens it.
  static std::optional<TableOwner> read(const std::filesystem::path& state_dir);
  void write(const std::filesystem::path& state_dir) const;

  // Throws InputError unless `next` may go on with this owner's connections.
  void check_heir(const TableOwner& next, const std::filesystem::path& state_dir) const;
};

// Whether the node at that address was on this machine, and no longer runs.
bool has_stopped_here(const Endpoint& node);

}  // namespace ff
