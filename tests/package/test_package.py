"""The Debian package, unpacked away from the checkout, has what an operator needs, and works."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ROLES = ["forwarder", "agent"]


def run(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture
def program(root):
    return root / "usr/bin/flowfabric"


@pytest.fixture
def shared(root):
    return root / "usr/share/flowfabric"


def unit_text(root, role):
    return (root / f"usr/lib/systemd/system/flowfabric-{role}.service").read_text()


def test_it_names_its_version_and_libraries(deb, root, program):
    version = run("dpkg-deb", "--field", deb, "Version").strip()
    assert run(program, "--version").strip() == f"flowfabric {version}"
    assert f"## {version}\n" in (root / "usr/share/doc/flowfabric/CHANGELOG.md").read_text()
    depends = run("dpkg-deb", "--field", deb, "Depends")
    assert "libssl3" in depends
    assert "-dev" not in depends
    assert "PATH)" not in run("readelf", "--dynamic", program)


def test_the_files_that_the_manual_names_are_there(shared):
    for name in [
        "alerts.yml",
        "dashboard.json",
        "bird/forwarder.conf",
        "wireshark/flowfabric.lua",
        "scenarios/site-loss.toml",
    ]:
        assert (shared / name).is_file()


def test_the_manuals_links_lead_to_installed_files(root: Path) -> None:
    manual = root / "usr/share/doc/flowfabric"
    assert "examples/matchmaker.py)" in (manual / "games/claims.md").read_text()
    for page in manual.rglob("*.md"):
        for link in re.findall(r"\]\(([^):# ]+)[)#]", page.read_text()):
            assert (page.parent / link).exists(), f"{page}: {link}"


def test_the_nodes_program_holds_no_lab(program, tmp_path):
    assert b"convergence_ms" in program.with_name("flowfabric-lab").read_bytes()
    assert b"convergence_ms" not in program.read_bytes()
    alone = subprocess.run([shutil.copy(program, tmp_path), "simulate"], text=True, capture_output=True)
    assert alone.returncode == 1
    assert f"needs {tmp_path}/flowfabric-lab" in alone.stderr


def test_the_manual_page_has_every_command(root, program):
    page = root / "usr/share/man/man1/flowfabric.1"
    shown = subprocess.run(["man", "--warnings", "--local-file", page], text=True, capture_output=True)
    assert (shown.returncode, shown.stderr) == (0, "")
    commands = re.findall(r"^  ([a-z-]+)", run(program, "--help").partition("Subcommands:")[2], re.MULTILINE)
    assert "drill" in commands
    assert [name for name in commands if not re.search(rf"^ +{name}\b", shown.stdout, re.MULTILINE)] == []


@pytest.mark.parametrize("role", ROLES)
def test_systemd_accepts_the_unit(root, program, role, tmp_path):
    unit = tmp_path / f"flowfabric-{role}.service"
    unit.write_text(unit_text(root, role).replace("/usr/bin/flowfabric", str(program)))
    assert run("systemd-analyze", "verify", "--man=no", unit, stderr=subprocess.STDOUT) == ""


@pytest.mark.parametrize("role", ["forwarder", "agent"])
def test_a_node_runs_ahead_of_the_game_servers(root, role):
    assert {"CPUWeight=10000", "Nice=-10", "MemorySwapMax=0"} <= set(unit_text(root, role).splitlines())


def test_the_agents_table_outlives_a_restart(root):
    assert {"RuntimeDirectory=flowfabric flowfabric-tables", "RuntimeDirectoryPreserve=yes"} <= set(
        unit_text(root, "agent").splitlines()
    )


def starts(program, role, config, capabilities):
    """Whether the node, alone in a network namespace, sets up its devices and goes on to wait for etcd."""
    address = re.search(r'^address = "(.*):', config.read_text(), re.MULTILINE)[1]
    prepare = f"ip link set lo up && ip address add {address} dev lo && echo 1 >/proc/sys/net/ipv4/ip_forward"
    allowed = "".join(f",+{name.removeprefix('CAP_').lower()}" for name in capabilities)
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    isolate = ["unshare", "--net", *user, "sh", "-c", prepare + ' && exec "$@"', "sh"]
    command = [*isolate, "setpriv", f"--bounding-set=-all{allowed}", program, role, "--config", config]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        try:
            # The control plane comes after the devices.
            return any("etcd is unavailable" in line for line in node.stderr)
        finally:
            node.kill()


@pytest.mark.parametrize("role", ROLES)
def test_the_example_needs_exactly_its_units_capabilities(root, program, shared, role, tmp_path):
    if role == "agent" and os.geteuid() != 0:
        pytest.skip("a user namespace cannot load BPF programs")
    config = Path(shutil.copy(shared / f"examples/{role}.toml", tmp_path))
    config.write_text(config.read_text().replace("[agent]", '[agent]\nstate_dir = "state"'))
    run(program, "key", "new", tmp_path / "fabric.key")
    run(program, "certificates", tmp_path, "--etcd", "https://192.0.2.5:2379")
    granted = set(re.search(r"^AmbientCapabilities=(.*)", unit_text(root, role), re.MULTILINE)[1].split())
    assert starts(program, role, config, granted)
    # Without CAP_PERFMON, the verifier of Linux 6.1 refuses the BPF programs, and later ones do not.
    # A forwarder with no CAP_BPF tunnels in user space.
    for capability in granted - {"CAP_PERFMON", "CAP_BPF" if role == "forwarder" else ""}:
        assert not starts(program, role, config, granted - {capability})


def test_a_drill_runs_from_it(program, tmp_path):
    # Slow motion and a clock step need the library that the program carries inside itself.
    (tmp_path / "drill.toml").write_text("""
        name = "packaged"
        duration_ms = 5000
        topology = { sites = 3, forwarders_per_site = 1, backends_per_site = 1 }
        traffic = [{ name = "players", connections = 300, new_per_s = 20 }]
        event = [
          { at_ms = 500, do = "clock_step", site = 1, by_ms = 60000 },
          { at_ms = 1500, do = "site_down", site = 0 },
        ]
    """)
    options = ["--slow", "auto", "--allow-excused", "--report", "report.json"]
    subprocess.run([program, "drill", "drill.toml", *options], cwd=tmp_path, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["slow_motion"]["factor"] > 1
    assert report["connections"]["moved_survived"] > 0


@pytest.mark.parametrize(
    ("installed", "is_active", "forwarders", "status"),
    [
        ("0.5.1", "true", """echo '[{"name": "ams/0"}]'""", 1),
        ("0.5.1", "true", "false", 1),
        ("0.5.1", "true", "echo '[]'", 0),
        ("0.5.1", "false", "false", 0),
        ("0.6.0", "true", """echo '[{"name": "ams/0"}]'""", 0),
    ],
)
def test_it_is_not_installed_while_forwarders_with_other_datagrams_run(
    deb: Path, tmp_path: Path, installed: str, is_active: str, forwarders: str, status: int
) -> None:
    run("dpkg-deb", "--control", deb, tmp_path / "control")
    for name, script in {"systemctl": is_active, "flowfabric": forwarders}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    path = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    done = subprocess.run([tmp_path / "control/preinst", "upgrade", installed], env=path, capture_output=True)
    assert done.returncode == status
    assert (b"Stop them first" in done.stderr) == (status == 1)
