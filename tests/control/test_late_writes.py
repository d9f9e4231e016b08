"""A copy of a write may reach etcd at any later time, as from a member that was cut off."""

from collections.abc import Callable

import pytest
from etcd_link import behind_a_link
from loopback_fabric import Fabric, eventually, flowfabric


def claim_and_release(fabric: Fabric) -> None:
    for _ in range(2):  # A fabric's first claim is unlike the others.
        assert fabric.post("east-agent", "/claim?ports=7777&ttl_s=0") == 200
        assert fabric.post("east-agent", "/release?ports=7777") == 200


def release_and_claim(fabric: Fabric) -> None:
    claim_and_release(fabric)
    assert fabric.post("east-agent", "/claim?ports=7777&ttl_s=0") == 200


def commands(*lines: str) -> Callable[[Fabric], None]:
    def run(fabric: Fabric) -> None:
        for line in lines:
            fabric.run(*line.split())

    return run


def forwarder_stops(fabric: Fabric) -> None:
    fabric.processes["east-forwarder"].terminate()
    assert fabric.processes["east-forwarder"].wait(30) == 0
    eventually(lambda: fabric.ask("status")["sites"][2]["forwarders"] == 0)


def host_leaves(fabric: Fabric) -> None:
    fabric.kill("east-agent")
    flowfabric("agent", "--leave", "--config", fabric.file("east-agent"))


CHANGES = {
    "claim": claim_and_release,
    "release": release_and_claim,
    "host-drain": commands("backend drain east/host0", "backend undrain east/host0"),
    "servers-drain": commands("backend drain east", "backend undrain east"),
    "servers-undrain": commands("backend drain east", "backend undrain east", "backend drain east"),
    "site-drain": commands("site drain east", "site undrain east"),
    "forwarder": forwarder_stops,
    "host": host_leaves,
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_late_copy_of_any_write_changes_nothing(files: Fabric, change: str) -> None:
    link = behind_a_link(files, *files.nodes)
    files.start_all()
    CHANGES[change](files)
    link.close()
    writes = link.writes()
    assert len(writes) > len(files.nodes)
    settled = files.stored()
    for write in writes:
        link.deliver_again(write)
        assert files.stored() == settled, write
