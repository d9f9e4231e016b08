#include "host/device_hooks.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "host/host_network.h"

namespace ff {
namespace {

constexpr size_t kMostUplinksByTcx = 4;
constexpr Duration kLongestRound = 200ms;
// Whatever has made a container's device may be about to give it an `ingress` qdisc.
constexpr Duration kGuestsGrace = 1s;

bool is_still_up(unsigned index) {
  const std::map<unsigned, Device> devices = list_devices();
  const auto device = devices.find(index);
  return device != devices.end() && device->second.is_up;
}

}  // namespace

std::string DeviceHooks::restore(const TunDevice& tun, unsigned tun_index, const WayOut& v4, const WayOut& v6,
                                 const std::map<unsigned, Device>& devices) {
  note_departures(devices);
  filters_.hook_tun(tun, tun_index, devices.at(tun_index));

  Round round{tcx_.look(tun_index), forwards(true) || forwards(false), netlink_.list_ingress_qdiscs(),
              clock_now() + kLongestRound};
  std::set<std::pair<Role, unsigned>> roles;
  for (const auto& [index, device] : devices) {
    if (index != tun_index) roles.emplace(role_of(index, device, v4, v6, round), index);
  }
  for (const auto& [role, index] : roles) {
    if (!has_looked_ && role != Role::kNone) found_at_start_.insert(index);
    try {
      hook(index, devices.at(index), role, round);
    } catch (const std::runtime_error& error) {
      if (role == Role::kUplink) throw;
      spdlog::debug("{}", error.what());
      // Containers' networks come and go.
      if (role < Role::kGuest && is_still_up(index)) round.fault = error.what();
    }
  }
  if (round.has_tcx && round.has_hooked_all && !has_dismissed_) dismiss_earlier(devices);
  tcx_.release_unused();
  has_looked_ = true;
  return round.fault;
}

void DeviceHooks::note_departures(const std::map<unsigned, Device>& devices) {
  filters_.forget_all_but(devices);
  const std::set<unsigned> before = std::exchange(present_, {});
  for (const auto& [index, device] : devices) {
    present_.insert(index);
    if (!before.contains(index)) departed_.erase(index);
  }
  for (const unsigned index : before) {
    if (present_.contains(index)) continue;
    departed_.put(index, true);
    guests_.erase(index);
    found_at_start_.erase(index);
  }
}

DeviceHooks::Role DeviceHooks::role_of(unsigned index, const Device& device, const WayOut& v4,
                                       const WayOut& v6, const Round& round) {
  if (!device.is_up || device.is_loopback || (!device.has_arp && tcx_.is_an_agents_tun(index)))
    return Role::kNone;
  if (v4.usual_exits.contains(index) || v6.usual_exits.contains(index)) return Role::kUplink;
  if (std::ranges::count(device.addresses, own_) > 0) return Role::kFabric;
  if (v4.exits.contains(index) || v6.exits.contains(index) || index == v4.uplink.device ||
      index == v6.uplink.device)
    return Role::kExit;
  if (!device.addresses.empty())
    return device.has_arp && netlink_.find_guest_link(index) ? Role::kGuest : Role::kNetwork;
  if (!round.forwards || !device.has_arp) return Role::kNone;
  // The bridge's programs get a container's replies once they have passed its shaper.
  const bool is_shaped_port = round.with_ingress_qdisc.contains(index) &&
                              netlink_.find_guest_link(index).value_or(GuestLink{}).bridge != 0;
  return is_shaped_port ? Role::kNone : Role::kGuest;
}

bool DeviceHooks::needs_tcx(unsigned index, const TcxHooks::Found& found, const Round& round) {
  if (!round.has_tcx) return false;
  if (found.ours_at_ingress || found.others || round.with_ingress_qdisc.contains(index)) return true;
  if (!found_at_start_.contains(index) || (is_successor_ && !filters_.has_hooked(index))) return true;
  return filters_.is_preceded(index);
}

void DeviceHooks::hook(unsigned index, const Device& device, Role role, Round& round) {
  const TcxHooks::Found found = round.has_tcx ? tcx_.find(index) : TcxHooks::Found{};
  if (role == Role::kNone) {
    if (found.ours && device.is_up) tcx_.unhook(index);
  } else if (!needs_tcx(index, found, round)) {
    if (role != Role::kGuest || is_guest_due(index, device, found))
      hook_by_filters(index, device, role, round);
  } else if (!found.are_ours_first) {
    const bool is_served = is_successor_ && found.earlier;
    if ((is_served && !has_looked_) || (role > Role::kExit && clock_now() >= round.ends)) {
      round.has_hooked_all = false;
      return;
    }
    // No reply passes unseen while the kernel takes its time over the other.
    tcx_.hook(index, TcHook::kEgress);
    tcx_.hook(index, TcHook::kIngress);
    filters_.unhook(index);
  }
  if (found.earlier && has_looked_ && has_dismissed_ && clock_now() < round.ends) tcx_.remove_earlier(index);
}

void DeviceHooks::hook_by_filters(unsigned index, const Device& device, Role role, Round& round) {
  if (round.with_ingress_qdisc.contains(index))
    throw std::runtime_error("an `ingress` qdisc on " + device.name + " keeps out the agent's tc filters");
  // Replies must not pass unseen even until we notice that something has come in the filter's way. The
  // kernel takes its time over this copy, so a starting agent's players do not wait for it.
  if (round.has_tcx && has_looked_ && role == Role::kUplink && ++round.uplinks <= kMostUplinksByTcx)
    tcx_.hook(index, TcHook::kEgress);
  filters_.hook(index, device);
  try {
    if (role <= Role::kExit && !round.has_tcx) filters_.overtake_others(index, device);
  } catch (const std::runtime_error& error) {
    round.fault = error.what();  // The tests pass, so open connections go on.
  }
}

// Each is tried once. A starting agent's players do not wait for a bridge's ports, unless their programs are
// about to be dismissed.
bool DeviceHooks::is_guest_due(unsigned index, const Device& device, const TcxHooks::Found& found) {
  Time& due = guests_.try_emplace(index, clock_now() + (has_looked_ ? kGuestsGrace : 0s)).first->second;
  if (clock_now() < due || (!has_looked_ && device.addresses.empty() && !found.earlier)) return false;
  due = Time::max();
  return true;
}

// Those of an agent whose TUN device has gone look like anybody's.
void DeviceHooks::dismiss_earlier(const std::map<unsigned, Device>& devices) {
  for (const auto& [index, device] : devices) {
    const TcxHooks::Found found = tcx_.find(index);
    if (found.earlier || (found.ours && found.others)) tests_.dismiss_others(index, device);
  }
  has_dismissed_ = true;
}

void DeviceHooks::remove(const std::string& tun_name) {
  TcxHooks::remove_all(if_nametoindex(tun_name.c_str()));
  for (const auto& [index, device] : list_devices()) {
    for (const TcHook hook : kTcHooks) detach_tc(index, hook);
  }
}

}  // namespace ff
