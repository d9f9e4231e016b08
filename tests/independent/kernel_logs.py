"""Turns the logs of the kernel's clients and servers into a record. All share one monotonic clock."""

import collections
import math

from record import Attempt, Record, Visit

Line = collections.namedtuple("Line", "at verb words")
Message = collections.namedtuple("Message", "at number text")
PLAYERS = {"203.0.113.2", "2001:db8:1::2"}
NAT = {"192.0.2.2", "2001:db8:2::2"}
GROUPS = [{"name": name} for name in ("match", "lobby", "silent", "upload")]
GROUPS += [{"name": "voice", "protocol": "udp"}]


def read_log(path):
    whole_lines = path.read_text().split("\n")[:-1]
    return [Line(float(at), verb, words) for at, verb, *words in map(str.split, whole_lines)]


def name_packets(server: list[Line], client: list[Line], mappings: list[list[int]]) -> list[Line]:
    """Gives each captured packet its attempt's number, and leaves out those of a flood."""
    began = {int(line.words[0]): line.at for line in client if line.verb == "began"}
    named = []
    for line in server:
        if line.verb != "packet" or line.words[0] in PLAYERS:
            named.append(line)
        elif line.words[0] in NAT:
            users = (inner for outer, inner in mappings if outer == int(line.words[1]))
            latest = max((conn for conn in users if began[conn] <= line.at), key=began.get)
            named.append(line._replace(words=[line.words[0], str(latest)]))
    return named


def share_captured(servers: dict[tuple, list[Line]]) -> float:
    """Of the attempts that a server answered. A blind capture would pass any misrouted packet."""
    lines = [line for lines in servers.values() for line in lines]
    served = {line.words[0] for line in lines if line.verb == "got"}
    return len(served & {line.words[1] for line in lines if line.verb == "packet"}) / len(served)


def messages(lines, verb):
    found = collections.defaultdict(list)
    for line in lines:
        if line.verb == verb:
            found[int(line.words[0])].append(Message(line.at, int(line.words[1]), line.words[2]))
    return found


def stream_errors(sent, got, is_udp):
    """TCP must deliver the beginning of what was sent. UDP may lose datagrams, but not change them."""
    if is_udp:
        return len({message[1:] for message in got} - {message[1:] for message in sent})
    return sum(a[1:] != b[1:] for a, b in zip(sent, got, strict=False)) + max(len(got) - len(sent), 0)


def doubled(got: list[Message]) -> int:
    """Every datagram has a number of its own, and the kernel's labs copy none."""
    return len(got) - len({message.number for message in got})


def added_delay(sent, got):
    """A lost datagram waits for the next that arrives."""
    delays = []
    arrivals = iter(got)
    arrival = next(arrivals, None)
    for message in sent:
        while arrival and arrival.number < message.number:
            arrival = next(arrivals, None)
        if arrival:
            delays.append(arrival.at - message.at)
    return max(delays) - min(delays) if delays else 0


def read_attempts(client):
    attempts = {}
    for at, verb, words in client:
        conn = int(words[0])
        if verb == "began":
            attempts[conn] = Attempt(conn, words[1], at)
        elif verb == "established":
            attempts[conn].established = at
        elif verb == "ended":
            attempts[conn].end = words[1]
            attempts[conn].ended = math.inf if words[1] == "hung" else at
    return attempts


def make_record(plan, events, client, servers):
    """`servers` has the lines of each (site, backend, incarnation)."""
    attempts = read_attempts(client)
    for server, lines in servers.items():
        first_seen = {}
        for at, verb, words in lines:
            if verb != "alive":
                first_seen.setdefault(int(words[1 if verb == "packet" else 0]), at)
        for conn, at in first_seen.items():
            attempts[conn].visits.append(Visit(*server, at))
    sent, echoed = messages(client, "sent"), messages(client, "got")
    served = messages((line for lines in servers.values() for line in lines), "got")
    for conn, attempt in attempts.items():
        attempt.visits.sort(key=lambda visit: visit.first)
        is_udp = attempt.group == "voice"
        if is_udp and attempt.visits:
            attempt.visits[0].doubled = doubled(served[conn])
        # A greeting that was sent again belongs to the opening, which has a promise of its own.
        talk = [message for message in sent[conn] if message.at >= attempt.established]
        attempt.stream_errors = stream_errors(sent[conn], served[conn], is_udp)
        attempt.stream_errors += stream_errors(served[conn], echoed[conn], is_udp)
        attempt.added_delay = max(added_delay(talk, served[conn]), added_delay(served[conn], echoed[conn]))
    plan.traffic = GROUPS
    return Record(plan, list(attempts.values()), events)
