// Every fault that a run can suffer. Each draws its own victim, and is undone after `duration`.
#pragma once

#include "lab/sim/players.h"

namespace ff::lab::sim {

class Faults {
 public:
  Faults(World& world, Fleet& fleet, Router& router, Players& players)
      : world_(world), fleet_(fleet), router_(router), players_(players) {}

  void crash_forwarder(Duration duration);
  void pause_forwarder(Duration duration);
  // It sleeps until its seats have moved, and wakes believing that they are still its own.
  void unseat_forwarder_unawares(Duration duration);
  // In every site, or in most, one after another or all at once.
  void crash_many_forwarders(Duration duration);
  void crash_all_forwarders_but_one(Duration duration);
  void add_forwarder(Duration duration);

  void crash_agent(Duration duration);
  void pause_agent(Duration duration);
  void crash_host(Duration duration);
  // The host dies, and an operator says so.
  void retire_host(Duration duration);
  void add_host(Duration duration);
  void drain_backend(Duration duration);
  // Nearly all the weight goes to one host, so that the hash changes its answer for nearly every flow.
  void swing_weights(Duration duration);

  void power_off_site(Duration duration);
  void pause_site(Duration duration);
  void drain_site(Duration duration);
  void shift_route(Duration duration);

  void isolate_site(Duration duration);
  void partition(Duration duration);
  void cut_link(Duration duration);
  // One node loses a forwarder of another site, or all of that site's, or all but its own site's, one way or
  // both. There is always a way round.
  void break_path(Duration duration);
  // A link is lossy, or the path from a forwarder to a node of any site, one way or both.
  void degrade_path(Duration duration);
  void degrade_link(Duration duration);
  void lag_table(Duration duration);
  // What is tunnelled between sites in the next second or so arrives `duration` late; the rest overtakes it.
  void hold_back_tunnels(Duration duration);

  void stop_etcd(Duration duration);
  // etcd stops, and then the forwarders of most sites restart. Some lose their ledgers, or find
  // an older copy of the membership.
  void restart_without_etcd(Duration duration);
  void lag_membership(Duration duration);
  // Some processes get no snapshots, while their neighbours do.
  void stall_watches(Duration duration);
  void flood(Duration duration);

  // Every backend weighs the same again, and none drains.
  void restore_backends();

 private:
  using Processes = std::vector<Process*>;

  void hold(std::string_view what, const Processes& victims, void (Process::*begin)(), void (Process::*end)(),
            Duration duration);
  void cut(SiteId from, SiteId to, Duration duration);
  void slow_down(Link& link, Channel channel, Duration extra, Duration duration);
  void split(const std::vector<bool>& side, Duration duration);
  void note(const std::string& what, Duration duration);
  SiteId any_site();
  SiteId other_site(SiteId site);

  World& world_;
  Fleet& fleet_;
  Router& router_;
  Players& players_;
};

}  // namespace ff::lab::sim
