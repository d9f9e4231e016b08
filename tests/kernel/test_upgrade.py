"""Every node hands over to a new process while the kernel's own sockets talk through it."""

import os
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BACKENDS, SITES, TRIAL, BgpLab, assert_echoes, is_answered, read_greeting, wait_until
from hitches import Hitches

ROUTE_RETURNS_WITHIN_S = 7  # A forwarder that has stalled rightly loses its route, until BIRD looks again.


def upgrade_all(lab):
    steps = [("forwarder_upgrade", {"site": site, "forwarder": n}) for site in range(SITES) for n in range(2)]
    steps += [("agent_upgrade", {"site": site, "backend": n}) for site, n in BACKENDS]
    for done, (action, keys) in enumerate(steps, 1):
        lab.do(action, **keys)
        wait_until(lambda done=done: lab.handovers() == done, f"{action} {keys}")


def test_no_datagram_is_lost_and_no_route_is_withdrawn(tmp_path):
    with BgpLab(tmp_path) as lab, ThreadPoolExecutor(1) as thread:
        hitches = Hitches()
        lab.serve_echo()
        families = [socket.AF_INET, socket.AF_INET6]
        streams = [lab.connect(family) for family in families * 12]
        for stream in streams:
            read_greeting(stream)
        flows = [lab.connect(family, socket.SOCK_DGRAM) for family in families * 24]
        for flow in flows:
            wait_until(lambda flow=flow: is_answered(flow), "a flow has opened")
        routes = lab.start("router", "ip", "monitor", "route").stdout
        owed, rerouted_at = {}, []
        hitches.look()

        def collect(patience_s):
            for ready in select.select([routes, *flows], [], [], patience_s)[0]:
                if ready is routes:
                    if lab.info["vip"].encode() in os.read(routes.fileno(), 65536):
                        rerouted_at.append(time.monotonic())
                elif not (answer := ready.recv(100)).startswith(TRIAL):
                    del owed[answer]
            hitches.look()

        upgrading = thread.submit(upgrade_all, lab)
        sent = 0
        while not upgrading.done():
            sent += 1
            owed[b"%d" % sent] = time.monotonic()
            flows[sent % len(flows)].send(b"%d" % sent)
            time.sleep(0.0005)
            collect(0)
        upgrading.result()
        wait_until(
            lambda: collect(0.1) or all(map(hitches.explain, owed.values())), "every datagram comes back"
        )

        assert sent > 10 * len(flows)
        assert [at for at in rerouted_at if not hitches.explain(at, ROUTE_RETURNS_WITHIN_S)] == []
        for stream in streams:
            assert_echoes(stream, 10_000)
