"""Measures a loopback fabric with 100,000 claims in etcd, while its agents make 250 changes a second."""

import base64
import json
import multiprocessing
import statistics
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from loopback_fabric import SITES, Fabric, endpoint, eventually, flowfabric, udp_frame

STANDING = 100_000
CHANGES_PER_S = 250
CALLERS = 90  # Each waits for its claim to reach the forwarders.
LENGTH_S = 10


def post(url: str, body: bytes = b"", token: str = "") -> dict:
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"} if token else {})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return json.load(answer)


def fill(fabric: Fabric) -> None:
    """As if other hosts had claimed the ports of two more services."""
    value = base64.b64encode(json.dumps({"format": 1, "host": 1, "key": "none"}).encode()).decode()
    keys = [f"/flowfabric/claim/{1 + n // 60000}/{1 + n % 60000}".encode() for n in range(STANDING)]
    for first in range(0, STANDING, 125):
        puts = [{"key": base64.b64encode(key).decode(), "value": value} for key in keys[first : first + 125]]
        post(f"{fabric.etcd}/v3/kv/txn", json.dumps({"success": [{"request_put": p} for p in puts]}).encode())


def revision(fabric: Fabric) -> int:
    return int(post(f"{fabric.etcd}/v3/kv/range", b'{"key": "AA=="}')["header"]["revision"])


def churn(fabric: Fabric, number: int) -> int:
    token = flowfabric("key", "token", "--claim", fabric.folder / "fabric.key").strip()
    agent = fabric.url(f"{SITES[number % len(SITES)]}-agent", "")
    began, done = time.monotonic(), 0
    while time.monotonic() < began + LENGTH_S or done % 2:
        port = 10000 + 100 * number + done // 2
        post(f"{agent}/{('claim', 'release')[done % 2]}?ports={port}", token=token)
        done += 1
        time.sleep(max(0, began + done * CALLERS / CHANGES_PER_S - time.monotonic()))
    return done


def lags_ms(fabric: Fabric) -> list[float]:
    found, end = [], time.monotonic() + LENGTH_S
    while (began := time.monotonic()) < end:
        wanted = revision(fabric)
        while min(fabric.status(f"{site}-forwarder")["etcd_revision"] for site in SITES) < wanted:
            time.sleep(0.01)
        found.append(1000 * (time.monotonic() - began))
    return found


def trips_ms(fabric: Fabric) -> str:
    server = fabric.servers[fabric.play(5000)[0]]
    ingress = endpoint(fabric.config("west-forwarder")["players"]["listen"])
    time.sleep(0.2)
    fabric.received(0)
    server.settimeout(5)
    found, end = [], time.monotonic() + LENGTH_S
    with fabric.gateway() as player:
        while (began := time.monotonic()) < end:
            player.sendto(udp_frame(5000), ingress)
            server.recv(2000)
            found.append(1000 * (time.monotonic() - began))
            time.sleep(0.002)
    server.setblocking(False)
    return f"p50 {statistics.median(found):.2f}, p99 {statistics.quantiles(found, n=100)[-1]:.2f} ms"


def measure(fabric: Fabric) -> None:
    print("a packet, with no claims:", trips_ms(fabric), flush=True)
    fill(fabric)
    fabric.kill("east-forwarder")
    began = time.monotonic()
    fabric.start("east-forwarder")
    eventually(lambda: fabric.status("east-forwarder")["ready"])
    print(f"a forwarder's start: {time.monotonic() - began:.1f} s", flush=True)
    # In a process of its own, so that it does not wait for the threads below.
    player = multiprocessing.Process(target=lambda: print("a packet, in the churn:", trips_ms(fabric)))
    player.start()
    with ThreadPoolExecutor(CALLERS + 1) as threads:
        changes = [threads.submit(churn, fabric, number) for number in range(CALLERS)]
        lags = threads.submit(lags_ms, fabric)
    player.join()
    print(f"{sum(one.result() for one in changes) / LENGTH_S:.0f} changes a second")
    print(f"until every forwarder knows: {max(lags.result()):.0f} ms at most")
    listing = [
        "etcdctl",
        "--endpoints",
        fabric.etcd,
        "get",
        "--keys-only",
        "--prefix",
        "/flowfabric/claim/0/",
    ]
    print("left in etcd:", len(subprocess.check_output(listing).split()))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        running = Fabric(Path(folder), etcd_bytes=2**31)
        for node in running.nodes:
            running.file(node).write_text(running.file(node).read_text().replace('"7777"', '"1-65535"'))
        try:
            running.start_all()
            measure(running)
        finally:
            running.close()
