// The host's holds, in memory that outlives the agent. Records never move, and each becomes valid by one
// last store, so the agent may be killed at any instruction. The index is rebuilt at each start.
#pragma once

#include "fabric/base/settings.h"
#include "fabric/tables/hold.h"
#include "fabric/tables/hold_index.h"
#include "fabric/tables/replay_marks.h"
#include "membership/network_map.h"

namespace ff {

// An index, and what it was made from.
struct HoldPreview {
  struct Seen {
    HoldId id;
    uint64_t hash;
  };

  explicit HoldPreview(const Settings& settings) : index(settings.shards) {}

  HoldIndex index;
  std::vector<Seen> records;
};

// The `most` that were in use last.
std::vector<const Hold*> latest_udp_holds(std::span<const Hold> records, size_t most);

class HoldTable {
 public:
  // The start of the table format. Then come each shard's minimum epoch, the holds, and the replay marks.
  struct alignas(64) Header {
    uint64_t magic;
    uint16_t version;
    MapStep step;  // The latest that an agent has taken with this table: see rule 15.
    NodeId owner;
    uint16_t shards;
    uint16_t keeps_udp_votes_s : 15;  // See kept_votes.h. It is 0 in the tables of earlier releases.
    uint16_t : 1;                     // It may be set in the tables of 0.5.1.
    uint32_t lives;                   // How many agents have used the table.
    uint32_t records_used;
    uint32_t last_hold_id;
    uint64_t ballot_offset_ms;  // The floor follows from this and the local time.
    Time fenced_at;             // Unless a monitor is heard from before.
    bool minimums_read;
    bool finished;
    uint16_t beat_life;  // See last_beat.h for these two. Earlier releases leave them alone.
    uint32_t beat_ms;
    Ballot yielded_at;  // See yields.h.
  };
  static_assert(sizeof(Header) == 64);

  static size_t bytes_for(const Settings& settings);
  static std::optional<NodeId> owner_of(Bytes memory);

  // All but the records.
  static std::array<Bytes, 2> fixed_parts(Bytes memory, const Settings& settings);
  static std::span<const Hold> records_in(Bytes memory, const Settings& settings);

  // Indexes a table that another agent is still changing. Whatever it misreads, the constructor puts right.
  static HoldPreview preview(Bytes memory, const Settings& settings);

  // A blank table is given to `fresh.owner`, and starts from `fresh`'s clock and fence.
  HoldTable(MutableBytes memory, const Settings& settings, const Header& fresh, HoldPreview preview);
  HoldTable(MutableBytes memory, const Settings& settings, const Header& fresh)
      : HoldTable(memory, settings, fresh, HoldPreview(settings)) {}

  // With no preview, the constructor indexes only the first records, since a large table would keep the agent
  // silent until its host was taken for dead. Nothing but the header may be used until all are in.
  bool is_indexed() const { return unindexed_ == 0; }
  void index_more();
  void index_all() {
    while (!is_indexed()) index_more();
  }

  // Some of the records that are indexed so far have been wiped out, as by a fault of the disk.
  bool has_lost_records() const { return has_lost_records_; }

  void follow(const ShardMapping& mapping);
  // An agent that has lost its copy of the maps must neither admit nor list until it has them again.
  bool has_its_maps() const { return hasher_.mapping().step == header_.step; }

  Header& header() { return header_; }
  Revision& minimum(ShardId shard) { return minimums_[shard]; }
  size_t size() const { return index_.size(); }
  bool has_any(ShardId shard) const {
    return any_in(shard, [](uint32_t) { return true; });
  }
  std::span<const size_t> sizes_by_backend() const { return sizes_by_backend_; }
  size_t udp_size() const { return udp_size_; }
  size_t unconfirmed(const Flow& like) const { return unconfirmed_[like.is_tcp() ? 0 : 1]; }
  void note_confirmed(const Hold& hold) { --unconfirmed_like(hold); }
  std::span<ReplayMarks::Record> marks() { return marks_; }
  std::span<Hold> records() { return records_.first(header_.records_used); }

  size_t record_of(const Hold& hold) const { return &hold - records_.data(); }

  void prefetch_place(uint64_t hash) const { index_.prefetch(hash); }
  // It reads no record, and so is wrong about once in a million times.
  Hold* guess(uint64_t hash) const {
    return at(index_.find(hash, [](uint32_t) { return true; }));
  }
  Hold* find(const Flow& flow, uint64_t hash) const {
    return at(index_.find(hash, [&](uint32_t record) { return records_[record].flow == flow; }));
  }
  Hold* find(const Key& key) const { return find(key.flow, key.hash); }
  // The memory that the next add() would touch for the first time, if any.
  Bytes next_growth() const;
  // Null if the table is full.
  Hold* add(const Key& key, uint16_t backend, Seconds keep_until, ServerNumber server = kServerAsAsked);
  void erase(const Key& key, Hold& hold);

  template <typename Visit>
  void scan(ShardId shard, Visit&& visit) {
    any_in(shard, [&](uint32_t record) {
      prefetch_object(records_[record]);
      return false;
    });
    any_in(shard, [&](uint32_t record) {
      visit(records_[record]);
      return false;
    });
  }

 private:
  Hold* at(uint32_t record) const { return record != HoldIndex::kNone ? &records_[record] : nullptr; }
  template <typename Accept>
  bool any_in(ShardId shard, Accept&& accept) const {
    if (hasher_.mapping().step == MapStep::kNone) return index_.find_in(shard, accept) != HoldIndex::kNone;
    const auto is_one = [&](uint32_t record) { return is_in(record, shard) && accept(record); };
    return std::ranges::any_of(buckets_of(shard), [&](ShardId bucket) {
      return index_.find_in(bucket, is_one) != HoldIndex::kNone;
    });
  }
  absl::InlinedVector<ShardId, 64> buckets_of(ShardId shard) const;
  bool is_in(uint32_t record, ShardId shard) const;
  uint64_t hash_of(uint32_t record) const { return hasher_.hash(records_[record].flow); }

  size_t& unconfirmed_like(const Hold& hold) { return unconfirmed_[hold.flow.is_tcp() ? 0 : 1]; }
  bool is_wiped_out(uint32_t record) const;
  void take_up(uint32_t record);
  void take_up(uint32_t record, HoldPreview::Seen seen);

  Header& header_;
  std::span<Revision> minimums_;
  std::span<Hold> records_;
  std::span<ReplayMarks::Record> marks_;
  Hasher hasher_;
  HoldIndex index_;
  // By record, with a map: its tuple's two shards, once a list has needed them.
  mutable std::vector<std::optional<std::array<ShardId, 2>>> shards_;
  std::vector<size_t> sizes_by_backend_;
  std::array<size_t, 2> unconfirmed_{};  // Of each protocol.
  size_t udp_size_ = 0;
  uint32_t unindexed_ = 0;  // The last records.
  bool has_lost_records_ = false;
  std::vector<uint32_t> free_;
};

}  // namespace ff
