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

bool Quarantine::keeps(const Peer& from, HoldId hold, const Packet& packet, Duration idle) {
  const Time now = node_.clocks.awake();
  Watched& flow =
      flows_.try_emplace(hold, Watched{watches_since_.value_or(now) - kSuspectAfter - kBeat}).first->second;
  const bool paused = std::min(now - std::exchange(flow.heard_at, now), idle) >= kShortestPause;
  const bool none_missed = follows(id_of(packet), std::exchange(flow.id, id_of(packet)));
  if (flow.kept.empty()) {
    // A packet from beyond shows that the cut is over, and came after any error from there.
    if (!paused || none_missed || !node_.peers.site_alive(from.info.site) || !error_may_have_left())
      return false;
    // A client is taken to be no farther from a site than the farthest site is from us.
    const Duration round_trip = node_.peers.site(node_.peers.sites_nearest_first().back()).round_trip;
    if (bytes_ < kMostBytes) due_.push_back({now + std::min(round_trip, 2 * kLongestTrip) + 2 * kBeat, hold});
  }
  if (bytes_ >= kMostBytes) {
    node_.counters.add(Counter::kDropBacklogFull);
    return true;
  }
  bytes_ += packet.bytes.size();
  flow.kept.emplace_back(packet.bytes.begin(), packet.bytes.end());
  return true;
}

Time Quarantine::tick(absl::FunctionRef<void(HoldId, Bytes)> release) {
  const Time now = node_.clocks.awake();
  for (; !due_.empty() && due_.front().at <= now; due_.pop_front()) {
    for (const Bytes kept : std::exchange(flows_[due_.front().hold].kept, {})) {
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
