"""A refused request changes nothing, and a confirmed one survives a restart."""

import contextlib
import json
import shutil
import signal
import subprocess
from collections.abc import Iterator

import pytest
from loopback_fabric import Fabric, eventually
from test_claimed_players import assert_goes_on, reaches_a_server
from test_claims import EAST, WEST, book, claimed, start_again
from test_leases import claim_any

FIRST, SECOND = (f"ports=7777&owner=a&ttl_s=3600&process=7&pid_namespace={space}" for space in (1, 2))


@pytest.fixture
def files(files: Fabric) -> Fabric:
    """The eastern agent has a disk of its own, which goes with the test's folder."""
    for node in files.nodes:
        files.edit(node, '["7777"]', '["7777-7877"]\nplacement = "claimed"')
    book(files).parent.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "none", book(files).parent], check=True)
    return files


@contextlib.contextmanager
def full_disk(fabric: Fabric) -> Iterator[None]:
    filler = book(fabric).with_name("filler")
    assert subprocess.run(["cp", "/dev/zero", filler], capture_output=True).returncode == 1
    yield
    filler.unlink()


def restart(fabric: Fabric) -> None:
    fabric.kill(EAST)
    start_again(fabric)


@pytest.mark.parametrize("query", ["ports=7777-7778&owner=a", "ports=7777-7778&owner=b"])
def test_a_claim_that_fails_leaves_a_lapsed_one_as_it_was(fabric: Fabric, query: str) -> None:
    assert fabric.post(WEST, "/claim?ports=7778&ttl_s=0") == 200
    assert fabric.post(EAST, "/claim?ports=7777&owner=a") == 200
    fabric.play(5000)
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=1") == 200
    eventually(lambda: claimed(fabric) == [7778])
    before = fabric.get(EAST, "/claims")
    assert fabric.post(EAST, f"/claim?{query}") == 409
    fabric.processes["etcd"].send_signal(signal.SIGSTOP)
    assert fabric.post(EAST, f"/claim?{query}") == 503
    fabric.processes["etcd"].send_signal(signal.SIGCONT)
    assert_goes_on(fabric, 5000)
    assert fabric.get(EAST, "/claims") == before
    eventually(lambda: fabric.post(EAST, "/claim?ports=7777&owner=c") == 200)
    assert not reaches_a_server(fabric, 5000)


def test_a_refused_range_does_not_renew_the_claim_in_it(fabric: Fabric) -> None:
    assert fabric.post(WEST, "/claim?ports=7778&ttl_s=0") == 200
    assert fabric.post(EAST, "/claim?ports=7777&ttl_s=2") == 200
    eventually(lambda: fabric.post(EAST, "/claim?ports=7777-7778") == 409 and claimed(fabric) == [7778])


def test_the_release_of_a_lapsed_claim_is_not_refused_for_a_rivals(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=1") == 200
    eventually(lambda: fabric.post(WEST, "/claim?ports=7777&ttl_s=0") == 200)
    assert fabric.post(EAST, "/release?ports=7777&owner=a") == 200
    assert claimed(fabric) == [7777]


def test_a_processs_release_of_a_shared_claim_survives_a_restart(fabric: Fabric) -> None:
    for request in (f"/claim?{FIRST}", f"/claim?{SECOND}", f"/release?{FIRST}"):
        assert fabric.post(EAST, request) == 200
    restart(fabric)
    assert fabric.post(EAST, f"/release?{SECOND}") == 200
    assert claimed(fabric) == []


def test_nothing_is_confirmed_that_a_full_disk_would_lose(fabric: Fabric) -> None:
    assert fabric.post(EAST, f"/claim?{FIRST}") == fabric.post(EAST, f"/claim?{SECOND}") == 200
    assert fabric.post(EAST, "/claim?ports=7778&ttl_s=3600") == 200
    claim_any(fabric, "b")
    requests = ["/claim?ports=7778&ttl_s=0", f"/release?{FIRST}", "/release?ports=any&owner=b"]
    with full_disk(fabric):
        assert [fabric.post(EAST, request) for request in requests * 2] == [503] * 6
    assert [fabric.post(EAST, request) for request in requests] == [200] * 3


def live_ports(fabric: Fabric) -> list[int]:
    return [row["port"] for row in json.loads(fabric.get(EAST, "/claims"))["claims"] if row["live"]]


def test_a_claim_that_ends_without_etcd_stays_ended_through_restarts(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7778&owner=bystander&ttl_s=3600") == 200
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=3600") == 200
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=5") == 200
    fabric.kill("etcd")
    restart(fabric)
    eventually(lambda: [0, 7777] in json.loads(book(fabric).read_text())["lapsed"])
    restart(fabric)
    assert live_ports(fabric) == [7778]


def test_claims_end_though_the_disk_has_turned_read_only(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=3600") == 200
    assert fabric.post(EAST, "/claim?ports=7778&owner=b&ttl_s=5") == 200
    folder = book(fabric).parent
    subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
    assert fabric.post(EAST, "/release?ports=7777&owner=a") in {200, 503}
    eventually(lambda: claimed(fabric) == [])
    assert fabric.post(WEST, "/claim?ports=7777-7778") == 200


def test_a_damaged_row_costs_no_other_claim(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777-7778&owner=a&ttl_s=0") == 200
    fabric.kill(EAST)
    stored = json.loads(book(fabric).read_text())
    stored["claims"][0][3] = None
    book(fabric).write_text(json.dumps(stored))
    start_again(fabric)
    assert fabric.post(EAST, "/claim?ports=7778&owner=b") == 409


def test_a_damaged_book_loses_and_changes_no_claim(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=0") == 200
    before, text = fabric.get(EAST, "/claims"), book(fabric).read_text()
    changes = [("7777", "7779"), ('"a"', '"c"'), ('"host":', '"host":1'), (text, "")]
    for damaged in [*(text.replace(*change) for change in changes), None]:
        fabric.kill(EAST)
        book(fabric).unlink()
        if damaged is not None:
            book(fabric).write_text(damaged)
        start_again(fabric)
        assert fabric.post(EAST, "/claim?ports=7777&owner=c") == 409
        assert fabric.get(EAST, "/claims") == before


def test_nor_does_one_that_an_earlier_release_wrote_with_no_spare(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=0") == 200
    fabric.kill(EAST)
    older = json.loads(book(fabric).read_text())
    book(fabric).write_text(json.dumps({"host": older["host"], "claims": [older["claims"][0][:12]]}))
    for lost in ("claims.spare.json", "claims.json"):
        book(fabric).with_name(lost).unlink()
        start_again(fabric)
        assert fabric.post(EAST, "/claim?ports=7777&owner=b") == 409
        fabric.kill(EAST)


def test_an_etcd_that_has_lost_its_history_ends_no_claim(fabric: Fabric) -> None:
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=0") == 200
    fabric.kill("etcd")
    shutil.rmtree(fabric.folder / "etcd")
    fabric.start_etcd()
    eventually(lambda: fabric.stored("claim/") == {})
    restart(fabric)
    assert fabric.post(EAST, "/claim?ports=7777&owner=a&ttl_s=0") == 200
    assert fabric.post(EAST, "/claim?ports=7777&owner=b") == 409
