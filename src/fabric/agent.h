// An agent's whole logic: the gate of one host. It has no socket, thread or clock. Call the `on_` methods
// for what arrived, then tick(), which sends what they queued.
#pragma once

#include <memory>
#include <optional>

#include "fabric/base/ending_log.h"
#include "fabric/base/live_services.h"
#include "fabric/base/ports.h"
#include "fabric/base/settings.h"
#include "fabric/base/status.h"

namespace ff {

class Archive;
struct HoldNews;
struct HoldPreview;

class Agent {
 public:
  // The size of the memory that keeps the holds. Untouched pages stay unused.
  static size_t table_bytes(const Settings& settings);
  // The host whose table this is, or nothing if the memory is blank. Throws on an unknown format.
  static std::optional<NodeId> table_owner(Bytes table);

  // What an agent may touch without asking AgentPorts::reserve_table().
  static std::array<Bytes, 2> fixed_parts(const Settings& settings, Bytes table);
  // Its records, the free ones too.
  static std::span<Hold> holds_in(const Settings& settings, MutableBytes table);
  static bool holds_nothing(const Settings& settings, Bytes table);

  // Most of the work of taking up a table, done while the agent that has it still runs.
  static std::shared_ptr<HoldPreview> preview(const Settings& settings, Bytes table);

  // `table` (aligned to 64 bytes) is blank, or was left by this host's last agent, however that one ended.
  // With a blank table the gate stays shut until a membership that holds this host's registration comes.
  // With a kept table it needs no membership. It uses up `preview`.
  Agent(const Settings& settings, const NodeInfo& self, MutableBytes table, AgentPorts& ports, Time now,
        HoldPreview* preview = nullptr);
  ~Agent();

  // A backend keeps its position for as long as the table lives.
  void set_backends(std::vector<LocalBackend> backends);
  // The backend's server on these ports has gone. Its UDP clients are told, and reach no later server.
  void end_udp_flows(uint16_t backend, std::span<const uint16_t> sorted_ports);
  // The anycast addresses in etcd's record. Connections end on one that the settings lack too.
  void set_recorded_addresses(const std::vector<IpAddress>& addresses);
  // Those that an earlier agent had read. They hold until there is a membership.
  void recall_blocks(const std::shared_ptr<const Blocks>& blocks);
  LiveServices& services();
  // While there is a reason, the host takes no new connections and is not ready.
  void set_fault(std::string_view reason);
  // Some of the servers' RSTs have been dropped on their way here.
  void on_lost_resets();
  // An earlier agent's kernel may have queued the servers' next packets, and passed later ones itself. They
  // then do not show how far a server has got.
  void set_replies_may_be_old(bool may_be);
  // From the kernel's programs. It must come before any packet that has arrived after it.
  void on_news(std::span<const HoldNews> news, Time now);
  // The host can no longer reach this connection's server.
  void on_vanished_server(const Flow& flow);
  // Its own queues have dropped packets, or have not been empty for long.
  void on_overload();
  void before_rest();
  void set_cluster_keys(const std::vector<ClusterKey>& keys);

  void on_datagrams(std::span<const Bytes> datagrams, Time now);
  void on_datagram(Bytes datagram, Time now) { on_datagrams({&datagram, 1}, now); }
  void on_server_packets(std::span<const MutableBytes> packets, Time now);
  void on_server_packet(MutableBytes packet, Time now) { on_server_packets({&packet, 1}, now); }
  // It reads the forwarders and seatings of all sites, and the hosts of its own site to find itself.
  void on_membership(std::shared_ptr<const Membership> membership, Time now);
  LeaseNeed lease_need() const;
  ClaimsRead claims_read() const;
  // At some time after `asked_at`, etcd had this host registered and its lease held.
  void on_lease(Time asked_at, Time now);
  // Returns the time by which it must be called again.
  Time tick(Time now);
  // Between batches: a starved agent's pass may last longer than its monitors wait. Returns whether it has
  // sent a heartbeat.
  bool beat_if_late(Time now);

  // A planned restart: what the table does not keep. The successor is made after the running agent has saved
  // this and stopped, and loads it before any other call.
  void serialize(Archive& archive);

  // Before any other call: the table was kept by an agent that has ended. This one finishes if the other
  // nodes show it to be an older copy. It serves the table's connections meanwhile.
  void check_table();
  // In place of that, if nothing on this machine shows that the table is the latest. No agent has run here
  // since `last_run`.
  void doubt_table(Time last_run = Time::max());
  // It is not in doubt, or they have had their say.
  bool trusts_table() const;

  // It has yet to index a large kept table, or to hear of a doubted one. It keeps its host alive, drops
  // packets, and has no true status.
  bool is_starting() const;
  // The host was retired, or out of touch for so long that it may have been, and has reset its
  // connections. To serve again it needs a blank table and a new registration.
  bool finished() const;
  // It has heard other nodes, and hears none now though it runs.
  bool has_gone_deaf() const;
  // Such an agent mutes its kernel's answers. That lapses before the verdict if it then stalls or ends.
  static constexpr Duration kMutedFor = 6 * kBeat;
  // Empty unless the network drops the replies from some anycast address.
  std::string_view reply_fault() const;
  // For a second nothing has shown that packets get out, though something should have.
  bool replies_seem_lost() const;
  bool in_large_fabric() const;
  AgentStatus status() const;
  HostSample sample() const;
  std::span<const Hold> records() const;  // Free ones too.
  std::optional<uint16_t> backend_of(const Flow& flow) const;
  // The caller may only name its server.
  Hold* find_hold(const Flow& flow);
  const EndingLog& resets() const;
  const EndingLog& refusals() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ff
