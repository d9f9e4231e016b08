// Panels that are smaller than the fabric should lie in live sites that are near each other. This gathers
// what a steward needs for that: its own site's round trips, and how long each site has been dead or back.
#pragma once

#include "fabric/node.h"
#include "membership/panel_plan.h"

namespace ff {

class PanelWatch {
 public:
  explicit PanelWatch(const Node& node) : node_(node) {}

  // Each beat.
  void observe();
  // For its site's seating. Empty if that has them, near enough.
  std::vector<uint16_t> round_trips_to_record() const;
  // The panels to write now, or null if they should stay.
  const PanelTable* next_panels(SiteSet live, bool settled);

  void serialize(Archive& archive) { archive(sites_, watched_at_, anchors_fit_at_); }

 private:
  struct Site {  // These times are on the awake clock.
    std::optional<Time> alive_since;
    Time steady_from{};
    std::optional<Time> other_trip_since;  // Its round trip has not been the recorded one.
    Duration shortest_trip{};              // Meanwhile.
  };

  void time_round_trip(SiteId id);

  const Node& node_;
  std::array<Site, kMaxSites> sites_{};
  std::optional<Time> watched_at_;
  Time anchors_fit_at_ = node_.clocks.awake();
  Revision weighed_at_ = Revision::kNone;
  bool anchors_are_off_ = false;
  // Planning visits every shard, so its outcome is kept while these two stay the same.
  std::shared_ptr<const Panels> planned_from_;
  PanelFacts planned_by_;
  std::optional<PanelTable> planned_;
};

}  // namespace ff
