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
  uint64_t born = 0;   // When that file was made, since inodes are reused. 0 if it is not known.
  uint64_t watermark =
      0;  // TableWatermark::changed_at() of the table's watermark, or 0. Stored as "witness".

  static TableOwner of(const Config& config, int table);
  // Nothing for a table of 0.3.0 or before, or one that the operator has vouched for.
  static std::optional<TableOwner> read(const std::filesystem::path& state_dir);
  // The operator has emptied the file, to say that the table is this host's own and latest.
  static bool is_vouched_for(const std::filesystem::path& state_dir);
  // What etcd says of the host with that id, and the rest as `self` has it. Nothing if there is no such host.
  // It waits for etcd.
  static std::optional<TableOwner> ask_etcd(const Config& config, NodeId id, TableOwner self);
  void write(const std::filesystem::path& state_dir) const;
  // The table has been moved from one file to another. If the first was its owner's, so is the second.
  static void follow_move(const std::filesystem::path& state_dir, const TableOwner& from,
                          const TableOwner& to);

  bool has_same_file(const TableOwner& other) const;
  // Throws InputError unless `next` may go on with this owner's connections.
  void check_heir(const TableOwner& next, const std::filesystem::path& state_dir) const;
  // The others learn a host's address only from etcd, so without it a move would cost the table's players.
  // If so, `config` gets this owner's addresses. It waits for etcd only briefly, since they are waiting too.
  // So it does while they may not know of the last move. If not, it gets the former address. Returns the
  // member of etcd that should be asked first.
  size_t put_off_move_without_etcd(Config& config) const;
};

// Whether the node at that address was on this machine, and no longer runs.
bool has_stopped_here(const Endpoint& node);

}  // namespace ff
