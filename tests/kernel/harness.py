"""Drives `flowfabric lab` as a user would, and opens sockets in its namespaces."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import itertools
import json
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from lost_datagrams import OVERDUE_AFTER_S, note_received, note_sent, send_again, those_that_met_a_hitch
from newcomers import Greeting, connect_stream, events_of, greetings, note_arrival, repeat_refused_greetings
from running_clock import Stopwatch, for_a_while, rest
from stalls import STRICT

HERE = Path(__file__).parent
PROGRAM = os.environ.get("FLOWFABRIC", str(HERE.parent.parent / "build" / "flowfabric"))
CLONE_NEWNET = 0x40000000
IP_LOCAL_PORT_RANGE = 51
PORTS_OF_A_SOCKET = 8
USUAL_TIMEOUT_S = 10  # A test that expects silence sets a shorter one.
ECHO_PORT = 7000
ROUTER = "198.18.0.1"
TUN = "flowfabric0"
TRIAL = b"are you there? "  # It begins a datagram whose answer may come late, or never.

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
    stopwatch = Stopwatch()
    while not condition():
        assert stopwatch.running_s < patience_s, f"never happened: {what}"
        time.sleep(0.02)


def let_nodes_look() -> None:
    """For a change that no status shows. A node looks at its machine's network every 210 ms."""
    rest(0.7)


def forget_neighbours(device: str) -> str:
    """A script. One flush fails if Linux removes an entry that it has listed."""
    return " || ".join([f"ip neighbour flush dev {device}"] * 3)


def readable(sockets: list[socket.socket], patience_s: float) -> list[socket.socket]:
    """Like select(), in running time."""
    stopwatch = Stopwatch()
    while True:
        ready = list(events_of(sockets, wait_ms=5))
        if not repeat_refused_greetings() and (ready or stopwatch.running_s >= patience_s):
            return ready


class LabSocket(socket.socket):
    """It waits for data in running time."""

    has_yet_to_greet = False

    def join(self, address: tuple[str, int]) -> None:
        """Like connect(), for a player who is to be served: see newcomers.py."""
        if self.type == socket.SOCK_STREAM:
            connect_stream(self, address)
        else:
            self.connect(address)
            self.has_yet_to_greet = True

    def send(self, data: bytes) -> int:
        if self.has_yet_to_greet:
            greetings[self], self.has_yet_to_greet = Greeting(), False
        elif self in greetings:
            repeat_refused_greetings()
        if greeting := greetings.get(self):
            greeting.datagrams.append(data)
        note_sent(self, data)
        return super().send(data)

    def sendto(self, data: bytes, *flags_and_address) -> int:
        note_sent(self, data, flags_and_address[-1])
        return super().sendto(data, *flags_and_address)

    def wait_for_data(self) -> None:
        def comes_within(seconds: float) -> bool:
            return any(readable([self], 0) for _ in for_a_while(seconds, 0))

        if not self.timeout or readable([self], 0):
            return
        stopwatch = Stopwatch()
        if self.type == socket.SOCK_DGRAM and self.timeout >= USUAL_TIMEOUT_S:
            if comes_within(OVERDUE_AFTER_S):
                return
            if (lost := those_that_met_a_hitch()) and not comes_within(self.timeout - OVERDUE_AFTER_S):
                send_again(lost)
                stopwatch = Stopwatch()
        if not readable([self], self.timeout - stopwatch.running_s):
            raise TimeoutError

    def recv(self, size: int) -> bytes:
        self.wait_for_data()
        note_arrival(data := super().recv(size))
        note_received(self, data)
        return data

    def recvfrom(self, size: int) -> tuple[bytes, tuple[str, int]]:
        self.wait_for_data()
        data, sender = super().recvfrom(size)
        note_arrival(data)
        note_received(self, data)
        return data, sender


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
        self.first_ports = itertools.cycle(range(32768, 60992, PORTS_OF_A_SOCKET))
        scenario = folder / "scenario.toml"
        scenario.write_text(topology)
        self.come_up(self.command("up", scenario, "--kernel", *flags))
        self.info = json.loads((self.folder / "lab.json").read_text())
        self.vips = {socket.AF_INET: self.info["vip"], socket.AF_INET6: self.info["vip6"]}

    def come_up(self, command: list[str]) -> None:
        subprocess.run(command, check=True, timeout=120)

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
        log = (self.folder / "lab.log").read_text()  # It has the last lines of each node that has ended.
        assert log == "the lab is down\n", f"a node has failed:\n{log}"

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
        made = self.inside(place, lambda: LabSocket(family, kind, protocol))
        made.settimeout(USUAL_TIMEOUT_S)
        if kind == socket.SOCK_DGRAM and family in self.vips:
            # A socket that drew a closed one's port would continue that one's flow.
            first = next(self.first_ports)
            ports = struct.pack("I", (first + PORTS_OF_A_SOCKET - 1) << 16 | first)
            with contextlib.suppress(OSError):  # It takes Linux 6.3.
                made.setsockopt(socket.IPPROTO_IP, IP_LOCAL_PORT_RANGE, ports)
        return made

    def connect(self, family, kind=socket.SOCK_STREAM, place="client", port=ECHO_PORT):
        made = self.open(family, kind, place=place)
        made.join((self.vips[family], port))
        return made

    def knock(self, family, kind=socket.SOCK_STREAM, place="client", port=ECHO_PORT):
        """Like connect(), where a refusal is expected or counted."""
        made = self.open(family, kind, place=place)
        made.connect((self.vips[family], port))
        return made

    def status(self, node):
        curl = ["curl", "-fsS", "--noproxy", "*", "--oauth2-bearer", self.info["admin_token"]]
        return json.loads(self.run("router", *curl, node["admin"] + "/status"))

    def wait_for_agent(self, site: int, number: int) -> None:
        """Until one that is starting serves, or says why it cannot."""

        def has_started() -> bool:
            with contextlib.suppress(subprocess.CalledProcessError):
                status = self.status(self.backend(site, number))
                return status["ready"] or status["fault"] != ""
            return False

        wait_until(has_started, "the agent has started")

    def take_agent_away(self, site: int, number: int, for_ms: int) -> None:
        """Returns once its device is closed, or its successor has come before that could be seen."""
        config = self.backend(site, number)["config"]
        old = set(processes_that_mention(config))
        self.do("agent_restart", site=site, backend=number, restart_after_ms=for_ms)

        def has_gone() -> bool:
            return self.has_no_agent(site, number) or not old.issuperset(processes_that_mention(config))

        wait_until(has_gone, "the agent is away")

    @contextlib.contextmanager
    def agent_away(self, site: int, number: int, for_ms: int) -> Iterator[None]:
        """With STRICT=1, a lease on its configuration holds the successor up until the block has ended."""
        with Path(self.backend(site, number)["config"]).open() as config:
            if STRICT:
                fcntl.fcntl(config, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
                fcntl.fcntl(config, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            self.take_agent_away(site, number, for_ms)
            yield
            assert not STRICT or self.has_no_agent(site, number)

    def has_no_agent(self, site: int, number: int) -> bool:
        return "NO-CARRIER" in self.run(f"backend {site} {number}", "ip", "link", "show", TUN)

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


class BgpLab(Lab):
    """Its BFD waits for 3 s. With the shipped 150 ms, each hitch of the machine would end every BGP session.

    A site that goes down has the shipped setting by then. With STRICT=1 every site has it throughout.
    """

    def __init__(self, folder: Path, topology: str = TOPOLOGY) -> None:
        self.shipped: dict[Path, str] = {}
        super().__init__(folder, "--bgp", topology=topology)
        wait_until(self.has_converged, "every session has outlasted that, or is back")

    def come_up(self, command: list[str]) -> None:
        """The lab waits for all its sessions at once, so each BIRD is slowed as soon as it runs."""
        with concurrent.futures.ThreadPoolExecutor(1) as thread:
            up = thread.submit(super().come_up, command)
            while concurrent.futures.wait([up], 0.05).not_done:
                self.slow_bfd()
            up.result()
        self.slow_bfd()

    def slow_bfd(self) -> None:
        for log in [] if STRICT else self.folder.glob("*/*.bird.log"):
            if (file := log.with_suffix(".conf")) not in self.shipped and "Started" in log.read_text():
                self.shipped[file] = file.read_text()
                self.configure_bird(file, re.sub(r"multiplier \d+;", "multiplier 60;", self.shipped[file]))

    def has_converged(self) -> bool:
        forwarders = self.info["forwarders"]
        routes = "".join(
            self.run("router", "ip", "-6" if ":" in vip else "-4", "route", "show", vip)
            for vip in self.vips.values()
        )
        return routes.count("via") == 2 * len(forwarders) and all(
            self.status(node)["ready"] for node in forwarders
        )

    def do(self, action: str, **keys: object) -> None:
        if action == "site_down":
            self.use_shipped_bfd(keys["site"])
        super().do(action, **keys)

    def use_shipped_bfd(self, site: int) -> None:
        files = [file for file in self.shipped if file.name.startswith(f"s{site}-")]
        for file in files:
            self.configure_bird(file, self.shipped.pop(file))
        addresses = tuple(f"{node['address']} " for node in self.info["forwarders"] if node["site"] == site)

        def is_known() -> bool:
            rows = self.ask_bird(Path(self.info["bird"]), "show bfd sessions").splitlines()
            return not any(row.startswith(addresses) and row.endswith(" 3.000") for row in rows)

        wait_until(lambda: not files or is_known(), "the router has the shipped time-out")

    def configure_bird(self, file: Path, text: str) -> None:
        file.write_text(text)
        assert "Reconfigured" in self.ask_bird(file.with_suffix(".sock"), "configure soft")

    @staticmethod
    def ask_bird(path: Path, words: str) -> str:
        """From its socket's folder, since the whole path may be too long for an address."""
        return subprocess.check_output(
            ["birdc", "-s", path.name, words], cwd=path.parent, text=True, timeout=60
        )


def bypass_relay(lab: Lab) -> None:
    """The thread that delays what goes between sites cannot carry many tunnels, and joins them into runs."""
    rules = [
        f"udp dport {lab.fabric_port(host, 'wan_address')} ip daddr set {host['address']}"
        f" udp dport set {lab.fabric_port(host, 'address')} udp checksum set 0 accept;"
        for host in lab.info["backends"]
    ]
    hook = f"type filter hook prerouting priority raw; ip daddr != {ROUTER} accept; @th,64,8 < 0x80 accept;"
    lab.run("router", "nft", f"table ip tunnels {{ chain in {{ {hook} {' '.join(rules)} }}; }}")
    lab.run("router", "sysctl", *(f"net.ipv4.conf.{name}.send_redirects=0" for name in ("all", "sites")))


def is_answered(udp: socket.socket) -> bool:
    """It tries for a moment, and skips the answers to earlier tries."""
    udp.send(data := TRIAL + os.urandom(8))
    while readable([udp], 0.05):
        if (answer := udp.recv(200)) == data:
            return True
        assert answer.startswith(TRIAL)
    return False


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

    def send() -> None:
        """In pieces, since the time-out of sendall() is for the whole call."""
        for at in range(0, size, 1 << 20):
            connection.sendall(sent[at : at + (1 << 20)])

    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(send)
        assert receive_exactly(connection, size) == sent
