// Rule 9: the votes that homes have left here for silent hosts. See fabric/recovery/depositor.h.
// Losing a deposit is always safe. Keeping one after confirming a later version is not.
#pragma once

#include <map>

#include "fabric/tables/hold_table.h"
#include "fabric/tables/pages.h"

namespace ff {

class Deposits {
 public:
  Deposits(const Knowledge& node, Transport& transport, Clocks& clocks, HoldTable& table)
      : node_(node), transport_(transport), clocks_(clocks), table_(table) {}

  // Once the fabric's clock has been restored from the table.
  void start() { started_at_ = clocks_.ballot(); }
  void on_deposit(Peer& from, const msg::Deposit& deposit);
  void on_heir(const Peer& from, const msg::Heir& heir);
  // What the shard's home in that site has left, if anything.
  std::optional<msg::Page> read(SiteId site, ShardId shard) const;
  bool has(SiteId site, ShardId shard) const { return find(site, shard) != nullptr; }
  void on_membership();
  void tick();
  // A home that has stopped cannot renew what it left.
  void serialize(Archive& archive);

 private:
  struct Version {
    msg::Cover cover{};
    std::vector<std::vector<uint8_t>> pages;  // A vote is written against the one before it in its page.
  };
  struct Seat {
    std::pair<Revision, uint64_t> latest{};  // The tenure and the id of the version that is arriving.
    MissingRanges missing;
    Version arriving;
    Version kept;
    // The rest is about `kept`.
    NodeId bound = NodeId::kNone;  // The holder at the time that its cover names.
    std::vector<NodeId> heirs;     // Those that have agreed to be bound if they are seated next.
    NodeId asked = NodeId::kNone;
    uint64_t question = 0;
    uint8_t tries_left = 0;

    void serialize(Archive& archive) { archive(latest, kept, bound, heirs, asked, question, tries_left); }
  };

  const Version* find(SiteId site, ShardId shard) const;
  void follow_seating(Seat& seat, SiteId site, ShardId shard) const;
  void ask_for_heirs();
  void give_up(Seat& seat);
  void drop(Version& version);

  const Knowledge& node_;
  Transport& transport_;
  Clocks& clocks_;
  HoldTable& table_;
  // An earlier process may have confirmed a later version than any deposit that was sent by then.
  Ballot started_at_ = Ballot::kNone;
  std::map<std::pair<SiteId, ShardId>, Seat> seats_;
  size_t bytes_ = 0;
  uint64_t questions_ = 0;
  Time ask_at_ = Time::max();
  Periodic timer_{1s};
};

}  // namespace ff
