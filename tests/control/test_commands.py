"""No command harms players unasked, and none confirms what it did not do."""

import json
import subprocess

from loopback_fabric import PLAYER, SERVICE, SITES, Fabric, eventually, flowfabric

AGENT = "west-agent"


def service(name: str, *ports: int) -> str:
    keys = {"name": name, "addresses": [SERVICE[0]], "protocols": ["tcp", "udp"], "ports": list(ports)}
    return "[[service]]\n" + "".join(f"{key} = {value!r}\n" for key, value in keys.items())


def apply(fabric: Fabric, text: str, *flags: str, status: int = 0) -> str:
    file = fabric.folder / "services.toml"
    file.write_text(text)
    return fabric.run("service", "apply", file, *flags, status=status)


def add_backend(fabric: Fabric, name: str, of: str) -> None:
    flowfabric("backend", "add", name, "--service", of, "--config", fabric.file(AGENT))
    eventually(lambda: f"west/host0/{name}" in fabric.run("backend", "list"))


def test_a_rename_keeps_backends_claims_and_blocks(fabric: Fabric) -> None:
    claim = "/claim?ports=7777&owner=first&ttl_s=0"
    assert fabric.post(AGENT, claim) == 200
    fabric.run("block", "add", "10.0.0.0/8", "--service", "game")
    said = apply(
        fabric, fabric.file("west-forwarder").read_text().replace('"game"', '"arena"'), "--rename=game=arena"
    )
    assert "renamed game to arena" in said
    assert fabric.play(1000) == ("west", 0)
    assert [block["service"] for block in fabric.ask("block", "list")] == ["arena"]
    fabric.run("block", "remove", "10.0.0.0/8", "--service", "arena")
    assert fabric.post("east-agent", claim) == 409
    assert fabric.post(AGENT, claim.replace("first", "second")) == 409
    assert fabric.post(AGENT, claim) == 200
    add_backend(fabric, "arena0", "arena")
    assert fabric.post(AGENT, claim.replace("first", "second")) == 409
    assert fabric.post(AGENT, claim) == 200
    assert fabric.play(1001) == ("west", 0)


def test_a_port_leaves_its_claim_and_its_blocks_only_by_force(fabric: Fabric) -> None:
    apply(fabric, service("game", 7777, 7778) + service("racer", 8000))
    moved = service("game", 7777) + service("racer", 7778, 8000)
    fabric.run("block", "add", PLAYER, "--service", "game")
    assert "would reach its ports through racer" in apply(fabric, moved, status=1)
    fabric.run("block", "add", PLAYER, "--service", "racer")
    assert fabric.post(AGENT, "/claim?ports=7778&owner=first&ttl_s=0") == 200
    for text in (moved, service("game", 7777)):
        assert "the claim on port 7778" in apply(fabric, text, status=1)
    apply(fabric, service("game", 7777), "--force")
    eventually(lambda: not fabric.stored("claim/"))
    assert fabric.post(AGENT, "/release?ports=7778&owner=first") == 200
    assert "a closed game's name" in apply(fabric, service("racer", 7777), status=1)
    assert "racer (removed" in fabric.run("block", "list")
    assert "no service is named" in fabric.run("block", "add", PLAYER, "--service", "racer", status=2)


def test_a_claim_is_renewed_beside_a_new_service_with_the_same_ports(fabric: Fabric) -> None:
    claim = "/claim?ports=7777&owner=first"
    assert fabric.post(AGENT, claim) == 200
    apply(fabric, service("game", 7777) + service("racer", 7777).replace(SERVICE[0], "203.0.113.9"))
    add_backend(fabric, "racer0", "racer")
    assert fabric.post(AGENT, claim) == 200
    assert fabric.post(AGENT, claim.replace("first", "second")) == 400
    assert fabric.post(AGENT, claim.replace("claim", "release")) == 200


def test_a_range_that_has_lost_a_port_is_renewed_and_released(fabric: Fabric) -> None:
    apply(fabric, service("game", 7776, 7777))
    assert fabric.post(AGENT, "/claim?ports=7776-7777&owner=first") == 200
    apply(fabric, service("game", 7777), "--force")
    eventually(lambda: len(fabric.stored("claim/")) == 1)
    for verb in ("claim", "release"):
        assert fabric.post(AGENT, f"/{verb}?ports=7776-7777&owner=first") == 200
    assert not fabric.stored("claim/")


def test_no_claim_slips_in_between_the_count_and_the_change(fabric: Fabric) -> None:
    apply(fabric, service("game", 7777, 7778))
    [(key, value)] = fabric.stored("common/services").items()
    table = service("game", 7777).removeprefix("[[service]]")
    closing = json.loads(value) | {"proposed": [{"name": "game", "table": table}], "step": 1}
    subprocess.run(["etcdctl", "--endpoints", fabric.etcd, "put", key, json.dumps(closing)], check=True)
    eventually(lambda: fabric.status(AGENT)["services_proposed"])
    assert fabric.post(AGENT, "/claim?ports=7778") == 409
    assert fabric.post(AGENT, "/claim?ports=7777") == 200


def test_status_says_no_while_a_service_has_no_backend_and_a_new_one_joins_its_hosts_drain(
    fabric: Fabric,
) -> None:
    fabric.run("backend", "drain", "west/host0")
    apply(fabric, service("game", 7777) + service("racer", 8000))
    add_backend(fabric, "racer0", "racer")
    assert [one["draining"] for one in fabric.ask("backend", "list", "west")] == [True, True]
    assert fabric.status(AGENT)["draining"]
    eventually(lambda: "racer" in str(fabric.ask("status")["reason"]))
    fabric.run("backend", "undrain", "west/host0/racer0")
    assert [one["draining"] for one in fabric.ask("backend", "list", "west")] == [True, False]
    fabric.kill(AGENT)
    fabric.run("backend", "retire", "west/host0", "--force")
    eventually(lambda: "racer" in str(fabric.ask("status")["reason"]))


def test_a_hosts_only_exit_is_not_removed(fabric: Fabric) -> None:
    fabric.edit(AGENT, "[servers]\n", '[servers]\nreplies = "forwarder"\nexit_sites = ["east"]\n')
    fabric.restart(AGENT)
    eventually(lambda: "exit_sites of west/host0" in str(fabric.ask("status")["reason"]))
    assert "exit_sites of west/host0" in fabric.run("site", "remove", "east", status=1)
    assert "exit_sites of west/host0" in fabric.run("forwarder", "drain", "east/0", "--wait", status=1)


def test_undoing_a_removal_leaves_the_operators_own_drains(fabric: Fabric) -> None:
    fabric.run("forwarder", "drain", "east/0")
    assert fabric.post("east-agent", "/claim?ports=7777&owner=stays&ttl_s=0") == 200
    fabric.run("backend", "drain", "east")
    fabric.run("site", "remove", "east")
    fabric.run("site", "add", "east")
    east = fabric.ask("status")["sites"][SITES.index("east")]
    assert (east["draining"], east["servers_draining"], east["forwarders_draining"]) == (False, True, 1)


def test_a_retired_sites_hosts_return_with_their_drains(fabric: Fabric) -> None:
    fabric.run("backend", "drain", "east/host0")
    fabric.kill("east-forwarder", "east-agent")
    fabric.run("site", "retire", "east", "--force")
    fabric.start("east-agent")
    assert eventually(lambda: fabric.ask("backend", "list", "east"))[0]["draining"]


def test_a_finished_removal_is_undone_with_the_hosts_drains(fabric: Fabric) -> None:
    fabric.run("backend", "drain", "east/host0")
    eventually(lambda: fabric.run("site", "remove", "east", "--wait", "--force"))
    fabric.kill("east-forwarder", "east-agent")
    fabric.run("site", "add", "east", "--force")
    fabric.start("east-agent")
    assert eventually(lambda: fabric.ask("backend", "list", "east"))[0]["draining"]


def test_status_names_the_machine_that_etcd_needs(fabric: Fabric) -> None:
    assert f"etcd would lose its majority with the machine at {fabric.net}.9." in fabric.run("status")


def test_an_owners_token_speaks_for_no_other_match(fabric: Fabric) -> None:
    def post(verb: str, owner: str, token_of: str) -> int:
        return fabric.post(AGENT, f"/{verb}?ports=7777&owner={owner}", "--owner", token_of)

    eventually(lambda: post("claim", "first", "first") == 200)
    for verb in ("claim", "release"):
        assert [post(verb, owner, "second") for owner in ("first", "", "second")] == [401, 401, 409]
    assert post("release", "first", "first") == 200


def test_a_reload_confirms_no_other_file(fabric: Fabric) -> None:
    copy = fabric.folder / "copy.toml"
    copy.write_text(
        fabric.file(AGENT).read_text().replace("[[backend]]\n", '[[backend]]\nservice = "game"\n')
    )
    assert "differs from the one given" in flowfabric("config", "reload", copy, status=1)
    fabric.file(AGENT).write_text(copy.read_text())
    flowfabric("config", "reload", copy)


def test_a_reload_takes_only_the_fabrics_copies(fabric: Fabric) -> None:
    file = fabric.file(AGENT)
    file.write_text("copies = 5\n" + file.read_text())
    assert "flowfabric site copies" in flowfabric("config", "reload", file, status=1)
    fabric.run("site", "copies", 5)
    eventually(lambda: flowfabric("config", "reload", file))


def test_an_agent_that_starts_before_its_service_is_applied_may_be_restarted(fabric: Fabric) -> None:
    file = fabric.file(AGENT)
    file.write_text(file.read_text() + '[[backend]]\nname = "racer0"\nservice = "racer"\n')
    fabric.restart(AGENT)
    assert fabric.processes[AGENT].wait(60) == 1
    assert "service apply" in fabric.log(AGENT)
    apply(fabric, service("game", 7777) + service("racer", 8000), "--force", "--timeout=0")
    fabric.start(AGENT)
    eventually(lambda: "west/host0/racer0" in fabric.run("backend", "list"))
