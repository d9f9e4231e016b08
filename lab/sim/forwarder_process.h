// A machine that runs the product's Forwarder.
#pragma once

#include "fabric/startup/startup_forwarder.h"
#include "lab/sim/ledger_memory.h"
#include "lab/sim/process.h"

namespace ff::lab::sim {

class ForwarderProcess final : public Process, private ForwarderPorts {
 public:
  ForwarderProcess(World& world, SiteId site, uint16_t number);

  void receive_from_player(Buffer packet);
  // Begins an orderly stop. The script ends the process once its forwarder has left.
  void leave() {
    feed([this] { forwarder_->leave(); });
  }
  // A successor takes over. The forwarder first saves so many slices that each take `slice_takes`, and goes
  // on between them with the datagrams that have waited. The other slices take no time.
  void hand_over(int slow_slices = 0, Duration slice_takes = {});
  // This machine alone, and for good.
  void lose_etcd() {
    stall_watch();
    has_etcd_ = false;
  }
  // Its saved membership is put back to the one before.
  void restore_older_copy() { saved_ = saved_before_; }
  // For the processes that start from now on. Without this, each draws its own.
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }
  void drain() { set_drains(drains_ + 1); }
  void undrain() { set_drains(drains_ - 1); }

  // Null until a process has joined.
  const Forwarder* forwarder() const { return forwarder_.get(); }
  Announcement announcement() const;
  bool has_had_id() const { return has_had_id_; }
  bool alive() const override { return forwarder_ || startup_; }

 private:
  bool joined() const override { return forwarder_ != nullptr; }
  void boot() override;
  void halt() override;
  void lose_power() override { ledger_.reset(); }
  void on_datagram(Bytes datagram) override;
  void on_membership(const Snapshot& snapshot) override;
  Time tick() override;
  Counters present_counters() const override { return forwarder_->status().counters; }

  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override { send(to, datagram); }
  void send_to_player(const IpAddress& player, Bytes packet) override;
  LedgerMemory* ledger() override { return ledger_.get(); }
  void change_membership(const MembershipChange& change) override {
    if (has_etcd_) world_.etcd.request(node_.site, change);
  }

  void take_care();
  void resume_if_due();
  void start_forwarder(const Snapshot& membership, const Resumption* resumption);
  bool carry_slice(Revision known);
  void go_on_handing_over(int slow_slices, Duration slice_takes);
  void set_drains(int drains);

  std::optional<Duration> wall_clock_error_;
  uint16_t number_;
  int drains_ = 0;
  bool has_etcd_ = true;
  bool has_had_id_ = false;
  std::unique_ptr<PlainLedgerMemory> ledger_;
  std::unique_ptr<StartupForwarder> startup_;
  bool has_early_membership_ = false;
  Snapshot saved_;  // It outlasts even a reboot, as on a disk.
  Snapshot saved_before_;
  uint64_t halts_ = 0;
  bool may_resume_ = false;
  std::unique_ptr<Forwarder> forwarder_;
  std::unique_ptr<Forwarder> successor_;
  std::vector<Buffer> unread_;  // While a slice is being saved.
};

}  // namespace ff::lab::sim
