"""The other tests keep state_dir in memory. Here nodes wait for their disks, and no player may."""

import subprocess

from loopback_fabric import Fabric, eventually


def test_players_are_served_while_every_nodes_fsync_hangs(fabric: Fabric) -> None:
    port = fabric.player_of("east")
    traces = {node: fabric.folder / f"{node}.calls" for node in fabric.processes if node != "etcd"}
    hang = ["strace", "-f", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]
    tracers = [
        subprocess.Popen([*hang, "-o", trace, "-p", str(fabric.processes[node].pid)], stderr=subprocess.PIPE)
        for node, trace in traces.items()
    ]
    try:
        for tracer in tracers:
            assert b"attached" in tracer.stderr.readline()
        fabric.run("block", "add", "198.18.0.1")
        eventually(lambda: all("sync(" in traces[node].read_text() for node in traces if "agent" in node))
        while fabric.received(port):
            pass
        assert fabric.play(port)[0] == "east"
        assert any(fabric.play(newcomer)[0] == "east" for newcomer in range(20000, 20200))
    finally:
        for tracer in tracers:
            tracer.kill()
            tracer.communicate()
