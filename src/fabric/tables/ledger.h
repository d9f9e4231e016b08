// A home's votes must outlive its process, and writing them down must cost a connection little. The ledger is
// one log for all shards, in a ring of blocks. A shard's chain in it is a copy of the votes that it had at
// some time, and the changes since. Shards are copied anew in turn, oldest first, which frees the ring's
// tail.
//
// A change is here before any message tells of it, and the process may die between any two stores. Each
// chain has a checksum, so one that has been damaged counts as lost, and never as shorter.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "fabric/base/ports.h"
#include "fabric/tables/ledger_record.h"
#include "table/prefetch.h"

namespace ff {

class Ledger {
 public:
  // Takes the votes of one shard.
  class Copy {
   public:
    template <size_t kAddressBytes>
    void add(const PackedFlow<kAddressBytes>& flow, const Vote& vote, VoteEvent event = VoteEvent::kChanged) {
      if (at_ >= limit_ && !go_on()) [[unlikely]]
        return;
      at_ = std::get<LedgerRecords<kAddressBytes>>(runs_).write(at_, flow, vote, event);
      ++records_;
    }
    void add(const Flow& flow, const Vote& vote, VoteEvent event = VoteEvent::kChanged);
    void add(Print print, NodeId host, uint32_t isn, uint8_t lasts_s) {
      if (at_ >= limit_ && !go_on()) [[unlikely]]
        return;
      at_ = std::get<LedgerRecords<4>>(runs_).write(at_, print, host, isn, lasts_s);
      ++records_;
    }

   private:
    friend Ledger;

    Copy(Ledger& ledger, ShardId shard, uint8_t* first)
        : ledger_(ledger), first_(first), at_(first), limit_(first), summed_to_(first), sum_(shard) {}
    bool go_on();

    Ledger& ledger_;
    uint8_t* first_;
    uint8_t* at_;  // Null if there was no room, like the next.
    uint8_t* limit_;
    uint8_t* summed_to_;
    uint32_t sum_;
    uint32_t records_ = 0;
    std::tuple<LedgerRecords<4>, LedgerRecords<16>> runs_;
  };
  using List = absl::FunctionRef<void(Copy&)>;

  // With no memory it keeps nothing. It writes nothing yet, since a predecessor may still be running.
  Ledger(LedgerMemory* memory, uint32_t shards);

  uint64_t id() const { return memory_ != nullptr ? memory_->id() : 0; }
  size_t bytes() const;
  // The chain has all the votes that the seat had in this tenure, and all that it has been told of since.
  // kNone if it has lost any.
  Revision tenure(ShardId shard) const {
    return memory_ != nullptr ? chains_[shard].tenure : Revision::kNone;
  }
  // Before the seat's first grant in this tenure. That is kept whatever becomes of the chain.
  void note_voting(ShardId shard, Revision tenure);
  // No process with this ledger has granted for the shard in a tenure that began then or later.
  bool has_no_votes_since(ShardId shard, Revision since) const;

  // Replaces the chain with the votes that `list` adds, and returns how many records that took. With no room,
  // this and the next two drop the chain.
  size_t rewrite(ShardId shard, Revision tenure, List list);
  // Rewrites a chain from its own records.
  size_t move_up(ShardId shard);
  void append(const Key& key, const Vote& vote, VoteEvent event);
  void prefetch(ShardId shard) const {
    if (memory_ != nullptr) prefetch_lines(&newest_[shard], 1);
  }
  void drop(ShardId shard);
  // The chain that keeps the ring's tail in use.
  std::optional<ShardId> oldest();
  // So much has been written that it is time to rewrite that chain.
  bool is_long() const { return owed_bytes_ > 0; }

  // Each vote as it was last written, oldest first. Nothing if the chain is gone or damaged.
  std::optional<std::vector<msg::Listed>> read(ShardId shard) const;
  // Whether read() would succeed. This is far quicker.
  bool is_whole(ShardId shard) const;

 private:
  using Place = uint32_t;  // Counts words of four bytes from the first block. No record is at 0.

  // The memory has a Head, each shard's Chain, each shard's Newest, and the blocks. Blank memory is an empty
  // ledger.
  struct Head {
    uint32_t blocks;
    Place end;
    uint64_t copies;
    Revision voted_in;  // The latest of any chain. Once it is set, so is every chain's.
  };
  struct Chain {
    Revision tenure;
    Revision voted_in;
    uint64_t age;  // The number of its copy, and below that the block in which the copy begins.
  };
  struct alignas(uint64_t) Newest {
    Place link;
    uint32_t sum;  // Of the chain up to there.
  };
  // A chain's first link, which follows its copy. Each later link is the Place of the one before, and a
  // record.
  struct Seal {
    Place none;
    Place first;
    uint32_t records;
  };

  Place place_of(const uint8_t* at) const { return static_cast<Place>((at - blocks_ + 3) / 4); }
  uint32_t block_of(const uint8_t* at) const;
  uint8_t* limit_of(const uint8_t* at) const;
  uint32_t& successor(uint32_t block) const;
  uint8_t* find(Place place) const;
  uint8_t* begin_ring();
  uint8_t* make_room(uint8_t* at, const uint8_t* unsealed);
  std::optional<size_t> try_rewrite(ShardId shard, Revision tenure, List list);
  bool replay(ShardId shard, auto&& visit) const;
  std::optional<uint32_t> follow(ShardId shard, auto&& visit) const;

  LedgerMemory* memory_;
  size_t fixed_bytes_;
  Head* head_ = nullptr;
  std::span<Chain> chains_;
  Newest* newest_ = nullptr;  // Apart from the chains, so that they all stay in the processor's cache.
  uint8_t* blocks_ = nullptr;
  std::deque<std::pair<uint64_t, ShardId>> by_age_;  // Some have been replaced or dropped since.
  uint64_t copies_known_ = 0;
  int64_t owed_bytes_ = 0;
  int64_t copied_bytes_ = 0;  // By the last copy.
};

}  // namespace ff
