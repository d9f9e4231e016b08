// Rule 14. A forwarder that resumes must keep every promise that its id has made. The ledger has its votes,
// and the bookmark, which lies in the same memory, has the rest: how far it has read, and which agents may
// have its deposits. Each is noted before any message tells of it. A bookmark that is damaged, or was being
// written when its process died, allows no resumption.
#pragma once

#include "fabric/base/ports.h"
#include "fabric/tables/replay_marks.h"

namespace ff {

class Bookmark {
 public:
  using Keepers = std::array<NodeId, 2>;
  // Any host may then have a deposit of the shard.
  static constexpr Keepers kTooManyKeepers{NodeId{UINT32_MAX}, NodeId{UINT32_MAX}};

  // With no memory it keeps nothing. It writes nothing yet, since a predecessor may still be running.
  Bookmark(LedgerMemory* memory, uint32_t shards);

  // For a forwarder that has just registered, and for one that resumes.
  void begin(NodeId id);
  void begin_life(uint32_t life);
  void note_read(Revision revision, EtcdRevision claims = EtcdRevision::kNone);
  void note_keepers(ShardId shard, Keepers keepers);

  // Whether the id's last process knew nothing that `membership` lacks.
  bool allows(const Membership& membership) const;
  // These three are for one that does.
  NodeId id() const { return page_->head.id; }
  uint32_t life() const { return page_->head.life; }
  Keepers keepers(ShardId shard) const { return page_->keepers[shard]; }
  // Empty with no memory.
  std::span<ReplayMarks::Record> marks() const;

 private:
  struct Head {
    NodeId id;
    uint32_t life;  // How many processes have resumed under it.
    uint64_t revision;
    EtcdRevision claims;
    uint64_t sum_of_keepers;
  };
  struct Page {
    Head head;
    uint64_t sum_of_head;
    std::array<Keepers, kShards> keepers;
    std::array<ReplayMarks::Record, 2000> marks;
  };
  static_assert(sizeof(Page) <= LedgerMemory::kBookmarkBytes);

  void edit(absl::FunctionRef<void(Head&)> change);
  uint64_t sum_of_head() const;

  LedgerMemory* memory_;
  Page* page_;
};

}  // namespace ff
