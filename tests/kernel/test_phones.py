"""Real QUIC clients keep their downloads through a change of address, a site's loss, and both at once."""

import contextlib
import itertools
import json
import os
import subprocess
from pathlib import Path
from socket import AF_INET, AF_INET6, SOCK_DGRAM

import pytest
from harms import EndedError
from harness import ECHO_PORT, HERE, PROGRAM, SMALLEST_TOPOLOGY, BgpLab, Lab, wait_until
from one_host import one_host_lab
from test_services import apply

QUIC_PORT = 4433
LOST_SITE = 2
PHONES = 6
# Each round trip takes at least 20 ms and brings at most 4 kB, so a download lasts at least 2 s.
FILE = os.urandom(400_000)
SLOWLY = ["--max-data=4K", "--max-window=0", "--max-stream-window=0"]
MOVING = "--change-local-addr=1s"
SERVICES = """
[[service]]
name = "game"
addresses = {addresses}
protocols = ["udp"]
ports = [{QUIC_PORT}, {ECHO_PORT}]
affinity = "quic"
"""
# The NAT gives each new socket another address.
OUTER_ADDRESSES = [f"192.0.2.{100 + number}" for number in range(6 * PHONES)]
NAT = """
for address in {addresses}; do ip address add $address/24 dev outer; done
nft 'insert rule inet nat out oif outer meta nfproto ipv4 counter' \\
    'snat ip to numgen inc mod {count} map {{ {map} }}'
"""


def server_id(lab: Lab, site: int) -> str:
    token = lab.run(
        "router", PROGRAM, "key", "token", "--claim", Path(lab.info["config"]).with_name("fabric.key")
    )
    curl = ["curl", "-fsS", "--noproxy", "*", "--oauth2-bearer", token.strip()]
    return json.loads(lab.run("router", *curl, lab.backend(site, 0)["admin"] + "/server-id"))["id"]


def prepare(lab: Lab, folder: Path) -> None:
    """The site that will be lost takes players, and serves none."""
    (folder / "file").write_bytes(FILE)
    services = folder / "services.toml"
    services.write_text(
        SERVICES.format(addresses=list(lab.vips.values()), QUIC_PORT=QUIC_PORT, ECHO_PORT=ECHO_PORT)
    )
    lab.do("backend_drain", site=LOST_SITE, backend=0)
    lab.run("router", PROGRAM, "service", "apply", services, "--config", lab.info["config"])
    script = f"""cc -shared -fPIC {HERE}/server_id_shim.c -o shim.so
        cc -shared -fPIC {HERE}/fresh_ports_shim.c -o ports.so
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \\
            -keyout key -out cert -subj /CN=game"""
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True, capture_output=True)
    for site in range(LOST_SITE):
        server = [
            "env",
            f"LD_PRELOAD={folder}/shim.so",
            f"SERVER_ID={server_id(lab, site)}",
            "gtlsserver",
            "-q",
        ]
        lab.start(
            f"backend {site} 0", *server, "-d", folder, "0.0.0.0", QUIC_PORT, folder / "key", folder / "cert"
        )
        lab.wait_for_port(f"backend {site} 0", QUIC_PORT)
    numbered = ", ".join(f"{number} : {address}" for number, address in enumerate(OUTER_ADDRESSES))
    nat = NAT.format(addresses=" ".join(OUTER_ADDRESSES), count=len(OUTER_ADDRESSES), map=numbered)
    lab.run("nat-router", "sh", "-ec", nat)
    forwarders = lab.info["forwarders"]
    wait_until(
        lambda: all(lab.status(one)["hosts_accepting"] == 2 for one in forwarders), "the drain is known"
    )


class Download:
    first_ports = itertools.count(20_000, 10)

    def __init__(self, lab: Lab, folder: Path, *options: str) -> None:
        folder.mkdir()
        self.file = folder / "file"
        client = ["env", f"LD_PRELOAD={folder.parent}/ports.so", f"FIRST_PORT={next(self.first_ports)}"]
        client += ["gtlsclient", "-q", "--timeout=10s", "--exit-on-all-streams-close", f"--download={folder}"]
        self.client = lab.start(
            "nat-client", *client, *SLOWLY, *options, lab.vips[AF_INET], QUIC_PORT, "https://game/file"
        )

    def has_begun(self) -> bool:
        return self.file.exists() and self.file.stat().st_size > 0

    def ends_whole(self) -> bool:
        self.client.wait(timeout=60)
        return self.file.read_bytes() == FILE


def check_a_stranger_in_the_kernel(lab: Lab, family: int) -> None:
    def in_kernel() -> int:
        return lab.status(lab.backend(0, 0))["counters"]["kernel_packets"]

    own, other = (b"\x40\x00" + bytes.fromhex(server_id(lab, site)) for site in range(2))
    with lab.connect(family, SOCK_DGRAM) as player:

        def passes_in_kernel() -> bool:
            before = in_kernel()
            for _ in range(10):
                player.send(own)
                assert player.recv(99) == own
            return in_kernel() - before > 15  # The replies alone would be too few.

        wait_until(passes_in_kernel, "the host's kernel carries the flow")
        player.send(other)
        with pytest.raises(ConnectionRefusedError):
            player.recv(99)


def test_downloads_go_on(tmp_path: Path) -> None:
    topology = SMALLEST_TOPOLOGY.replace("client_rtt_ms = 2", "client_rtt_ms = 20")
    with BgpLab(tmp_path, topology) as lab:
        prepare(lab, tmp_path)
        lab.serve_echo([(0, 0)])
        for family in (AF_INET, AF_INET6):
            check_a_stranger_in_the_kernel(lab, family)

        moving = [Download(lab, tmp_path / f"moving{number}", MOVING) for number in range(PHONES)]
        assert [one.ends_whole() for one in moving] == [True] * PHONES

        staying = [Download(lab, tmp_path / f"staying{number}") for number in range(PHONES)]
        both = [
            Download(lab, tmp_path / f"both{number}", f"--change-local-addr={100 + 200 * number}ms")
            for number in range(PHONES)
        ]
        wait_until(lambda: all(one.has_begun() for one in staying + both), "all are downloading")
        lab.do("site_down", site=LOST_SITE)
        assert [one.ends_whole() for one in staying + both] == [True] * 2 * PHONES
        assert f"counter packets {5 * PHONES} " in lab.run(
            "nat-router", "nft", "list", "table", "inet", "nat"
        )


@pytest.mark.xfail(strict=True, raises=EndedError, reason="docs/known-issues/moving-phone-at-its-limit.toml")
def test_known_issue_a_lone_phone_changes_its_port_more_often_than_its_limit(tmp_path: Path) -> None:
    def is_served_at_a_new_port() -> bool:
        with contextlib.suppress(ConnectionRefusedError), lab.knock(AF_INET, SOCK_DGRAM) as phone:
            phone.send(datagram)
            assert phone.recv(99) == datagram
            return True
        return False

    with one_host_lab(tmp_path) as lab:
        game = SERVICES.format(addresses=list(lab.vips.values()), QUIC_PORT=QUIC_PORT, ECHO_PORT=ECHO_PORT)
        apply(lab, game + "limits.flows_per_address = 2")
        datagram = b"\x40\x00" + bytes.fromhex(server_id(lab, 1))
        for _ in range(2):
            wait_until(is_served_at_a_new_port, "it moves within its limit")
        if not is_served_at_a_new_port():
            raise EndedError
