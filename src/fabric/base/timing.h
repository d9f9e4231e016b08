// Every duration that a promise rests on. The first three groups are given, and most others follow from them.
// Paces and other tuning values live beside their users.
#pragma once

#include <algorithm>

#include "packet/time.h"

namespace ff {

// The promises.
constexpr Duration kOutageAllowed = 1s;  // A connection outlives any outage up to this long.
constexpr Duration kAnswerDue = 2s;      // From a fault to the reset, and from a first packet to its answer.
constexpr Duration kStallAllowed = 5s;   // Or this long, if only the agent is silent and its machine answers.
constexpr Duration kStalledResetDue = 7s;        // From the start of such a silence to the reset.
constexpr Duration kLongestOutageAllowed = 30s;  // A service may choose one up to this: see lookup/grace.h.

// Assumptions about clients, routers and links.
constexpr Duration kLinger = 15s;                // A packet reaches an ingress within this.
constexpr Duration kSpan = 140s;                 // Every copy of a SYN does, within this of the first.
constexpr Duration kClientRetriesAfter = 1s;     // Its SYN, or its UDP greeting.
constexpr Duration kHandshakeOverAfter = 3s;     // From its last SYN.
constexpr Duration kClientAnswersEvery = 500ms;  // It ignores more probes than that.
constexpr Duration kRouterTakes = 1s;            // To follow a change in a forwarder's route.
constexpr Duration kSlowestRouterTakes =
    60s;                                  // Parts of the Internet do. Their clients' deadlines run from then.
constexpr Duration kLongestTrip = 175ms;  // One way, between two sites. A longer one costs only time.
// A crowded machine, or its network, may stall for so long now and then. That changes no route.
constexpr Duration kLongestHitch = 600ms;

// The fabric's own choices.
constexpr Duration kBeat = 50ms;
constexpr Duration kFloorLag = 2s;       // How old a ballot may be at the gate.
constexpr Duration kMargin = 5s;         // Covers a packet's whole time in the fabric.
constexpr Duration kUdpIdle = 300s;      // A UDP flow ends once its server has neither heard nor answered it.
constexpr Duration kFenceAfter = 90s;    // A host that is out of touch this long stops for good...
constexpr Duration kRetireAfter = 120s;  // ...well before it is retired for silence.
constexpr Duration kReportVouchesFor = 10s;  // An older one does not show that a site is in touch.
static_assert(kFenceAfter + kReportVouchesFor < kRetireAfter);

// Liveness, counted in silence.
constexpr Duration kSuspectAfter = 4 * kBeat;
constexpr Duration kFailureKnownWithin = kSuspectAfter + kLongestTrip + 5 * kBeat / 2;  // By every node.
// A beat on each side of the longest stall, and one of slack.
constexpr Duration kDeadAfter = kOutageAllowed + 3 * kBeat;
// The silence reaches the monitors, their reports reach each other, and the reset reaches the client.
static_assert(kDeadAfter + 3 * kLongestTrip + 2 * kBeat <= kAnswerDue);
// For an agent whose host's kernel still answers. Its clients are probed afresh then, and may ignore one
// probe.
constexpr Duration kStalledIsDeadAfter = kStallAllowed + 3 * kBeat;
static_assert(kStalledIsDeadAfter + kClientAnswersEvery + 6 * kLongestTrip + 2 * kBeat <= kStalledResetDue);
// A node's own word overrules a verdict for so long. The monitors count from its last beat, which left up to
// a beat before that word.
constexpr Duration kOverrulesVerdictFor = kDeadAfter - 2 * kBeat;
constexpr Duration kTimeToBeHeard = 2 * kSuspectAfter;  // After the listener's own pause.
constexpr Duration kMonitorWarmUp = 400ms;  // A new monitor sends no views until it has heard the far sites.
static_assert(2 * kLongestTrip + kBeat <= kMonitorWarmUp);

// The kernel passes packets for so long after its node's last turn. Replies stop before a verdict's resets
// leave.
constexpr Duration kKernelLease = kOutageAllowed - 2 * kBeat;
// The echoes that put a host's verdict off renew that lease, by so much in all.
constexpr Duration kKernelRenewal = kStallAllowed - kOutageAllowed;
static_assert(kKernelLease < kDeadAfter && kKernelLease + kKernelRenewal < kMargin);

// A client's first timeout is three times its handshake, and no nudge works before it. A site whose votes are
// later than this sends its players elsewhere.
constexpr Duration kLongestVoteDelay = kOutageAllowed / 4;

// A nudge buys one resend, and the next cannot follow for 200 ms or more. So the first waits for as long as
// the promised second allows: an earlier one would spend the resend inside the gap.
constexpr Duration kFirstNudge = 780ms;
// The promised second, less two round trips of a client that is 50 ms from its site.
constexpr Duration kTimeToRecover = 900ms;
// After a shorter gap, TCP's first or second resend is in time by itself.
constexpr Duration kHarmlessGap = 330ms;
static_assert(kHarmlessGap < kFirstNudge && kFirstNudge < kTimeToRecover && kTimeToRecover < kOutageAllowed);

// Liveness, counted from the suspicion.
constexpr Duration kDoubtFollowsWithin = 400ms;  // Of a site's silence, unless the trouble is our own.
// A verdict implies this much. It is longer than any stall that must cost nothing, so the brake begins then.
constexpr Duration kTroubleAtVerdict = kDeadAfter - kSuspectAfter;
constexpr Duration kBypassedWithin = 2 * kSuspectAfter;          // A cut link.
constexpr Duration kDoubtIsDeathAfter = kDeadAfter + 3 * kBeat;  // Even if the monitors restart.
constexpr Duration kUnseatAfter = kAnswerDue;
// Of the listener's own pause, this much is not counted as silence. Two short stalls may have followed each
// other, so they get as long as a client that is cut off.
constexpr Duration kPauseSlack = kSuspectAfter + kDoubtIsDeathAfter - kDeadAfter;
constexpr Duration kReacquaintance = 600ms;  // From a site's return: the longest round trip, and some beats.
static_assert(2 * kLongestTrip + 2 * kBeat <= kReacquaintance);
// The rest of the router's gap, and the client's second.
constexpr Duration kResendsFollowFor = kRouterTakes - kSuspectAfter - kBeat + kClientRetriesAfter;
static_assert(kSuspectAfter + kDoubtIsDeathAfter + 2 * kLongestTrip + 2 * kBeat <= kAnswerDue);

// From a site's isolation, until it has lowered its route and the router has followed.
constexpr Duration kRouterLeavesWithin = kLongestTrip + kSuspectAfter + 2 * kBeat + kRouterTakes;
// Its UDP flows that have not come to another site since are ended at the last moment.
constexpr Duration kLatestEndingAfter = kAnswerDue - 5 * kBeat;
static_assert(kRouterLeavesWithin <= kLatestEndingAfter - kLongestTrip);

// A packet's time in the fabric. Its ingress tunnels it by the deadline, or never.
constexpr Duration kDeadline = kAnswerDue - kClientRetriesAfter - 3 * kBeat;
constexpr Duration kSynAnsweredWithin = kClientRetriesAfter + kDeadline;  // From the client's first.
constexpr Duration kMovedPacketLasts = 2 * kDeadline;                     // At other forwarders.
constexpr Duration kCaseLasts = kAnswerDue + 3 * kClientAnswersEvery;
constexpr Duration kRetirementWait = kSpan + kLinger + kMargin;
static_assert(kRetirementWait <= kUdpIdle);
constexpr Duration kAdmitsFor = 10s;  // A host takes new tuples for so long after it was last in touch.
// From the asking for a lease in etcd. It counts as a touch that is too old for the gate to admit anything.
constexpr Duration kLeaseLasts = kFenceAfter - kAdmitsFor;
constexpr Duration kLeaseRenewedWith = 60s;  // Left until the fence.
static_assert(kLeaseRenewedWith < kLeaseLasts && kLeaseLasts + kMargin < kRetireAfter);
// The reprieves that count together were asked for within the first of these, and each one's grounds had held
// for the second. So all held at once, for long enough that a steward has noticed.
constexpr Duration kReprievesComeWithin = 2s;
constexpr Duration kGroundsHoldFor = 5s;
static_assert(kReprievesComeWithin + 2 * kDeadAfter + kFailureKnownWithin < kGroundsHoldFor);
// From the verdict on a host that stays dead.
constexpr Duration kDeadHostsSynsOverAfter = kReportVouchesFor + kAdmitsFor + kRetirementWait;
constexpr Duration kIsnKeptFor = kSpan + kMargin;  // By a home, from the last proposal with it or later.
static_assert(kMovedPacketLasts + kDeadline < kMargin);
// An offer lapses this long after the time that it quotes, which the collector gave out earlier.
constexpr Duration kOfferLasts = 3s;
static_assert(kDeadline + kOfferLasts < kMargin);
// It also lapses this long after it came, so that the host does not admit what the ingress has just refused.
constexpr Duration kOfferWaits = 500ms;

// A UDP flow that does not open, from its first packet at an ingress. That may be its second try.
constexpr Duration kRefuseFlowAfter = kAnswerDue - kClientRetriesAfter - 2 * kLongestTrip - kBeat;
constexpr Duration kHomesLagAfter = kRefuseFlowAfter / 2;  // Beyond their usual time.
constexpr Duration kClientRetriesWithin = kClientRetriesAfter + 4 * kBeat;
constexpr Duration kLastRoundAfter = kClientRetriesWithin;
constexpr Duration kLongestBar = kClientRetriesAfter;
// A forwarder that has not registered by then resumes, if it can. Its last process's bars have ended.
constexpr Duration kResumeAfter = kLongestBar;
constexpr Duration kStartupBarLasts = 2 * kLongestTrip + kBeat;  // A startup forwarder has measured no link.
static_assert(kStartupBarLasts <= kLongestBar);
static_assert(kLastRoundAfter + 4 * kLongestTrip < kAnswerDue);

// Probes for a dead host's silent clients, from its suspicion.
constexpr Duration kFirstProbesWithin = kClientAnswersEvery;
constexpr Duration kProbesYieldFor = 2 * kLongestTrip;  // At a forwarder that is behind.
static_assert(kSuspectAfter + kBeat + kFirstProbesWithin + kProbesYieldFor + 5 * kLongestTrip <= kAnswerDue);

// The voters send a client no probe while they have a copy of its number, so its forwarder keeps it longer.
constexpr Duration kNumberCopiedFor = kStalledResetDue;
constexpr Duration kClientKeptFor = kNumberCopiedFor + kMargin;
// A lone host's UDP flows are looked up only after this, which is still in time for its verdict.
constexpr Duration kHitchAwaitedFor = kLongestHitch - kSuspectAfter;
static_assert(kHitchAwaitedFor <= kBypassedWithin);
static_assert(kHitchAwaitedFor + 2 * kLongestTrip < kTroubleAtVerdict);

// The proof that a TCP client is cut off.
constexpr Duration kStay = kOutageAllowed - kBeat;  // A retry may come a little early.
constexpr Duration kBetweenProbes = kClientAnswersEvery + 10ms;
constexpr Duration kProbeAgainAfter = kBetweenProbes / 3;  // Another node's probe may have had the answer.
constexpr Duration kSteadyGap = 5 * kBeat;                 // A client with longer ones is sparse.
constexpr Duration kPacketShowsFor = kClientAnswersEvery;
// For a client that the router has taken across the cut since it was last heard.
constexpr Duration kBrakeAfterUnanswered = 500ms;
// The router brings back within this a client that it took across while a site on its own side stalled.
constexpr Duration kNewcomersStay = kDeadAfter + 2 * kBeat;
static_assert(kNewcomersStay + 3 * kLongestTrip + 3 * kBeat <= kAnswerDue);
// The cut is noticed and lasts, and the client ignores one probe or has just sent a packet.
static_assert(kLongestTrip + kDeadAfter + std::max(kBetweenProbes, kSteadyGap) + 3 * kBeat <= kAnswerDue);

}  // namespace ff
