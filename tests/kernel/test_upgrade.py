"""Every node hands over to a new process while the kernel's own sockets talk through it."""

import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BACKENDS, SITES, BgpLab, assert_echoes, read_greeting, wait_until


def upgrade_all(lab):
    steps = [("forwarder_upgrade", {"site": site, "forwarder": n}) for site in range(SITES) for n in range(2)]
    steps += [("agent_upgrade", {"site": site, "backend": n}) for site, n in BACKENDS]
    for done, (action, keys) in enumerate(steps, 1):
        lab.do(action, **keys)
        wait_until(lambda done=done: lab.handovers() == done, f"{action} {keys}")


def test_no_datagram_is_lost_and_no_route_is_withdrawn(tmp_path):
    with BgpLab(tmp_path) as lab, ThreadPoolExecutor(1) as thread:
        lab.serve_echo()
        families = [socket.AF_INET, socket.AF_INET6]
        streams = [lab.connect(family) for family in families * 12]
        for stream in streams:
            read_greeting(stream)
        flows = [lab.connect(family, socket.SOCK_DGRAM) for family in families * 24]
        routes = lab.start("router", "ip", "monitor", "route")
        owed = set()

        def collect(patience_s):
            for flow in select.select(flows, [], [], patience_s)[0]:
                owed.remove(flow.recv(100))

        upgrading = thread.submit(upgrade_all, lab)
        sent = 0
        while not upgrading.done():
            sent += 1
            owed.add(b"%d" % sent)
            flows[sent % len(flows)].send(b"%d" % sent)
            time.sleep(0.0005)
            collect(0)
        upgrading.result()
        wait_until(lambda: collect(0.1) or not owed, "every datagram comes back")

        assert sent > 10 * len(flows)
        routes.terminate()
        assert lab.info["vip"] not in routes.stdout.read()
        for stream in streams:
            assert_echoes(stream, 10_000)
