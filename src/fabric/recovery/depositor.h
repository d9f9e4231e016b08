// Rule 9. A rebuild needs every host's tuples, and a dead host cannot list its own. So as soon as a host is
// silent, each home leaves its votes for that host with an agent, where the seat's next holder finds them.
// The home grants that host nothing until the agent has confirmed that the deposit no longer speaks for it.
// A home that is about to stop does the same for every host, since any of them may die before its successor
// has caught up. A process that has yet to vote takes on its predecessor's deposits unread, so that they
// outlast it if it crashes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>

#include "fabric/recovery/transfers.h"
#include "fabric/tables/bookmark.h"
#include "fabric/tables/pages.h"

namespace ff {

class Depositor {
 public:
  Depositor(const Knowledge& node, Transport& transport, const Seats& seats, const Transfers& transfers,
            Votes& votes, const VoteLog& log, Bookmark& bookmark)
      : node_(node),
        transport_(transport),
        seats_(seats),
        transfers_(transfers),
        votes_(votes),
        log_(log),
        bookmark_(bookmark),
        deposits_(node.settings.shards) {}

  // Some agent may have a deposit that claims to have all of this shard's votes for the host.
  bool withholds(ShardId shard, NodeId host) const;
  // It withholds a live host, and the agent that would have to confirm the withdrawal is dead.
  bool is_stuck() const { return stuck_; }
  // It will deposit all of its votes, and then grant no host of its membership.
  void leave();
  // The agents have its votes, or they cannot be given them in time.
  bool has_left() const;
  void on_kept(const Peer& keeper, const msg::DepositKept& kept);
  void on_bequest(Peer& keeper, const msg::Bequest& bequest);
  // Rule 14: the deposits of the last process bind this one.
  void resume();
  void note_grant() { has_granted_ = true; }
  Time tick();
  void serialize(Archive& archive);

 private:
  using Hosts = std::shared_ptr<const std::vector<NodeId>>;  // Sorted, and never null.

  // What one agent has been sent for one shard. A version for no hosts is a withdrawal.
  struct Deposit {
    NodeId keeper = NodeId::kNone;
    std::vector<Hosts> hosts;  // The last is wanted now. The keeper may still have a version for the others.
    Revision held_at = Revision::kNone;
    uint64_t wanted_from = 0;  // The id of the first version for the wanted hosts.
    Time due{};
    uint32_t unanswered = 0;  // Versions for the wanted hosts.
  };

  // It binds the home from its first tenure after the cover's, and is an ordinary deposit once that has
  // caught up.
  struct Inherited {
    NodeId keeper = NodeId::kNone;  // If it is none, it may be any host.
    msg::Cover cover;

    void serialize(Archive& archive) { archive(keeper, cover); }
  };

  static constexpr size_t kHoles = 16384;
  static size_t hole_of(NodeId host) { return static_cast<size_t>(host) % kHoles; }

  bool must_deposit_all() const;
  bool is_starting(NodeId host) const;
  void survey_hosts();
  Revision held_at(ShardId shard) const;
  bool covers_live_host(const Deposit& deposit) const;
  bool may_wait(ShardId shard) const;
  bool is_kept(ShardId shard) const;
  std::vector<NodeId> keepers_of(const Inherited& inherited) const;
  void take_on_inherited(ShardId shard);
  void note_keepers(ShardId shard);
  void review(ShardId shard);
  void send(ShardId shard, Deposit& deposit);

  const Knowledge& node_;
  Transport& transport_;
  const Seats& seats_;
  const Transfers& transfers_;
  Votes& votes_;
  const VoteLog& log_;
  Bookmark& bookmark_;
  const Hosts none_ = std::make_shared<std::vector<NodeId>>();
  std::optional<Time> leave_by_;
  bool deposits_all_ = false;
  Hosts silent_ = none_;               // While it leaves, all hosts.
  std::bitset<kHoles> may_be_silent_;  // It lets a scan pass over most votes without a search.
  std::bitset<kHoles> may_be_named_;   // By some deposit. It spares most proposals their shard's deposits.
  // The live hosts of the first site that has any, from our own on. In a large fabric, those of our lane.
  std::vector<NodeId> keepers_;
  absl::flat_hash_set<NodeId> started_;         // The hosts that their monitors have heard.
  std::vector<std::vector<Deposit>> deposits_;  // By shard. Of a shard's, the last is the one in use.
  absl::flat_hash_map<ShardId, std::vector<Inherited>> inherited_;
  Writer entries_;  // Of the page that is being filled.
  bool has_granted_ = false;
  uint64_t last_id_ = node_.first_id - 1;
  std::pair<uint64_t, uint64_t> changes_seen_;
  bool has_deposits_ = false;  // As the latest lap has found, like the next.
  bool stuck_ = false;
  size_t next_shard_ = deposits_.size();  // Of the lap that is under way.
  Time next_lap_ = Time::max();
  Time rest_until_{};
  Time storm_ends_{};
  TokenBucket allowance_{kCopiedPerSecond, kCopiedPerSecond / 1000};
};

}  // namespace ff
