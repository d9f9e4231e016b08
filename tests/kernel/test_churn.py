"""A game host whose devices keep changing. That occupies the kernel's lock on them, so it runs alone."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Lab
from strict_host import shell, strict_host_lab


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with strict_host_lab(tmp_path) as running:
        yield running


def test_containers_networks_that_come_and_go_are_no_fault(lab: Lab) -> None:
    def count_faults() -> int:
        return sum(log.read_text().count("cannot carry players") for log in lab.folder.rglob("*.log"))

    before = count_faults()
    life = "ip link add br$i up type bridge; ip address add 172.20.$i.1/24 dev br$i; sleep 0.02"
    death = "ip link set br$i down; ip link delete br$i"
    shell(lab, f"for i in $(seq 8); do for _ in $(seq 50); do {life}; {death}; done & done; wait")
    assert count_faults() == before
