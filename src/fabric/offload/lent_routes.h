// Lends the kernel the routes that are in use, and tells it which hosts it may send to. Without memory it
// lends nothing.
#pragma once

#include "fabric/limits/kernel_rules.h"
#include "fabric/node.h"
#include "fabric/offload/lent_route.h"
#include "fabric/offload/port_losses.h"
#include "fabric/offload/port_widths.h"

namespace ff {

// Blank memory that programs in the kernel read, and a way to have them send a tunnel with no packet.
struct RouteMemory {
  SharedSlots<LentRoute> routes;
  std::span<LentHost> hosts;
  TunnelSource* source = nullptr;  // It has its ports.
  std::function<void(const Endpoint& to, const TunnelHeader& header, uint32_t padding)> probe;
  KernelRules rules{};  // Only one of a process's forwarders has them.
  // Whether the operator's IPsec covers that host. The kernel's tunnels would go round it.
  std::function<bool(const Endpoint& host)> needs_socket = [](const Endpoint& /*host*/) { return false; };
};

struct RouteTable {
  std::span<LentRoute> slots;
  uint32_t number = 0;  // By which the programs know it.
};

class LentRoutes {
 public:
  explicit LentRoutes(Node& node) : node_(node) {}

  // Unless the memory is empty, move_to() must follow.
  void use(const RouteMemory& memory);
  // The routes move over from the last table, which may then be freed.
  void move_to(const RouteTable& table);
  bool in_use() const { return bool{memory_.routes}; }
  bool is_crowded() const { return in_use() && left_out_ > memory_.routes.slots.size() / kCrowdedShare; }

  // For the route by which a packet has just gone.
  void lend(const Flow& flow, Peer& host, HoldId hold, size_t payload_bytes);
  // For one that has just been found for a moved flow. A lost site's flows all come at once.
  void lend(const Flow& flow, Route route);
  void take_back(const Flow& flow) const;
  // Their tokens are out of date.
  void take_back_all();
  std::optional<Time> last_use(const Flow& flow) const;
  void on_ports_heard(Peer& from, const msg::PortsHeard& answer);
  // The hosts that do not hear the kernel's tunnels, and whose packets are therefore the ingress's.
  std::vector<NodeId> unheard_hosts() const;

  // About when the kernel last tunnelled a packet.
  Time busy_at() const { return busy_at_; }
  Time tick();

 private:
  static constexpr size_t kCrowdedShare = 256;

  struct Host {
    uint32_t tag;
    Time round_ends_at{};
    Time ask_at = Time::max();
    bool is_wanted = false;  // The ingress has had a packet for it in this round.
    bool is_unheard = false;
    Time card_rests_until{};
    Duration card_rest{};
    std::unique_ptr<PortLosses> losses;  // Null while no tunnel is lost.
    PortWidths widths{};
  };

  // 0 if there is no place for it.
  uint32_t tag_of(Peer& peer);
  void review(Peer& peer, Host& host);
  void check_ports(Peer& peer, Host& host, LentHost& lent);
  void try_port(const Peer& peer, LentHost& lent, uint16_t port) const;
  void try_widths(const Peer& peer, PortWidths& widths, const LentHost& lent);
  TunnelHeader probe_for(const Peer& peer, const LentHost& lent, uint16_t port) const;
  void fill_trials(const Peer& peer, PortSet ports, LentHost& lent);
  void judge_losses(Peer& peer, Host& host, const msg::PortsHeard& answer, PortSet carried);
  void judge_card(Host& host, bool was_heard) const;
  void add(const LentRoute& route);
  void release(const Host& host);
  void count();

  Node& node_;
  RouteMemory memory_;
  absl::flat_hash_map<NodeId, Host> hosts_;
  std::deque<uint32_t> free_tags_;
  size_t left_out_ = 0;
  uint64_t changes_seen_ = 0;
  Time review_at_{};
  Time busy_at_{};
  TokenBucket trial_tunnels_{200, 1000};
  TokenBucket long_tunnels_{100, 200};
};

}  // namespace ff
