"""A dead forwarder's seats move through etcd, so the manual's single site must not lose both at once."""

import re
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

from loopback_fabric import flowfabric

DEPLOY = Path(__file__).parents[2] / "docs/operate/deploy.md"


def test_the_manuals_etcd_outlives_any_one_machine(tmp_path: Path) -> None:
    section = DEPLOY.read_text().partition("\n## One site\n")[2].replace("\\\n", "")
    flowfabric("init", tmp_path, *re.findall("flowfabric init fabric (.*)", section)[0].split())
    members = tomllib.loads((tmp_path / "ams-forwarder.toml").read_text())["etcd"]["endpoints"]
    machines = [urlsplit(member).hostname for member in members]
    assert 2 * max(map(machines.count, machines)) < len(machines)
