#include "fabric/ending/decision.h"

#include <algorithm>

#include "fabric/timing.h"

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
  const bool opens = flow.has_packet && (!flow.tried || flow.waited + facts.since_asked < kLastRoundAfter);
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
  if (facts.routed || facts.candidates == Candidates::kNone || !facts.silence) return {};
  if (facts.tcp) return facts.sites_lost > 0 ? until_last_moment(facts, facts.silence->outage()) : Duration{};
  const bool offered = facts.new_flow && facts.new_flow->tried && facts.sites_lost > 0 &&
                       facts.new_flow->waited > facts.silence->outage();
  return offered ? until_last_moment(facts, facts.new_flow->waited) : Duration{};
}

// A packet that comes after the verdict shows that its player has left the silent site. An error that answers
// no such packet leaves as late as it can.
Duration until_unheard_flow_ends(const Facts& facts) {
  if (facts.tcp || facts.sites_lost == 0 || !facts.silence) return {};
  const Duration outage = facts.silence->outage();
  Duration left =
      facts.sites_lost == 1 ? until_last_moment(facts, outage) : kUnheardFlowOfManySitesEndsAfter - outage;
  if (facts.new_flow) left = std::min(left, until_last_moment(facts, facts.new_flow->waited));
  const bool heard = facts.presence && facts.presence->since_packet <= facts.silence->length - kDeadAfter;
  return std::max(heard ? Duration{} : left, until_router_has_left(facts));
}

// No live host has the tuple.
Decision end_unheld(const Facts& facts) {
  const bool dead = facts.candidates == Candidates::kDead;
  if (facts.tcp) return end(dead ? Proof::kDead : Proof::kGone);
  if (!facts.presence && !(dead && facts.routed)) return {Action::kForget};
  if (facts.quorum_in_sight && facts.silence) {
    if (const Duration left = until_router_has_left(facts); left > Duration{}) return wait(left);
  }
  // An ICMP error names only the tuple, so it would also end a flow that has opened since the answers.
  return facts.barred ? end(Proof::kGone) : Decision{Action::kBar};
}

// With a quorum in sight there is a way round or a verdict, so the wait is only for a dead host's witnesses.
bool has_no_way(const Facts& facts) {
  if (!facts.silence || !facts.presence || facts.candidates == Candidates::kAlive) return false;
  if (facts.quorum_in_sight) return facts.routed && !facts.homes_answered && !facts.tied;
  return facts.routed || facts.sight_answered;
}

// A client answers one probe in 500 ms. One half way through the stay shows that it is unbroken, and leaves
// the client free to answer when the proof is due. A far client is free sooner, so it is also tried `early`.
Decision probe_for_proof(const Presence& client, Duration stuck, Duration due_in, Duration early) {
  if (client.since_packet > kClientRetriesWithin) return wait();
  const Duration since_half_way = stuck - kBetweenProbes;
  if (since_half_way < Duration{}) return wait(-since_half_way);
  const Duration last_in = std::max(due_in - kBeat, kBetweenProbes - since_half_way);
  const Duration next_in = last_in > early ? last_in - early : last_in;
  const bool unbroken = std::min(client.since_packet, client.since_probe) <= since_half_way;
  if (last_in > early && (unbroken || due_in < kBetweenProbes)) return wait(next_in);
  const Duration turn_began = last_in > Duration{} ? early - last_in : -last_in;
  const Duration rest = kProbeAgainAfter - std::min(client.since_probe, kProbeAgainAfter);
  if (rest > Duration{} && (last_in > early || client.since_probe <= turn_began))
    return wait(next_in > Duration{} ? std::min(next_in, rest) : rest);
  return {.action = Action::kProbe, .again_in = next_in > Duration{} ? next_in : kProbeAgainAfter};
}

// A UDP client cannot be probed, and this packet may be its last before its answer is due.
bool is_last_packet(const Facts& facts, Duration outage) {
  const Presence& client = *facts.presence;
  if (facts.tcp || !client.is_sparse()) return false;
  if (client.stayed == client.since_packet) return false;  // One packet shows no stay.
  const Duration into_outage = outage - client.since_packet;
  if (client.was_here && into_outage >= kOutageAllowed + kBeat) return true;
  return facts.new_flow && client.longest_gap >= kClientRetriesAfter - 2 * kBeat && into_outage >= kStay / 2;
}

// For how long a packet shows that its client is here. A steady one soon sends again, so it is ended only in
// answer to a packet. A probe's answer may come a beat early.
Duration packet_shows_for(const Facts& facts, bool is_last, Duration due_in) {
  const Presence& client = *facts.presence;
  if (client.is_sparse() && facts.tcp) return kSparsePacketShowsFor;
  if (client.is_sparse())
    return std::min(is_last ? kStay : kSparsePacketShowsFor, client.longest_gap + kBeat);
  return facts.tcp ? std::min(kSparsePacketShowsFor, kBeat - due_in) : std::min(kBeat, -due_in);
}

Decision end_if_cut(const Facts& facts) {
  if (facts.since_crossed < kSuspectAfter) return wait(kSuspectAfter - facts.since_crossed);
  const Presence& client = *facts.presence;
  const Silence& silence = *facts.silence;
  const Duration outage = std::min(silence.outage(), facts.since_own_pause);
  // Until the router has settled, a UDP flow with no known route may open through the quorum that we miss.
  const Duration counted =
      facts.isolated && !facts.tcp && !facts.routed ? outage - kRouterLeavesWithin : outage;
  // One that was here before may have been away since, so it gets as long as the deadline allows.
  const Duration stuck =
      std::max(std::min(client.stayed, counted), client.was_here ? counted - kStayAssumedAfter : 0s);
  const bool is_last = is_last_packet(facts, counted);
  // An isolated site has sent its players away, so only a packet that comes once they have left counts.
  const Duration left_in = facts.isolated ? kRouterLeavesWithin - outage : -outage;
  const bool stayed = (is_last || stuck - client.since_packet >= kStay) && client.since_packet <= -left_in;
  if (stayed && facts.candidates == Candidates::kNone && facts.since_asked > client.since_packet &&
      stuck - facts.since_asked < kStay)
    return {Action::kAskAgain};

  // Had the way come back during the stay, a heartbeat would have shown it by then. A sparse UDP client gets
  // less margin, so that its error can answer a packet.
  const Duration margin = !facts.tcp && client.is_sparse() ? kBeat / 2 : 2 * kBeat;
  const Duration due_in =
      std::max({kStay + silence.one_way + margin - stuck, kDeadAfter - silence.length, left_in + kBeat});
  const bool present = client.since_packet <= packet_shows_for(facts, is_last, due_in);
  const bool may_end = !facts.quorum_in_sight || facts.candidates == Candidates::kDead;
  // A TCP client's stay begins with an ACK, and so after its connection did.
  const Duration ends_in = facts.tcp ? due_in : std::max(due_in, until_unconfirmed_ends(facts));
  if (stayed && present && may_end) return ends_in > Duration{} ? wait(ends_in) : end(Proof::kCut);
  const Duration early = client.is_sparse() && !facts.isolated ? kBeat : Duration{};
  return facts.tcp ? probe_for_proof(client, stuck, due_in, early) : wait();
}

}  // namespace

Decision decide(const Facts& facts) {
  if (facts.since_own_pause < kSuspectAfter) return wait(kSuspectAfter - facts.since_own_pause);
  if (facts.candidates == Candidates::kDead) {
    const Duration left = std::max(until_unheard_flow_ends(facts), until_unconfirmed_ends(facts));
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

}  // namespace ff
