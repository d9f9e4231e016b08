"""The Grafana dashboard's queries, asked of a Prometheus that scrapes real nodes."""

import json
import re
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from loopback_fabric import SITES, Fabric, eventually, flowfabric

DASHBOARD = json.loads((Path(__file__).parents[2] / "packaging/dashboard.json").read_text())
PANELS = {panel["title"]: panel["targets"] for panel in DASHBOARD["panels"]}


@pytest.fixture
def fabric(tmp_path: Path) -> Iterator[Fabric]:
    fabric = Fabric(tmp_path)
    try:
        fabric.start_all()
        targets = [fabric.config(node)["node"]["admin"] for node in fabric.nodes]
        job = {"job_name": "fleet", "scrape_interval": "500ms", "static_configs": [{"targets": targets}]}
        (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
        fabric.spawn(
            "prometheus",
            [
                "prometheus",
                f"--config.file={tmp_path}/prometheus.yml",
                f"--storage.tsdb.path={tmp_path}/data",
            ],
            [f"--web.listen-address={fabric.net}.9:7050"],
        )
        yield fabric
    finally:
        fabric.close()


def lines(fabric: Fabric, target: dict[str, str]) -> dict[str, float]:
    """Each line's present value, by its legend."""
    query = target["expr"].replace("$job", "fleet").replace("$__rate_interval", "1m")
    url = f"http://{fabric.net}.9:7050/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
        found = json.load(answer)["data"]["result"]
    legend = target["legendFormat"].replace("{{", "{").replace("}}", "}")
    return {legend.format(**line["metric"]): float(line["value"][1]) for line in found}


def without_its_zero(target: dict[str, str]) -> dict[str, str]:
    """A panel that shows a zero for nothing would do so for a misspelt metric too."""
    counted = target["expr"].removesuffix(" > 0 or on() vector(0)")
    by_cause = {"expr": counted, "legendFormat": "{{cause}}"}  # Not every count has a service.
    return target if counted == target["expr"] else by_cause


def test_every_panel_has_data_and_the_top_row_shows_a_dead_site(fabric: Fabric) -> None:
    def top_row() -> list[float | None]:
        titles = ["Sites to spare", "Dead sites", "Nodes not serving"]
        return [lines(fabric, PANELS[title][0]).get("") for title in titles]

    matches = "name = 'matches'\naddresses = ['198.51.100.1']\nprotocols = ['udp']\nplacement = 'claimed'"
    services = fabric.folder / "services.toml"
    services.write_text(
        f"{fabric.file('west-forwarder').read_text()}\n[[service]]\n{matches}\nports = [8000]"
    )
    fabric.run("service", "apply", services)
    site, _ = fabric.play(5000)
    for targets in PANELS.values():
        for target in targets:
            eventually(lambda target=target: lines(fabric, without_its_zero(target)))
    connections = PANELS["Connections, by the server's site"][0]
    eventually(lambda: lines(fabric, connections) == {"west": 0, "central": 0, "east": 0, site: 1})
    eventually(lambda: top_row() == [1, 0, 0])
    fabric.kill("east-forwarder", "east-agent")
    eventually(lambda: top_row() == [0, 1, 2])


def verdicts_of(fabric: Fabric, forwarder: str) -> dict[str, bool]:
    found = re.findall(
        r'^flowfabric_can_lose_site{site="(\w+)"} (\d)', fabric.get(forwarder, "/metrics"), re.M
    )
    return {site: value == "1" for site, value in found}


def test_the_metrics_and_the_dashboard_agree_with_status_on_each_sites_loss(fabric: Fabric) -> None:
    def all_say(needed: set[str]) -> None:
        expected = {site: site not in needed for site in SITES}
        eventually(
            lambda: {one["name"]: one["can_lose"] for one in fabric.ask("status")["sites"]} == expected
        )
        for forwarder in (node for node in fabric.processes if node.endswith("-forwarder")):
            eventually(lambda forwarder=forwarder: verdicts_of(fabric, forwarder) == expected)
        eventually(lambda: lines(fabric, PANELS["Sites to spare"][0]) == {"": 0 if needed else 1})

    all_say(set())
    for site in ["west", "central"]:
        fabric.run("site", "drain", site)
    all_say({"east"})
    fabric.restart("central-forwarder")
    all_say({"east"})
    for site in ["west", "central"]:
        fabric.run("site", "undrain", site)
    all_say(set())
    for site in ["west", "central"]:
        fabric.run("backend", "drain", f"{site}/host0/game0")
    all_say(set(SITES))
    assert "all of game's backends are in east" in fabric.run("status")
    for site in ["west", "central"]:
        fabric.run("backend", "undrain", f"{site}/host0/game0")
    all_say(set())
    fabric.kill("east-forwarder", "east-agent")
    all_say({"west", "central"})


def test_a_forwarder_without_etcd_vouches_for_no_site(fabric: Fabric) -> None:
    eventually(lambda: verdicts_of(fabric, "west-forwarder") == dict.fromkeys(SITES, True))
    fabric.kill("etcd")
    eventually(lambda: verdicts_of(fabric, "west-forwarder") == dict.fromkeys(SITES, False))


def test_a_node_that_is_not_ready_says_why(fabric: Fabric) -> None:
    def ready(node: str) -> str:
        return flowfabric("ready", "--config", fabric.file(node), status=1)

    fabric.run("site", "drain", "central")
    eventually(lambda: "not ready: it is drained" in ready("central-forwarder"))
    fabric.kill(*(f"{site}-forwarder" for site in SITES))
    eventually(lambda: "not ready: no forwarder that watches this host answers" in ready("east-agent"))
