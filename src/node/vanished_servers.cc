#include "node/vanished_servers.h"

#include <spdlog/spdlog.h>

#include "fabric/timing.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr size_t kMostServers = 1024;
// Linux asks once a second, so a link that is away for as long as is allowed may miss two questions.
constexpr Duration kUnansweredFor = kOutageAllowed + 1200ms;
constexpr uint32_t kSentLatelyMs = 1000;

uint32_t coarse_milliseconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return static_cast<uint32_t>(now.tv_sec * 1000 + now.tv_nsec / 1'000'000);
}

Neighbour find_state(Netlink& netlink, const IpAddress& address) {
  const std::optional<FoundRoute> route = netlink.find_route(address);
  if (!route || route->taken.gateway || route->hops.size() != 1) return Neighbour::kUnknown;
  return netlink.find_neighbour(route->taken.device, address);
}

}  // namespace

std::vector<Flow> VanishedServers::look(Netlink& netlink, std::span<const IpAddress> servers) {
  const Time now = clock_now();
  for (const IpAddress& address : servers) {
    if (servers_.size() < kMostServers) servers_[address].needed_at = now;
  }
  try {
    if (read_neighbours(netlink, now) || !senders_.empty()) return find_lost(now);
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
    senders_.clear();
  }
  return {};
}

bool VanishedServers::read_neighbours(Netlink& netlink, Time now) {
  bool is_any_sought = false;
  for (auto& [address, server] : servers_) {
    server.state = find_state(netlink, address);
    is_any_sought |= server.state == Neighbour::kSought;
    if (server.state == Neighbour::kKnown || server.state == Neighbour::kSought) server.needed_at = now;
  }
  absl::erase_if(servers_, [&](const auto& one) { return now - one.second.needed_at > kUdpIdle; });
  return is_any_sought;
}

// Netfilter is asked anew each time, since it may have led a flow to another server meanwhile.
std::vector<Flow> VanishedServers::find_lost(Time read_at) {
  const absl::flat_hash_map<Flow, Sender> earlier = std::exchange(senders_, {});
  std::vector<Flow> lost;
  for (const auto& [asked, delivered] : conntrack_.redirected()) {
    const auto server = servers_.find(delivered.service.address);
    if (server == servers_.end() ||
        (server->second.state != Neighbour::kSought && server->second.state != Neighbour::kFailed))
      continue;
    const std::optional<bpf::UdpFlow> flow = flows_.find({asked.client, asked.service.port});
    if (!flow || flow->service != asked.service) continue;
    const auto known = earlier.find(asked);
    const bool is_told = known != earlier.end() && known->second.told_of_ms == flow->asked_at_ms;
    if ((known == earlier.end() || is_told) && coarse_milliseconds() - flow->asked_at_ms > kSentLatelyMs)
      continue;
    Sender& sender = senders_[asked] = known != earlier.end() ? known->second : Sender{clock_now()};
    if (is_told || read_at - sender.since < kUnansweredFor) continue;
    sender.told_of_ms = flow->asked_at_ms;
    lost.push_back(asked);
  }
  return lost;
}

}  // namespace ff
