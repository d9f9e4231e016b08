// A whole running fabric: etcd, forwarders and agents as processes, the network between them, and the events
// that befall them. It knows nothing of players. Call it from one thread.
#pragma once

#include <set>

#include "lab/fleet/chores.h"
#include "lab/fleet/etcd_cluster.h"
#include "lab/fleet/monitor.h"
#include "lab/fleet/node_file.h"
#include "lab/fleet/throttle.h"
#include "lab/fleet/wall_clock.h"
#include "lab/net/relay.h"
#include "lab/net/trunk.h"
#include "membership/network_map.h"

namespace ff::lab {

enum class HostState : uint8_t { kOff, kFrozen, kOn };

struct FleetOptions {
  std::filesystem::path folder;  // Absolute; for configuration, logs and disks.
  std::filesystem::path node_program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("flowfabric");
  std::vector<int> forwarder_cores;         // One for each forwarder, in the layout's order; or none.
  int nicer_by = 0;                         // For every process.
  const SlowMotion* slow_motion = nullptr;  // None in real time.
  Surroundings surroundings;
  std::vector<MappedNetwork> networks;  // Unless empty, the fabric is founded with this map.
  RelayOptions relay;
  // Completes a node's file and command, just before its first start.
  std::function<void(const NodePlace&, toml::table&, Command&)> adapt;
  // Optional: called when a host's game servers must start, freeze, go on or die.
  std::function<void(const NodePlace&, HostState)> on_host;

  // On several machines, each is told of every event and node, and runs only its own processes.
  size_t machine = 0;
  Duration trunk_gap = Trunk::kUsualGap;
  std::optional<Keys> keys;                        // Otherwise new ones.
  std::function<void(const NodePlace&)> announce;  // In place of `adapt`, for another machine's node.
  std::function<void()> meet = [] {};              // Returns when all machines have come as far.
};

class Fleet {
 public:
  // `timeline` only tells it what to prepare for. Nothing runs until start().
  Fleet(const Scenario& scenario, const std::vector<Event>& timeline, Layout layout, FleetOptions options);
  ~Fleet();

  // Returns when the fabric is ready for load, and throws if it does not get there. It calls `idle` whenever
  // it must wait; that should sleep a little, and may throw.
  void start(const std::function<void()>& idle);

  // Throws if a process has ended by itself. Call it regularly.
  void check();

  // An event as it would be carried out now: etcd's leader becomes a member's number.
  Event pin_down(Event event) const;
  // Optional, shortly before begin(): writes the files of the nodes that the event will add, and reads the
  // counters of those that it will kill.
  void prepare_for(const Event& event);
  // For resolved events that are pinned down. Neither waits for anything.
  void begin(const Event& event);
  void end(const Event& event);

  const Layout& layout() const { return layout_; }
  const SlowMotion* slow_motion() const { return options_.slow_motion; }
  Monitor& monitor() { return *monitor_; }
  Usage node_usage(size_t node) const { return processes_.usage(nodes_[node].process); }
  double node_cpu_s(size_t node) const { return processes_.cpu_s(nodes_[node].process); }
  Usage etcd_usage() const;
  RelayFigures relay_figures() const;
  std::vector<std::string> unfinished_chores() const { return chores_->unfinished(); }

 private:
  struct Node {
    Processes::Id process = 0;
    // How many reasons a host has to be off, and to be frozen. At first, it has not been added yet.
    int outages = 1;
    int freezes = 0;
    bool prepared = false;
    NodeId id = NodeId::kNone;  // Of a host, as last read since its boot.
  };

  bool is_here(size_t node) const { return layout_.nodes[node].machine == options_.machine; }

  // fleet.cc
  void prepare(size_t node);
  void launch(Role role, const std::function<void()>& idle);
  std::string unregistered(size_t node);
  void await(std::string_view what, const std::function<std::string()>& obstacle,
             const std::function<void()>& idle);
  std::string unready_node(bool with_hosts);
  static void copy_disk(const std::filesystem::path& from, const std::filesystem::path& to);
  void copy_old_disks();
  std::vector<std::filesystem::path> disks_of(int site) const;

  // fleet_events.cc
  void renew_boot_id(size_t node) const;
  void lose_ledger(size_t node) const;
  void switch_off(size_t node);
  void switch_on(size_t node);
  void freeze(size_t node, bool frozen);
  void tell_host(size_t node);
  void stand_in_for_kernel(size_t node, bool answers);
  void note_id(size_t node);
  void power_down(const Event& event);
  void power_up(const Event& event);
  void swap_disks(const Event& event, const std::vector<Processes::Id>& held);
  void replace_member(size_t member);
  void pause_site(const Event& event, bool paused);
  void drain_site(int site, int change);
  void claim_port(const Event& event);
  void change_backend(const Event& event);
  std::vector<size_t> members_in(int site) const;

  // fleet_sites.cc
  std::vector<size_t> first_nodes_of(int site) const;
  void add_site(int site);
  void remove_site(int site);
  void set_copies(size_t copies);
  void drop_dark_members(int site);

  const Topology topology_;
  const Layout layout_;
  const FleetOptions options_;
  size_t first_leader_ = 0;
  std::map<int, WallClock> clocks_;  // Of the sites whose clock will step.
  std::set<int> old_disk_sites_;
  std::set<int> added_sites_;
  std::set<int> dark_sites_;
  std::set<int> removed_sites_;  // Ever. Their forwarders end once they are retired.
  std::vector<int> drains_;      // In force, by site.
  std::vector<bool> doubtful_;   // By member: its disk was swapped, so it may fail to rejoin.
  Config operator_config_;

  Network network_;
  Relay relay_;
  std::optional<Trunk> trunk_;
  Processes processes_;
  EtcdCluster etcd_;
  std::vector<Node> nodes_;
  std::optional<Monitor> monitor_;
  std::optional<Chores> chores_;
  std::list<std::pair<Event, Throttle>> throttles_;
};

}  // namespace ff::lab
