"""Two studios share a fabric. Their slips must not harm each other, and each change has an author."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from loopback_fabric import DIRECT, PROGRAM, Fabric, eventually, flowfabric
from test_leases import EAST, aim_at, on, start


def table(name: str, ports: str, more: str = "") -> str:
    return (
        f"[[service]]\nname = '{name}'\naddresses = ['198.51.100.1']\nprotocols = ['udp']\n"
        f"placement = 'claimed'\nports = ['{ports}']\n{more}\n"
    )


A, B = table("a", "20000-20999"), table("b", "21000-21999")


def file_of(fabric: Fabric, text: str, name: str = "services.toml") -> Path:
    path: Path = fabric.folder / name
    path.write_text(text)
    return path


def apply(fabric: Fabric, text: str, *options: str, status: int = 0) -> str:
    return str(fabric.run("service", "apply", file_of(fabric, text), *options, status=status))


def names(fabric: Fabric) -> list[str]:
    return [row["name"] for row in fabric.ask("service", "show")["services"]]


@pytest.fixture
def shared(files: Fabric) -> Fabric:
    """The host in the east has a backend of each."""
    fabric = start(files, "7777")
    apply(fabric, A + B)
    for name in "ab":
        on(fabric, EAST, "backend", "add", name, "--service", name)
    return fabric


def token_for(fabric: Fabric, *options: str) -> str:
    return str(flowfabric("key", "token", "--claim", *options, fabric.folder / "fabric.key")).strip()


def post(fabric: Fabric, token: str, path: str) -> tuple[int, str]:
    """A 503 is asked again, as a matchmaker would."""

    def once() -> tuple[int, str] | None:
        try:
            with DIRECT.open(
                Request(fabric.url(EAST, path), b"", {"Authorization": f"Bearer {token}"})
            ) as answer:
                return answer.status, answer.read().decode()
        except HTTPError as refusal:
            return None if refusal.code == 503 else (refusal.code, refusal.read().decode())

    return eventually(once)


def test_a_services_token_touches_no_other_service(shared: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    fabric = shared
    of_a, of_b = token_for(fabric, "--service", "a"), token_for(fabric, "--service", "b")
    port = json.loads(post(fabric, of_a, "/claim?ports=any&owner=final&ttl_s=0")[1])["port"]
    assert port in range(20000, 21000)
    aim_at(monkeypatch, port)
    match = fabric.play(5000)

    def slips_are_harmless(token: str) -> None:
        for path in (f"ports={port}&owner=final", "ports=any&owner=final&backend=a", "ports=20999&owner=new"):
            for verb in ("release", "claim"):
                assert post(fabric, token, f"/{verb}?{path}") == (
                    403,
                    "this token is good only for the service b\n",
                )
        assert post(fabric, token, "/release?ports=any&owner=final")[0] == 200  # B has no such claim.
        assert post(fabric, "a" + token[1:], f"/release?ports={port}&owner=final")[0] == 401
        assert post(fabric, token, "/reload")[0] == 401
        assert [row["owner"] for row in fabric.ask("claim", "list") if row["port"] == port] == ["final"]
        assert fabric.play(5000) == match

    slips_are_harmless(of_b)
    one_match = token_for(fabric, "--service", "b", "--owner", "m")
    assert json.loads(post(fabric, one_match, "/claim?ports=any&owner=m")[1])["port"] in range(21000, 22000)
    assert post(fabric, one_match, "/claim?ports=any&owner=n")[0] == 401

    assert "renamed a to arena" in apply(fabric, table("arena", "20000-20999") + B, "--rename", "a=arena")
    fabric.restart(EAST)
    fabric.kill("central-forwarder", "central-agent")
    eventually(lambda: fabric.status(EAST)["ready"])
    slips_are_harmless(of_b)
    assert json.loads(post(fabric, of_a, "/claim?ports=any&owner=final&ttl_s=0")[1])["port"] == port
    assert post(fabric, of_a, f"/release?ports={port}&owner=final")[0] == 200


def test_a_token_ends_with_its_service(shared: Fabric) -> None:
    fabric = shared
    old, heir = token_for(fabric, "--service", "a"), table("poker", "20000-20999") + B

    def only_its_own_token_rules(name: str) -> None:
        own, match = token_for(fabric, "--service", name), "ports=20000&owner=m"
        eventually(lambda: post(fabric, own, f"/claim?{match}")[0] == 200)
        for path in (f"/release?{match}", f"/claim?{match}", "/claim?ports=any&owner=n"):
            assert post(fabric, old, path)[0] == 403
        assert post(fabric, own, f"/release?{match}")[0] == 200

    for options in ((), ("--force",), ("--dry-run",)):
        assert "add `--rename a=poker`" in apply(fabric, heir, *options, status=1)
    for bad in ("a", "x=poker", "a=x", "b=poker", "a=b"):
        assert "--rename" in apply(fabric, heir, "--rename", bad, status=2)
    fabric.run("backend", "drain", "east/host0/a", "--force")
    assert apply(fabric, heir) == "added poker; removed a\n"
    on(fabric, EAST, "backend", "add", "poker", "--service", "poker")
    only_its_own_token_rules("poker")

    apply(fabric, B, "--force")
    assert "--service a@2`" in apply(fabric, A + B)
    fabric.run("backend", "undrain", "east/host0/a")
    fabric.restart(EAST)
    eventually(lambda: fabric.status(EAST)["ready"])
    only_its_own_token_rules("a@2")
    assert "--service a@2`" in post(fabric, old, "/claim?ports=20000")[1]


def test_only_leaves_the_other_services_as_they_are(shared: Fabric) -> None:
    fabric = shared
    before = fabric.ask("service", "show")["services"]
    stale = table("b", "21000-21001")
    assert (
        apply(fabric, table("a", "20000-20999", "udp_timeout_ms = 20000") + stale, "--only", "a")
        == "changed a\n"
    )
    assert fabric.ask("service", "show")["services"][-1] == before[-1]
    assert 'overlaps service "b"' in apply(fabric, table("a", "20000-21000"), "--only", "a", status=2)
    assert 'a service "c"' in apply(fabric, A, "--only", "c", status=2)

    for half in ("a", "arena"):
        assert "name both" in apply(fabric, table("arena", "20000-20999"), "--only", half, status=2)

    def add(name: str, ports: str) -> None:
        command = [PROGRAM, "service", "apply", file_of(fabric, table(name, ports), name), "--only", name]
        eventually(
            lambda: subprocess.run([*command, "-c", fabric.file(EAST)], check=True, capture_output=True)
        )

    with ThreadPoolExecutor() as pool:
        list(pool.map(add, "cd", ["22000-22009", "23000-23009"]))
    assert sorted(names(fabric)) == ["a", "b", "c", "d"]
    assert apply(fabric, A, "--only", "c", "--only", "d") == "removed c, d\n"


def test_a_dry_run_writes_nothing(fabric: Fabric) -> None:
    def written() -> list[dict[str, bytes]]:
        return [fabric.stored(prefix) for prefix in ("common/service", "changes/")]

    assert "apply a file with all of them once" in apply(fabric, A, "--only", "a", status=1)
    apply(fabric, A + B)
    before = written()
    assert apply(fabric, A + B, "--dry-run") == "This would change no service.\n"
    adding = apply(fabric, table("c", "22000"), "--only", "c", "--dry-run")
    assert adding == "Nothing was written. This would have added c.\n"
    removing = json.loads(apply(fabric, A, "--dry-run", "--json"))
    assert (removing["removed"], removing["may_end_connections"]) == (["b"], True)
    assert "anycast" in apply(fabric, A.replace("198.51.100.1", "127.0.0.1"), "--dry-run", status=2)
    assert written() == before


def test_each_change_has_its_author(fabric: Fabric, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SUDO_USER", "ada")
    fabric.run("backend", "drain", "east")
    fabric.run("backend", "drain", "nowhere", status=2)
    fabric.run("block", "list")
    monkeypatch.setenv("FLOWFABRIC_AUTHOR", "Studio Bé\n\x1b[2J")
    fabric.run("block", "add", "10.9.0.0/24")
    fabric.run("block", "remove", "10.9.0.0/24")
    fabric.run("backend", "undrain", "east")
    apply(fabric, A)
    fabric.kill("east-forwarder", "east-agent", "etcd")
    fabric.start_etcd()
    changes = eventually(lambda: fabric.ask("changes"))
    verbs = ["backend drain", "block add", "block remove", "backend undrain", "service apply"]
    assert [" ".join(row["command"].split()[:2]) for row in changes] == verbs
    assert changes[0]["author"].startswith("ada@")
    assert changes[1]["author"] == "Studio Bé\n\x1b[2J"
    assert changes[-1]["effect"].startswith("added a; removed ")
    assert len(fabric.run("changes").splitlines()) == 1 + len(verbs)


def test_the_log_keeps_the_last_thousand(fabric: Fabric) -> None:
    fabric.run("block", "add", "10.9.0.0/24")
    (value,) = fabric.stored("changes/").values()
    for first in range(0, 1000, 100):
        puts = "".join(
            f"put /flowfabric/changes/{first + n} {json.dumps(value.decode())}\n" for n in range(100)
        )
        subprocess.run(
            ["etcdctl", "--endpoints", fabric.etcd, "txn"], input=f"\n{puts}\n\n".encode(), check=True
        )
    fabric.run("block", "remove", "10.9.0.0/24")
    changes = fabric.ask("changes")
    assert len(changes) == 1000
    assert changes[-1]["command"].startswith("block remove")
