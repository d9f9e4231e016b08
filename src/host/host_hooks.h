// The agent's place in its host's network: its TUN device with the anycast addresses, and the programs of
// kernel/host.cc at their hooks. Those on devices stay when the process ends, so that no reply passes
// unseen.
#pragma once

#include "control/config/config.h"
#include "host/device_hooks.h"
#include "host/hold_tables.h"
#include "host/host_servers.h"
#include "host/lost_resets.h"
#include "host/machine_services.h"
#include "host/source_rules.h"
#include "host/unreached_flows.h"
#include "host/way_to_exit.h"
#include "host/ways_out.h"
#include "io/bpf_object.h"
#include "io/devices.h"
#include "io/ipsec_policies.h"
#include "io/netlink.h"
#include "io/network_watch.h"
#include "io/tun.h"
#include "io/untracking.h"
#include "kernel/host_maps.h"
#include "wire/tunnel_tokens.h"

namespace ff {

class HostHooks {
 public:
  // Throws if the programs cannot be loaded.
  HostHooks(const Config& config, const TunDevice& tun, Inheritance& inheritance, std::span<Hold> holds);

  // Puts right whatever is missing. Calling it again changes nothing, so a restart disturbs no packet.
  std::optional<NetworkFault> restore();

  // For the next restore(). Returns any obstacle to the proposal, which is then left out.
  std::string set_services(MachineServices next);

  const HoldMemory& memory() const { return hold_tables_.memory(); }
  HoldTables& hold_tables() { return hold_tables_; }
  // For the packet thread.
  PlayerRoutes& routes() { return ways_out_.routes(); }
  uint32_t narrowest_mtu() const { return narrowest_mtu_; }
  // Of the usual ways out.
  uint32_t widest_mtu() const { return widest_mtu_; }
  std::vector<Flow> take_unreached_flows() { return unreached_.take(); }
  bool has_dropped(const Flow& flow) const { return unreached_.has_dropped(flow); }
  bool take_no_socket(const Flow& flow) const { return unreached_.take_no_socket(flow); }
  void answer_for(NodeId host, const std::vector<ClusterKey>& keys) const {
    programs_.map<uint32_t, KernelEcho::Passwords>("passwords_map")
        .put(0, TunnelTokens(keys).echo_passwords(host));
    programs_.map<uint32_t, NodeId>("echoed_map").put(0, host);
  }
  void mute_until(uint64_t ns) const { programs_.map<uint32_t, uint64_t>("muted_map").put(0, ns); }
  LostResets& lost_resets() { return lost_resets_; }
  HostServers& servers() { return servers_; }

  static void remove(const Config& config);

 private:
  void drop_former_addresses(unsigned tun, const Device& device);
  void drop_address(unsigned tun, const IpAddress& address);
  void list_own_addresses(bool v4, const WayOut& family, const std::map<unsigned, Device>& devices) const;
  std::string restore_targets(const WayOut& v4, const WayOut& v6, const std::map<unsigned, Device>& devices);

  const TunDevice& tun_;
  std::vector<Service> services_;  // With what is proposed.
  std::vector<IpAddress> anycast_;
  std::vector<IpAddress> only_proposed_;
  bool are_applied_ = false;
  absl::flat_hash_map<IpAddress, Time> former_;  // When each of the device's other addresses is to go.
  const Endpoint own_;
  WaysOut ways_out_;
  BpfObject programs_;
  HoldTables hold_tables_;
  bpf::HostState& state_ = programs_.share<bpf::HostState>("state_map").front();
  const bool is_successor_ = hold_tables_.is_inherited();
  HostServers servers_;
  SourceRules source_rules_;
  Netlink netlink_;
  Netlink packet_threads_netlink_;
  IpsecPolicies ipsec_{own_};
  ExitMemory exit_memory_{
      programs_.share<ExitTable>("exit_table_map").data(),
      [this](const Endpoint& to) { return find_way_to_exit(packet_threads_netlink_, own_.address, to); },
      [this](const Endpoint& exit) { return ipsec_.cover(exit); }};
  Untracking untracking_;
  UnreachedFlows unreached_{programs_};
  LostResets lost_resets_{programs_};
  Descriptor socket_lookups_;
  HookTests tests_{programs_, services_};
  DeviceHooks device_hooks_{programs_, tests_, own_.address, is_successor_};
  unsigned tun_index_ = 0;
  std::atomic<uint32_t> narrowest_mtu_ = TunDevice::kUsualMtu;
  std::atomic<uint32_t> widest_mtu_ = TunDevice::kUsualMtu;
};

}  // namespace ff
