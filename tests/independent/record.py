"""What clients and game servers saw in one run. Times are in seconds."""

import csv
import dataclasses
import math

from plans import Plan


@dataclasses.dataclass
class Visit:
    """A game server that was handed packets of an attempt."""

    site: int
    backend: int
    incarnation: int
    first: float
    doubled: int = 0  # Datagrams that it was handed again, though the network had not copied them.
    last: float = math.inf


@dataclasses.dataclass
class Attempt:
    conn: int
    group: str
    first_sent: float
    established: float = math.inf
    ended: float = math.inf
    end: str = "hung"
    stream_errors: int = 0
    added_delay: float = 0
    sites: tuple = ()  # The first and last that the router chose, where that is known.
    visits: list = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Event:
    keys: dict  # As planned.
    at: float
    until: float

    @property
    def do(self):
        return self.keys["do"]

    @property
    def planned_s(self):
        return self.keys.get("for_ms", self.keys.get("restart_after_ms", 0)) / 1000


@dataclasses.dataclass
class Record:
    plan: Plan
    attempts: list
    events: list


def seconds(cell):
    return int(cell) / 1e6 if cell else math.inf


def rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def is_alike(row, keys):
    site = keys.get("site")
    return row["do"] == keys["do"] and (not isinstance(site, int) or row["site"] == str(site))


def read_events(plan, happened):
    """Gives each planned event the time at which it really happened."""
    events = []
    for keys in plan.events:
        alike = [row for row in happened if is_alike(row, keys)]
        if not alike:  # The drill skips an event whose node is down.
            continue
        row = min(alike, key=lambda row: abs(seconds(row["at_us"]) - keys["at_ms"] / 1000))
        event = Event(keys, seconds(row["at_us"]), 0)
        event.until = event.at + (seconds(row["for_us"]) if row["for_us"] else event.planned_s)
        events.append(event)
    return events


def read_history(plan, folder):
    """Reads `flowfabric drill --history`, but not its `excuse` column, which is the checker's opinion."""
    attempts = {}
    for row in rows(folder / "clients.csv"):
        attempts[row["conn"]] = Attempt(
            int(row["conn"]),
            row["group"],
            *(seconds(row[key]) for key in ("first_sent_us", "established_us", "ended_us")),
            row["end"],
            int(row["stream_errors"]),
            seconds(row["added_delay_us"] or "0"),
            tuple(int(row[key]) for key in ("first_site", "last_site") if row[key]),
        )
    for row in sorted(rows(folder / "servers.csv"), key=lambda row: int(row["first_us"])):
        server = (int(row[key]) for key in ("site", "backend", "incarnation"))
        visit = Visit(*server, seconds(row["first_us"]), int(row["doubled"]), seconds(row["last_us"]))
        attempts[row["conn"]].visits.append(visit)
    return Record(plan, list(attempts.values()), read_events(plan, rows(folder / "events.csv")))
