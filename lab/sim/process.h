// What a forwarder's and an agent's process have in common: a clock of its own, a timer, crashes and pauses.
#pragma once

#include "lab/sim/world.h"

namespace ff::lab::sim {

class Process {
 public:
  Process(World& world, SiteId site, std::string name);
  virtual ~Process() = default;
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // Faults nest: the process runs again when each has been undone.
  void crash();
  void restart();
  void power_off();
  void power_on() { restart(); }
  void pause() { ++pauses_; }
  void resume();
  // Until `end`, it runs for a moment after each wait.
  void starve(Duration waits, Duration runs, Time end);
  // The whole machine pauses, with its kernel.
  void freeze() {
    ++freezes_;
    pause();
  }
  void thaw() {
    --freezes_;
    resume();
  }
  void stall_watch() { ++watch_stalls_; }
  void resume_watch();
  // Unplugged, it runs on, but no datagram passes, even within its site.
  void set_unplugged(bool unplugged) { unplugged_ = unplugged; }
  bool unplugged() const { return unplugged_; }

  bool running() const { return joined() && pauses_ == 0; }
  bool awake() const { return alive() && pauses_ == 0; }
  bool has_read_etcd() const { return revision_ != Revision::kNone; }
  const NodeInfo& node() const { return node_; }
  const std::string& name() const { return name_; }
  // Of every process that has run on this machine.
  Counters counters() const;

 protected:
  bool frozen() const { return freezes_ > 0; }
  virtual bool alive() const = 0;
  // It has its id.
  virtual bool joined() const { return alive(); }
  // Takes a step towards having joined. It is called again until that is so.
  virtual void boot() = 0;
  virtual void halt() = 0;
  virtual void lose_power() {}
  // Whether the process runs or not.
  virtual bool takes_in_kernel(const Endpoint& /*from*/, MutableBytes /*datagram*/) { return false; }
  virtual void on_datagram(Bytes datagram) = 0;
  virtual void on_membership(const Snapshot& snapshot) = 0;
  virtual Time tick() = 0;
  virtual Counters present_counters() const = 0;

  // Runs `input` and then a tick: now, or when a pause ends, or never if the process is dead.
  void feed(Action input);
  void take_membership(const Snapshot& snapshot);
  // The process ends by itself, and its supervisor starts another.
  void exit();
  void send(const Endpoint& to, Bytes datagram) {
    if (!unplugged_) world_.network.send(node_, to, datagram);
  }
  Time local_now() const;
  virtual const Settings& settings() const { return world_.plan.settings; }
  Settings new_settings();

  World& world_;
  NodeInfo node_;

 private:
  void read(Bytes datagram);
  void feed_membership(const Snapshot& snapshot);
  void keep_booting();
  void run_tick();

  std::string name_;
  Duration clock_offset_;
  int64_t clock_error_ppm_;
  int crashes_ = 0;
  int pauses_ = 0;
  int freezes_ = 0;
  int watch_stalls_ = 0;
  bool unplugged_ = false;
  Revision revision_ = Revision::kNone;
  std::optional<Time> wake_;
  std::vector<Action> backlog_;
  Counters past_counters_;
};

}  // namespace ff::lab::sim
