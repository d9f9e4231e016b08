// A copy of a home's votes in memory that outlives its process. Each shard has a chain of blocks: the votes
// that it had at some time, and every change since. A change is here before any message tells of it, and the
// process may die between any two stores. That loses at most the room of one chain.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/base/ports.h"
#include "fabric/messages.h"

namespace ff {

class Ledger {
 public:
  using Add = absl::FunctionRef<void(const msg::Listed&)>;
  using Visit = absl::FunctionRef<void(const msg::Listed&, bool is_released)>;

  // With no memory it keeps nothing. It writes nothing yet, since a predecessor may still be running.
  Ledger(LedgerMemory* memory, uint32_t shards);

  uint64_t id() const { return memory_ != nullptr ? memory_->id() : 0; }
  // The chain has all the votes that the seat had in this tenure, and all that it has been told of since.
  // kNone if it has lost any.
  Revision tenure(ShardId shard) const { return memory_ != nullptr ? chain(shard).tenure : Revision::kNone; }
  // Before the seat's first grant in this tenure. That is kept whatever becomes of the chain.
  void note_voting(ShardId shard, Revision tenure);
  // No process with this ledger has granted for the shard in a tenure that began then or later.
  bool has_no_votes_since(ShardId shard, Revision since) const;
  // Replaces the chain with the votes that `list` adds.
  void rewrite(ShardId shard, Revision tenure, absl::FunctionRef<void(Add)> list);
  // With no room for it, the chain is dropped.
  void append(ShardId shard, const msg::Listed& vote, bool is_released);
  // It is time to rewrite it.
  bool is_long(ShardId shard) const { return chain(shard).blocks > chain(shard).most_blocks; }
  // It lacks votes from now on, but what it has can still be read.
  void set_aside(ShardId shard);
  void drop(ShardId shard);
  bool has_records(ShardId shard) const { return memory_ != nullptr && chain(shard).newest != 0; }
  // Oldest first. False if the chain is gone or damaged.
  bool read(ShardId shard, Visit visit) const;

 private:
  // Blocks are numbered from 1, so blank memory is an empty ledger.
  struct Pool {
    uint32_t made;
    uint32_t free;
  };
  struct Chain {
    Revision tenure;
    uint32_t newest;
    uint32_t blocks;
    uint32_t most_blocks;
    Revision voted_in;
  };
  struct Block {
    uint32_t older;
    uint32_t used;
    std::array<uint8_t, 504> records;
  };

  size_t bytes_for(size_t blocks) const;
  Pool& pool() const;
  Chain& chain(ShardId shard) const;
  Block* find(uint32_t number) const;
  uint32_t take_block();
  void free_blocks(uint32_t newest, uint32_t count);
  bool extend(Chain& chain, const msg::Listed& vote, bool is_released);

  LedgerMemory* memory_;
  uint8_t* start_;
  uint32_t shards_;
  Writer writer_;
};

}  // namespace ff
