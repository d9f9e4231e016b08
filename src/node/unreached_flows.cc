#include "node/unreached_flows.h"

#include "fabric/timing.h"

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

void UnreachedFlows::look() {
  const uint32_t now = milliseconds_now();
  absl::flat_hash_map<Endpoint, uint32_t> told;
  std::vector<Flow> found;
  for (const auto& [player, lost] : unreached_.entries(bpf::kMostUnreached)) {
    const Flow flow{player, lost.service, Protocol::kUdp};
    // The last datagram may be on its way to a socket just now.
    const bool is_lost =
        lost.is_new ? span(lost.first_at_ms, now) > kClientRetriesWithin
                    : lost.count > kFewestLost && span(lost.first_at_ms, lost.last_at_ms) > kOutageAllowed;
    const auto earlier = told_.find(player);
    const bool is_due = is_lost && (earlier == told_.end() || earlier->second != lost.last_at_ms);
    if (span(lost.last_at_ms, now) > kForgottenAfter || (is_due && has_gone_elsewhere(flow, lost.is_new))) {
      unreached_.erase(player);
    } else if (is_lost) {
      told[player] = lost.last_at_ms;
      if (is_due && unreached_.find(player)) found.push_back(flow);
    }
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

// NAT may lead it to a container, or to a connected socket, where the kernel's programs do not see it arrive.
bool UnreachedFlows::has_gone_elsewhere(const Flow& flow, bool is_new) {
  try {
    const std::optional<TrackedFlow> tracked = conntrack_.find(flow);
    return tracked && (is_new || tracked->delivered != tracked->asked);
  } catch (const std::system_error&) {
    return true;
  }
}

}  // namespace ff
