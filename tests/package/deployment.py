"""Three sites built by hand from an unpacked package, as docs/operate/deploy.md says, without the lab.

Each machine is a network, mount and process namespace with its own /etc/flowfabric and /run. One router
joins them all, and has no way out. The nodes are confined as their units say.
"""

import ctypes
import re
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stalls import STRICT

SITES = {"ams": "10.1.0", "fra": "10.2.0", "lon": "10.3.0"}
ANYCAST = "198.51.100.1"
CLONE_NEWNET = 0x40000000
CONFINE = Path(__file__).with_name("confine.py").resolve()

SHARED = """
sites = ["ams", "fra", "lon"]

[etcd]
endpoints = ["https://10.1.0.5:2379", "https://10.2.0.5:2379", "https://10.3.0.5:2379"]
ca_file = "etcd-ca.pem"
cert_file = "node.pem"
key_file = "node-key.pem"

[[service]]
name = "web"
addresses = ["198.51.100.1"]
protocols = ["tcp"]
ports = [80]

[node]
site = "{site}"
address = "{address}:7000"
admin = "127.0.0.1:7002"
max_flows = 10000
"""

ROLES = {
    "forwarder": """
[forwarder]
number = 0

[players]
kind = "tun"
interface = "flowfabric0"

[routing]
kind = "bird"
""",
    "agent": """
[agent]
name = "web"

[servers]
kind = "tun"
interface = "flowfabric0"

[[backend]]
name = "nginx"
check = { kind = "http", address = "127.0.0.1:80", path = "/healthz", interval_ms = 100 }
""",
}

INIT = "flowfabric init ." + "".join(f" --etcd https://{net}.5:2379" for net in SITES.values())

# What Debian's unit does.
ETCD = "set -a; . /etc/default/etcd; ETCD_DATA_DIR=/run/etcd exec setpriv --reuid=etcd etcd"

NGINX = """
daemon off; master_process off; pid /run/nginx.pid; events {}
http { access_log off; keepalive_requests 1000000; server { listen 80; root /run/www; } }
"""

ROUTER_BIRD = """
router id 192.0.2.1;
define ROUTER_AS = 64500;
define ANYCAST4 = [198.51.100.1/32];
define ANYCAST6 = [2001:db8::1/128];
protocol device {}
include "/run/shipped.conf";
protocol bgp ams from flowfabric_forwarder { neighbor 10.1.0.2 as 64512; }
protocol bgp fra from flowfabric_forwarder { neighbor 10.2.0.2 as 64512; }
protocol bgp lon from flowfabric_forwarder { neighbor 10.3.0.2 as 64512; }
"""

FORWARDER_BIRD = """
router id {net}.2;
define FLOWFABRIC_AS = 64512;
protocol device {{}}
include "/run/shipped.conf";
protocol bgp router_a from flowfabric_router {{ neighbor {net}.1 as 64500; }}
"""

# /etc is overlaid so that the machine can have an /etc/flowfabric without touching the real one.
BOOT = """
mount -t tmpfs run /run
mkdir /run/upper /run/work
mount -t overlay etc -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work /etc
rm -rf /etc/flowfabric
mkdir /etc/flowfabric
ip link set lo up
echo
exec sleep 300
"""


def wait_until(condition, what):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.05)


class Machine:
    def __init__(self, name, folder, root):
        self.log = folder / f"{name}.log"
        self.folder = folder
        self.environment = {"PATH": f"{root}/usr/bin:/usr/sbin:/usr/bin"}
        self.programs = []
        isolate = ["unshare", "--net", "--mount", "--pid", "--kill-child"]
        self.box = subprocess.Popen([*isolate, "sh", "-ec", BOOT], stdout=subprocess.PIPE)
        assert self.box.stdout.readline() == b"\n"
        self.pid = int(Path(f"/proc/{self.box.pid}/task/{self.box.pid}/children").read_text())

    def command(self, *words):
        enter = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--pid", f"--wdns={self.folder}"]
        return [*enter, *words]

    def run(self, script, status=0, text=None):
        done = subprocess.run(
            self.command("bash", "-ec", script),
            env=self.environment,
            input=text,
            text=True,
            capture_output=True,
            timeout=60,
        )
        assert status in (None, done.returncode), done.stdout + done.stderr
        return done.stdout + done.stderr

    def write(self, path, text):
        self.run(f"cat >{path}", text=text)

    def start(self, line):
        with self.log.open("a") as log:
            self.programs.append(
                subprocess.Popen(self.command(*line.split()), env=self.environment, stdout=log, stderr=log)
            )

    def socket(self):
        def enter_and_open():
            with Path(f"/proc/{self.pid}/ns/net").open() as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
            return socket.socket()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_open).result()

    def power_off(self):
        """The end of a namespace's first process takes all the others with it."""
        self.box.kill()
        for program in [self.box, *self.programs]:
            program.communicate(timeout=30)
        self.programs = []


class Deployment:
    def __init__(self, folder, root):
        self.folder, self.root = folder, root
        self.machines = {}

    def __getitem__(self, name):
        return self.machines[name]

    def boot(self, name):
        self.machines[name] = Machine(name, self.folder, self.root)
        return self[name]

    def plug_in(self, name, bridge, net, host):
        machine = self.boot(name)
        self["router"].run(f"""
            ip link add {name} master {bridge} up type veth peer eth0 netns /proc/{machine.pid}/ns/net""")
        machine.run(f"""ip address add {net}.{host}/24 dev eth0
            ip link set eth0 up
            ip route add default via {net}.1""")
        return machine

    def build(self):
        router = self.boot("router")
        advice = router.run(INIT)
        router.run("sysctl -w net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1")
        for number, (bridge, net) in enumerate({"players": "192.0.2", **SITES}.items()):
            router.run(f"""ip link add {bridge} address 02:00:00:00:00:0{number} up type bridge
                ip address add {net}.1/24 dev {bridge}""")
        self.start_bird(router, "router", ROUTER_BIRD)
        self.plug_in("client", "players", "192.0.2", 9)
        install = "".join(re.findall(r"install .*\n", advice))
        for number, (site, net) in enumerate(SITES.items()):
            member = self.plug_in(f"{site}-etcd", site, net, 5)
            member.run(install.replace("etcd0", f"etcd{number}") + "install -d -o etcd /run/etcd")
            member.write("/run/start", ETCD)
            member.start("sh /run/start")
        for site, net in SITES.items():
            forwarder = self.start_node(site, "forwarder", 2, "net.ipv4.ip_forward=1")
            self.start_bird(forwarder, "forwarder", FORWARDER_BIRD.format(net=net))
            host = self.start_node(site, "agent", 3, "net.ipv4.conf.all.arp_ignore=1")
            host.run(f"mkdir /run/www; echo {site} | tee /run/www/index.html /run/www/healthz")
            host.write("/run/nginx.conf", NGINX)
            host.start("nginx -e stderr -c /run/nginx.conf")

    def shipped_bird(self, role: str) -> str:
        return (self.root / f"usr/share/flowfabric/bird/{role}.conf").read_text()

    def start_bird(self, machine, role, text):
        """BFD waits 3 s until a site is to be cut, or a stall of this machine would end every session."""
        shipped = self.shipped_bird(role)
        patient = shipped.replace("multiplier 3;", "multiplier 60;")
        machine.write("/run/shipped.conf", shipped if STRICT else patient)
        machine.write("/run/bird.conf", text)
        machine.start("bird -f -g bird -c /run/bird.conf -s /run/bird.ctl")

    def start_node(self, site, role, host, sysctl):
        machine = self.plug_in(f"{site}-{role}", site, SITES[site], host)
        machine.run(f"""systemd-sysusers {self.root}/usr/lib/sysusers.d/flowfabric.conf
            install -d -m 2750 -g flowfabric /etc/flowfabric""")
        file = f"/etc/flowfabric/{role}.toml"
        machine.write(file, SHARED.format(site=site, address=f"{SITES[site]}.{host}") + ROLES[role])
        machine.run(f"""sysctl -w {sysctl}
            install -m 640 fabric.key etcd-ca.pem node.pem node-key.pem /etc/flowfabric
            flowfabric config check""")
        unit = f"{self.root}/usr/lib/systemd/system/flowfabric-{role}.service"
        node = f"unshare --mount {sys.executable} -B {CONFINE} {unit} {self.root}/usr/bin/flowfabric"
        machine.write("/run/start", f"echo $$ >/run/node.pid; exec {node}")
        machine.start("sh /run/start")
        return machine

    def use_shipped_bfd(self, site: str) -> None:
        def is_known() -> bool:
            rows = self["router"].run("birdc -s /run/bird.ctl show bfd sessions").splitlines()
            return not any(row.startswith(f"{SITES[site]}.2 ") and row.endswith(" 3.000") for row in rows)

        forwarder = self[f"{site}-forwarder"]
        assert not is_known()
        forwarder.write("/run/shipped.conf", self.shipped_bird("forwarder"))
        assert "Reconfigured" in forwarder.run("birdc -s /run/bird.ctl configure soft")
        wait_until(is_known, "the router has the shipped time-out")

    def cut_power(self, site):
        if not STRICT:
            self.use_shipped_bfd(site)
        # The link goes first, or the dying kernels would still close their sockets.
        self["router"].run(f"ip link set {site} down")
        for part in ["forwarder", "agent", "etcd"]:
            self.machines.pop(f"{site}-{part}").power_off()

    def close(self):
        for machine in self.machines.values():
            machine.power_off()
