#include "fabric/lookup/decision.h"

#include <algorithm>

#include "fabric/base/timing.h"

namespace ff {
namespace {

constexpr Decision wait(Duration span = Duration::max()) { return {.again_in = span}; }
constexpr Decision end(Proof proof) { return {Action::kEnd, proof}; }

// Nobody holds the flow, or only a dead host whose votes a round can outvote.
std::optional<Decision> try_round(const Facts& facts, const NewFlow& flow) {
  const bool in_time = flow.waited < kRefuseFlowAfter && !facts.routed;
  // The trouble may be about to end, or another site's round be on its way to the host.
  if (!facts.quorum_in_sight || !facts.homes_answered)
    return in_time ? std::optional(wait(kRefuseFlowAfter - flow.waited)) : std::nullopt;
  if (!flow.may_win) return std::nullopt;
  if (facts.barred) return in_time ? std::optional(wait(*facts.barred)) : std::nullopt;
  // A round takes about as long as the homes have just taken to answer.
  const bool has_time = flow.tried ? flow.waited + facts.since_asked < kLastRoundAfter
                                   : flow.waited + 2 * facts.since_asked < kLatestEndingAfter;
  const bool opens = flow.has_packet && has_time;
  return opens ? std::optional(Decision{Action::kOpen}) : std::nullopt;
}

// A silent site may be only cut off, and still serve its players until the router has taken them away. It
// does not while the others lack a quorum. So a packet from before that shows nothing of where its client is.
Duration until_router_has_left(const Facts& facts) {
  const Duration since_preferred = std::min(facts.since_quorum, facts.since_own_pause);
  if (facts.presence && facts.presence->since_packet <= since_preferred) return {};
  return kRouterLeavesWithin - since_preferred;
}

// Until an ending has to leave, if its 2 s began that long ago.
Duration until_last_moment(const Facts& facts, Duration elapsed) {
  return kLatestEndingAfter - facts.longest_trip - elapsed;
}

// A host that nobody has heard admit the connection may have done so in its silence, since replies pass a
// cut. The connection is then younger than the outage, so it gets as long as its deadline allows.
Duration until_unconfirmed_ends(const Facts& facts) {
  // Its last packet to another site may yet open it there.
  if (facts.isolated && facts.new_flow && !facts.routed)
    return until_last_moment(facts, facts.new_flow->waited);
  if (facts.routed || facts.candidates == Candidates::kNone || !facts.silence) return {};
  if (facts.tcp) return facts.sites_lost > 0 ? until_last_moment(facts, facts.silence->outage()) : Duration{};
  const bool offered = facts.new_flow && facts.new_flow->tried && facts.sites_lost > 0 &&
                       facts.new_flow->waited > facts.silence->outage();
  // Should the host be back just before that, it has yet to be asked.
  const Duration farther = std::max(facts.silence->one_way - facts.longest_trip, Duration{});
  return offered ? until_last_moment(facts, facts.new_flow->waited + farther) : Duration{};
}

// No deadline forces a guess if several sites fell silent together. So a client that came before the router
// had left them, and may have gone back, must have stayed. Later, a lone datagram may still be a straggler,
// and its error would end the port's next session.
bool may_be_a_visit(const Facts& facts) {
  const Duration outage = facts.silence->outage();
  if (facts.sites_lost < 2 || !facts.presence || outage >= kRouterLeavesWithin + kLinger) return false;
  const Presence& client = *facts.presence;
  const Duration seen_for = client.stayed - client.since_packet;
  if (outage - client.stayed >= kRouterLeavesWithin) return seen_for < kSteadyGap;
  return seen_for < kStay || client.gap > kClientRetriesWithin;
}

// A silent site that is only cut off serves its UDP flows, and new ones on their tuples, until the router has
// taken them away. So none is ended before that. A packet that comes after the verdict shows that its player
// has left, and an error that answers no such packet leaves as late as it can. Only the deadline for one
// site's loss forces that guess, so it is not made if several sites fell silent together.
Duration until_sites_flow_ends(const Facts& facts) {
  if (facts.tcp || facts.sites_lost == 0 || !facts.silence) return {};
  if (may_be_a_visit(facts)) return Duration::max();
  const Duration outage = facts.silence->outage();
  const Duration router_left_in = kRouterLeavesWithin + kBeat - outage;
  // The last in line must be in time too.
  const Duration line_begins_in = until_last_moment(facts, outage + facts.backlog);
  Duration left = Duration::max();
  if (facts.presence && facts.presence->since_packet <= facts.silence->length - kDeadAfter) {
    left = std::min(line_begins_in, router_left_in);
  } else if (facts.sites_lost == 1) {
    left = std::min(std::max(line_begins_in, router_left_in), until_last_moment(facts, outage));
  }
  // As a split ends, the first sites to hear each other are a majority against those that they have yet to
  // hear.
  const Duration all_heard_in = facts.quorum_in_sight ? kReacquaintance - facts.since_quorum : Duration{};
  left = std::max(left, all_heard_in);
  // A flow with no route may be open, and its route lost in the cut. But if it is not, its refusal is due.
  if (facts.new_flow) left = std::min(left, until_last_moment(facts, facts.new_flow->waited));
  if (facts.routed) left = std::max(left, all_heard_in);
  return std::max(left, until_router_has_left(facts));
}

// Since the packet that would give the RST its number, the router may have taken a TCP client to a side that
// still has its host. The answer to a probe shows where it is.
bool may_have_left(const Facts& facts) {
  return facts.tcp &&
         (facts.presence ? facts.presence->since_packet : facts.since_asked) > kRouterLeavesWithin;
}

Decision probe_in_turn(const Facts& facts) {
  if (facts.since_probe < kBetweenProbes) return wait(kBetweenProbes - facts.since_probe);
  return {.action = Action::kProbe, .again_in = kBetweenProbes};
}

// No live host has the tuple.
Decision end_unheld(const Facts& facts) {
  const bool dead = facts.candidates == Candidates::kDead;
  if (!facts.epoch_stands && (facts.tcp || facts.presence)) return wait();
  if (facts.tcp) return end(dead ? Proof::kDead : Proof::kGone);
  // A dead host's vote with no route may have won all the same, at homes that have not answered.
  if (!facts.presence && !dead) return {Action::kForget};
  if (facts.quorum_in_sight && facts.silence) {
    if (const Duration left = until_router_has_left(facts); left > Duration{}) return wait(left);
  }
  // An ICMP error names only the tuple, so it would also end a flow that has opened since the answers.
  return facts.barred ? end(Proof::kGone) : Decision{Action::kBar};
}

// Links that are cut one way can leave both ends a quorum, and neither a way to the other.
bool way_is_overdue(const Facts& facts) {
  return facts.candidates == Candidates::kSilent && facts.routed &&
         std::min(facts.silence->length, facts.since_quorum) >= kVerdictOverdueAfter;
}

// With a quorum in sight there is a way round or a verdict, so the wait is only for a dead host's witnesses.
// No datagram shows that its flow, or its tuple's next, is not being served beyond the cut, so UDP waits.
bool has_no_way(const Facts& facts) {
  if (!facts.tcp || facts.stalled) return false;
  if (!facts.silence || !facts.presence || facts.candidates == Candidates::kAlive) return false;
  if (facts.quorum_in_sight)
    return way_is_overdue(facts) || (facts.routed && !facts.homes_answered && !facts.tied);
  return facts.routed || facts.sight_answered;
}

// If a site stalls as the fabric splits evenly, its side lowers its routes for as long. So a newcomer may
// soon be taken back, and its 2 s began only when it came.
bool is_newcomer(const Facts& facts) {
  return facts.silent_together && !facts.isolated && !facts.presence->resident &&
         facts.candidates != Candidates::kNone;
}

// A host beyond the cut asks some idle clients whether their way is back, and those would outlast the split.
// A client whose server waits for its ACK soon sends another.
bool may_be_idle_canary(const Facts& facts) {
  const Duration into_outage = facts.silence->outage() - facts.presence->since_packet;
  return facts.isolated && !facts.doubted && facts.presence->has_only_acked_once &&
         into_outage >= kHarmlessGap - 2 * kBeat;
}

// A client answers one probe in 500 ms. One half way through the stay shows that it is unbroken, and leaves
// the client free to answer when the proof is due. A far client is free sooner, so both are also tried
// `early`.
Decision probe_for_proof(const Facts& facts, Duration stuck, Duration due_in, Duration early) {
  const Presence& client = *facts.presence;
  if (client.since_packet > kClientRetriesWithin || may_be_idle_canary(facts)) return wait();
  const Duration since_half_way = stuck - (is_newcomer(facts) ? kNewcomersStay / 2 : kBetweenProbes);
  if (since_half_way < -early) return wait(-early - since_half_way);
  if (since_half_way < Duration{})
    return {.action = facts.since_probe > early ? Action::kProbe : Action::kWait,
            .again_in = -since_half_way};
  const Duration last_in = std::max(due_in - kBeat, kBetweenProbes - since_half_way);
  const Duration next_in = last_in > early ? last_in - early : last_in;
  const bool unbroken = std::min(client.since_packet, facts.since_probe) <= since_half_way;
  if (last_in > early && (unbroken || due_in < kBetweenProbes)) return wait(next_in);
  const Duration turn_began = last_in > Duration{} ? early - last_in : -last_in;
  const Duration rest = kProbeAgainAfter - std::min(facts.since_probe, kProbeAgainAfter);
  if (rest > Duration{} && facts.since_probe <= turn_began)
    return wait(next_in > Duration{} ? std::min(next_in, rest) : rest);
  return {.action = Action::kProbe, .again_in = next_in > Duration{} ? next_in : kProbeAgainAfter};
}

// Had the way come back during the stay, a heartbeat would have shown it by then. A packet that ends a pause
// may itself have come after the repair.
Duration until_repair_would_show(const Facts& facts, Duration stuck) {
  const Duration watched = std::min(stuck - kStay, facts.presence->since_pause);
  return std::max(facts.silence->one_way + 2 * kBeat - watched, kDeadAfter - facts.silence->length);
}

Decision reset_if_stayed(const Facts& facts, Duration outage, Duration left_in, bool may_end) {
  const Presence& client = *facts.presence;
  const Duration stuck = std::min(client.stayed, outage);
  const bool stayed = stuck - client.since_packet >= kStay && client.since_packet <= -left_in;
  if (stayed && facts.candidates == Candidates::kNone && facts.since_asked > client.since_packet &&
      stuck - facts.since_asked < kStay)
    return {Action::kAskAgain};
  const Duration due_in = std::max(until_repair_would_show(facts, stuck), left_in + kBeat);
  const Duration early = client.is_sparse() && !facts.isolated ? kBeat : Duration{};
  // An answer that came before a newcomer's longer stay is over would only put off the next.
  if (is_newcomer(facts) && stuck - client.since_packet < kNewcomersStay)
    return probe_for_proof(facts, stuck, std::max(due_in, kNewcomersStay + kBeat - stuck), {});
  if (!stayed) return probe_for_proof(facts, stuck, due_in, early);
  // A steady client soon sends again, so it is reset only in answer to a packet, or a beat after one.
  const Duration shows_for = std::min(kPacketShowsFor, client.is_sparse() ? kPacketShowsFor : kBeat - due_in);
  if (client.since_packet > shows_for || !may_end) return probe_for_proof(facts, stuck, due_in, early);
  return due_in > Duration{} ? wait(due_in) : end(Proof::kCut);
}

Decision end_if_cut(const Facts& facts) {
  if (facts.since_crossed < kSuspectAfter) return wait(kSuspectAfter - facts.since_crossed);
  Duration outage = std::min(facts.silence->outage(), facts.since_own_pause);
  // While a quorum was in sight, a way round may have stood that was not found in time.
  if (facts.candidates == Candidates::kSilent && !facts.quorum_in_sight && facts.since_quorum_lost < outage)
    outage = std::min(outage, facts.since_quorum_lost + kFailureKnownWithin);
  // An isolated site has sent its players away, so only a packet that comes once they have left counts.
  const Duration left_in = facts.isolated ? kRouterLeavesWithin - outage : -outage;
  const bool may_end =
      !facts.quorum_in_sight || facts.candidates == Candidates::kDead || way_is_overdue(facts);
  return reset_if_stayed(facts, outage, left_in, may_end);
}

Decision decide_without_grace(const Facts& facts) {
  if (facts.since_own_pause < kSuspectAfter) return wait(kSuspectAfter - facts.since_own_pause);
  if (facts.candidates == Candidates::kDead) {
    if (may_have_left(facts)) return probe_in_turn(facts);
    const Duration left = std::max(until_sites_flow_ends(facts), until_unconfirmed_ends(facts));
    // Without its witnesses the error needs a bar, which takes a round trip to raise.
    const Duration lead = facts.tcp || facts.tied || facts.barred ? Duration{} : 2 * facts.longest_trip;
    if (left > Duration{}) return left > lead ? wait(left - lead) : Decision{Action::kBar};
    // Until it fell silent it could release its votes, and the tuple then open elsewhere.
    const bool outdated = !facts.tcp && facts.silence && facts.since_asked > facts.silence->length;
    if (facts.tied) return outdated ? Decision{Action::kAskAgain} : end(Proof::kDead);
  }
  const bool none_lives = facts.candidates == Candidates::kNone || facts.candidates == Candidates::kDead;
  if (none_lives && (facts.homes_answered || facts.hosts_answered)) {
    const std::optional<Decision> round = facts.new_flow ? try_round(facts, *facts.new_flow) : std::nullopt;
    return round.value_or(end_unheld(facts));
  }
  return has_no_way(facts) ? end_if_cut(facts) : wait();
}

}  // namespace

Decision decide(const Facts& facts) {
  const Decision decision = decide_without_grace(facts);
  const bool leads_to_end = decision.action == Action::kEnd || decision.action == Action::kBar;
  return leads_to_end && facts.spared_for > Duration{} ? wait(facts.spared_for) : decision;
}

}  // namespace ff
