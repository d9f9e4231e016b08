"""The agent cannot see a container's process end, and the next container's may have the same numbers."""

import time

import pytest
from loopback_fabric import Fabric, eventually
from test_claimed_players import CLAIM, EAST, RELEASE, assert_goes_on, reaches_a_server
from test_claims import claimed

KILLED, NEXT = (f"owner=slot&process=1&pid_namespace={space}" for space in (1, 2))


@pytest.mark.parametrize("leaves_by", ["release", "exit"])
def test_a_killed_container_does_not_outlast_its_successor(fabric: Fabric, leaves_by: str) -> None:
    fabric.spawn("server", ["sleep", "600"])
    successor = (
        NEXT if leaves_by == "release" else f"owner=slot&ttl_s=0&process={fabric.processes['server'].pid}"
    )
    assert fabric.post(EAST, f"{CLAIM}&{successor}") == fabric.post(EAST, f"{CLAIM}&{KILLED}&ttl_s=1") == 200
    fabric.play(5000)
    time.sleep(4)
    assert_goes_on(fabric, 5000)
    fabric.kill("server")
    if leaves_by == "release":
        assert fabric.post(EAST, f"{RELEASE}&{successor}") == 200
    eventually(lambda: claimed(fabric) == [], patience_s=15)
    assert not reaches_a_server(fabric, 5000)


def test_the_next_container_of_an_owner_gets_no_players_of_a_lapsed_claim(fabric: Fabric) -> None:
    assert fabric.post(EAST, f"{CLAIM}&{KILLED}") == 200
    fabric.play(5000)
    assert fabric.post(EAST, f"{CLAIM}&{KILLED}&ttl_s=1") == 200
    eventually(lambda: claimed(fabric) == [])
    assert fabric.post(EAST, f"{CLAIM}&{NEXT}") == 200
    assert not reaches_a_server(fabric, 5000)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_claim_token_cannot_end_another_hosts_match(fabric: Fabric) -> None:
    """The fabric has one claim token, so the western host's servers have it too."""
    assert fabric.post(EAST, f"{CLAIM}&owner=a") == 200
    assert fabric.post("west-agent", f"{CLAIM}&owner=b") == 409
    if fabric.post(EAST, f"{RELEASE}&owner=a") == 200:
        pytest.fail("the token that one host takes has ended a claim of another")
