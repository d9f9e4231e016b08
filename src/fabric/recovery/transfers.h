// Rules 8 and 9: fills a new home's shards from the other homes, or, if too few of them have caught up, from
// the agents. A home that has missed messages also refreshes its shards from one peer, and votes meanwhile;
// so does one that must grow whole, from the other witnesses.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <ranges>

#include "fabric/recovery/copy_pace.h"
#include "fabric/recovery/long_absences.h"
#include "fabric/recovery/sole_witness.h"
#include "fabric/tables/pages.h"
#include "fabric/tables/vote_log.h"
#include "fabric/tables/votes.h"
#include "table/pacing.h"

namespace ff {

constexpr uint64_t kOfALedger = uint64_t{1} << 62;  // In a copy's id.

// A copy with such an id needs only the votes of that ballot and later, though a source may send more.
inline uint64_t id_of_recent_copy(Ballot since, uint16_t tag) {
  return dated_id(Time{1ms * static_cast<int64_t>(since)}, tag);
}
inline std::optional<Ballot> recent_since(uint64_t id) {
  if (id >> 63 == 0) return std::nullopt;
  return Ballot{static_cast<uint64_t>(date_of(id).time_since_epoch() / 1ms)};
}

class Transfers {
 public:
  Transfers(const Knowledge& node, Transport& transport, Counters& counters, Seats& seats, Votes& votes,
            VoteLog& vote_log);

  void on_seats_changed(ShardId shard, Seat own_seat_before);
  void on_membership();
  // With `since`, it has missed only the rounds of that ballot and later.
  void refresh_all(std::optional<Ballot> since = std::nullopt);
  // Rule 14. The votes have come back from the ledger.
  void resume(ShardId shard);
  // Until then a rebuild waits for every other seat to be filled, since each new holder would make it begin
  // again. While one is `certain` to come, nothing is asked at all.
  void expect_new_seats(Time until, bool certain) {
    seats_move_until_ = until;
    rest_until_ = certain ? until : Time{};
  }
  // Its entries must have been merged into the votes.
  void on_page(Peer& from, const msg::Page& page);
  // After the seats have had it.
  void on_config(const Peer& from, const msg::Config& config);
  void on_behind(Peer& from, const msg::Behind& behind);
  Time tick();

  bool caught_up(ShardId shard) const { return standings_[shard] == Standing::kCaughtUp; }
  // It has caught up, or its seat is outside the panel and needs nothing.
  bool is_settled(ShardId shard) const {
    return seats_.mine(shard) && standings_[shard] != Standing::kBehind;
  }
  // Whether it has all the votes that its seat gave these hosts. A deposit may tell that before it has caught
  // up.
  bool has_votes_for(ShardId shard, std::span<const NodeId> hosts) const;
  // Rises whenever either may have changed for a shard.
  uint64_t changes() const { return changes_; }
  bool in_progress(ShardId shard) const { return shard < transfers_.size() && transfers_[shard]; }
  // It is catching up, and has not turned to the agents.
  bool awaits_homes(ShardId shard) const;
  // No rule rests on what it copies: it has caught up, and will not be whole by this transfer.
  bool only_refreshes(ShardId shard) const {
    return caught_up(shard) &&
           (copies_needed(shard) + 1 < seats_.panel(shard).witnesses() || copies_only_recent(shard));
  }
  // It may not vote yet, but all that it lacks is the tuples of dead hosts, which no lookup needs.
  bool knows_the_living(ShardId shard) const;
  // Whether it may vote on the tuple. Only the UDP flows with no `udp_timeout` need a rebuild to have ended.
  bool may_vote(ShardId shard, const Flow& flow) const {
    return caught_up(shard) || may_vote_early(shard, flow);
  }
  // The shards that have caught up since the last call.
  std::vector<ShardId> take_rebuilt() { return std::exchange(rebuilt_, {}); }
  bool all_caught_up() const { return std::ranges::count(standings_, Standing::kBehind) == 0; }
  bool holds_up_strike() const;
  // The silent hosts that hold up a rebuild.
  absl::btree_set<NodeId> awaited_hosts() const;
  // A home of this site may still need the votes of a seat that has moved.
  bool is_former_holder() const { return !unseated_.empty(); }
  const SoleWitness& sole_witness() const { return sole_witness_; }

  // The seats must have been carried. Transfers that were under way begin again.
  void serialize(Archive& archive);

 private:
  enum class Standing : uint8_t { kNoVote, kBehind, kCaughtUp };
  enum class Early : uint8_t { kNothing, kTcp, kAllButUntimedFlows };

  struct Source {
    MissingRanges missing;
    std::optional<Time> asked_at;
    bool slow = false;
    bool has_deposit = true;      // A host's list includes the deposit of this seat's last holder...
    std::vector<NodeId> covered;  // ...for these hosts.
    uint16_t doubted_s = 0;       // The list may lack flows, so the ledger is read too if there is one.

    void receive(const msg::Page& page);
    bool copied() const { return missing.empty(); }
  };
  // By site. A forwarder begins with a transfer for each of its shards, and asks few sites in any.
  struct Sources : std::map<SiteId, Source> {
    bool has_copied(SiteId site) const { return contains(site) && at(site).copied(); }
    size_t copied() const { return std::ranges::count_if(*this | std::views::values, &Source::copied); }
  };
  struct Transfer {
    uint64_t id = 0;
    uint64_t sole_id = 0;          // Only a sole witness answers under this one.
    Time due{};                    // Until then it needs no look, unless an answer or a verdict comes.
    std::optional<Time> asked_at;  // Until then it waits for its turn.
    size_t entries = 0;            // That it is expected to bring, if it has had to take a turn.
    size_t lists_awaited = 0;
    Sources homes;
    Sources sole_witnesses;  // In our own site, the seat's former holder.
    // The seat's earlier lines are asked in turn, each under a new id, until one has voted.
    size_t lines_passed = 0;
    uint64_t line_id = 0;
    Source lender;
    SiteSet adopters;  // They have answered, so they will never again act on an older configuration.
    SiteSet behind;
    bool asks_all = false;
    Early votes_on = Early::kNothing;
    // In a rebuild: the hosts that have yet to list the shard.
    std::optional<absl::btree_map<NodeId, Source>> hosts;
    Time lists_due{};
    Time doubted_until{};  // On the awake clock. A list may have lacked UDP flows, and no ledger has them.
    bool recalled_the_living = false;
    absl::flat_hash_set<NodeId> covered;  // A deposit or the ledger has spoken for them.
  };

  void on_own_seat_changed(ShardId shard, Seat before);
  void drop_unseated_votes();
  void begin(ShardId shard, std::optional<Ballot> since = std::nullopt);
  bool copies_only_recent(ShardId shard) const {
    return in_progress(shard) && recent_since(transfers_[shard]->id);
  }
  size_t entries_of(ShardId shard) const;
  size_t entries_awaited() const;
  bool is_urgent(ShardId shard) const;
  bool take_turn(ShardId shard, Transfer& transfer);
  void end(ShardId shard);
  void count_copies(const msg::Page& page, const Source& source);
  void on_list(Transfer& transfer, NodeId host, const msg::Page& page);
  void rely_on_list(Transfer& transfer, const Source& list) const;
  bool is_doubted(const Transfer& transfer) const { return node_.clocks.awake() < transfer.doubted_until; }
  void pursue(ShardId shard, Transfer& transfer, std::span<const SiteId> nearest_first);
  void note_unsettled(ShardId shard, Transfer& transfer) const;
  bool all_seats_filled(ShardId shard, const Transfer& transfer) const;
  void set_standing(ShardId shard, bool complete);
  void ask_homes(ShardId shard, Transfer& transfer, std::span<const SiteId> nearest_first);
  size_t copies_needed(ShardId shard) const;
  void ask_sole_witnesses(ShardId shard, Transfer& transfer);
  void ask_lender(ShardId shard, Transfer& transfer);
  template <typename Request, typename... Fields>
  void ask(ShardId shard, uint64_t id, NodeId from, Source& source, Fields... more);
  bool can_catch_up(ShardId shard, const Transfer& transfer, Health worst) const;
  void begin_rebuild(ShardId shard, Transfer& transfer);
  void recall_hosts(ShardId shard, Transfer& transfer);
  size_t ask_hosts(ShardId shard, Transfer& transfer);
  bool adopted(ShardId shard, const Transfer& transfer) const;
  std::optional<Counter> outcome(ShardId shard, const Transfer& transfer, size_t copied) const;
  bool may_be_dead(NodeId host) const { return !node_.peers.has_view() || !node_.peers.alive(host); }
  bool awaits_more_copies(ShardId shard, Transfer& transfer, size_t copied);
  void dispute_missing_votes(ShardId shard, size_t copied);
  void vote_early_if_safe(ShardId shard, Transfer& transfer);
  bool may_vote_early(ShardId shard, const Flow& flow) const;
  void finish_if_done(ShardId shard, Transfer& transfer);

  const Knowledge& node_;
  Transport& transport_;
  Counters& counters_;
  Seats& seats_;
  Votes& votes_;
  VoteLog& vote_log_;
  SoleWitness sole_witness_;
  LongAbsences absences_{node_};
  CopyPace pace_{node_};
  bool has_voted_early_ = false;   // For some shard that is still behind, perhaps.
  std::vector<ShardId> unseated_;  // Their seats have moved, and their votes are still here.
  std::vector<ShardId> rebuilt_;
  std::vector<NodeId> former_holders_;
  std::vector<Standing> standings_;
  std::vector<std::unique_ptr<Transfer>> transfers_;  // By shard.
  size_t under_way_ = 0;
  absl::flat_hash_map<NodeId, Time> last_page_at_;
  uint64_t last_id_ = node_.first_id - 1;
  uint64_t changes_ = 0;
  Time seats_move_until_{};
  Time rest_until_{};
  uint64_t changes_seen_ = 0;
  size_t lists_awaited_ = 0;
  Periodic timer_{20ms};
  Periodic absences_timer_{1s};
};

}  // namespace ff
