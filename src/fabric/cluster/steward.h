// Keeps etcd in step with who is alive. A site's lowest-numbered live forwarder moves that site's seats, and
// may empty a dark site's; the lowest live site's also changes the roll and the panels, and retires and
// forgets hosts. Others stand in for either if it is late. Two stewards at once are harmless. A new one goes
// on with the waits that the others have begun.
#pragma once

#include <map>

#include "fabric/cluster/monitor.h"
#include "fabric/cluster/panel_watch.h"
#include "table/pacing.h"

namespace ff {

class Steward {
 public:
  Steward(Node& node, const Monitor& monitor, ForwarderPorts& ports)
      : node_(node), monitor_(monitor), ports_(ports), started_at_(node.now()) {}

  // The rest of a large fleet is spared the monitors' work. It only looks at its seats now and then.
  Time tick();
  void on_get_waits(Peer& from, const msg::GetWaits& question);
  void on_waits(const msg::Waits& answer);
  // Any forwarder may ask for this. The deposits of earlier tenures then count for nobody.
  void renew_tenures();
  // Whether the roll needs no change, and every panel is where the live sites' distances would put it.
  bool panels_are_in_place() const;
  void serialize(Archive& archive) {
    archive(panel_watch_, panels_wanted_since_, wanted_since_, absences_, dismissals_, known_retired_since_,
            timed_roll_);
  }

 private:
  struct Absence {
    Time since;
    Time last_seen_dead;
    Lease lease;  // As it was at first.
  };

  // Of a host that was retired, and may still run.
  struct Dismissal {
    Time untouched_since;
    SiteSet known_in;

    void serialize(Archive& archive) { archive(untouched_since, known_in); }
  };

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
  bool intact(SiteId site) const;
  bool all_settled() const;
  bool heard_by_quorum() const;
  bool is_gathering(size_t registered);
  bool has_proved_itself(const Peer& forwarder) const;
  Duration grace_for_the_dead() const;
  std::optional<Reseat> own_reseat();
  std::optional<Reseat> dark_site_to_empty() const;
  std::optional<Reseat> closed_site_to_empty() const;
  bool may_rewrite_own_seating() const;
  std::optional<Reseat> round_trips_to_record() const;
  void move_seats(Duration after);
  SiteSet staffed_sites() const;
  void change_roll_and_panels();
  void follow_roll();
  void ask_for(const Reseat& change);
  void ask_for(const PanelTable& table);
  void end_absences();
  void time_absences();
  void time_dismissals();
  bool has_successor(const Retirement& retirement) const;
  void time_retirements();
  void ask_for_waits();
  void retire_and_forget();
  bool may_forget(const Retirement& retirement) const;

  Node& node_;
  const Monitor& monitor_;
  ForwarderPorts& ports_;
  Time started_at_;
  Periodic seats_timer_{kBeat};
  Periodic hosts_timer_{1s};
  Periodic stand_in_timer_{1s};
  std::optional<Time> wanted_since_;  // Some change of the seats.
  std::optional<Time> timing_since_;
  Reseat asked_for_;
  Time asked_at_{};
  PanelWatch panel_watch_{node_};
  std::optional<Time> panels_wanted_since_;
  Asked panels_asked_;
  Asked roll_asked_;
  Revision timed_roll_ = Revision::kNone;
  size_t registered_ = 0;
  Time last_arrival_{};
  uint64_t changes_seen_ = 0;
  std::map<NodeId, Absence> absences_;  // On the awake clock, like the next two.
  std::map<NodeId, Dismissal> dismissals_;
  std::map<NodeId, Time> known_retired_since_;
};

}  // namespace ff
