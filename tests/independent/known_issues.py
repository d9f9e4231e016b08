"""The one open bug that the short check meets by chance: see journal/restarts-together.md."""

from judge import Finding, Judge
from record import Record

TEST = "test_known_issue_a_young_far_connection_behind_a_slower_router_is_in_time"
MOST_IN_A_RUN = 2
SHORTEST_HANDSHAKE_S = 0.17
LONGEST_HANDSHAKE_S = 0.3
MOST_DELAY_S = 1.6
OLDEST_S = 3


def late_young_connections(record: Record, findings: list[Finding]) -> list[Finding]:
    """None if there are more than that bug has been seen to cause."""
    judge = Judge(record)

    def is_known(finding: Finding) -> bool:
        if finding.promise != "delay":
            return False
        attempt = finding.attempt
        group, handshake_s = judge.groups[attempt.group], attempt.established - attempt.first_sent
        crashes = [event for event in judge.during(attempt) if event.do == "forwarder_crash"]
        return (
            group.get("protocol") != "udp"
            and not group.get("retransmit_ms")
            and SHORTEST_HANDSHAKE_S <= handshake_s <= LONGEST_HANDSHAKE_S
            and attempt.added_delay <= MOST_DELAY_S
            and any(0 <= event.at - attempt.established <= OLDEST_S for event in crashes)
        )

    known = list(filter(is_known, findings))
    return known if len(known) <= MOST_IN_A_RUN else []


def has_only_those(report: dict, known: list[Finding]) -> bool:
    """Whether the drill's own checker has found nothing else."""
    violations = report["violations"]
    return (
        sum(violations.values()) == violations["late"] == len(known)
        and report["wrong_refusals"] == 0
        and all(expectation["held"] for expectation in report["expectations"])
    )
