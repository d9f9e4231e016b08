#include "node/unreached_flows.h"

#include <algorithm>

#include "fabric/timing.h"
#include "io/udp_sockets.h"

namespace ff {
namespace {

// A firewall that limits a rate drops a few datagrams of a flow that goes on.
constexpr uint32_t kFewestLost = 4;
constexpr Duration kForgottenAfter = 20s;

uint32_t milliseconds_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<uint32_t>(now.tv_sec * 1000 + now.tv_nsec / 1'000'000);
}

Duration span(uint32_t from_ms, uint32_t to_ms) { return 1ms * static_cast<int32_t>(to_ms - from_ms); }

}  // namespace

void UnreachedFlows::look(absl::FunctionRef<bool(bool)> has_unseen_exit) {
  const uint32_t now = milliseconds_now();
  absl::flat_hash_map<Endpoint, uint32_t> told;
  Suspects due;
  for (const auto& [player, lost] : unreached_.entries(bpf::kMostUnreached)) {
    // The last datagram may be on its way to a socket just now.
    const bool is_lost =
        lost.is_new ? span(lost.first_at_ms, now) > kClientRetriesWithin
                    : lost.count > kFewestLost && span(lost.first_at_ms, lost.last_at_ms) > kOutageAllowed;
    if (span(lost.last_at_ms, now) > kForgottenAfter) {
      unreached_.erase(player);
    } else if (is_lost) {
      told[player] = lost.last_at_ms;
      const auto earlier = told_.find(player);
      if (earlier == told_.end() || earlier->second != lost.last_at_ms) due.emplace(player, lost);
    }
  }
  clear_those_gone_elsewhere(due, has_unseen_exit);
  std::vector<Flow> found;
  for (const auto& [player, lost] : due) {
    if (unreached_.find(player)) found.push_back({player, lost.service, Protocol::kUdp});
  }
  told_ = std::move(told);
  const std::scoped_lock lock(mutex_);
  found_ = std::move(found);
  has_found_ = !found_.empty();
}

std::vector<Flow> UnreachedFlows::take() {
  if (!has_found_) return {};
  const std::scoped_lock lock(mutex_);
  has_found_ = false;
  return std::exchange(found_, {});
}

// NAT may lead a flow to a container, or to a connected socket, where the kernel's programs do not see it
// arrive. NAT need not be tracked, so only the player's address is compared. A doubt clears everybody.
void UnreachedFlows::clear_those_gone_elsewhere(Suspects& suspects,
                                                absl::FunctionRef<bool(bool)> has_unseen_exit) {
  const auto clear = [&](const Endpoint& player) {
    if (suspects.erase(player) != 0) unreached_.erase(player);
  };
  for (const bool v4 : {true, false}) {
    std::vector<Endpoint> players;
    for (const auto& [player, lost] : suspects) {
      if (player.address.is_v4() == v4) players.push_back(player);
    }
    if (players.empty()) continue;
    try {
      if (has_unseen_exit(v4)) {
        std::ranges::for_each(players, clear);
        continue;
      }
      std::ranges::for_each(connected_udp_peers(), clear);
      for (const auto& [asked, delivered] : conntrack_.all(v4)) {
        const auto lost = suspects.find(asked.client);
        if (lost != suspects.end() && (lost->second.is_new || delivered != asked)) clear(asked.client);
      }
    } catch (const std::runtime_error&) {
      std::ranges::for_each(players, clear);
    }
  }
}

}  // namespace ff
