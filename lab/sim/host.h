// A machine that runs the product's Agent and some game servers. A crash ends the agent alone, which keeps
// its table; a loss of power ends the game servers and the table too.
#pragma once

#include "fabric/agent.h"
#include "lab/sim/game_server.h"
#include "lab/sim/process.h"

namespace ff::lab::sim {

// NOLINTNEXTLINE(misc-multiple-inheritance): AgentPorts has defaults, but no state.
class Host final : public Process, private AgentPorts {
 public:
  // `index` is the position among all the fabric's hosts.
  Host(World& world, SiteId site, size_t index);

  // An operator's change, which is lost if etcd is out of reach.
  void set_backend(size_t backend, uint32_t weight, bool draining);
  const std::vector<BackendRecord>& backends() const { return backends_; }
  void hurry_servers();
  void abort_connections();
  void set_route_to_players(bool has_route);
  void receive_from_server(Buffer packet);
  // A successor takes over from the agent, in no time.
  void hand_over();
  // The next agent finds the table as it was at the copy, and has no watermark.
  void copy_table() { table_copy_ = table_; }
  void roll_table_back() { is_rolled_back_ = true; }

  // An agent has left its programs in the kernel since the machine booted, and that kernel runs.
  bool kernel_answers() const {
    return echoed_ != NodeId::kNone && local_now() >= muted_until_ && !frozen() && !unplugged();
  }
  // How many sites its agent has read of in etcd. Until it has read any, it listens to all.
  size_t sites_read() const { return sites_read_; }
  // Null while no process runs.
  const Agent* agent() const { return agent_.get(); }
  // An operator retires it, so it may stop with no outage.
  void dismiss();

 private:
  struct alignas(64) CacheLine {
    std::array<uint8_t, 64> bytes{};
  };

  bool alive() const override { return agent_ != nullptr; }
  void boot() override;
  void halt() override { agent_.reset(); }
  void lose_power() override;
  bool takes_in_kernel(const Endpoint& from, MutableBytes datagram) override;
  void on_datagram(Bytes datagram) override;
  void on_membership(const Snapshot& snapshot) override;
  Time tick() override;
  Counters present_counters() const override { return agent_->status().counters; }
  const Settings& settings() const override;

  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override { send(to, datagram); }
  void send_to_player(const IpAddress& player, Bytes packet) override;
  bool reserve_table(Bytes /*part*/) override { return true; }
  const HoldMemory* kernel_holds() override { return nullptr; }
  bool loses_packets_unseen() override { return is_in_a_drill(); }
  ReplyRoute reply_route(const Flow& flow) override;
  bool routes_by_player() override { return false; }
  std::vector<Flow> take_unreached_flows() override { return {}; }
  bool take_no_socket(const Flow& /*flow*/) override { return false; }
  void send_to_server(uint16_t backend, Bytes packet) override;

  bool is_in_a_drill() const { return world_.send_to_server != nullptr; }
  void start_agent();
  ShardMapping kept_mapping_;  // Its copy on the disk.
  void start_servers();
  void tend_lease();
  void tell_backends(const std::vector<BackendRecord>& records);

  size_t index_;
  std::vector<BackendRecord> backends_;
  std::vector<CacheLine> table_;
  std::vector<CacheLine> table_copy_;
  bool is_rolled_back_ = false;
  bool new_table_ = false;
  bool has_route_to_players_ = true;
  size_t sites_read_ = kMaxSites;
  NodeId dismissed_ = NodeId::kNone;
  NodeId echoed_ = NodeId::kNone;
  Time muted_until_{};
  Time lease_after_{};
  std::unique_ptr<Agent> agent_;
  std::vector<GameServer*> servers_;
  std::deque<GameServer> every_server_;  // The dead ones too: the history points to them.
};

}  // namespace ff::lab::sim
