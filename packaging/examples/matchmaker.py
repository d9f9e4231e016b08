#!/usr/bin/env python3
"""Places a match on one of some hosts, and prints the port that its players must connect to.

usage: matchmaker.py TOKEN FIRST_PORT LAST_PORT AGENT_URL...
"""

import contextlib
import random
import sys
import urllib.error
import urllib.request

TAKEN = 409


class DrainingError(Exception):
    """The host takes no new matches."""


def claim(agent: str, token: str, port: int, match: str) -> bool:
    """The game server then repeats this request every ten seconds, for as long as the match lasts."""
    url = f"{agent}/claim?ports={port}&owner={match}"
    request = urllib.request.Request(url, b"", {"Authorization": f"Bearer {token}"})
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).close()
    except urllib.error.HTTPError as error:
        if b'"draining":true' in error.read():
            raise DrainingError from error
        if error.code != TAKEN:
            raise
        return False
    return True


def main(token: str, first: str, last: str, *agents: str) -> None:
    match = f"match-{random.getrandbits(64)}"
    ports = list(range(int(first), int(last) + 1))
    random.shuffle(ports)
    for agent in random.sample(agents, len(agents)):
        with contextlib.suppress(DrainingError):
            free = next((port for port in ports if claim(agent, token, port, match)), None)
            if free is None:
                sys.exit("every port is taken")
            print(agent, free)
            return
    sys.exit("every host is draining")


if __name__ == "__main__":
    main(*sys.argv[1:])
