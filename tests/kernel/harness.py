"""Drives `flowfabric lab` as a user would, and opens sockets in its namespaces."""

import concurrent.futures
import contextlib
import ctypes
import json
import os
import signal
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

HERE = Path(__file__).parent
PROGRAM = os.environ.get("FLOWFABRIC", str(HERE.parent.parent / "build" / "flowfabric"))
CLONE_NEWNET = 0x40000000
ECHO_PORT = 7000
TUN = "flowfabric0"

SITES = 4
CONVERGENCE_MS = 300
BACKENDS = [(site, number) for site in range(SITES) for number in range(2)]
SMALLEST_TOPOLOGY = """
[topology]
sites = 3
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = 2
client_rtt_ms = 2
"""
TOPOLOGY = f"""
[topology]
sites = {SITES}
forwarders_per_site = 2
backends_per_site = 2
site_rtt_ms = 20
client_rtt_ms = 10
convergence_ms = {CONVERGENCE_MS}
"""


def wait_until(condition, what, patience_s=20):
    deadline = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.02)


def processes_that_mention(text):
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            found += [int(path.name)] if os.fsencode(text) in (path / "cmdline").read_bytes() else []
    return found


class Lab:
    def __init__(self, folder, *flags, topology=TOPOLOGY):
        self.folder = folder / "lab"
        self.programs = []
        self.contained = []
        self.namespaces = {}
        scenario = folder / "scenario.toml"
        scenario.write_text(topology)
        subprocess.run(self.command("up", scenario, "--kernel", *flags), check=True, timeout=120)
        self.info = json.loads((self.folder / "lab.json").read_text())
        self.vips = {socket.AF_INET: self.info["vip"], socket.AF_INET6: self.info["vip6"]}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for program in self.contained:
            program.kill()
            program.communicate(timeout=10)
        for descriptor in self.namespaces.values():
            os.close(descriptor)
        subprocess.run(self.command("down"), check=True, timeout=60)
        for program in self.programs:
            program.communicate(timeout=10)
        assert (self.folder / "lab.log").read_text() == "the lab is down\n", "a node has failed"

    def command(self, verb, *words):
        return [PROGRAM, "lab", verb, "--dir", str(self.folder), *map(str, words)]

    def do(self, action, **keys):
        words = [f"{key}={value}" for key, value in keys.items()]
        subprocess.run(self.command("do", action, *words), check=True, stdout=sys.stderr, timeout=60)

    def start(self, place, *words, **options):
        """`place` is such as "client" or "backend 2 0"."""
        command = self.command("exec", *place.split(), "--", *words)
        self.programs.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options))
        return self.programs[-1]

    def run(self, place, *words):
        command = self.command("exec", *place.split(), "--", *words)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=60).stdout

    def inside(self, place, work):
        """Returns work(), called on a thread in the place's namespace."""
        if place not in self.namespaces:
            visitor = self.start(place, "sh", "-c", "echo; exec sleep 60")
            visitor.stdout.readline()
            self.namespaces[place] = os.open(f"/proc/{visitor.pid}/ns/net", os.O_RDONLY)
            visitor.kill()

        def enter_and_work():
            assert ctypes.CDLL(None).setns(self.namespaces[place], CLONE_NEWNET) == 0
            return work()

        with concurrent.futures.ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_work).result()

    def open(self, family, kind=socket.SOCK_STREAM, protocol=0, place="client"):
        made = self.inside(place, lambda: socket.socket(family, kind, protocol))
        made.settimeout(10)
        return made

    def connect(self, family, kind=socket.SOCK_STREAM, place="client", port=ECHO_PORT):
        made = self.open(family, kind, place=place)
        made.connect((self.vips[family], port))
        return made

    def status(self, node):
        curl = ["curl", "-fsS", "--noproxy", "*", "--oauth2-bearer", self.info["admin_token"]]
        return json.loads(self.run("router", *curl, node["admin"] + "/status"))

    def forwarder_statuses(self, site):
        return [self.status(node) for node in self.info["forwarders"] if node["site"] == site]

    def leave_kernel(self, site):
        """Restarts the site's first forwarder and agent with `in_kernel = false`."""
        forwarder = next(node for node in self.info["forwarders"] if node["site"] == site)
        for node, table in ((forwarder, "[players]\n"), (self.backend(site, 0), "[servers]\n")):
            config = Path(node["config"])
            config.write_text(config.read_text().replace(table, table + "in_kernel = false\n"))
        self.do("forwarder_crash", site=site, forwarder=0, restart_after_ms=0)
        self.do("agent_restart", site=site, backend=0, restart_after_ms=0)

        def is_back(node):
            with contextlib.suppress(subprocess.CalledProcessError):
                status = self.status(node)
                return status["ready"] and status["packet_path"] == "user_space"
            return False

        wait_until(lambda: is_back(forwarder) and is_back(self.backend(site, 0)), "both are back")

    @contextlib.contextmanager
    def frozen(self, node):
        processes = processes_that_mention(node["config"])

        def signal_all(number):
            for process in processes:
                with contextlib.suppress(ProcessLookupError):  # A frozen keeper of routes is killed.
                    os.kill(process, number)

        signal_all(signal.SIGSTOP)
        try:
            yield
        finally:
            signal_all(signal.SIGCONT)

    @staticmethod
    def fabric_port(node, key):
        return tomllib.loads(Path(node["config"]).read_text())["node"][key].rpartition(":")[2]

    def backend(self, site, number):
        return [node for node in self.info["backends"] if node["site"] == site][number]

    def handovers(self):
        return sum(log.read_text().count("has taken over") for log in self.folder.rglob("*.log"))

    def serve_echo(self, backends=BACKENDS):
        servers = [
            self.start(f"backend {site} {n}", sys.executable, HERE / "echo_server.py", site, n, ECHO_PORT)
            for site, n in backends
        ]
        for server in servers:
            assert server.stdout.readline() == "ready\n"
        return servers

    def serve_echo_in(self, place):
        """In a container, whose programs the lab does not know and so cannot end."""
        command = [sys.executable, HERE / "echo_server.py", *place.split()[1:], str(ECHO_PORT)]
        server = self.inside(place, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.contained.append(server)
        assert server.stdout.readline() == "ready\n"

    def wait_for_port(self, place, port):
        wait_until(lambda: self.run(place, "ss", "-Hlntu", f"sport = {port}"), f"{place} listens on {port}")


def receive_exactly(connection, size):
    received = bytearray()
    while len(received) < size:
        piece = connection.recv(size - len(received))
        assert piece, "the connection was closed"
        received += piece
    return bytes(received)


def read_greeting(connection):
    """What echo_server.py says first: its site and number, and whom it sees."""
    line = b""
    while not line.endswith(b"\n"):
        line += receive_exactly(connection, 1)
    return json.loads(line)


def assert_echoes(connection, size):
    sent = os.urandom(size)
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(connection.sendall, sent)
        assert receive_exactly(connection, size) == sent
