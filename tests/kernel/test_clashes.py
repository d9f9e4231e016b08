"""A node that cannot work where it is started says why, and harms none that runs."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PROGRAM, Lab
from one_host import FORWARDER, HOST, assert_served, one_host_lab


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with one_host_lab(tmp_path_factory.mktemp("lab")) as lab:
        yield lab


def set_key(text: str, key: str, value: str) -> str:
    text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
    assert count == 1, key
    return text


def second_node(model: dict, beside: dict) -> Path:
    """A file like `model`'s, for another node on the machine of `beside`."""
    file = Path(model["config"])
    text = file.read_text()
    changes = {
        "address": f"{beside['address']}:6000",
        "admin": "127.0.0.1:6001",
        "interface": "second0",
        "state_dir": str(file.with_name("second-state")),
    }
    for key, value in changes.items():
        text = set_key(text, key, f'"{value}"')
    (second := file.with_name("second.toml")).write_text(text)
    return second


def refusal(lab: Lab, place: str, *words: object) -> str:
    process = lab.start(place, PROGRAM, *words, stderr=subprocess.STDOUT)
    said, _ = process.communicate(timeout=20)
    assert process.returncode != 0, said
    return str(said)


def test_an_agent_does_not_start_beside_a_forwarder(lab: Lab) -> None:
    file = second_node(lab.backend(0, 0), beside=lab.info["forwarders"][0])
    assert "a forwarder runs on this machine" in refusal(lab, FORWARDER, "agent", "--config", file)
    assert_served(lab)


def test_a_forwarder_does_not_start_beside_an_agent(lab: Lab) -> None:
    file = second_node(lab.info["forwarders"][1], beside=lab.backend(1, 0))
    lab.run(HOST, "sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
    assert "cannot share a machine" in refusal(lab, HOST, "forwarder", "--config", file)
    assert_served(lab)


def test_the_check_refuses_a_service_with_the_agents_port(lab: Lab) -> None:
    host = lab.backend(1, 0)
    file = second_node(host, beside=host)
    file.write_text(set_key(file.read_text(), "ports", '["5990-6000"]'))
    assert "node.address: port 6000 is also one of service" in refusal(lab, HOST, "config", "check", file)
