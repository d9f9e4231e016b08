#include "fabric/cluster/own_route.h"

namespace ff {
namespace {

// Silence is counted from the last heartbeat, which may have left a beat before the stall.
constexpr Duration kShortestSuspectStall = kSuspectAfter - kBeat - 10ms;
constexpr Duration kStallIsSuspectFor = kLongestHitch - kShortestSuspectStall + kBeat;

}  // namespace

void OwnRoute::on_local_view() {
  if (node_.now() - kShortestSuspectStall >= std::exchange(viewed_at_, node_.now())) excuse();
}

// The other sites may have missed this one meanwhile. They need a round trip to say that they hear it again.
void OwnRoute::excuse() {
  Duration round_trip{};
  for (SiteId site = 0; site < node_.settings.sites; ++site)
    round_trip = std::max(round_trip, node_.peers.site(site).round_trip);
  excused_until_ =
      node_.clocks.awake() + std::min(round_trip + 2 * kBeat, kRouterLeavesWithin - kRouterTakes - 10ms);
}

void OwnRoute::review() {
  const uint64_t packets = node_.counters[Counter::kPlayerPackets];
  if (std::exchange(packets_, packets) != packets) player_heard_at_ = node_.clocks.awake();
  review_touch();
  review_hearing();
}

// It hears no peer. If its network has stalled, the players' packets have stopped at the same moment. At the
// end of a stall they may be a little ahead.
bool OwnRoute::may_fail_its_players() {
  const Time now = node_.clocks.awake();
  const Duration heard_for_longer = player_heard_at_ - (now - node_.peers.silence_of_all());
  if (heard_for_longer >= kShortestSuspectStall && !unserved_since_) unserved_since_ = now;
  const bool moves_no_others = node_.peers.membership()->sites[node_.self.site].forwarders->size() == 1;
  return moves_no_others || -heard_for_longer >= kShortestSuspectStall ||
         now - unserved_since_.value_or(now) >= kBeat;
}

// The other sites are then busy with that site's players, and a hitch must not send them this one's too.
bool OwnRoute::follows_a_loss(Time out_of_touch_since) const {
  return is_crowded_ && node_.settings.any_site([&](SiteId site) {
    const Duration earlier = node_.peers.site_trouble(site) - (node_.clocks.awake() - out_of_touch_since);
    return !node_.peers.site_alive(site) && earlier > kLongestTrip + kBeat && earlier < kAnswerDue;
  });
}

void OwnRoute::review_touch() {
  const Time now = node_.clocks.awake();
  if (node_.peers.silence_of_all() < kShortestSuspectStall) {
    unserved_since_.reset();
  } else if (may_fail_its_players()) {
    excused_until_ = {};
  } else {
    excuse();
  }
  if (!node_.peers.out_of_touch()) {
    out_of_touch_since_.reset();
    if (is_heard_ && !returns_at_) returns_at_ = now;
    is_cut_off_ = false;
    return;
  }
  out_of_touch_since_ = out_of_touch_since_.value_or(now);
  const Time excused_until = follows_a_loss(*out_of_touch_since_) ? Time::max() : excused_until_;
  is_cut_off_ |= now >= std::min(excused_until, *out_of_touch_since_ + kStallIsSuspectFor);
  // By the clock, and with no step: the first of a site's forwarders to return gets all of its players.
  const Duration wait = wait_after_cut(now - *out_of_touch_since_);
  if (returns_at_ && last_resort()) returns_at_ = std::max(*returns_at_, now + wait);
}

void OwnRoute::review_hearing() {
  const Peers& peers = node_.peers;
  const bool is_alive = peers.has_view() && peers.find(node_.self.id)->verdict == Health::kAlive;
  if (is_alive && !peers.is_outsider()) {
    unheard_since_.reset();
    is_heard_ = true;
    return;
  }
  unheard_since_ = unheard_since_.value_or(node_.clocks.awake());
  // If only the hosts are silent, they may have stalled, and no other forwarder would serve their players.
  const Duration patience = is_alive && peers.has_quorum() ? kDeadAfter : kStallIsSuspectFor;
  is_heard_ &= node_.clocks.awake() - *unheard_since_ < patience;
}

}  // namespace ff
