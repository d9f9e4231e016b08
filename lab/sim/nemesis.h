// Decides which faults strike, and when. All of them are over when the plan's fault phase ends.
#pragma once

#include "lab/rules/answer_deadline.h"
#include "lab/sim/faults.h"

namespace ff::lab::sim {

// The one real fault of a timed run, or the faults that strike a crowd.
struct Incident {
  Time at;                           // When the last one began.
  Duration stall{};                  // Zero for a loss, which lasts to the end of the phase.
  Duration cut{};                    // The length of a long cut...
  std::vector<bool> side;            // ...and each site's side, if it is a split.
  std::optional<Division> division;  // Of any split or isolation, even or not.
  Time lag_from = Time::max();       // Meanwhile a site's table messages may lag.
  Time lag_until{};
  std::optional<Time> route_moves_at;  // A slow router gives the lost site its players until then.
  Time began = Time::max();            // For a crowd: some fault is in force from here...
  Time over{};                  // ...to here. A site or a host that stays dark is not, while most sites live.
  bool has_lost_votes = false;  // A quorum of seats may have, before they could deposit those of a dead host.
};

class Nemesis {
 public:
  Nemesis(World& world, Faults& faults, Players& players)
      : world_(world), faults_(faults), players_(players) {}

  void start();
  const Incident& incident() const { return incident_; }

 private:
  using Fault = void (Faults::*)(Duration);

  void plan_incident();
  void plan_cut();
  void check_sources();
  void note_sides(Duration after, Duration duration);
  void gather_crowd();
  void plan_one_fault();
  void plan_overlap();
  void aim(Duration after, Fault fault, Duration duration);
  Duration short_or_long();
  void choose_repertoire();
  void plan_restarts_without_etcd();
  void plan_burst();
  void strike_burst();
  void plan_ambush();
  void wake_a_sleeper();
  void admit_late();
  void forget_mid_round();
  void move_seats_unseen();
  void die_after_a_stall();
  void strike_after(Duration delay, Fault fault, Duration duration);
  void keep_hashes_apart();

  World& world_;
  Faults& faults_;
  Players& players_;
  Time end_;
  Incident incident_;
  size_t dark_sites_ = 0;
  Time last_loss_ = Time::min();  // Of a site or a host.
  std::vector<Time> crashes_;     // Of forwarders.
  std::vector<Fault> repertoire_;
};

}  // namespace ff::lab::sim
