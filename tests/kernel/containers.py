"""A container on a lab's host, wired and published as Docker does it."""

import os

from harness import Lab

# As Docker's: masquerading on the way out, and nothing forwarded in but the published port.
WIRING = """
sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
ip link add docker0 up type bridge mcast_snooping 0
ip address add 172.17.0.1/24 dev docker0
ip address add fd17::1/64 dev docker0 nodad
ip link add box master docker0 up type veth peer name eth0 netns {pid}
nsenter -t {pid} -n sh -ec '
    sysctl -q net.ipv6.conf.eth0.accept_dad=0
    ip link set eth0 up
    ip address add 172.17.0.2/24 dev eth0
    ip address add fd17::2/64 dev eth0 nodad
    ip route add default via 172.17.0.1
    ip route add default via fd17::1'
nft 'table inet docker {{
    chain in {{ type nat hook prerouting priority dstnat; fib daddr type local jump published; }}
    chain published {{
        meta l4proto {{ tcp, udp }} th dport {published} dnat ip to 172.17.0.2:{port}
        meta l4proto {{ tcp, udp }} th dport {published} dnat ip6 to [fd17::2]:{port}
    }}
    chain out {{ type nat hook postrouting priority srcnat; iifname docker0 masquerade; }}
    chain through {{
        type filter hook forward priority filter; policy drop;
        ct state invalid drop; ct status dnat accept; ct state established,related accept
        iifname docker0 accept
    }}
}}'
"""
# As the CNI plugins `ptp` and `bandwidth` do it.
ADD_POD = "ip link add pod type veth peer name inner"
START_POD = "ip address add 172.18.0.1/32 dev pod; ip link set inner up; ip link set pod up"
LIMIT_POD = "tc qdisc add dev pod ingress"


def start_container(lab, site, number, published, port):
    """Returns its place, for lab.open() and lab.inside(). It lasts as long as the lab."""
    host, place = f"backend {site} {number}", f"container {site} {number}"
    keeper = lab.start(host, "unshare", "--net", "sh", "-c", "echo; exec sleep 600")
    keeper.stdout.readline()
    lab.namespaces[place] = os.open(f"/proc/{keeper.pid}/ns/net", os.O_RDONLY)
    lab.run(host, "sh", "-ec", WIRING.format(pid=keeper.pid, published=published, port=port))
    keeper.kill()
    return place


def add_container(lab: Lab, host: str, place: str, number: int, hardware_address: str = "") -> None:
    """Another on the first one's bridge, behind the device box{number}. Its addresses end in that number."""
    keeper = lab.start(host, "unshare", "--net", "sh", "-c", "echo; exec sleep 600")
    keeper.stdout.readline()
    lab.namespaces[place] = os.open(f"/proc/{keeper.pid}/ns/net", os.O_RDONLY)
    wiring = WIRING[WIRING.index("ip link add box") : WIRING.index("nft ")].format(pid=keeper.pid)
    for first in ("box", "172.17.0.2", "fd17::2"):
        wiring = wiring.replace(first, f"{first.removesuffix('2')}{number}")
    if hardware_address:
        wiring = wiring.replace("peer name eth0", f"peer name eth0 address {hardware_address}")
    # Or the bridge's hardware address would change with its ports.
    fixed = "ip link set docker0 address $(ip -brief link show docker0 | awk '{print $3}')"
    lab.run(host, "sh", "-ec", f"{fixed}\n{wiring}")
    keeper.kill()
