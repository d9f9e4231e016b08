"""The judge, with what 0.6.0 promises of an agent's absence and of `reset_after_ms`, and a run's tally."""

import collections
import math
from collections.abc import Callable

from judge import KNOWN_S, MOST_ADDED_S, MOST_ANSWER_S, REBUILD_S, Finding, Judge, answer_s
from kernel_logs import Line, Message, messages
from record import Attempt, Record
from stalls import Span

AGENT_AWAY_S = 5
SILENCES = ("site_down", "site_isolate", "site_pause")


def worst_wait(sent: list[Message], got: list[Message]) -> Span:
    """A lost datagram waits for the next that arrives."""
    arrivals = iter(got)
    arrival = next(arrivals, None)
    worst = (0.0, 0.0)
    for message in sent:
        while arrival and arrival.number < message.number:
            arrival = next(arrivals, None)
        if arrival and arrival.at - message.at > worst[1] - worst[0]:
            worst = (message.at, arrival.at)
    return worst


def worst_waits(record: Record, client: list[Line], servers: list[Line]) -> dict[int, Span]:
    sent, echoed, served = messages(client, "sent"), messages(client, "got"), messages(servers, "got")
    return {
        a.conn: max(
            worst_wait([line for line in sent[a.conn] if line.at >= a.established], served[a.conn]),
            worst_wait(served[a.conn], echoed[a.conn]),
            key=lambda span: span[1] - span[0],
        )
        for a in record.attempts
        if a.added_delay > MOST_ADDED_S
    }


class MeetingJudge(Judge):
    def __init__(
        self,
        record: Record,
        waits: dict[int, Span] | None = None,
        stalled_s: Callable[[float, float], float] = lambda _began, _ended: 0,
    ) -> None:
        """`waits` says when each late attempt was latest, where that is known."""
        super().__init__(record, stalled_s=stalled_s)
        self.waits = waits or {}
        self.patience_s = self.topology.get("reset_after_ms", 1000) / 1000

    def stalled_in_delay_s(self, attempt: Attempt) -> float:
        return self.stalled_s(*self.waits[attempt.conn]) if attempt.conn in self.waits else 0

    def may_be_reset(self, attempt: Attempt) -> bool:
        is_outlasted = all(
            event.planned_s < (AGENT_AWAY_S if event.do == "agent_restart" else self.patience_s)
            for event in self.during(attempt)
        )
        return not is_outlasted and super().may_be_reset(attempt)

    def reset(self, attempt: Attempt) -> str | None:
        died = self.death(attempt)
        waited_s = attempt.ended - died
        if attempt.established == math.inf or not waited_s > self.patience_s + 1:
            return None
        if waited_s <= self.patience_s + 1 + self.grace_s + self.stalled_s(died, attempt.ended):
            return None
        return f"it ended as {attempt.end}, {waited_s:.3f} s after its game server died"

    def answer_owed_from(self, attempt: Attempt) -> float:
        """The guarantees' three waits. Each is only for an attempt that may have met the silent node."""
        owed = [super().answer_owed_from(attempt)]
        for event in self.during(attempt):
            was_opening = abs(attempt.first_sent - event.at) < KNOWN_S
            if event.do == "agent_restart" and event.planned_s > MOST_ADDED_S and was_opening:
                owed.append(event.until)
            if self.is_udp(attempt) and event.do in SILENCES and was_opening and self.patience_s > 1:
                owed.append(event.at + self.patience_s - 1)
            if (
                self.is_udp(attempt)
                and event.do == "site_isolate"
                and event.at - KNOWN_S < attempt.first_sent
            ):
                owed += [event.until] if attempt.sites[:1] in ((), (event.keys["site"],)) else []
        return max(owed)

    def refusal(self, attempt: Attempt) -> str | None:
        """Forwarders that have all lost their votes refuse until etcd is back, and for some seconds more."""
        events = self.record.events
        reboots = [e.at for e in events if e.keys.get("site") == "all" and e.keys.get("disk") == "empty"]
        for outage in (event for event in events if event.do == "control_crash"):
            if any(outage.at < at <= attempt.ended < outage.until + REBUILD_S for at in reboots):
                return None
        return super().refusal(attempt)

    def began(self, finding: Finding) -> float:
        attempt = finding.attempt
        if finding.promise == "delay" and attempt.conn in self.waits:
            return self.waits[attempt.conn][0]
        return attempt.first_sent if finding.promise in ("answer", "refusal", "delay") else attempt.ended

    def may_have_waited_for(self, locked: list[Span], finding: Finding) -> bool:
        """Whether only a time was missed, and the lock was taken in that wait or just before it."""
        if finding.promise not in ("delay", "reset", "answer", "refusal"):
            return False
        began = self.death(finding.attempt) if finding.promise == "reset" else self.began(finding)
        ended = self.waits[finding.attempt.conn][1] if finding.promise == "delay" else finding.attempt.ended
        if finding.promise == "answer":
            ended = began + answer_s(finding.attempt)
        return any(start < ended and began - MOST_ANSWER_S < end for start, end in locked)

    def by_fault(self, findings: list[Finding]) -> dict[tuple[str, str], list[Finding]]:
        """Under each promise, and the last event that had begun by then, or just after."""
        groups = collections.defaultdict(list)
        for finding in findings:
            before = [e for e in self.record.events if finding.attempt and e.at < self.began(finding) + 0.3]
            last = max(before, key=lambda event: event.at, default=None)
            groups[finding.promise, f"{last.keys} at {last.at:.2f}" if last else "no event"].append(finding)
        return groups

    def tally(self) -> dict[str, float]:
        attempts = self.record.attempts
        doomed = [a for a in attempts if a.established < math.inf and self.is_doomed(a)]
        lived = [a for a in attempts if a.established < math.inf and not self.is_doomed(a)]
        return {
            "attempts": len(attempts),
            "refused": sum(a.end == "refused" for a in attempts),
            "lived": len(lived),
            "lived_through_a_fault": sum(
                any(a.established < event.at < a.ended for event in self.record.events) for a in lived
            ),
            "live_reset": sum(a.end == "reset" for a in lived),
            "live_over_1_s": sum(a.added_delay > MOST_ADDED_S for a in lived),
            "doomed": len(doomed),
            "worst_delay_s": round(max(a.added_delay for a in lived), 3),
            "worst_reset_s": round(max((a.ended - self.death(a) for a in doomed), default=0), 3),
            "worst_answer_s": round(max(map(answer_s, attempts)), 3),
        }
