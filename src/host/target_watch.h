// A container that is stopped, or loses its link, tells nobody, and Linux goes on sending to it for up to a
// minute. So each target is asked twice a second whether it is there, and the players of one that is not are
// told. This also saves the flows that keep an earlier target of their port's, for the next agent.
#pragma once

#include "host/port_targets.h"
#include "io/clock.h"
#include "io/neighbour_calls.h"
#include "io/netlink.h"

namespace ff {

class TargetWatch {
 public:
  TargetWatch(const Config& config, const BpfObject& programs);

  std::vector<KeptFlow> saved_flows() const { return file_.read(); }

  // For the thread that watches the network. Returns the UDP flows that have sent to a vanished target since
  // the last look.
  std::vector<Flow> look(const PortTargets& ports, const std::map<unsigned, Device>& devices);

  // For the packet thread: the TCP connections whose target has just vanished.
  std::vector<Flow> take_lost_connections();
  std::vector<ReplacedTarget> take_replaced();

 private:
  struct Server {
    unsigned device = 0;                              // On whose link it is, if it is on one.
    std::optional<HardwareAddress> hardware_address;  // Once it has answered.
    Time asked_at{};
    Time silent_since{};  // The first of the questions that it has not answered.
    std::chrono::steady_clock::time_point answered_at{};
    uint32_t unanswered = 0;
    bool is_doubted = false;
    bool has_vanished = false;
  };

  void list_servers(const PortTargets& ports, Time now);
  void list_kept(const absl::flat_hash_map<bpf::PortKey, bpf::Target>& usual);
  void on_answer(const IpAddress& address, const HardwareAddress& hardware_address);
  void judge(const IpAddress& address, Server& server);
  void ask(const IpAddress& address, Server& server, const std::map<unsigned, Device>& devices, Time now);
  bool has_vanished(const bpf::Target& target) const;
  void find_lost_connections();
  std::vector<Flow> find_stranded();

  BpfMap<bpf::PortKey, bpf::PortTarget> port_targets_;
  BpfMap<bpf::FlowKey, bpf::FlowTarget> flow_targets_;
  BpfMap<bpf::FlowKey, bpf::Question> questions_;
  BpfMap<IpAddress, bool> doubted_;
  BpfMap<bpf::FlowKey, bpf::Stranded> stranded_;
  RecordFile<KeptFlow> file_;
  Netlink netlink_;
  std::optional<NeighbourCalls> calls_;
  uint64_t changes_seen_ = 0;
  std::vector<KeptFlow> kept_ = file_.read();
  Time kept_listed_at_ = clock_now();  // A starting agent's players do not wait for the disk.
  absl::flat_hash_map<IpAddress, Server> servers_;
  bool has_new_loss_ = false;
  absl::flat_hash_map<Flow, uint32_t> told_;  // The time of its last datagram then.
  std::mutex mutex_;
  std::vector<Flow> lost_;
  std::atomic<bool> has_lost_ = false;
  std::vector<ReplacedTarget> replaced_;
  std::atomic<bool> has_replaced_ = false;
};

}  // namespace ff
