// Keeps etcd in step with who is alive. A site's lowest-numbered live forwarder moves that site's seats, and
// may empty a dark site's; the lowest live site's also changes the roll and the panels, and retires and
// forgets hosts. Others stand in for either if it is late. Two stewards at once are harmless.
#pragma once

#include "fabric/cluster/monitor.h"
#include "fabric/cluster/move_watch.h"
#include "fabric/cluster/panel_watch.h"
#include "fabric/cluster/retirement_waits.h"
#include "table/pacing.h"

namespace ff {

class Steward {
 public:
  Steward(Node& node, const Monitor& monitor, std::function<double()> table_use, ForwarderPorts& ports)
      : node_(node),
        monitor_(monitor),
        table_use_(std::move(table_use)),
        ports_(ports),
        started_at_(node.now()) {}

  // The rest of a large fleet is spared the monitors' work. It only looks at its seats now and then.
  Time tick();
  RetirementWaits& waits() { return waits_; }
  MoveWatch& move() { return move_; }
  // Any forwarder may ask for this. The deposits of earlier tenures then count for nobody.
  void renew_tenures();
  // Whether the roll needs no change, and every panel is where the live sites' distances would put it.
  bool panels_are_in_place() const;
  void serialize(Archive& archive) { archive(panel_watch_, panels_wanted_since_, wanted_since_, waits_); }

 private:
  // The last request for a conditional write.
  struct Asked {
    std::optional<Revision> based_on;
    Time at{};

    // If so, it counts as made.
    bool is_due(Revision wanted_on, Time now);
  };

  bool is_heard() const;
  bool succeeds_seated() const;
  bool awaits_siblings() const;
  bool leads_site() const;
  bool leads_fabric() const;
  Duration stands_back() const;
  bool intact(SiteId site) const;
  bool all_settled() const;
  bool heard_by_quorum() const;
  bool is_gathering(size_t registered);
  bool has_proved_itself(const Peer& forwarder) const;
  bool other_sites_are_a_quorum(size_t with_spare) const;
  Duration grace_for_the_dead() const;
  void leave_out_the_relieved(std::vector<ForwarderRecord>& wanted) const;
  std::optional<Reseat> own_reseat();
  std::optional<Reseat> dark_site_to_empty() const;
  std::optional<Reseat> closed_site_to_empty() const;
  bool may_rewrite_own_seating() const;
  std::optional<Reseat> round_trips_to_record() const;
  void move_seats(Duration after);
  SiteSet staffed_sites() const;
  void change_roll_and_panels();
  void ask_for(const Reseat& change);
  void ask_for(const PanelTable& table, PanelTerms terms);

  Node& node_;
  const Monitor& monitor_;
  std::function<double()> table_use_;  // The share of this home's table that is taken.
  ForwarderPorts& ports_;
  Time started_at_;
  Periodic seats_timer_{kBeat};
  Periodic hosts_timer_{1s};
  Periodic stand_in_timer_{1s};
  std::optional<Time> wanted_since_;  // Some change of the seats.
  Reseat asked_for_;
  Time asked_at_{};
  PanelWatch panel_watch_{node_};
  std::optional<Time> panels_wanted_since_;
  Asked panels_asked_;
  Asked roll_asked_;
  size_t registered_ = 0;
  Time last_arrival_{};
  RetirementWaits waits_{node_, ports_};
  MoveWatch move_{node_.peers, node_.transport, ports_};
};

}  // namespace ff
