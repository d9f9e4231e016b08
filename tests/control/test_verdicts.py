"""`status`, the metric and the guards of drains and applies judge by what is so."""

import json
import re

from loopback_fabric import SITES, Fabric, eventually


def service(name: str, ports: str, keys: str) -> str:
    where = f'addresses = ["198.51.100.1"]\nprotocols = ["udp"]\nports = ["{ports}"]'
    return f'[[service]]\nname = "{name}"\n{where}\n{keys}\n'


def exported_by(fabric: Fabric, node: str) -> dict[str, bool]:
    lines = re.findall(r'can_lose_site\{site="(\w+)"\} (\d)', fabric.get(node, "/metrics"))
    return {site: value == "1" for site, value in lines}


def test_a_healthy_backend_of_weight_0_vouches_for_no_other_service(files: Fabric) -> None:
    claimed = 'placement = "claimed"'
    for node in files.nodes:
        files.edit(
            node,
            "[node]",
            service("lobby", "9000-9099", claimed) + service("duel", "9100-9199", claimed) + "[node]",
        )
    for site in SITES:
        check = f'check = {{ kind = "tcp", address = "{files.net}.9:7040", interval_ms = 200 }}\n'
        with files.file(f"{site}-agent").open("a") as file:
            file.write('service = "game"\n')
            for name in ("duel", "lobby"):
                file.write(f'[[backend]]\nname = "{name}"\nservice = "{name}"\nweight = 0\n')
            file.write(check if site != "east" else "")
    files.start_etcd()
    for node in files.nodes:
        files.start(node)
    verdicts = {"west": True, "central": True, "east": False}
    eventually(lambda: {site["name"]: site["can_lose"] for site in files.ask("status")["sites"]} == verdicts)
    for site in SITES:
        eventually(lambda site=site: exported_by(files, f"{site}-forwarder") == verdicts)
    assert "no other backend" in files.run("backend", "drain", "east/host0", status=1)
    files.run("backend", "drain", "east/host0/duel")


def test_an_apply_that_shortens_no_udp_timeout_makes_no_flow_count_for_longer(files: Fabric) -> None:
    fabric = files
    for node in fabric.nodes:
        fabric.edit(node, "# udp_timeout_ms = 60000", "udp_timeout_ms = 2000")
    fabric.start_all()

    def former_timeout_after(game_ms: int) -> int:
        file = fabric.folder / "services.toml"
        file.write_text(
            service("game", "7777", f"udp_timeout_ms = {game_ms}").replace('["udp"]', '["tcp", "udp"]')
            + service("other", "8000", "")
        )
        fabric.run("service", "apply", file)
        return int(json.loads(fabric.stored()["/flowfabric/common/services"])["former_udp_timeout_ms"])

    assert [former_timeout_after(ms) for ms in (2000, 5000, 1000)] == [0, 0, 5000]
