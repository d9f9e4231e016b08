"""Judges a record against each promise. It shares nothing with the product's checker."""

import collections
import itertools
import math
from collections.abc import Callable

from record import Attempt, Event, Record, Visit

MOST_ADDED_S = 1
MOST_ANSWER_S = 2
LONG_OUTAGE_S = 1
SUSPICION_S = 0.25
KNOWN_S = 0.4  # Of a split, to every site.
LONGEST_FIRST_RESEND_S = 0.4
RESEND_AND_PATH_S = 0.13
DRAIN_S = 2
FIRST_PORT = 7000
BRIEF_VISIT_S = 0.5
# The server and the client learn of an opening at different times.
SHORTEST_OUTAGE_S = 0.9
# A server can take a packet just after its death is stamped. Its successor takes none for 20 ms.
DYING_S = 0.01
# Where faults overlap, the history cannot tell whose fault a missed deadline is. Nothing may hang, though.
OVERLAP_GRACE_S = 15
BRIEF_CRASH_S = 0.3  # Siblings that are all back by then take their own seats.
UDP_FLOW_S = 300
STOPPED_S = 130  # From its death, a host is known to have stopped.
REBUILD_S = 4  # A dark site may have had etcd's leader.

DEATHS = {"site_down", "backend_crash"}
CUTS = {"site_isolate", "partition"}
MOVES = {"route_shift", "site_drain", "site_add", "site_remove"}
ORDERLY = {"site_up", "site_drain", "forwarder_add", "backend_add", "backend_drain", "backend_weight"}
ORDERLY |= {"backend_claim", "site_add", "site_remove", "set_copies"}
UPGRADES = {"forwarder_upgrade", "agent_upgrade"}
# Not even a refusal may come of these.
HARMLESS = ORDERLY | UPGRADES | {"clock_step", "flood", "route_shift"}
# Nor of these, though they can hold an operator's change up.
SLOW_NEWS = {"control_crash", "membership_lag", "forwarder_restart"}
KEEPS_SEATS = HARMLESS - {"site_up", "site_add", "site_remove", "set_copies", "forwarder_add", "flood"}

Finding = collections.namedtuple("Finding", "promise why attempt")


def answer_s(attempt):
    return (attempt.ended if attempt.end == "refused" else attempt.established) - attempt.first_sent


class Judge:
    def __init__(
        self,
        record: Record,
        overlap_grace_s: float = OVERLAP_GRACE_S,
        stalled_s: Callable[[float, float], float] = lambda _began, _ended: 0,
    ) -> None:
        self.record = record
        self.topology = record.plan.topology
        self.groups = {group["name"]: group for group in record.plan.traffic}
        self.grace_s = 0 if record.plan.exact else overlap_grace_s
        self.stalled_s = stalled_s

    def findings(self):
        checks = (
            self.one_backend,
            self.once,
            self.survival,
            self.delay,
            self.reset,
            self.partition,
            self.answer,
            self.refusal,
            self.drain,
            self.site_drain,
            self.claim,
        )
        return [
            Finding(check.__name__, why, attempt)
            for attempt in self.record.attempts
            for check in checks
            if (why := check(attempt))
        ]

    def missed_deadlines(self):
        """For each deadline, how long those who missed it waited."""
        waits_s = {
            self.delay: lambda attempt: attempt.added_delay,
            self.reset: lambda attempt: attempt.ended - self.death(attempt),
            self.answer: answer_s,
        }
        return {
            check.__name__: [wait_s(attempt) for attempt in self.record.attempts if check(attempt)]
            for check, wait_s in waits_s.items()
        }

    def hits_host(self, event, visit):
        per_host = self.topology.get("backends_per_host", 1)
        backend = event.keys.get("backend", "all")
        is_hit = backend == "all" or backend // per_host == visit.backend // per_host
        return event.keys["site"] == visit.site and is_hit

    def death(self, attempt):
        """When the attempt's game server died."""
        deaths = (
            event.at
            for visit in attempt.visits[:1]
            for event in self.record.events
            if event.do in DEATHS and visit.first <= event.at + DYING_S and self.hits_host(event, visit)
        )
        return min(deaths, default=math.inf)

    def is_doomed(self, attempt):
        return self.death(attempt) < attempt.ended or attempt.ended == math.inf > self.death(attempt)

    def separates(self, event, attempt):
        """Whether the event leaves no way from this client to its living server. One cut link never does."""
        server = attempt.visits[0]
        if event.do in ("site_pause", "agent_restart"):
            return self.hits_host(event, server)
        if event.do not in CUTS:
            return False
        side = event.keys.get("sites") or [event.keys["site"]]
        if 2 * len(side) < self.topology["sites"]:  # The players of a minority must move to the majority.
            return server.site in side
        return not self.stayed_put(attempt) or (attempt.sites[0] in side) != (server.site in side)

    def stayed_put(self, attempt):
        """The history gives only the first and last site, so one that came back looks as if it never left."""
        may_have_moved = any(event.do in MOVES for event in self.during(attempt))
        return self.record.plan.exact and len(set(attempt.sites)) == 1 and not may_have_moved

    def was_clear_of(self, cut, attempt):
        """Whether it cut off a minority, to which the router had no cause to send the client."""
        side = cut.keys.get("sites") or [cut.keys["site"]]
        if not self.record.plan.exact or not attempt.sites or 2 * len(side) >= self.topology["sites"]:
            return False
        may_have_moved = any(event.do in MOVES | {"replication_lag"} for event in self.during(attempt))
        return not may_have_moved and set(side).isdisjoint(attempt.sites)

    def during(self, attempt):
        return [
            event
            for event in self.record.events
            if event.at <= attempt.ended and attempt.first_sent <= event.until + MOST_ANSWER_S
        ]

    def is_brief_visit(self, shift, attempt):
        """Whether it moved an open connection for a moment, and shares no source or target with another."""
        if shift.do != "route_shift" or shift.planned_s > BRIEF_VISIT_S:
            return False
        shifts = [event for event in self.during(attempt) if event.do == "route_shift"]
        is_alone = all(len({event.keys[key] for event in shifts}) == len(shifts) for key in ("site", "to"))
        may_have_opened_away = shift.keys["to"] == attempt.sites[0] and shift.at < attempt.established
        return is_alone and not may_have_opened_away

    def kept_to_its_half(self, attempt, recent):
        """Whether the only cut is an even split, and nothing sent the client away from its server's side."""
        cuts = [event for event in recent if event.do in CUTS or event.do == "link_cut"]
        side = cuts[0].keys.get("sites", []) if len(cuts) == 1 else []
        if 2 * len(side) != self.topology["sites"] or len(set(attempt.sites)) != 1:
            return False
        site = attempt.sites[0]
        may_have_moved = any(
            event.do in MOVES | {"replication_lag"} or event.keys.get("site") in (site, "all")
            for event in recent
            if not self.is_brief_visit(event, attempt)
        )
        return not may_have_moved and (site in side) == (attempt.visits[0].site in side)

    def is_udp(self, attempt: Attempt) -> bool:
        return self.groups[attempt.group].get("protocol") == "udp"

    def is_even(self, event: Event) -> bool:
        return 2 * len(event.keys.get("sites", [])) == self.topology["sites"]

    def must_wait(self, attempt: Attempt, recent: list[Event]) -> bool:
        """Whether it is a UDP flow, and the only cut leaves neither side the majority to call a host dead."""
        cuts = [event for event in recent if event.do in CUTS or event.do == "link_cut"]
        return self.is_udp(attempt) and len(cuts) == 1 and self.is_even(cuts[0])

    def answer_owed_from(self, attempt: Attempt) -> float:
        """A new UDP flow waits out an even split on a used tuple, or if its round may have won unheard."""
        owed = attempt.first_sent
        for split in filter(self.is_even, self.during(attempt) if self.is_udp(attempt) else []):
            last = split.until if self.groups[attempt.group].get("port_reuse") else split.at + KNOWN_S
            if split.at - MOST_ADDED_S < attempt.first_sent < last:
                owed = max(owed, split.until)
        return owed

    def may_be_reset(self, attempt):
        recent = [event for event in self.during(attempt) if attempt.ended <= event.until + MOST_ANSWER_S]
        if self.kept_to_its_half(attempt, recent) or self.must_wait(attempt, recent):
            recent = [event for event in recent if event.do != "partition"]
        outages = [event for event in recent if self.separates(event, attempt)]
        if not self.record.plan.exact:  # With another fault, a cut may leave no way round.
            outages += [event for event in recent if event.do in CUTS or event.do == "link_cut"]
        began = max(attempt.established, min((event.at for event in outages), default=math.inf))
        has_lasted = attempt.ended - began >= SHORTEST_OUTAGE_S
        return has_lasted and any(event.planned_s > LONG_OUTAGE_S for event in outages)

    def most_delay_s(self, attempt):
        """1 s, or the first resend after an outage that no fabric can hide, if that comes later."""
        waits = [0]
        for event in self.during(attempt):
            length_s = event.until - event.at
            if self.separates(event, attempt):
                waits.append(length_s + (0.1 if event.do == "agent_restart" else 0))
            elif event.do in CUTS and not self.was_clear_of(event, attempt):
                waits.append(
                    min(length_s, SUSPICION_S + self.topology["convergence_ms"]["uniform"][1] / 1000)
                )
        wait_s = max(waits)
        group = self.groups[attempt.group]
        if group.get("protocol") != "udp" and not group.get("retransmit_ms"):
            wait_s += wait_s + min(wait_s, LONGEST_FIRST_RESEND_S)  # Resends come at r, 3r, 7r and so on.
        if group.get("protocol") == "udp" and isinstance(rate := group.get("packets_per_s"), dict) and wait_s:
            wait_s += 1 / rate["uniform"][0]  # A datagram that an outage took waits for the next.
        return MOST_ADDED_S if wait_s + RESEND_AND_PATH_S <= MOST_ADDED_S else wait_s + MOST_ADDED_S

    def has_lapsed(self, attempt: Attempt) -> bool:
        """Whether it is a UDP flow that had ended before each change of server."""
        if len(attempt.visits) < 2 or not self.is_udp(attempt):
            return False
        splits = [event.until for event in self.during(attempt) if event.do in CUTS]
        is_answered = self.groups[attempt.group].get("server_packets_per_s") != 0
        idle_s = min(new.first - max([old.last, *splits]) for old, new in itertools.pairwise(attempt.visits))
        return not is_answered and idle_s >= UDP_FLOW_S

    def one_backend(self, attempt):
        if len(attempt.visits) > 1 and not self.has_lapsed(attempt):
            return "a second game server was handed its packets"
        if attempt.established < math.inf and not attempt.visits:
            return "it was accepted, but by no game server"
        return None

    def once(self, attempt: Attempt) -> str | None:
        doubled = sum(visit.doubled for visit in attempt.visits)
        return f"its game server was handed {doubled} datagrams twice" if doubled else None

    def survival(self, attempt):
        if attempt.stream_errors:
            return "a byte was lost, changed or out of order"
        if attempt.established == math.inf or not attempt.visits or self.is_doomed(attempt):
            return None
        is_hung = attempt.end == "hung" and not self.has_lapsed(attempt)
        if is_hung or (attempt.end == "reset" and not self.may_be_reset(attempt)):
            return f"its game server lives, but it ended as {attempt.end}"
        return None

    def stalled_in_delay_s(self, attempt: Attempt) -> float:
        """The record does not say when the worst delay came, so it is taken to have begun with a fault."""
        starts = [event.at for event in self.during(attempt)] or [attempt.first_sent]
        return max(self.stalled_s(start, start + attempt.added_delay) for start in starts)

    def most_wait_s(self, began: float, waited_s: float) -> float:
        stalled_s = self.stalled_s(began, began + waited_s) if waited_s > MOST_ANSWER_S else 0
        return MOST_ANSWER_S + self.grace_s + stalled_s

    def delay(self, attempt):
        if attempt.added_delay <= MOST_ADDED_S or not attempt.visits or self.is_doomed(attempt):
            return None
        most_s = self.most_delay_s(attempt) + self.grace_s + self.stalled_in_delay_s(attempt)
        if attempt.end != "reset" and attempt.added_delay > most_s:
            return f"{attempt.added_delay:.3f} s of added delay, where {most_s:.3f} s is allowed"
        return None

    def reset(self, attempt):
        waited_s = attempt.ended - self.death(attempt)
        if attempt.established < math.inf and waited_s > self.most_wait_s(self.death(attempt), waited_s):
            return f"it ended as {attempt.end}, {waited_s:.3f} s after its game server died"
        return None

    def partition(self, attempt):
        """When the sites split evenly, an active TCP connection that crosses the split is reset."""
        if not self.record.plan.exact or not attempt.sites or attempt.group != "match":
            return None
        for event in self.during(attempt):
            due = event.at + MOST_ANSWER_S
            due += self.stalled_s(event.at, due) if self.is_even(event) else 0
            spans = attempt.established < event.at and due < min(attempt.ended, event.until)
            if self.is_even(event) and spans and self.stayed_put(attempt) and self.separates(event, attempt):
                return f"it was cut off at {event.at:.3f} s, and not reset within 2 s"
        return None

    def answer(self, attempt):
        owed = self.answer_owed_from(attempt)
        waited_s = answer_s(attempt) - (owed - attempt.first_sent)
        if waited_s > self.most_wait_s(owed, waited_s):
            return f"neither accepted nor refused for {answer_s(attempt):.3f} s"
        return None

    def refusal(self, attempt):
        if attempt.end != "refused" or self.has_overfilled(attempt) or self.has_lost_its_claimant(attempt):
            return None
        if any(event.do not in HARMLESS | SLOW_NEWS for event in self.during(attempt)):
            return None
        has_died = any(event.do in DEATHS and event.at < attempt.ended for event in self.record.events)
        if has_died and self.may_have_a_dead_servers_tuple(attempt):
            return None
        has_lost_votes = any(event.do == "forwarder_crash" for event in self.record.events)
        may_rebuild = has_died and has_lost_votes and not self.record.plan.exact
        if may_rebuild and not self.ledgers_have_spoken(attempt):  # A rebuild waits for dead hosts.
            return None
        return "refused, though no fault was in force or under 2 s old"

    def may_have_a_dead_servers_tuple(self, attempt: Attempt) -> bool:
        """Any fault may have begun the wait for a dead host's flows afresh."""
        faults = [e.until for e in self.record.events if e.do not in HARMLESS and e.at < attempt.ended]
        is_recent = attempt.first_sent < max(faults) + STOPPED_S + UDP_FLOW_S
        return bool(self.groups[attempt.group].get("port_reuse")) and is_recent

    def ledgers_have_spoken(self, attempt: Attempt) -> bool:
        """Whether each crashed forwarder has long been back with its ledger, and has kept its seats."""
        faults = [e for e in self.record.events if e.do not in KEEPS_SEATS and e.at < attempt.ended]
        counts = self.topology.get("forwarders_per_site", 2)
        counts = counts if isinstance(counts, list) else [counts] * self.topology["sites"]

        def keeps_its_seats(event: Event) -> bool:
            if event.do != "forwarder_crash" or event.keys.get("disk") == "empty":
                return False
            site = event.keys["site"]
            is_alone = (max(counts) if site == "all" else counts[site]) == 1
            is_brief = event.keys["forwarder"] == "all" and event.planned_s <= BRIEF_CRASH_S
            return "restart_after_ms" in event.keys and (is_alone or is_brief)

        return all(
            (event.do in DEATHS or keeps_its_seats(event)) and event.until + REBUILD_S < attempt.first_sent
            for event in faults
        )

    def has_overfilled(self, attempt):
        return "storm" in self.groups and attempt.ended >= self.groups["storm"]["start_ms"] / 1000

    def claims_on(self, attempt):
        port = FIRST_PORT + list(self.groups).index(attempt.group)
        return [e for e in self.record.events if e.do == "backend_claim" and e.keys["port"] == port]

    def has_lost_its_claimant(self, attempt):
        return any(
            event.do in DEATHS
            and event.at < attempt.ended
            and self.hits_host(event, Visit(claim.keys["site"], claim.keys["backend"], 0, 0))
            for claim in self.claims_on(attempt)
            for event in self.record.events
        )

    def claim(self, attempt):
        if not attempt.visits or self.has_lost_its_claimant(attempt):
            return None
        server = {"site": attempt.visits[0].site, "backend": attempt.visits[0].backend}
        for claim in self.claims_on(attempt):
            lags_s = [e.keys["lag_ms"] / 1000 for e in self.record.events if e.do == "membership_lag"]
            known = claim.at + 1 + max(lags_s, default=0)
            if attempt.first_sent > known and not server.items() <= claim.keys.items():
                return f"its port was another server's by {known:.3f} s"
        return None

    def drain(self, attempt):
        if not attempt.visits or self.groups[attempt.group].get("port_reuse"):
            return None
        server = {"site": attempt.visits[0].site, "backend": attempt.visits[0].backend}
        for drain in self.record.events:
            is_drain = drain.do == "backend_drain" or drain.keys.get("weight") == 0
            if is_drain and server.items() <= drain.keys.items():
                known = self.when_known(drain)
                return f"a server drained by {known:.3f} s took it" if attempt.first_sent > known else None
        return None

    def site_drain(self, attempt):
        for drain in self.record.events:
            if drain.do == "site_drain" and attempt.sites[:1] == (drain.keys["site"],):
                left = self.when_known(drain) + self.topology["convergence_ms"]["uniform"][1] / 1000
                is_drained = left < attempt.first_sent and attempt.established < drain.until
                if is_drained and not self.needs_last_resort(attempt):
                    return f"it came in through a site that was drained by {left:.3f} s"
        return None

    def needs_last_resort(self, attempt):
        """Whether every site was drained, cut off or dark. One that boots has 4 s to take players back."""
        recent = [event for event in self.during(attempt) if event.at < attempt.established]
        out = {event.keys["site"] for event in recent if event.do in ("site_drain", "site_isolate")}
        for event in self.record.events:
            if event.do == "site_down" and event.at < attempt.established:
                out.add(event.keys["site"])
            elif event.do == "site_up" and event.at + 2 * DRAIN_S < attempt.first_sent:
                out.discard(event.keys["site"])
        return len(out) == self.topology["sites"]

    def when_known(self, drain):
        """A drain goes through etcd, so it waits for every fault that can hold etcd or its news up."""
        known = drain.at + DRAIN_S
        for event in self.record.events:
            if event.do not in HARMLESS - {"site_up"} and event.at < known:
                known = max(known, event.until + event.keys.get("lag_ms", 0) / 1000 + 2 * DRAIN_S)
        return known


def disagreements(record, report):
    """The report's figures that the history does not bear out, and any stray packet that it admits to."""
    attempts = record.attempts
    opened = [attempt for attempt in attempts if attempt.established < math.inf]
    refused = [attempt for attempt in attempts if attempt.end == "refused"]
    judge = Judge(record)
    lived = [a for a in opened if a.end in ("open", "closed", "vanished") and not judge.is_doomed(a)]
    answers_s = [min(a.established, a.ended) - a.first_sent for a in opened + refused]
    figures = {
        ("connections", "opened"): len(opened),
        ("connections", "refused"): len(refused),
        ("connections", "reset"): sum(attempt.end == "reset" for attempt in attempts),
        ("connections", "survived"): len(lived),
        ("violations", "doubled"): sum(visit.doubled for attempt in attempts for visit in attempt.visits),
        ("setup_ms", "max"): 1000 * max(answers_s),
    }
    resets_s = [a.ended - judge.death(a) for a in opened if a.end == "reset" and judge.is_doomed(a)]
    floors = {
        ("connections", "moved"): sum(len(set(attempt.sites)) > 1 for attempt in opened),
        ("added_delay_ms", "max"): 1000
        * max((a.added_delay for a in lived if len(set(a.sites)) > 1), default=0),
        ("reset_ms", "max"): 1000 * max(resets_s, default=0),
    }
    strays = (
        [Finding("stray", f"{report['stray_packets']} stray packets", None)]
        if report["stray_packets"]
        else []
    )
    return strays + [
        Finding("report", f"{family}.{key} is {report[family][key]}, but the history says {value}", None)
        for (family, key), value in (figures | floors).items()
        if report[family][key] < value - 0.5
        or ((family, key) in figures and report[family][key] > value + 0.5)
    ]
