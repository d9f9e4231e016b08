"""A leased port's whole rest. It only waits, so it has a file of its own, and runs beside the others."""

import time

from loopback_fabric import Fabric, eventually
from test_leases import claim_any, start, states

REST_S = 120


def test_a_lapsed_claim_gives_up_its_lease_after_the_rest(files: Fabric) -> None:
    fabric = start(files, "20000")
    asked_at = time.monotonic()
    port = claim_any(fabric, "match", ttl_s=1)
    time.sleep(REST_S - 5)
    eventually(lambda: port not in states(fabric))
    assert time.monotonic() - asked_at > REST_S
    assert claim_any(fabric, "next") == port
