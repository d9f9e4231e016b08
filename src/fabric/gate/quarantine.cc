#include "fabric/gate/quarantine.h"

#include "fabric/ending/marks.h"

namespace ff {
namespace {

// After a shorter pause no error is due, and a wait would make a flow that was out for under a second late.
constexpr Duration kShortestPause = kNewcomersStay - kBeat;
constexpr size_t kMostBytes = size_t{64} << 20;

}  // namespace

// A client is taken to be no farther from a site than the farthest site is from us.
Duration Quarantine::farthest_round_trip() const {
  return std::min(node_.peers.site(node_.peers.sites_nearest_first().back()).round_trip, 2 * kLongestTrip);
}

// An isolated site sends errors only once the router should have taken its clients away, and gets no others
// after that. So while a site is dark, a flow waits once at most.
bool Quarantine::error_may_have_left(Duration pause) const {
  return node_.settings.count_sites([&](SiteId site) {
    if (node_.peers.site_alive(site)) return false;
    const Duration silence = node_.peers.site_trouble(site) + kSuspectAfter;
    if (!node_.peers.has_quorum()) return silence >= kStay;
    return silence + farthest_round_trip() + kBeat >= kRouterLeavesWithin &&
           silence - pause <= kRouterLeavesWithin;
  }) > 0;
}

void Quarantine::drop_lone(Watched& flow) {
  if (!std::exchange(flow.is_lone, false) || flow.kept.empty()) return;
  node_.counters.add(Counter::kDropNoRoute);
  bytes_ -= flow.kept.front().size();
  flow.kept.clear();
}

void Quarantine::keep(HoldId hold, Watched& flow, const Packet& packet) {
  if (bytes_ >= kMostBytes) return node_.counters.add(Counter::kDropBacklogFull);
  if (flow.kept.empty()) {
    flow.release_at = node_.clocks.awake() + farthest_round_trip() + 2 * kBeat;
    due_.push_back({flow.release_at, hold});
  }
  bytes_ += packet.bytes.size();
  flow.kept.emplace_back(packet.bytes.begin(), packet.bytes.end());
}

bool Quarantine::keeps(const Peer& from, const Hold& hold, const Packet& packet, Duration idle) {
  bool has_kept = false;
  if (const auto known = flows_.find(hold.id); known != flows_.end()) {
    Watched& flow = known->second;
    drop_lone(flow);
    has_kept = !flow.kept.empty();
    if (flow.lone_at) idle = std::min(idle, node_.clocks.awake() - *flow.lone_at);
  }
  // A packet from beyond shows that the cut is over, and came after any error from there.
  const bool waits = has_kept || (idle >= kShortestPause && !follows(id_of(packet), hold.last_ip_id()) &&
                                  node_.peers.site_alive(from.info.site) && error_may_have_left(idle));
  if (waits) keep(hold.id, flows_[hold.id], packet);
  return waits;
}

void Quarantine::keep_lone(HoldId hold, const Packet& packet) {
  if (packet.kind != PacketKind::kUdp) return node_.counters.add(Counter::kDropNoRoute);
  Watched& flow = flows_[hold];
  drop_lone(flow);
  flow.lone_at = node_.clocks.awake();
  flow.is_lone = flow.kept.empty();
  keep(hold, flow, packet);
}

Time Quarantine::tick(absl::FunctionRef<void(HoldId, Bytes)> release) {
  const Time now = node_.clocks.awake();
  for (; !due_.empty() && due_.front().at <= now; due_.pop_front()) {
    Watched& flow = flows_[due_.front().hold];
    if (flow.release_at > now) continue;
    for (const Bytes kept : std::exchange(flow.kept, {})) {
      bytes_ -= kept.size();
      release(due_.front().hold, kept);
    }
  }
  has_silent_site_ = node_.peers.sites_alive() < node_.settings.sites;
  if (!due_.empty()) return node_.now() + (due_.front().at - now);
  if (node_.peers.has_quorum() && !flows_.empty()) flows_ = {};
  return Time::max();
}

}  // namespace ff
