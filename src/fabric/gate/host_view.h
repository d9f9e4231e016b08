// A host must keep telling the homes of its holds, and must not mistake its own isolation for its clients'
// silence, even while its site has no monitor. This is what it can see of the fabric in either case.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/cluster/far_sites.h"
#include "fabric/node.h"
#include "fabric/tables/hold.h"

namespace ff {

class HostView {
 public:
  explicit HostView(Node& node) : node_(node) {}

  void on_view(SiteId site, const msg::View& view) { far_sites_.on_view(site, view); }
  void tick(bool fresh_view);

  bool quorum_in_sight() const { return quorum_in_sight_; }
  // The home that passes this host's routes and releases on to the other sites.
  Peer* spreader(ShardId shard) const;
  Duration without_quorum_for() const { return node_.clocks.awake() - quorum_seen_at_; }
  // In all, with the agent's own pauses.
  Seconds time_without_quorum() const { return std::chrono::ceil<Seconds>(std::max(missed_, Duration{})); }

  void serialize(Archive& archive) { archive(quorum_seen_at_, ticked_at_, missed_); }

 private:
  // In the first site from our own on that has such a one.
  Peer* holder_of(ShardId shard, absl::FunctionRef<bool(const Peer&)> is_fit) const;

  Node& node_;
  FarSites far_sites_{node_};
  // The holders of our own site's seats, in a sixth of the cache lines.
  std::vector<NodeId> near_homes_;
  std::shared_ptr<const Seating> near_seating_;
  uint64_t near_version_ = 0;
  bool has_fresh_view_ = true;
  bool quorum_in_sight_ = false;
  Time quorum_seen_at_ = node_.clocks.awake();
  Time ticked_at_ = node_.now();
  Duration missed_{};
};

}  // namespace ff
