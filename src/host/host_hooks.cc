#include "host/host_hooks.h"

#include <algorithm>

#include "fabric/base/timing.h"
#include "host/host_network.h"
#include "io/clock.h"
#include "membership/service_index.h"

extern "C" const uint8_t ff_bpf_host[], ff_bpf_host_end[];
#include "host/former_device.h"

namespace ff {
namespace {

// Those in force, those proposed, and those that have just been removed.
constexpr size_t kMostAnycastAddresses = 3 * kMaxServices * kMaxAddressesOfAService;

uint32_t widest_usual_mtu(const WayOut& v4, const WayOut& v6, const std::map<unsigned, Device>& devices) {
  uint32_t widest = 0;
  for (const auto& [index, device] : devices) {
    if (v4.usual_exits.contains(index) || v6.usual_exits.contains(index))
      widest = std::max(widest, device.mtu);
  }
  return widest != 0 ? widest : TunDevice::kUsualMtu;
}

absl::flat_hash_set<IpAddress> take_narrow_paths(const BpfObject& programs) {
  const auto queue = programs.map<uint32_t, IpAddress>("narrow_paths_map");
  absl::flat_hash_set<IpAddress> paths;
  for (uint32_t count = 0; count < bpf::kMostNewNarrowPaths; ++count) {
    const std::optional<IpAddress> path = queue.pop();
    if (!path) break;
    paths.insert(*path);
  }
  return paths;
}

}  // namespace

HostHooks::HostHooks(const Config& config, const TunDevice& tun, Inheritance& inheritance,
                     std::span<Hold> holds)
    : tun_(tun),
      services_(config.settings.services),
      anycast_(addresses_of(services_)),
      own_(config.node.address),
      ways_out_(anycast_, own_.address, config.agent.servers.uplink),
      programs_({ff_bpf_host, ff_bpf_host_end}, {{"anycast_map", kMostAnycastAddresses}}, inheritance,
                HoldTables::make_map(1).get()),
      hold_tables_(programs_, inheritance, config.settings.max_flows),
      servers_(config, programs_, inheritance, state_),
      source_rules_(services_, is_successor_, config.agent.state_dir),
      socket_lookups_(attach_socket_lookup(programs_.program("delivering"))) {
  for (const IpAddress& address : anycast_) programs_.map<IpAddress, uint8_t>("anycast_map").put(address, 0);
  hold_tables_.add_to_memory(exit_memory_);
  if (is_successor_) return;
  servers_.resume(config, holds);
}

std::string HostHooks::set_services(MachineServices next) {
  const unsigned tun = tun_.restore();
  std::string obstacle = obstacle_to(next, tun);
  if (!obstacle.empty()) next.proposed.clear();
  are_applied_ = next.are_applied;
  services_ = next.both();
  anycast_ = addresses_of(services_);
  for (const IpAddress& address : anycast_) programs_.map<IpAddress, uint8_t>("anycast_map").put(address, 0);
  tests_.set_services(next.in_force);
  ways_out_.set_addresses(anycast_);
  source_rules_.set_services(services_);

  // A withdrawn proposal has had no connections.
  const ServiceIndex wanted(services_);
  for (const IpAddress& address : std::exchange(only_proposed_, anycast_)) {
    if (!wanted.has(address)) drop_address(tun, address);
  }
  std::erase_if(only_proposed_, std::bind_front(&ServiceIndex::has, ServiceIndex(next.in_force)));
  return obstacle;
}

// A removed address stays until its connections have been reset, which takes their servers' last packets.
void HostHooks::drop_former_addresses(unsigned tun, const Device& device) {
  const ServiceIndex wanted(services_);
  const absl::flat_hash_map<IpAddress, Time> before = std::exchange(former_, {});
  std::vector<IpAddress> sources = anycast_;
  for (const IpAddress& address : device.addresses) {
    if (wanted.has(address)) continue;
    const auto known = before.find(address);
    if (known == before.end()) programs_.map<IpAddress, uint8_t>("anycast_map").try_put(address, 0);
    const Time end = former_[address] = known != before.end() ? known->second : clock_now() + kLinger;
    const bool has_sockets = std::ranges::count(source_rules_.sources(address.is_v4()), address) > 0;
    clock_now() >= end && !has_sockets ? drop_address(tun, address) : sources.push_back(address);
  }
  ways_out_.set_addresses(sources);
}

void HostHooks::drop_address(unsigned tun, const IpAddress& address) {
  netlink_.remove_address(tun, address);
  programs_.map<IpAddress, uint8_t>("anycast_map").erase(address);
}

std::optional<NetworkFault> HostHooks::restore() {
  const unsigned tun = tun_index_ = tun_.restore();
  tun_.keep();
  // Another agent takes our device for one that leads to players, and its filter would swallow our replies.
  if (has_tc_filter(tun, TcHook::kEgress, 0)) detach_tc(tun, TcHook::kEgress);
  store_once(state_.agent_at_s, bpf::coarse_s());

  const std::map<unsigned, Device> devices = list_devices();
  source_rules_.review_sources();
  if (are_applied_) drop_former_addresses(tun, devices.at(tun));
  const auto [v4, v6] = ways_out_.look(tun, devices);
  programs_.map<uint32_t, bpf::HostDevices>("devices_map")
      .put(0,
           {.tun = tun, .v4 = v4.uplink, .v6 = v6.uplink, .fabric = own_, .generation = tests_.generation()});
  servers_.set_uplinks(v4.uplink.device, v6.uplink.device);
  list_own_addresses(true, v4, devices);
  list_own_addresses(false, v6, devices);

  std::string fault = device_hooks_.restore(tun_, tun, v4, v6, devices);
  if (fault.empty()) fault = v4.fault.empty() ? v6.fault : v4.fault;
  if (std::string other = restore_targets(v4, v6, devices); fault.empty()) fault = std::move(other);
  uint32_t narrowest = TunDevice::kUsualMtu;
  for (const auto& [index, device] : devices) {
    if (index != tun && device.is_up) narrowest = std::min(narrowest, device.mtu);
  }
  narrowest_mtu_ = narrowest;
  widest_mtu_ = widest_usual_mtu(v4, v6, devices);
  return fault.empty() ? std::nullopt : std::optional(NetworkFault{fault, false});
}

// Returns a fault, or an empty string.
std::string HostHooks::restore_targets(const WayOut& v4, const WayOut& v6,
                                       const std::map<unsigned, Device>& devices) {
  servers_.look(devices);
  unreached_.look(devices);
  source_rules_.restore(true, v4.detour);
  source_rules_.restore(false, v6.detour);
  source_rules_.follow_mtus(take_narrow_paths(programs_));
  const uint32_t marks_of_rules = netlink_.routed_marks();
  store_once(state_.marks_of_rules, marks_of_rules);
  const uint32_t marks = forwards(true) || forwards(false) ? marks_of_rules : 0;
  store_once(state_.routed_marks, marks);
  try {
    untracking_.restore(bpf::kUntrackedMark, marks != 0 ? std::optional(bpf::kShownPriority) : std::nullopt);
  } catch (const std::system_error& error) {
    if (load_once(state_.has_targets) != 0) return error.what();
  }
  return servers_.missing_module(std::ranges::any_of(
      services_, [](const Service& one) { return std::ranges::count(one.protocols, Protocol::kUdp) > 0; }));
}

void HostHooks::list_own_addresses(bool v4, const WayOut& family,
                                   const std::map<unsigned, Device>& devices) const {
  bpf::OwnAddresses own{.count = 1, .addresses = {family.uplink.source}};
  for (const IpAddress& source : source_rules_.sources(v4)) {
    if (own.count < bpf::OwnAddresses::kMost / 2) own.addresses[own.count++] = source;
  }
  for (const bool of_exits : {true, false}) {
    for (const auto& [index, device] : devices) {
      if (index == tun_index_ || family.exits.contains(index) != of_exits) continue;
      for (const IpAddress& address : device.addresses) {
        if (address.is_v4() == v4 && !is_loopback(address) && address != family.uplink.source &&
            own.count < bpf::OwnAddresses::kMost)
          own.addresses[own.count++] = address;
      }
    }
  }
  programs_.map<uint32_t, bpf::OwnAddresses>("own_map").put(v4 ? 1 : 0, own);
}

void HostHooks::remove(const Config& config) {
  const std::string device = former_device(config).value_or(config.agent.servers.interface);
  DeviceHooks::remove(device);
  SourceRules::remove();
  Untracking().remove();
  Netlink netlink;
  for (const bool v4 : {true, false}) GatewayDetour(v4).lift(netlink, {});
  // Its addresses and routes go with it.
  for (const std::string& name : {device, config.agent.servers.interface}) netlink.remove_device(name);
}

}  // namespace ff
