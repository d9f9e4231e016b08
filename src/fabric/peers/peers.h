// Most parts of a node ask three things about the others: where they are (Addresses), whether they live
// (PeerHealth), and how much of the fabric is in sight (Reach). Each of those builds on the one before. Peers
// offers all three, and takes each piece of news to them in that order.
#pragma once

#include "fabric/peers/reach.h"
#include "membership/site_set.h"

namespace ff {

// NOLINTNEXTLINE(misc-multiple-inheritance): the parts share no base, and 70 functions need no forwarding.
class Peers : public Addresses, public PeerHealth, public Reach {
 public:
  Peers(Settings& settings, const NodeInfo& self, const Clocks& clocks)
      : Addresses(settings, self),
        PeerHealth(settings, self, clocks, *this),
        Reach(settings, self, clocks, *this, *this),
        own_settings_(settings),
        own_site_(self.site) {}
  // The parts refer to each other.
  Peers(Peers&&) = delete;

  // Null if the node is retired. A node that we know already keeps its addresses, unless `introduced`.
  Peer* learn(const NodeInfo& info, bool introduced);
  // Rule 12: a node counts by the newest roll that it has heard of, from a list of so many `sites`.
  void hear_of(msg::RollCall roll, size_t sites);
  msg::RollCall roll_call() const { return {own_settings_.roll().sites, own_settings_.roll().since}; }
  // No batch may be open, since retired peers are erased.
  void on_membership(std::shared_ptr<const Membership> membership);
  void apply(const msg::View& view) { apply(view, view.exceptions); }
  // Unless `is_whole`, the view's own list has yet to arrive, and these are older.
  void apply(const msg::View& view, const std::vector<msg::Exception>& exceptions, bool is_whole = true);
  void follow_bypass(SiteId site, const msg::View& theirs);

  void serialize(Archive& archive);

 private:
  void learn_relays(const msg::View& view);

  Settings& own_settings_;
  SiteId own_site_;
};

}  // namespace ff
