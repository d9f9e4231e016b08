// The host's holds, in memory that outlives the agent. Records never move, and each becomes valid by one
// last store, so the agent may be killed at any instruction. The index is rebuilt at each start.
#pragma once

#include "fabric/base/settings.h"
#include "fabric/tables/hold.h"
#include "fabric/tables/replay_marks.h"
#include "table/flow_table.h"

namespace ff {

// Which record each tuple is in.
struct HoldIndex {
  struct [[gnu::packed]] Place {
    uint32_t record;
  };

  explicit HoldIndex(const Settings& settings)
      : hasher(settings.keys.hash_seed, settings.shards), places(hasher) {}

  Hasher hasher;
  FlowTable<Place> places;
  std::vector<std::optional<Flow>> previewed;  // By record: what `places` was made from.
};

class HoldTable {
 public:
  // The start of the table format. Then come each shard's minimum epoch, the holds, and the replay marks.
  struct alignas(64) Header {
    uint64_t magic;
    uint32_t version;
    NodeId owner;
    uint16_t shards;
    uint16_t keeps_udp_votes_s;  // See kept_votes.h. It is 0 in the tables of earlier releases.
    uint32_t lives;              // How many agents have used the table.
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
  static HoldIndex preview(Bytes memory, const Settings& settings);

  // A blank table is given to `fresh.owner`, and starts from `fresh`'s clock and fence.
  HoldTable(MutableBytes memory, const Settings& settings, const Header& fresh, HoldIndex index);
  HoldTable(MutableBytes memory, const Settings& settings, const Header& fresh)
      : HoldTable(memory, settings, fresh, HoldIndex(settings)) {}

  // With no preview, the constructor indexes only the first records, since a large table would keep the agent
  // silent until its host was taken for dead. Nothing but the header may be used until all are in.
  bool is_indexed() const { return unindexed_ == 0; }
  void index_more();
  void index_all() {
    while (!is_indexed()) index_more();
  }

  Header& header() { return header_; }
  Revision& minimum(ShardId shard) { return minimums_[shard]; }
  size_t size() const { return index_.size(); }
  size_t size(ShardId shard) const { return index_.size(shard); }
  std::span<const size_t> sizes_by_backend() const { return sizes_by_backend_; }
  size_t udp_size() const { return udp_size_; }
  size_t unconfirmed(const Flow& like) const { return unconfirmed_[like.is_tcp() ? 0 : 1]; }
  void note_confirmed(const Hold& hold) { --unconfirmed_like(hold); }
  std::span<ReplayMarks::Record> marks() { return marks_; }
  std::span<Hold> records() { return records_.first(header_.records_used); }

  void prefetch_shard(const Key& key) const { index_.prefetch_shard(key.spot()); }
  void prefetch_place(const Key& key) const { index_.prefetch(key.spot()); }
  Hold* find(const Key& key) const {
    const Place* place = index_.find(key);
    return place != nullptr ? &records_[place->record] : nullptr;
  }
  // The memory that the next add() would touch for the first time, if any.
  Bytes next_growth() const;
  // Null if the table is full.
  Hold* add(const Key& key, uint16_t backend, Seconds keep_until);
  void erase(const Key& key, Hold& hold);

  template <typename Visit>
  void scan(ShardId shard, Visit&& visit) {
    index_.scan(shard, [&](const auto&, const Place& place) { visit(records_[place.record]); });
  }

 private:
  using Place = HoldIndex::Place;

  size_t& unconfirmed_like(const Hold& hold) { return unconfirmed_[hold.flow.is_tcp() ? 0 : 1]; }
  void take_up(uint32_t record);
  void take_up(const HoldIndex& index, uint32_t record);

  Header& header_;
  std::span<Revision> minimums_;
  std::span<Hold> records_;
  std::span<ReplayMarks::Record> marks_;
  Hasher hasher_;
  FlowTable<Place> index_;
  std::vector<size_t> sizes_by_backend_;
  std::array<size_t, 2> unconfirmed_{};  // Of each protocol.
  size_t udp_size_ = 0;
  uint32_t unindexed_ = 0;  // The last records.
  std::vector<uint32_t> free_;
};

}  // namespace ff
