"""Nodes that are run as the packaged systemd units run them."""

import subprocess
from pathlib import Path

import pytest
from loopback_fabric import PROGRAM, Fabric

UNITS = Path(__file__).parents[2] / "packaging/systemd"


def reloads(fabric: Fabric, node: str) -> bool:
    role = node.split("-")[1]
    for line in (UNITS / f"flowfabric-{role}.service").read_text().splitlines():
        if not line.startswith("ExecReload="):
            continue
        command = line.removeprefix("ExecReload=").replace("/usr/bin/flowfabric", str(PROGRAM))
        command = command.replace(f"/etc/flowfabric/{role}.toml", str(fabric.file(node)))
        if subprocess.call(command.replace("$MAINPID", str(fabric.processes[node].pid)), shell=True) != 0:
            return False
    return True


@pytest.mark.parametrize("node", ["west-forwarder", "west-agent"])
def test_a_reload_fails_if_the_node_refuses_it(fabric: Fabric, node: str) -> None:
    assert reloads(fabric, node)
    fabric.edit(node, "[node]\n", "[node]\nmax_flows = 12345\n")
    assert not reloads(fabric, node)
