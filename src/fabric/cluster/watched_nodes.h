// The nodes that a monitor listens to: all of its own site, and the hosts of other sites that beat to it for
// want of a monitor of their own. Their last beats make up most of the monitor's report.
#pragma once

#include <map>

#include "fabric/cluster/listened.h"
#include "fabric/cluster/reprieve.h"
#include "fabric/cluster/stall.h"
#include "fabric/cluster/strain.h"
#include "fabric/cluster/two_way.h"

namespace ff {

struct WatchedNode {
  Listened listened;
  SiteId site = 0;
  msg::Beat beat{};
  Speaker speaker;
  bool has_heard_us = false;
  Stall stall;
  ReprieveGrounds grounds;

  Contact contact(const Clocks& clocks) const;
  // Of another site's host a monitor says only that, and one that is left out shares its site's verdict. A
  // beat that has waited through a pause clears nobody, but it must not bury its sender either.
  bool may_have_lived_lately(Contact found) const {
    return found < Contact::kDead || (found == Contact::kUnheard && listened.waited > Duration{});
  }
  Contact at_worst(const Clocks& clocks) const;
};

// The reports of the site's other monitors.
using Siblings = std::span<const msg::Report* const>;

// What a monitor says of a node of its own site.
Contact contact_in(const msg::Report& report, NodeId node);

class WatchedNodes {
 public:
  explicit WatchedNodes(Node& node) : node_(node) {}

  const std::map<NodeId, WatchedNode>& all() const { return watched_; }
  // If the node is new, its silence counts from now.
  WatchedNode& watch(const NodeInfo& node);
  void clear() { watched_.clear(); }
  void follow_members(const Membership& membership);
  void follow_seats(const Membership& membership);
  void forget_dead_of_other_sites();

  void ask_kernels(const msg::View& view);
  // A host of a silent site that does not beat to us may have stalled. It is watched once its kernel answers.
  void ask_orphans_kernel(const Peer& host);
  void on_kernel_echo(const KernelEcho& echo);

  StrainTally tally_strain(bool of_hosts) const;
  bool all_seats_vote() const;
  Revision seating_revision() const { return seating_->revision; }
  Revision whole_up_to(Revision followed) const;
  // The report's `covers` must be set. `own_contact` is what the site's other monitors make of this one.
  void list_in(msg::Report& report, Contact own_contact, Siblings siblings,
               bool other_sites_are_strained) const;

  void serialize(Archive& archive) { archive(watched_, orphans_); }

 private:
  bool is_deaf(const WatchedNode& watched, bool lives) const;
  Contact judge(NodeId id, const WatchedNode& watched, Siblings siblings) const;
  bool relieves(NodeId id, const WatchedNode& watched, const StrainTally& forwarders,
                const StrainTally& hosts) const;
  void adopt_orphan(const KernelEcho& echo);

  Node& node_;
  std::map<NodeId, WatchedNode> watched_;
  std::map<NodeId, Stall> orphans_;  // Those that have been asked.
  std::shared_ptr<const Seating> seating_;
  std::map<NodeId, uint32_t> tenures_;  // What each of its holders says in a Beat once it has caught up.
};

}  // namespace ff
