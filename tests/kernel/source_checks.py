"""A cloud's network, which lets a machine send only from its own address."""

import contextlib
from collections.abc import Iterator, Sequence
from socket import AF_INET, AF_INET6

from harness import Lab


def switch_port(lab: Lab, place: str) -> str:
    cable = lab.run(place, "ip", "-oneline", "link", "show", "eth0").split("@if")[1].split(":")[0]
    return lab.run("router", "sh", "-ec", f"ip -oneline link | grep ^{cable}:").split()[1].split("@")[0]


@contextlib.contextmanager
def at_switch(lab: Lab, places: Sequence[str], rules: str, name: str = "cloud") -> Iterator[None]:
    """The nftables rules see all that those places send."""
    chains = "".join(
        f'chain c{n} {{ type filter hook ingress device "{switch_port(lab, place)}" priority 0; {rules}; }}; '
        for n, place in enumerate(places)
    )
    lab.run("router", "nft", f"table netdev {name} {{ {chains} }}")
    yield
    lab.run("router", "nft", f"delete table netdev {name}")


def no_anycast_source(lab: Lab) -> str:
    return f"ip saddr {lab.vips[AF_INET]} drop; ip6 saddr {lab.vips[AF_INET6]} drop"
