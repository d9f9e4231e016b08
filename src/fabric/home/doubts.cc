#include "fabric/home/doubts.h"

namespace ff {
namespace {

constexpr Duration kAdmitArrivesWithin = kDeadline + 100ms;
constexpr Duration kRouteSpreadsWithin = 350ms;

// A host in trouble announces nothing. But no round can win that began once an even split had.
bool may_have_won_unannounced(const Node& node, const Vote& vote) {
  const bool split = node.peers.evenly_split();
  const Ballot now = node.clocks.ballot();
  if (node.peers.alive(vote.host))
    return vote.ballot() + kAdmitArrivesWithin + (split ? 0ms : kRouteSpreadsWithin) > now;
  const Peer* host = node.peers.find(vote.host);
  return !split || host == nullptr ||
         vote.ballot() + node.peers.trouble(*host) + (kSuspectAfter - kBeat) < now;
}

// A round may have won just before the cut, and its flow is owed a second's patience.
bool is_early_in_cut(const Node& node) {
  return !node.peers.has_quorum() && node.settings.count_sites([&](SiteId site) {
    return !node.peers.site_alive(site) && node.peers.site_trouble(site) < kStillHereAfter;
  }) > 0;
}

}  // namespace

// The releases of its own site's hosts pass through the home, so it misses none of those.
bool doubts_route(const Node& node, const Vote& vote, uint32_t seq) {
  if (vote.hold == HoldId::kNone || !vote.may_be_stale_for(seq, node.clocks.ballot())) return false;
  const Peer* host = node.peers.find(vote.host);
  return host != nullptr && host->info.site != node.self.site && node.peers.health(*host) != Health::kDead;
}

bool may_be_open_elsewhere(const Node& node, const Vote& vote) {
  return (vote.elsewhere && may_have_won_unannounced(node, vote)) ||
         (vote.shared && vote.hold == HoldId::kNone && is_early_in_cut(node));
}

}  // namespace ff
