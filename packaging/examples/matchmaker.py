#!/usr/bin/env python3
"""Places a match on one of some hosts, and prints its host, its port and its owner.

The players connect to that port, and the game server renews the claim under that owner.

usage: matchmaker.py TOKEN FIRST_PORT LAST_PORT AGENT_URL...
"""

import http.client
import random
import sys
import urllib.error
import urllib.request

TAKEN = 409
UNAVAILABLE = 503


class HostError(Exception):
    """The host takes no new match now, and another may."""


def claim(agent: str, token: str, port: int, match: str) -> bool:
    """The game server then repeats this request every ten seconds, for as long as the match lasts."""
    url = f"{agent}/claim?ports={port}&owner={match}"
    request = urllib.request.Request(url, b"", {"Authorization": f"Bearer {token}"})
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).close()
    except urllib.error.HTTPError as error:
        if error.code == TAKEN:
            return False
        answer = f"{agent}: {error.read().decode().strip()}"
        if error.code == UNAVAILABLE:
            raise HostError(answer) from error
        sys.exit(answer)
    except (OSError, http.client.HTTPException) as error:
        # If the claim was made all the same, it lapses.
        raise HostError(f"{agent}: {error}") from error
    return True


def main(token: str, first: str, last: str, *agents: str) -> None:
    match = f"match-{random.getrandbits(64)}"
    ports = list(range(int(first), int(last) + 1))
    random.shuffle(ports)
    for agent in random.sample(agents, len(agents)):
        try:
            free = next((port for port in ports if claim(agent, token, port, match)), None)
        except HostError as error:
            print(error, file=sys.stderr)
            continue
        if free is None:
            sys.exit("every port is taken")
        print(agent, free, match)
        return
    sys.exit("every host is draining or unavailable")


if __name__ == "__main__":
    main(*sys.argv[1:])
