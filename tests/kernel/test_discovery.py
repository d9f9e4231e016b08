"""Prometheus finds the nodes in the way that the manual describes."""

import json
import re
from pathlib import Path

from harness import HERE, PROGRAM, wait_until
from one_host import one_host_lab


def test_it_scrapes_every_node_whose_admin_port_is_open_to_it(tmp_path: Path) -> None:
    with one_host_lab(tmp_path) as lab:
        token, config = tmp_path / "token", tmp_path / "prometheus.yml"
        token.write_text(
            lab.run("router", PROGRAM, "key", "token", Path(lab.info["config"]).parent / "fabric.key")
        )
        targets = lab.info["forwarders"][0]["admin"] + "/targets"
        manual = (HERE.parents[1] / "docs/operate/monitor.md").read_text()
        discovery = re.findall(r"`(http_sd_configs: .*)`", manual)[0].replace(
            "http://10.1.0.2:7001/targets", targets
        )
        login = re.findall(r"\n +(authorization: .*)", manual)[0].replace(
            "/etc/prometheus/flowfabric.token", "..."
        )
        job = f"job_name: flowfabric, scrape_interval: 1s, {login}, {discovery}".replace("...", str(token))
        config.write_text(f"scrape_configs: [{{{job}}}]")
        lab.start(
            "router",
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={tmp_path}/data",
            "--log.level=error",
        )

        def get(url: str) -> str:
            curl = 'curl -s --noproxy "*" --oauth2-bearer "$1" "$2" || true'
            return str(lab.run("router", "sh", "-c", curl, "sh", token.read_text().strip(), url))

        nodes = len(lab.info["forwarders"]) + len(lab.info["backends"])
        health = "http://127.0.0.1:9090/api/v1/targets"
        wait_until(lambda: get(health).count('"health":"up"') == nodes, "all are scraped", patience_s=60)

        file = Path(lab.backend(1, 0)["config"])
        file.write_text(re.sub(r"(?m)^admin = .*$", 'admin = "127.0.0.1:7011"', file.read_text()))
        lab.do("agent_restart", site=1, backend=0, restart_after_ms=0)
        wait_until(lambda: [] in [one["targets"] for one in json.loads(get(targets))], "the host is left out")
