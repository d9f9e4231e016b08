// A home keeps a vote for every flow of its shards, whichever host has it. So one address, or one service,
// can fill the homes while every host has room. This says which rounds are not to begin for that reason.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/limits/crowding.h"
#include "fabric/tables/votes.h"

namespace ff {

class HomeLimits {
 public:
  HomeLimits(const Knowledge& node, const Votes& votes) : node_(node), votes_(votes) {}

  void on_membership(const Membership& membership);
  // For a tuple that has no vote yet.
  bool refuses(const Flow& flow) {
    const TableUse use = use_by(flow.protocol);
    return (use.is_crowded() || node_.rules.shares_tables()) && has_too_much(flow, use);
  }
  // A round needs room in only a majority of the sites, and those with more homes fill later than this one.
  bool is_full_everywhere(Protocol protocol) const { return !has_larger_majority_ && votes_.full(protocol); }
  TableStatus status();

 private:
  TableUse use_by(Protocol protocol) const {
    return {votes_.active(protocol),
            static_cast<size_t>(static_cast<double>(votes_.limit(protocol)) * usable_)};
  }
  bool has_too_much(const Flow& flow, TableUse use);
  const TableSample& sample_of(Protocol protocol);

  const Knowledge& node_;
  const Votes& votes_;
  double usable_ = 1;  // How full this table is when those of the site with the fewest homes are full.
  bool has_larger_majority_ = false;
  TableSample tcp_{node_.services, node_.rules};
  TableSample udp_{node_.services, node_.rules};
  uint32_t next_shard_ = 0;
};

}  // namespace ff
