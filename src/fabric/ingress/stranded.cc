#include "fabric/ingress/stranded.h"

namespace ff {
namespace {

// How long slow homes are waited for, in case they know a newer route.
constexpr Duration kHopelessAfter = kDeadAfter;
constexpr Duration kHopelessAfterFailure = 600ms;  // For a host that has just failed, whose reset is due.
constexpr Duration kJustFailed = 3s;
constexpr Duration kResetsWereDueAfter = 2s - kSuspectAfter;

// A client answers one probe in 500 ms, and a home's or an agent's may have used that up.
constexpr Duration kProbeEvery = kBetweenProbes / 3;
constexpr Duration kAnswerWithin = 10ms;  // Of the packet: time enough to ask the local home.
constexpr Duration kErrorArrivesWithin = 200ms;

// Whether every host that may hold the tuple is in this state.
template <typename Test>
bool all_hosts(const Node& node, const Lookup& lookup, Test test) {
  return !lookup.any_candidate([&](const Lookup::Named& named) {
    const Peer* host = node.peers.find(named.route.host);
    return host != nullptr && !test(*host);
  });
}

// A host that is not among the peers may be retired, or newer than our membership.
bool hosts_are_dead(const Node& node, const Lookup& lookup) {
  return !lookup.any_candidate(
      [&](const Lookup::Named& named) { return node.peers.health(named.route.host) != Health::kDead; });
}

bool hosts_are_doubted(const Node& node, const Lookup& lookup) {
  return all_hosts(node, lookup, [&](const Peer& host) { return node.peers.doubted(host); });
}

// Every quorum includes one of these homes, so the farthest would have nothing to add.
bool witnesses_name_the_dead(const Node& node, const Lookup& lookup) {
  return lookup.has_route() && hosts_are_dead(node, lookup) &&
         lookup.any_candidate(
             [&](const Lookup::Named& named) { return named.by.size() >= node.settings.witnesses(); });
}

// With no majority here, a silent site may be serving its players on the other side of a split.
bool may_be_across_a_split(const Node& node, const Lookup& lookup) {
  return !node.peers.has_quorum() &&
         !all_hosts(node, lookup, [&](const Peer& host) { return node.peers.site_alive(host.info.site); });
}

// For a deputy's client, or a silent UDP one. A RST can harm no other connection. An ICMP error can, unless
// the homes that are left all tie the tuple to a dead host.
bool may_reset_unseen(const Node& node, const Lookup& lookup) {
  return lookup.has_route() && hosts_are_dead(node, lookup) &&
         (lookup.key.flow.is_tcp() || (lookup.all_replied() && !may_be_across_a_split(node, lookup)));
}

// Until when the homes that have not answered are waited for.
Time hopeless_at(const Node& node, const Lookup& lookup, const Sightings& client, Duration trouble) {
  // No route has been made since an even split began, so any home's word will do.
  if (lookup.is_witnessed(node) || (node.peers.evenly_split() && lookup.has_route() && lookup.answers() > 0))
    return {};
  // A mere vote may be older than the connection, and so may the lookup.
  const Time since = std::max(lookup.waiting_since(), lookup.has_route() ? Time{} : client.first_at());
  if (trouble >= kJustFailed) return since + kHopelessAfter;
  if (lookup.has_route() && hosts_are_doubted(node, lookup) && lookup.all_replied()) return {};
  return since + kHopelessAfterFailure;
}

// When the host has had a round trip to answer since then. A cut's end takes a heartbeat to be noticed.
Time after_its_answer(const Node& node, const Lookup& lookup, Time since) {
  Duration round_trip{};
  for (const Lookup::Named& named : lookup.named()) {
    if (const Peer* host = node.peers.find(named.route.host))
      round_trip = std::max(round_trip, node.peers.round_trip(*host));
  }
  return since + patience_for(round_trip) + kBeat;
}

// When our own cut ends, the nearest sites are heard first. And once a quorum is back, the silence so far may
// have been that cut's: a host that was really silent through it gets its verdict.
Time own_cut_discounted_at(const Node& node, const Lookup& lookup) {
  const Time regained = node.now() - node.peers.since_regained();
  return node.peers.has_quorum() ? regained + kStrandedAfter : after_its_answer(node, lookup, regained);
}

// A client that turns up late in a cut has its own 2 s, which are best spent on asking its host. But in an
// even split, a late ICMP error too often ends the next flow.
Time cut_confirmed_at(const Node& node, const Lookup& lookup, Duration trouble) {
  if (hosts_are_dead(node, lookup)) return {};
  const Time discounted = own_cut_discounted_at(node, lookup);
  if (trouble < kResetsWereDueAfter || (!lookup.key.flow.is_tcp() && node.peers.evenly_split()))
    return discounted;
  return std::max(discounted,
                  after_its_answer(node, lookup, std::max(lookup.waiting_since(), lookup.last_named_at())));
}

}  // namespace

void Stranded::observe(const Node& node, const Lookup& lookup, const RouteCache& cache) {
  sent_away_ |= node.last_resort();
  uncached_ = !node.peers.has_quorum() && cache.find(lookup.key) == nullptr;
}

Stranded::Action Stranded::next(const Node& node, const Lookup& lookup, const Sightings& client) {
  if (!client.any() && !may_reset_unseen(node, lookup)) return Action::kWait;
  // A home that has not caught up may know a failed round's vote, and not the real one.
  if (lookup.answers() == 0 && !lookup.has_route()) return Action::kWait;
  if (lookup.key.flow.is_tcp() && witnesses_name_the_dead(node, lookup)) return Action::kReset;
  const Duration trouble = lookup.least_trouble(node).value_or(Duration{});
  if (trouble < kStillHereAfter) return Action::kWait;

  const Time due = node.now() + std::max(stranded_after(node, lookup) - trouble, Duration{});
  const std::optional<Duration> proof = proof_lasts(node, lookup, client, trouble);
  if (proof && due - client.last_at() > *proof) {
    // Early, unless the homes are probing, or the router has yet to move the client.
    const bool may_probe =
        due == node.now() || !(may_be_leaving(node, lookup) || hosts_are_doubted(node, lookup));
    return may_probe ? probe(node, lookup) : Action::kWait;
  }
  hopeless_at_ = hopeless_at(node, lookup, client, trouble);
  if (node.now() < std::max({due, cut_confirmed_at(node, lookup, trouble), hopeless_at_}))
    return Action::kWait;
  if (!lookup.key.flow.is_tcp()) told_at_ = node.now();
  return Action::kReset;
}

// A cut-off site has sent its players elsewhere, and the router may take long over it. So has the far side of
// a split while one of its sites stalled, and it takes them back unheard when that site wakes. Such a site is
// doubted, unless it fell silent with the split; then only their want of a cached route gives its players
// away.
bool Stranded::may_be_leaving(const Node& node, const Lookup& lookup) const {
  const bool visitor = uncached_ && lookup.has_route() && lookup.key.flow.is_tcp();
  return sent_away_ || (may_be_across_a_split(node, lookup) && (visitor || hosts_are_doubted(node, lookup)));
}

// A UDP client cannot be probed, and may send its next packet only in a second.
Duration Stranded::stranded_after(const Node& node, const Lookup& lookup) const {
  const bool early =
      !lookup.key.flow.is_tcp() && !may_be_leaving(node, lookup) && !hosts_are_dead(node, lookup);
  return early ? kStrandedAfter - kBusyGap : kStrandedAfter;
}

// For how long a packet shows that its client is still routed here. Nothing if it does not matter.
std::optional<Duration> Stranded::proof_lasts(const Node& node, const Lookup& lookup, const Sightings& client,
                                              Duration trouble) const {
  const Duration since_cut_was_long = stranded_after(node, lookup) - kStillHereAfter;
  // A site that only lags hears the same verdict as those that it sends its players to.
  if (hosts_are_dead(node, lookup) && (!sent_away_ || node.peers.has_quorum())) return std::nullopt;
  if (may_be_leaving(node, lookup))
    return std::min(client.is_busy() ? kBusyGap : since_cut_was_long, trouble - kStrandedAfter);
  // An ICMP error would also end the tuple's next flow, so a steady client gets it in answer to a packet.
  if (!lookup.key.flow.is_tcp() && client.is_steady()) return kAnswerWithin;
  return client.is_busy() ? kBusyGap : since_cut_was_long;
}

Stranded::Action Stranded::probe(const Node& node, const Lookup& lookup) {
  if (!lookup.key.flow.is_tcp() || (probed_at_ && node.now() - *probed_at_ < kProbeEvery))
    return Action::kWait;
  probed_at_ = node.now();
  return Action::kProbe;
}

Time Stranded::wake_at(const Node& node, const Lookup& lookup) const {
  Time wake = Time::max();
  const auto consider = [&](Time at) { wake = at > node.now() ? std::min(wake, at) : wake; };
  if (probed_at_) consider(*probed_at_ + kProbeEvery);
  if (const std::optional<Duration> trouble = lookup.least_trouble(node)) {
    const Time troubled_since = node.now() - *trouble;
    if (!hosts_are_doubted(node, lookup)) consider(troubled_since + kStillHereAfter + 1ms);
    consider(troubled_since + stranded_after(node, lookup) + 1ms);
    consider(cut_confirmed_at(node, lookup, *trouble));
    consider(hopeless_at_);
  }
  return wake;
}

bool Stranded::was_just_told(Time now) const { return told_at_ && now - *told_at_ < kErrorArrivesWithin; }

}  // namespace ff
