// The roll should have the sites that run, and a panel should lie in live sites that are near each other.
// This gathers what a steward needs for that: its own site's round trips, and how long each site has been
// dead or back.
#pragma once

#include "fabric/knowledge.h"
#include "membership/panel_plan.h"
#include "membership/roll_plan.h"

namespace ff {

class PanelWatch {
 public:
  explicit PanelWatch(const Knowledge& node) : node_(node) {}

  // Each beat.
  void observe();
  // For its site's seating. Empty if that has them, near enough.
  std::vector<uint16_t> round_trips_to_record() const;
  // The panels to write now, or null if they should stay.
  const PanelTable* next_panels(SiteSet live, bool settled);
  std::optional<ChangeRoll> next_roll(SiteSet live) const;
  PanelTerms terms() const { return terms_in_force(*node_.peers.membership(), node_.settings.panels); }

  void serialize(Archive& archive) { archive(sites_, watched_at_, anchors_fit_at_); }

 private:
  struct Site {  // These times are on the awake clock.
    std::optional<Time> alive_since;
    Time steady_from{};
    std::optional<Time> other_trip_since;  // Its round trip has not been the recorded one.
    Duration shortest_trip{};              // Meanwhile.
    Revision has_read = Revision::kNone;   // It may have fallen silent since.
  };

  void time_round_trip(SiteId id);
  SiteSet dead_for(Duration span) const;

  const Knowledge& node_;
  std::array<Site, kMaxSites> sites_{};
  std::optional<Time> watched_at_;
  Time anchors_fit_at_ = node_.clocks.awake();
  Revision weighed_at_ = Revision::kNone;
  bool anchors_are_off_ = false;
  // Planning visits every shard, so its outcome is kept while these three stay the same.
  std::shared_ptr<const Panels> planned_from_;
  SiteSet planned_for_;
  PanelFacts planned_by_;
  std::optional<PanelTable> planned_;
};

}  // namespace ff
