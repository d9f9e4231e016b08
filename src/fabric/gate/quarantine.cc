#include "fabric/gate/quarantine.h"

#include "fabric/ending/marks.h"

namespace ff {
namespace {

// After a shorter pause no error is due, and a wait would make a flow that was out for under a second late.
constexpr Duration kShortestPause = kNewcomersStay - kBeat;
constexpr size_t kMostBytes = size_t{64} << 20;

}  // namespace

bool Quarantine::error_may_have_left() const {
  return watches_since_ && node_.settings.count_sites([&](SiteId site) {
    return !node_.peers.site_alive(site) && node_.peers.site_trouble(site) + kSuspectAfter >= kStay;
  }) > 0;
}

Quarantine::Watched& Quarantine::watch(HoldId hold) {
  const Time cut_at = watches_since_.value_or(node_.clocks.awake()) - kSuspectAfter - kBeat;
  Watched& flow = flows_.try_emplace(hold, Watched{cut_at}).first->second;
  if (std::exchange(flow.is_lone, false) && !flow.kept.empty()) {
    node_.counters.add(Counter::kDropNoRoute);
    bytes_ -= flow.kept.front().size();
    flow.kept.clear();
  }
  return flow;
}

void Quarantine::keep(HoldId hold, Watched& flow, const Packet& packet) {
  if (bytes_ >= kMostBytes) return node_.counters.add(Counter::kDropBacklogFull);
  if (flow.kept.empty()) {
    // A client is taken to be no farther from a site than the farthest site is from us.
    const Duration round_trip = node_.peers.site(node_.peers.sites_nearest_first().back()).round_trip;
    flow.release_at = node_.clocks.awake() + std::min(round_trip, 2 * kLongestTrip) + 2 * kBeat;
    due_.push_back({flow.release_at, hold});
  }
  bytes_ += packet.bytes.size();
  flow.kept.emplace_back(packet.bytes.begin(), packet.bytes.end());
}

bool Quarantine::keeps(const Peer& from, HoldId hold, const Packet& packet, Duration idle) {
  const Time now = node_.clocks.awake();
  Watched& flow = watch(hold);
  const bool paused = std::min(now - std::exchange(flow.heard_at, now), idle) >= kShortestPause;
  const bool none_missed = follows(id_of(packet), std::exchange(flow.id, id_of(packet)));
  // A packet from beyond shows that the cut is over, and came after any error from there.
  const bool waits = !flow.kept.empty() || (paused && !none_missed &&
                                            node_.peers.site_alive(from.info.site) && error_may_have_left());
  if (waits) keep(hold, flow, packet);
  return waits;
}

void Quarantine::keep_lone(HoldId hold, const Packet& packet) {
  if (packet.kind != PacketKind::kUdp) return node_.counters.add(Counter::kDropNoRoute);
  Watched& flow = watch(hold);
  flow.heard_at = node_.clocks.awake();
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
  watches_since_ = node_.peers.has_quorum() ? std::nullopt : std::optional(watches_since_.value_or(now));
  if (!due_.empty()) return node_.now() + (due_.front().at - now);
  if (!watches_since_ && !flows_.empty()) flows_ = {};
  return Time::max();
}

}  // namespace ff
