#include "host/machine_services.h"

#include <algorithm>
#include <utility>

#include "host/host_network.h"
#include "io/devices.h"
#include "membership/service_index.h"

namespace ff {

MachineServices MachineServices::of(const Settings& settings) {
  const ServiceChange& change = settings.service_change;
  return {settings.services, change.proposed, change.is_applied && change.version != EtcdRevision::kNone};
}

std::string obstacle_to(const MachineServices& services, unsigned tun) {
  if (services.proposed.empty()) return "";
  const ServiceIndex in_force(services.in_force);
  const ServiceIndex proposed(services.proposed);
  const auto is_new = [&](const IpAddress& address) {
    return proposed.has(address) && !in_force.has(address);
  };
  for (const auto& [index, device] : list_devices()) {
    if (const auto own = std::ranges::find_if(device.addresses, is_new);
        index != tun && own != device.addresses.end())
      return own->to_string() + " is the address of its device " + device.name;
  }
  Netlink netlink;
  for (const bool v4 : {true, false}) {
    const auto has_family = [&](const std::vector<Service>& list) {
      return std::ranges::count(addresses_of(list), v4, &IpAddress::is_v4) > 0;
    };
    if (const std::optional<UsualRoute> route = find_usual_route(netlink, v4)) {
      for (const NextHop& hop : route->hops) {
        if (hop.gateway && is_new(*hop.gateway)) return hop.gateway->to_string() + " is its gateway";
      }
    } else if (has_family(services.proposed) && !has_family(services.in_force)) {
      Exits exits(v4);
      exits.read_on();
      std::string fault = missing_default_fault(netlink, v4, false, exits.devices(Exits::kToANetwork));
      if (!fault.empty()) return fault;
    }
  }
  return "";
}

void ServiceMailbox::post(MachineServices services) {
  const std::scoped_lock lock(mutex_);
  posted_ = std::move(services);
  is_finished_ = false;
}

std::optional<std::string> ServiceMailbox::outcome() const {
  const std::scoped_lock lock(mutex_);
  return is_finished_ ? std::optional(obstacle_) : std::nullopt;
}

std::optional<MachineServices> ServiceMailbox::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(posted_, std::nullopt);
}

void ServiceMailbox::note_obstacle(std::string obstacle) {
  const std::scoped_lock lock(mutex_);
  obstacle_ = std::move(obstacle);
}

void ServiceMailbox::finish() {
  const std::scoped_lock lock(mutex_);
  is_finished_ = !posted_;
}

}  // namespace ff
