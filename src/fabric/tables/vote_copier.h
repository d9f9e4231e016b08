// Copies a home's votes to its successor while the home goes on voting. Each slice has the tuples that
// changed since the slice before and some more shards, so after the last shard the two tables agree.
#pragma once

#include "fabric/tables/votes.h"
#include "wire/archive.h"

namespace ff {

class VoteCopier {
 public:
  VoteCopier(const Hasher& hasher, Votes& votes) : hasher_(hasher), votes_(votes) {}

  // True once every shard has been in a slice.
  bool save_slice(Archive& archive);
  void load_slice(Archive& archive);
  // Throws if a vote has changed since the last slice, which calls the handover off.
  void require_all_saved();
  // The next slice is a first one again.
  void abandon();

 private:
  const Hasher& hasher_;
  Votes& votes_;
  uint32_t next_shard_ = 0;
};

}  // namespace ff
