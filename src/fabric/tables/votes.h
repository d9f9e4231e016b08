// A home's copy of the flow table. A vote that it may have granted leaves only by release, as a
// tombstone, or once its host is forgotten.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "fabric/tables/seen_isns.h"
#include "fabric/tables/tombstones.h"

namespace ff {

class Votes {
 public:
  Votes(const Hasher& hasher, const Clocks& clocks, size_t limit, std::optional<size_t> udp_limit = {});

  void prefetch_shard(Spot spot) const {
    table_.prefetch_shard(spot);
    prefetch_lines(&by_shard_[spot.shard], 1);
  }

  struct Outcome {
    bool granted = false;
    NodeId rival = NodeId::kNone;  // With neither, the table is full.
    bool may_be_old = false;       // An earlier round may have opened this UDP flow.
  };
  // Rule 3.
  Outcome vote(const Key& key, const msg::Propose& propose, absl::FunctionRef<bool(NodeId)> has_stopped);
  // Rule 6. True if a vote went.
  bool release(const Key& key, NodeId host, Ballot floor);
  // Rule 7. A home that missed the round gains a vote, which can only make it stricter. False if full.
  bool set_route(const Key& key, Route route, Isns isns = {});
  // True if the vote has become a tombstone.
  bool finish(const Key& key, NodeId host, uint32_t isn, msg::Seal seal = {});
  // Rules 8 and 9. It may pass the limit, since no vote may be lost. True if the host or route is news.
  bool merge(const Key& key, const msg::Listed& listed);
  // Lowers a ballot that no round can have had to `latest`, which must be above that of each of the vote's
  // rounds. Their order is unknown, so the host's next word says which TCP connection is the tuple's.
  void redate(const Key& key, NodeId host, Ballot latest);
  // For a successor: puts the vote here just as its predecessor listed it. The observer is not told.
  Vote& restore(const Key& key, const msg::Listed& listed);
  // Nor is it told of these three. The last two drop all votes, and leave the tombstones to end.
  void bury(const Key& key, NodeId host, uint32_t isn, uint8_t lasts_s);
  void clear(const Key& key);
  void clear(ShardId shard);
  // Drops the shard's votes for which `keep(packed_flow, vote)` is false.
  template <typename Keep>
  void sweep(ShardId shard, Keep&& keep) {
    unsettle(shard);
    std::vector<std::pair<Flow, Vote>> gone;
    table_.sweep(shard, [&](const auto& flow, Vote& vote) {
      if (keep(flow, vote)) return true;
      if (is_watched()) gone.emplace_back(flow.unpack(), vote);
      return false;
    });
    for (const auto& [flow, vote] : gone) tell(hasher_.key(flow, shard), vote, VoteEvent::kGone);
  }

  // The tuple's route if it has one, or else any of its votes, or else a Route to no host.
  Route best(const Key& key) const;
  const Vote* best_vote(const Key& key) const;
  Vote* find(const Key& key, NodeId host) const {
    return table_.find(key, [&](const Vote& vote) { return vote.host == host; });
  }
  msg::Listed listed(ShardId shard, const Flow& flow, const Vote& vote) const;
  const Tombstones& tombstones(ShardId shard) const { return by_shard_[shard].tombstones; }
  void each_buried(const Key& key, auto&& visit_host) const {
    tombstones(key.shard).each(Print::of(key), now(), [&](Print, NodeId host, auto...) { visit_host(host); });
  }
  // Calls `visit(listed)` for the shard's tombstones whose hosts are `wanted`.
  void list_tombstones(ShardId shard, auto&& wanted, auto&& visit) const {
    tombstones(shard).each(now(), [&](Print print, NodeId host, uint32_t isn, uint8_t lasts_s) {
      if (wanted(host)) visit(print.listed(host, isn, lasts_s));
    });
  }
  // Returns how many it has looked at.
  size_t sweep_tombstones(ShardId shard);
  // Both include the tombstones.
  size_t size() const { return table_.size() + buried_; }
  size_t bytes() const;
  // Calls `visit(packed_flow, vote, event)` for the events that would give the shard's votes, less its
  // tombstones.
  void retell(ShardId shard, auto&& visit) const {
    table_.select(
        shard, [](const Vote&) { return true; },
        [&](const auto& flow, const Vote& vote) { visit(flow, vote, VoteEvent::kChanged); });
    seen_.each(shard, [&](const auto& flow, NodeId host, std::optional<uint32_t> isn) {
      if (find(hasher_.key(flow.unpack(), shard), host) != nullptr)
        visit(flow, Vote{.host = host, .isn = isn.value_or(0)}, event_of(isn));
    });
  }

  // How many votes count against the protocol's limit. Those of closed connections and of silent hosts are
  // inactive, and have a share of their own.
  size_t active(Protocol protocol) const;
  size_t limit(Protocol protocol) const { return protocol == Protocol::kTcp ? limit_ : udp_limit_; }
  bool full(Protocol protocol) const { return active(protocol) >= limit(protocol); }
  // The fuller protocol's votes, on the scale of TCP's limit.
  size_t fullest() const {
    return std::max(active(Protocol::kTcp), active(Protocol::kUdp) * limit_ / udp_limit_);
  }
  bool nearly_full() const { return fullest() >= limit_ - limit_ / 4; }
  // The auditor has counted the shard's inactive votes afresh, and its active UDP ones.
  void on_audited(ShardId shard, size_t inactive, size_t udp = 0);
  // The auditor must look at the shard in its next lap.
  void unsettle(ShardId shard) { by_shard_[shard].is_unsettled = true; }
  // Called once a lap. Whether the shard has nothing new for the auditor: every vote from before the last
  // call has got its route, and nothing but plain openings and endings has happened since on_audited().
  bool begin_lap(ShardId shard);
  // Neither the observer nor take_changes() hears of a change that is made through this.
  FlowTable<Vote>& table() { return table_; }
  const FlowTable<Vote>& table() const { return table_; }

  // It is told of each vote that has been given, changed or released, before the caller can tell anybody. It
  // may read the table.
  using Observer = std::function<void(const Key&, const Vote&, VoteEvent)>;
  void set_observer(Observer observer) { observer_ = std::move(observer); }

  // The tuples whose votes may have changed since the last call. None are noted before the first.
  using Changes = std::vector<std::pair<Flow, ShardId>>;
  Changes take_changes() { return std::exchange(changes_, Changes()).value_or(Changes()); }
  // The tombstones that have come since the last call, while changes are noted.
  std::vector<std::pair<ShardId, msg::Listed>> take_burials() { return std::exchange(burials_, {}); }
  void ignore_changes() {
    changes_.reset();
    burials_ = {};
  }
  // Without the counts, a successor would take every vote for an active one until its first audit.
  void serialize(Archive& archive) { archive(by_shard_, inactive_, udp_); }

 private:
  struct alignas(32) Shard {
    Tombstones tombstones;
    uint32_t inactive = 0;
    uint32_t udp = 0;
    std::array<uint16_t, 2> unrouted{};  // New votes, by the parity of the lap in which they came.
    bool lap = false;
    bool is_unsettled = false;

    void serialize(Archive& archive) { archive(inactive, udp, unrouted, lap, is_unsettled); }
  };

  static VoteEvent event_of(std::optional<uint32_t> isn) {
    return isn ? VoteEvent::kEarlierIsn : VoteEvent::kAnyIsn;
  }
  void note_isn(const Key& key, NodeId host, std::optional<uint32_t> isn);
  Outcome vote_first(const Key& key, const msg::Propose& propose);
  Time now() const { return clocks_.now(); }
  void tell_buried(const Key& key);

  bool is_watched() const { return observer_ || changes_; }
  void note_change(const Key& key) {
    if (changes_ && (changes_->empty() || changes_->back() != std::pair(key.flow, key.shard)))
      changes_->emplace_back(key.flow, key.shard);
  }
  void tell(const Key& key, const Vote& vote, VoteEvent event = VoteEvent::kChanged) {
    note_change(key);
    if (observer_) observer_(key, vote, event);
  }
  void tell_all(const Key& key);
  bool blocks(const Key& key, const Vote& rival, const msg::Propose& propose, bool stopped) const;
  void keep_highest(const Key& key, Vote& vote, Ballot ballot, bool has_isn, uint32_t isn);
  void set_inactive(ShardId shard, size_t count);
  void set_udp(ShardId shard, size_t count);
  Vote& add(const Key& key, const Vote& vote);

  const Hasher& hasher_;
  const Clocks& clocks_;
  FlowTable<Vote> table_;
  SeenIsns seen_;
  size_t limit_;
  size_t udp_limit_;
  std::vector<Shard> by_shard_;
  size_t buried_ = 0;
  size_t inactive_ = 0;
  size_t udp_ = 0;
  std::optional<Changes> changes_;
  std::vector<std::pair<ShardId, msg::Listed>> burials_;
  Observer observer_;
};

}  // namespace ff
