"""A lab in which all players come in at site 0, and are served by the host of site 1."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from socket import AF_INET, AF_INET6

from harness import SMALLEST_TOPOLOGY, Lab, wait_until

FORWARDER = "forwarder 0 0"
HOST = "backend 1 0"


@contextlib.contextmanager
def one_host_lab(folder: Path) -> Iterator[Lab]:
    with Lab(folder, "--bgp", topology=SMALLEST_TOPOLOGY) as lab:
        for site in (0, 2):
            lab.do("backend_drain", site=site, backend=0)
        lab.serve_echo([(1, 0)])
        forwarder = lab.info["forwarders"][0]
        link = lab.run(FORWARDER, "ip", "-6", "-brief", "address", "show", "eth0").split()[2].split("/")[0]
        for family, gateway in ((AF_INET, forwarder["address"]), (AF_INET6, link)):
            lab.run("router", "ip", "route", "add", lab.vips[family], "via", gateway, "metric", 1)
        wait_until(lambda: lab.status(forwarder)["hosts_accepting"] == 1, "one host takes players")
        wait_until(lambda: lab.status(forwarder)["packet_path"] == "kernel", "the programs are loaded")
        yield lab
