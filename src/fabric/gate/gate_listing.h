// Only a host knows for certain which tuples it has. This answers the forwarders that ask, for one tuple or a
// whole shard. A denial frees votes, so each is backed by a floor, a bar or an epoch that admission heeds.
#pragma once

#include "fabric/gate/yields.h"
#include "fabric/offload/lent_holds.h"
#include "fabric/recovery/deposits.h"
#include "fabric/recovery/kept_votes.h"
#include "fabric/tables/bars.h"
#include "fabric/tables/pages.h"

namespace ff {

class GateListing {
 public:
  GateListing(Node& node, HoldTable& table, const LentHolds& lent, const Deposits& deposits,
              const KeptVotes& kept_votes)
      : node_(node), table_(table), lent_(lent), deposits_(deposits), kept_votes_(kept_votes) {}

  void on_query(Peer& from, const msg::Query& query);
  void on_yield(Peer& from, const msg::Yield& request);
  void on_copy(Peer& from, const msg::Copy& copy);
  // Rule 6: makes the tuple's rounds so far too old. Returns its new floor, or kNone if its votes must stay.
  Ballot yield(const Key& key);

  // What the answers so far have promised.
  bool is_too_old(const msg::Admit& admit, const Key& key) const;
  bool is_barred(const Flow& flow) const { return bars_.has(flow); }

  // As a rebuild needs it. It may keep the hold for a little longer.
  msg::Listed describe(Hold& hold) const;

  Time tick();
  void serialize(Archive& archive) { archive(bars_); }
  Yields& yields() { return yields_; }
  // For so long the table may lack flows that have not ended.
  Seconds doubted_for() const { return Seconds{kept_votes_.seconds_left()}; }

 private:
  Ballot floor() const;
  bool accepts(const Key& key, Revision epoch) const;
  bool may_deny_it(const Key& key, const msg::Query& query) const;
  bool list(SiteId asker, const msg::Copy& copy, msg::Page& whole);

  Node& node_;
  HoldTable& table_;
  const LentHolds& lent_;
  const Deposits& deposits_;
  const KeptVotes& kept_votes_;
  Bars bars_{node_};
  Yields yields_{node_, table_.header()};
  PageServer pages_{node_};
};

}  // namespace ff
