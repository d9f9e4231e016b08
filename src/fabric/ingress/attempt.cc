#include "fabric/ingress/attempt.h"

namespace ff {
namespace {

// These run from the flow's first packet here. That may be the client's second try, a second after its first.
constexpr Duration kSplitsEndIsKnownAfter = 350ms;  // It may have ended just before the flow began.
constexpr Duration kRefuseAfter = kDeadline;
constexpr Duration kRefuseSoonAfter = 600ms;  // If it has been tried elsewhere, or no round of ours can win.
constexpr Duration kHomeMayObjectFor = 1400ms;
constexpr Duration kRefuseAtLatest = 1600ms;
constexpr Duration kAnswerDueAfter = 2s;

// For how long a lone packet is taken to show that its client is here.
constexpr Duration kUntilNextTry = 950ms;
constexpr Duration kProofLasts = 650ms;  // If the flow may be open on a host that is out of reach.

// When the flow could be reset even if it were open on a host that is out of reach. Nothing if it cannot be.
std::optional<Time> unreachable_hosts_given_up_at(const Node& node, const Lookup& lookup) {
  const bool has_quorum = node.peers.has_quorum();
  const Duration enough = has_quorum ? kStrandedAfter : kStillHereAfter;
  std::optional<Time> at;
  const auto wait_for = [&](Duration trouble) {
    at = std::max(at.value_or(Time{}), node.now() + enough - trouble);
  };
  for (const Lookup::Named& named : lookup.named()) {
    const Peer* host = named.absent ? nullptr : node.peers.find(named.route.host);
    if (host != nullptr && node.peers.health(*host) == Health::kSuspect) wait_for(node.peers.trouble(*host));
  }
  if (has_quorum || lookup.is_witnessed(node)) return at;
  // Any host beyond the cut may hold it, though no home here names that host.
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    if (!node.peers.site_alive(site)) wait_for(node.peers.site_trouble(site));
  }
  return at;
}

bool awaits_live_host(const Node& node, const Lookup& lookup) {
  return lookup.any_candidate([&](const Lookup::Named& named) { return node.peers.alive(named.route.host); });
}

}  // namespace

Attempt::Attempt(const Node& node, const Openings::Failure& failure)
    : since_(failure.since),
      failure_(failure.why),
      looked_up_(failure.looked_up),
      lost_(failure.admitted_to == NodeId::kNone && node.peers.has_quorum()),
      home_sure_(true) {}

void Attempt::observe(const Node& node, const Lookup& lookup) {
  was_isolated_ |= node.peers.isolated();
  held_up_ |= node.last_resort() || !node.peers.has_quorum() || lookup.awaits_new_homes(node) ||
              lookup.any_candidate([&](const Lookup::Named& named) {
                return node.peers.health(named.route.host) == Health::kSuspect;
              });
}

// A quorum's answer shows that whatever held the last round up is over. But if the votes are split, each
// further round would only renew them.
bool Attempt::wants_round(const Lookup& lookup) const {
  if (!failure_ || held_up_) return true;
  if (failure_ == msg::Refusal::kConflict) return !looked_up_;
  return failure_ == msg::Refusal::kTimeout && !lookup.rebuild_waits() && lookup.named().size() <= 1;
}

Duration Attempt::oldest_packet(const Node& node, const Sightings& client) const {
  if (client.has_left(node.now())) return {};
  return met_trouble() ? kDeadline / 2 : kDeadline - patience_for(node.peers.quorum_round_trip());
}

Attempt::Step Attempt::next(const Node& node, const Lookup& lookup, const Sightings& client) const {
  // Bars would only put the error off, while the flow may be open beyond the cut.
  const bool futile =
      !node.peers.has_quorum() && lookup.is_witnessed(node) && lookup.names_host_in_trouble(node);
  return lookup.is_barred(node.now()) || futile ? behind_bar(node, lookup, client)
                                                : before_bar(node, lookup, client);
}

Attempt::Step Attempt::before_bar(const Node& node, const Lookup& lookup, const Sightings& client) const {
  const Time now = node.now();
  // Each ingress that the router takes a client to begins its own wait, so the first one keeps the deadline.
  const bool has_moved = client.has_left(now) && now < since_ + kAnswerDueAfter && node.peers.has_quorum() &&
                         !was_isolated_ && !lookup.names_host_in_trouble(node);
  const Duration round_trip = node.peers.longest_round_trip();
  const Time from = (has_moved ? latest() : refusal_due(node, lookup)) - round_trip;
  if (now < from) return {.until = from};
  if (!has_moved && !may_be_here(node, lookup, client)) return {};
  // A steady client can prove that it is still here.
  if (!has_moved && client.is_steady() && client.last_at() < from) return {};

  // The answers that are on their way may lead to a route or a round.
  const Time overdue = lookup.wide_at() + patience_for(round_trip);
  const bool homes_may_answer = node.peers.has_quorum() && !lookup.lacks_homes(node);
  if (homes_may_answer && !lookup.is_witnessed(node) && now < overdue) return {.until = overdue};
  if (wants_round(lookup) && lookup.quorum_answered(node) && awaits_live_host(node, lookup)) return {};
  return {next_packet_will_do(node, lookup, client) ? Action::kWait : Action::kBar};
}

Attempt::Step Attempt::behind_bar(const Node& node, const Lookup& lookup, const Sightings& client) const {
  const Step wait{.until = lookup.is_barred(node.now()) ? lookup.barred_until() : Time::max()};
  if (awaits_live_host(node, lookup)) return wait;
  // The trouble has ended meanwhile, and there is still time for a round once the bars have lapsed.
  if (may_win_round(node, lookup) && node.now() - since_ < kRefuseSoonAfter) return wait;
  const bool witnessed = lookup.is_witnessed(node);
  if (!lookup.names_host_in_trouble(node) && (witnessed || lookup.denied_by_all(node)))
    return {Action::kRefuse};

  if ((!witnessed && !hosts_have_denied(node, lookup)) || !may_be_here(node, lookup, client)) return wait;
  const Time due = refusal_due(node, lookup);
  if (node.now() < due) return {.until = std::min(due, wait.until)};
  return client.is_steady() && client.last_at() < due ? wait : Step{Action::kRefuseIfHomeConsents};
}

// A host in trouble announces nothing, so the home would object for good. And a steady client that is still
// here has long left the site that ran the round.
bool Attempt::home_may_object(const Node& node, const Lookup& lookup, const Sightings& client) const {
  if (unreachable_hosts_given_up_at(node, lookup) > node.now()) return true;
  if (lookup.names_host_in_trouble(node)) return false;
  return !client.is_steady() || node.now() - since_ < kHomeMayObjectFor;
}

// Our own round failed before a split, and no other has left a vote. It may yet have won at the home in the
// host's site, so with a quorum in sight the host's word or its verdict is awaited.
bool Attempt::is_surely_new(const Node& node, const Lookup& lookup) const {
  return lost_ && !was_isolated_ && lookup.named().size() <= 1 && !node.peers.has_quorum();
}

Time Attempt::latest() const { return since_ + kRefuseAtLatest; }

Time Attempt::refusal_due(const Node& node, const Lookup& lookup) const {
  const bool may_be_over = node.peers.evenly_split() && lookup.named().empty();
  const Time soonest = since_ + (may_be_over ? kSplitsEndIsKnownAfter : Duration{});
  if (const std::optional<Time> given_up = unreachable_hosts_given_up_at(node, lookup)) {
    return std::clamp(*given_up, soonest, is_surely_new(node, lookup) ? latest() - 2 * kBeat : Time::max());
  }
  const bool hopeless = !wants_round(lookup) || lookup.lacks_homes(node) || node.peers.evenly_split();
  // A vote may be that of a round which has won after all, and whose first packet is still on its way.
  if (hopeless && lookup.is_witnessed(node) && lookup.named().empty()) return soonest;
  const bool tried_elsewhere = !failure_ && !lookup.named().empty();
  return since_ + (hopeless || tried_elsewhere ? kRefuseSoonAfter : kRefuseAfter);
}

bool Attempt::may_be_here(const Node& node, const Lookup& lookup, const Sightings& client) const {
  // The flow may be open through another site, and only passing by. The router is taking clients there, but
  // after a pause it first brings them back.
  const bool has_stayed =
      client.last_at() - since_ >= kRefuseAfter && node.clocks.since_pause() >= kStrandedAfter;
  if (was_isolated_ && !has_stayed) return false;
  if (client.is_steady()) return !client.has_left(node.now());
  const Duration silence = node.now() - client.last_at();
  if (was_isolated_ || (lookup.names_host_in_trouble(node) && !is_surely_new(node, lookup)))
    return silence < kProofLasts;
  // A client that sends once and then waits is owed its answer too.
  return silence < kUntilNextTry || node.now() < latest();
}

// Too few homes answer, and some hosts cannot be asked. A home that has not caught up knows neither way.
bool Attempt::hosts_have_denied(const Node& node, const Lookup& lookup) const {
  const bool home_vouches =
      home_sure_ ||
      (lookup.named().empty() ? lookup.lacks_homes(node) && lookup.all_replied() : lookup.answers() > 0);
  // With a quorum in sight, a host that was not asked may be within reach and hold the flow.
  if (lookup.search_was_skipped()) return home_vouches && !node.peers.has_quorum();
  if (lookup.denied_by_all(node)) return true;
  // With no quorum, refusal_due() has waited for the hosts beyond the cut.
  const bool may_wait = node.peers.has_quorum() && node.now() < latest();
  return home_vouches && lookup.denied_by_all(node, may_wait ? kStillHereAfter : Duration{});
}

bool Attempt::may_win_round(const Node& node, const Lookup& lookup) const {
  return wants_round(lookup) && lookup.holder(node, true, true) == Holder::kNobody;
}

// Only a fresh packet is lacking for a round. But after trouble this may be the client's second try, and its
// third would be too late.
bool Attempt::next_packet_will_do(const Node& node, const Lookup& lookup, const Sightings& client) const {
  return may_win_round(node, lookup) && (!met_trouble() || node.now() - client.last_at() >= kUntilNextTry);
}

}  // namespace ff
