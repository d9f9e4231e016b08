"""Forges one breach of each promise in a real record, to show that the judge would notice."""

import dataclasses
import math

from judge import FIRST_PORT, Judge
from kernel_logs import Line, make_record
from record import Event, Visit

FAR_TOO_LONG_S = 60


def pick(record, is_wanted):
    """An attempt that opened and that the judge has nothing against, or None."""
    judge = Judge(record)
    accused = {finding.attempt.conn for finding in judge.findings()}
    opened = (a for a in record.attempts if a.established < math.inf and a.visits and a.conn not in accused)
    return next((attempt for attempt in opened if is_wanted(judge, attempt)), None)


def is_untouched(judge, attempt):
    is_plain = attempt.end == "closed" and attempt.group in ("lobby", "match")
    return (
        is_plain
        and not judge.is_doomed(attempt)
        and not any(judge.separates(event, attempt) for event in judge.during(attempt))
    )


def forged_histories(record):
    """Yields (promise, what was forged, record, connection). Each deadline is missed by 1 ms."""
    calm = dataclasses.replace(record, events=[])
    victim = pick(record, is_untouched)
    server, over_s = victim.visits[0], Judge(record).grace_s + 0.001
    keys = {"site": server.site, "backend": server.backend}
    death = Event({"do": "backend_crash", **keys}, victim.established, victim.established)
    drain = Event({"do": "backend_drain", **keys}, victim.first_sent - 3, 0)
    no_weight = Event({"do": "backend_weight", "weight": 0, **keys}, drain.at, 0)
    site_drain = Event({"do": "site_drain", "site": victim.sites[0]}, drain.at, math.inf)
    *drained, last = (site for site in range(record.plan.topology["sites"]) if site != victim.sites[0])
    more_drains = [Event({"do": "site_drain", "site": site}, drain.at, math.inf) for site in drained]
    later_cut = Event({"do": "site_isolate", "site": last}, victim.established + 0.001, math.inf)
    reborn = Visit(server.site, server.backend, server.incarnation + 1, victim.ended)
    port = FIRST_PORT + [group["name"] for group in record.plan.traffic].index(victim.group)
    claim = Event({"do": "backend_claim", **keys, "backend": server.backend + 1, "port": port}, drain.at, 0)
    long_pause = Event(
        {"do": "site_pause", "site": server.site, "for_ms": 4000}, victim.established, math.inf
    )
    forgeries = [
        ("claim", [claim], {}),
        ("survival", [long_pause], {"end": "reset", "ended": long_pause.at + 0.899}),
        ("survival", [], {"end": "reset"}),
        ("survival", [], {"end": "hung", "ended": math.inf}),
        ("survival", [], {"stream_errors": 1}),
        ("delay", [], {"added_delay": 1 + over_s}),
        ("one_backend", [], {"visits": [server, reborn]}),
        ("once", [], {"visits": [dataclasses.replace(server, doubled=1)]}),
        ("reset", [death], {"end": "reset", "ended": death.at + 2 + over_s}),
        ("reset", [death], {"end": "hung", "ended": math.inf}),
        ("answer", [], {"established": victim.first_sent + 2 + over_s}),
        ("answer", [], {"established": math.inf, "end": "hung"}),
        ("refusal", [], {"established": math.inf, "end": "refused", "ended": victim.established}),
        ("drain", [drain], {}),
        ("drain", [no_weight], {}),
        ("site_drain", [site_drain], {}),
        ("site_drain", [site_drain, *more_drains, later_cut], {"ended": later_cut.at + 1}),
    ]
    if not Judge(record).groups[victim.group].get("port_reuse"):
        long_ago = victim.first_sent - 5
        crash = {"do": "forwarder_crash", "site": "all", "forwarder": "all", "restart_after_ms": 100}
        both = [Event(death.keys, long_ago, long_ago), Event(crash, long_ago, long_ago + 0.1)]
        refused = {"established": math.inf, "end": "refused", "ended": victim.established}
        forgeries.append(("refusal", both, refused))
    for promise, events, changes in forgeries:
        forged = dataclasses.replace(victim, **changes)
        yield promise, changes, dataclasses.replace(calm, events=events, attempts=[forged]), victim.conn
    if record.plan.exact and record.plan.topology["sites"] % 2 == 0:
        others = [site for site in range(record.plan.topology["sites"]) if site != server.site]
        side = others[: (len(others) + 1) // 2]
        keys = {"do": "partition", "sites": side, "for_ms": 4000}
        split = Event(keys, victim.established + 1, victim.established + 5)
        forged = dataclasses.replace(victim, group="match", sites=(side[0],), ended=split.at + 2.001)
        yield (
            "partition",
            "left waiting",
            dataclasses.replace(calm, events=[split], attempts=[forged]),
            victim.conn,
        )
        stayer = dataclasses.replace(forged, sites=(server.site,), end="reset")
        yield (
            "survival",
            "reset on its server's side of a split",
            dataclasses.replace(calm, events=[split], attempts=[stayer]),
            victim.conn,
        )
        if "voice" in (group["name"] for group in record.plan.traffic):
            waiter = dataclasses.replace(forged, group="voice", end="reset")
            yield (
                "survival",
                "a UDP flow is reset across a split",
                dataclasses.replace(calm, events=[split], attempts=[waiter]),
                victim.conn,
            )
    if record.plan.exact:  # The real faults must not excuse a bystander either.
        yield (
            "survival",
            "among faults",
            dataclasses.replace(record, attempts=[dataclasses.replace(victim, end="reset")]),
            victim.conn,
        )


def edit(lines, conn, verb, change):
    """Replaces the first line of that connection and verb with change(line), a list."""
    at = next(i for i, line in enumerate(lines) if line.verb == verb and line.words[0] == str(conn))
    return [*lines[:at], *change(lines[at]), *lines[at + 1 :]]


def forged_logs(plan, events, client, servers):
    """The same for the kernel's logs, line by line, so that the reading of them is tested too."""
    record = make_record(plan, events, client, servers)
    victim = pick(
        record, lambda judge, a: is_untouched(judge, a) and a.group == "match" and a.ended > a.established + 1
    )
    doomed = pick(record, lambda judge, a: a.end == "reset" and judge.is_doomed(a))
    home = dataclasses.astuple(victim.visits[0])[:3]
    other = next(server for server in servers if server != home)

    def at_client(attempt, verb, change):
        return make_record(plan, events, edit(client, attempt.conn, verb, change), servers)

    def at_server(server, lines):
        return make_record(plan, events, client, servers | {server: lines})

    def later(line):
        return [line._replace(at=line.at + FAR_TOO_LONG_S)]

    def garbled(line):
        return [line._replace(words=[*line.words[:2], "00"])]

    yield "survival", "a changed line", at_client(victim, "got", garbled), victim.conn
    yield "survival", "a repeated line", at_client(victim, "got", lambda line: [line, line]), victim.conn
    yield (
        "survival",
        "a lost line",
        at_server(home, edit(servers[home], victim.conn, "got", lambda _: [])),
        victim.conn,
    )
    yield "delay", "a late echo", at_client(victim, "got", later), victim.conn
    stray = Line(victim.ended, "packet", ["::1", str(victim.conn)])
    yield "one_backend", "a packet elsewhere", at_server(other, [*servers[other], stray]), victim.conn
    if voice := pick(record, lambda _, a: a.group == "voice" and a.end == "closed"):
        its_server = dataclasses.astuple(voice.visits[0])[:3]
        twice = edit(servers[its_server], voice.conn, "got", lambda line: [line, line])
        yield "once", "a datagram twice", at_server(its_server, twice), voice.conn
    yield "answer", "a late handshake", at_client(victim, "established", later), victim.conn
    if doomed:
        yield "reset", "a late reset", at_client(doomed, "ended", later), doomed.conn


def unnoticed(forgeries):
    """The forgeries for which the judge did not name the promise, in a connection that it had passed."""
    return [
        f"{promise}: {what}"
        for promise, what, record, conn in forgeries
        if not any(f.promise == promise and f.attempt.conn == conn for f in Judge(record).findings())
    ]
