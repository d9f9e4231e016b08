#include "host/host_hooks.h"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fabric/base/timing.h"
#include "host/host_network.h"
#include "io/clock.h"
#include "membership/service_index.h"
#include "packet/build.h"

extern "C" const uint8_t ff_bpf_host[], ff_bpf_host_end[];

namespace ff {
namespace {

// Those in force, those proposed, and those that have just been removed.
constexpr size_t kMostAnycastAddresses = 3 * kMaxServices * kMaxAddressesOfAService;

// From an anycast address to itself. They have the services' ports, which another filter may look for.
std::vector<std::vector<uint8_t>> make_tests(const std::vector<Service>& services) {
  std::vector<std::vector<uint8_t>> tests;
  for (const bool v4 : {true, false}) {
    for (Flow flow : sample_flows(services, v4)) {
      flow.client = {flow.service.address};
      std::array<uint8_t, kMaxHeaderBytes> buffer{};
      const Bytes packet = flow.is_tcp() ? build_tcp(buffer, flow, Direction::kToClient, {.flags = tcp::kRst})
                                         : build_udp(buffer, flow, Direction::kToClient, {});
      tests.emplace_back(packet.begin(), packet.end());
    }
  }
  return tests;
}

uint32_t widest_usual_mtu(const WayOut& v4, const WayOut& v6, const std::map<unsigned, Device>& devices) {
  uint32_t widest = 0;
  for (const auto& [index, device] : devices) {
    if (v4.usual_exits.contains(index) || v6.usual_exits.contains(index))
      widest = std::max(widest, device.mtu);
  }
  return widest != 0 ? widest : TunDevice::kUsualMtu;
}

bool is_still_up(unsigned index) {
  const std::map<unsigned, Device> devices = list_devices();
  const auto device = devices.find(index);
  return device != devices.end() && device->second.is_up;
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
      servers_(config, programs_, state_),
      source_rules_(services_, is_successor_, config.agent.state_dir),
      socket_lookups_(attach_socket_lookup(programs_.program("delivering"))),
      test_socket_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                           "cannot open a packet socket (it takes CAP_NET_RAW)")),
      tests_(make_tests(services_)) {
  for (const IpAddress& address : anycast_) programs_.map<IpAddress, uint8_t>("anycast_map").put(address, 0);
  programs_.map<uint32_t, int>("jumps_map").put(0, programs_.program("leaving"));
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
  tests_ = make_tests(next.in_force);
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
  for (std::set<unsigned>* known : {&hooked_, &unwraps_})
    std::erase_if(*known, [&](unsigned index) { return !devices.contains(index); });
  std::erase_if(bare_devices_, [&](const auto& one) { return !devices.contains(one.first); });
  source_rules_.review_sources();
  if (are_applied_) drop_former_addresses(tun, devices.at(tun));
  const auto [v4, v6] = ways_out_.look(tun, devices);
  programs_.map<uint32_t, bpf::HostDevices>("devices_map").put(0, {tun, v4.uplink, v6.uplink, own_});
  list_own_addresses(true, v4, devices);
  list_own_addresses(false, v6, devices);
  hook(tun, devices.at(tun), TcHook::kIngress);

  std::string fault = v4.fault.empty() ? v6.fault : v4.fault;
  uint32_t narrowest = TunDevice::kUsualMtu;
  for (const auto& [index, device] : devices) {
    if (index == tun || !device.is_up) continue;
    narrowest = std::min(narrowest, device.mtu);
    if (device.addresses.empty() && !v4.exits.contains(index) && !v6.exits.contains(index)) {
      hook_bare_device(index, device);
      continue;
    }
    try {
      hook(index, device, TcHook::kEgress);
    } catch (const std::runtime_error& error) {
      if (v4.usual_exits.contains(index) || v6.usual_exits.contains(index)) throw;
      if (!is_still_up(index)) continue;  // Containers' networks come and go.
      fault = error.what();
    }
  }
  if (std::string other = first_hooks_.restore(v4, v6, tun, devices); fault.empty()) fault = std::move(other);
  if (std::string other = restore_targets(devices); fault.empty()) fault = std::move(other);
  narrowest_mtu_ = narrowest;
  widest_mtu_ = widest_usual_mtu(v4, v6, devices);
  has_looked_ = true;
  return fault.empty() ? std::nullopt : std::optional(NetworkFault{fault, false});
}

// Returns a fault, or an empty string.
std::string HostHooks::restore_targets(const std::map<unsigned, Device>& devices) {
  servers_.look(devices);
  unreached_.look(devices);
  for (const bool v4 : {true, false}) source_rules_.restore(v4);
  const uint32_t marks = forwards(true) || forwards(false) ? netlink_.routed_marks() : 0;
  store_once(state_.routed_marks, marks);
  try {
    untracking_.restore(bpf::kUntrackedMark, marks != 0 ? std::optional(bpf::kShownPriority) : std::nullopt);
  } catch (const std::system_error& error) {
    if (load_once(state_.has_targets) != 0) return error.what();
  }
  return "";
}

// A device with neither an address nor a gateway leads to no player, but may lead to a container. It is tried
// once, when whatever has made it has had time to add a qdisc of its own. A starting agent's players do not
// wait for that.
void HostHooks::hook_bare_device(unsigned index, const Device& device) {
  Time& due = bare_devices_.try_emplace(index, clock_now() + (has_looked_ ? 1s : 0s)).first->second;
  if (!has_looked_ || clock_now() < due || !device.has_arp || !(forwards(true) || forwards(false))) return;
  due = Time::max();
  try {
    hook(index, device, TcHook::kEgress);
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
  }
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

void HostHooks::hook(unsigned index, const Device& device, TcHook where) {
  if (device.is_loopback) return;
  const bool is_known = !hooked_.insert(index).second;
  if (is_known && is_hooked(index, device, where)) return hook_tunnels(index, device);
  const int program = programs_.program(where == TcHook::kIngress ? "from_agent" : "leaving");
  // The second time it goes ahead of the filters that have been added since.
  for (int tries = 0; tries < 2; ++tries) {
    attach_tc(index, where, program, device.name);
    if (is_hooked(index, device, where)) {
      if (is_known) spdlog::warn("the agent's tc filter on {} had gone, and is back", device.name);
      return hook_tunnels(index, device);
    }
    detach_tc(index, where);
  }
  throw std::runtime_error(
      fmt::format("packets on {} do not reach the agent's tc filter: an `ingress` qdisc, or another filter, "
                  "is in the way",
                  device.name));
}

// Without this filter the agent unwraps the tunnels' packets itself.
void HostHooks::hook_tunnels(unsigned index, const Device& device) {
  if (index == tun_index_ || (!unwraps_.insert(index).second && has_tc_filter(index, TcHook::kIngress, 0)))
    return;
  attach_tc(index, TcHook::kIngress, programs_.program("arriving"), device.name);
}

// Listing the filters would not show what the others do, so packets are sent. One that the program misses is
// addressed to the device's own hardware address, and goes no further than its link.
bool HostHooks::is_hooked(unsigned index, const Device& device, TcHook where) const {
  const auto count = programs_.map<uint32_t, uint64_t>("tests_map");
  const uint64_t before = count.at(0);
  for (const std::vector<uint8_t>& test : tests_) {
    // The kernel wants room for the device's whole hardware address, which may be longer than sll_addr.
    struct {
      sockaddr_ll link;
      std::array<uint8_t, 32> rest;
    } to{{.sll_family = AF_PACKET,
          .sll_protocol = htons(test[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6),
          .sll_ifindex = static_cast<int>(index),
          .sll_halen = sizeof(sockaddr_ll::sll_addr)}};
    std::ranges::copy(device.hardware_address, to.link.sll_addr);
    if (where == TcHook::kIngress) {
      tun_.send_at_once(test);
    } else {
      sendto(test_socket_.get(), test.data(), test.size(), 0, reinterpret_cast<const sockaddr*>(&to),
             sizeof(to));
    }
  }
  const auto all_seen = [&] { return count.at(0) - before >= tests_.size(); };
  // Another core may be doing the TUN device's receiving.
  if (!all_seen() && where == TcHook::kIngress) std::this_thread::sleep_for(10ms);
  return all_seen();
}

void HostHooks::remove(const Config& config) {
  for (const auto& [index, device] : list_devices()) {
    for (const TcHook where : {TcHook::kIngress, TcHook::kEgress}) detach_tc(index, where);
  }
  SourceRules::remove();
  Untracking().remove();
  Netlink().remove_device(config.agent.servers.interface);  // Its addresses and routes go with it.
}

}  // namespace ff
