"""One drill on several "machines", each a process with a loopback address of its own."""

import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

PROGRAM = os.environ["FLOWFABRIC"]
SCENARIO = """
duration_ms = 6000
topology = {{ sites = 3, forwarders_per_site = 2, backends_per_site = 2, site_rtt_ms = {rtt_ms} }}
traffic = [{{ connections = 900, new_per_s = 60 }}]
event = [{{ at_ms = 500, do = "backend_weight", site = 1, backend = 1, weight = 200 }},
         {{ at_ms = 1000, do = "site_down", site = 2 }}]
"""
MIXED = ["client_threads = 1\nsites = [0]", "client_threads = 2\nsites = [1, 2]", "sites = [0, 2]"]
APART = ["client_threads = 1", "sites = [0]", "sites = [1]", "sites = [2]"]


def flowfabric(folder, *arguments):
    return subprocess.run([PROGRAM, *arguments], cwd=folder, capture_output=True, text=True, check=False)


def start(folder, machines, outside=False, layout="sites", slow="5"):
    """Returns each machine's process. A stall of a second is one of 200 ms to them."""
    network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
    tables = [f'[[machine]]\naddress = "{network}.{i + 1}"\n{keys}\n' for i, keys in enumerate(machines)]
    (folder / "hosts.toml").write_text(
        f'key_file = "key"\noutside = {str(outside).lower()}\nlayout = "{layout}"\n' + "".join(tables)
    )
    (folder / "scenario.toml").write_text(SCENARIO.format(rtt_ms=1 if outside else 40))
    assert flowfabric(folder, "key", "new", "key").returncode == 0
    command = [PROGRAM, "drill", "scenario.toml", "--hosts", "hosts.toml", "--start", str(int(time.time()))]
    return [
        subprocess.Popen(
            [*command, "--machine", str(i), "--part", f"{i}.part", "--slow", slow],
            cwd=folder,
            env={**os.environ, "TMPDIR": str(folder)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for i in range(len(machines))
    ]


def finish(drills):
    outputs = [drill.communicate(timeout=600)[0] for drill in drills]
    assert [drill.returncode for drill in drills] == [0] * len(drills), "\n".join(outputs)


def merge(folder, machines):
    parts = [f"{i}.part" for i in machines]
    return flowfabric(
        folder, "drill-merge", "scenario.toml", *parts, "--allow-excused", "--report", "report.json"
    )


def expect_a_site_loss_that_held(folder, merged):
    assert merged.returncode == 0, merged.stdout + merged.stderr
    report = json.loads((folder / "report.json").read_text())
    assert report["slow_motion"]["factor"] == 5
    connections = report["connections"]
    assert connections["peak"] >= 900
    assert connections["survived"] + connections["reset"] >= 0.9 * connections["opened"]
    assert connections["reset"] > 150
    # Only a game server's word, which comes from another machine, can time a move.
    assert report["fabric_delay_ms"]["count"] >= 0.8 * connections["moved_survived"] > 0
    assert report["load"]["new_per_s"] == pytest.approx(60, rel=0.25)
    assert report["events"] | {"late_ms": 0} == {"count": 2, "late_ms": 0, "unfinished": 0}
    return report


def test_three_machines_judge_one_drill(tmp_path):
    finish(start(tmp_path, MIXED))
    report = expect_a_site_loss_that_held(tmp_path, merge(tmp_path, [2, 0, 1]))
    assert report["machines"]["count"] == 3
    assert report["lab"]["client_workers"] == 3
    assert report["lab"]["crosslink"]["packets"] > 1000
    assert 0 < report["host_shares"]["min"] <= 1 <= report["host_shares"]["max"] < 3
    # The lost site's hosts are due only nine connections, too few to judge.
    shares = report["host_shares"]["since_last_fault"]
    assert 0.45 < shares["min"] <= 1 <= shares["max"] < 1.7
    assert (tmp_path / "0.part").stat().st_size < 100_000

    for machines, message in [([0, 1], "machine 2 is missing"), ([0, 1, 1, 2], "a second part of machine 1")]:
        refused = merge(tmp_path, machines)
        assert refused.returncode == 2
        assert message in refused.stderr


def test_two_columns_judge_one_drill(tmp_path):
    finish(start(tmp_path, ["client_threads = 1"] * 2, layout="columns"))
    report = expect_a_site_loss_that_held(tmp_path, merge(tmp_path, [0, 1]))
    assert report["machines"]["count"] == 2
    assert report["lab"]["crosslink"]["packets"] > 0


@pytest.mark.parametrize(
    ("keys", "outside", "message"),
    [("sites = [0]", False, "a column has a part of every site"), ("", True, "cannot be a column")],
)
def test_a_column_without_every_site_is_refused(tmp_path, keys, outside, message):
    (drill,) = start(tmp_path, [f"client_threads = 1\n{keys}"], outside, layout="columns")
    output, _ = drill.communicate(timeout=30)
    assert drill.returncode == 2
    assert message in output


def test_a_loss_of_power_from_outside_is_seen_and_judged(tmp_path):
    *living, victim = start(tmp_path, APART, outside=True)
    assert any("2.00 s  open" in line for line in victim.stdout)
    victim.send_signal(signal.SIGKILL)
    victim.communicate()
    finish(living)
    expect_a_site_loss_that_held(tmp_path, merge(tmp_path, [0, 1, 2]))


def test_a_fault_that_never_comes_makes_the_run_void(tmp_path):
    finish(start(tmp_path, APART, outside=True, slow="1"))
    merged = merge(tmp_path, range(4))
    assert merged.returncode == 3
    assert "was not seen" in merged.stdout


def test_a_site_without_a_machine_is_refused(tmp_path):
    (drill,) = start(tmp_path, MIXED[:1])
    output, _ = drill.communicate(timeout=30)
    assert drill.returncode == 2
    assert "no machine has site 1" in output


def test_a_clock_with_no_fixed_factor_is_refused(tmp_path: Path) -> None:
    (drill,) = start(tmp_path, ["client_threads = 1"], layout="columns", slow="auto")
    output, _ = drill.communicate(timeout=30)
    assert drill.returncode == 2
    assert "--slow: with --hosts it must be a number" in output


def test_vetting_blames_a_bad_machine_and_not_its_peers(tmp_path):
    names = ["good", "deaf", "robbed", "slow", "fine"]
    for name in names:
        result = {
            "address": name,
            "sent": dict.fromkeys(names, 1000),
            "in_time": dict.fromkeys(names, 900 if name == "deaf" else 1000),
            "steal": 0.3 if name == "robbed" else 0,
            "stall_ms": 5,
            "work": 50 if name == "slow" else 100,
        }
        (tmp_path / name).write_text(json.dumps(result))
    script = Path(__file__).resolve().parents[2] / "scripts/vet-machines"
    verdicts = json.loads(subprocess.check_output([script, "judge", *names], cwd=tmp_path))
    assert [verdict["address"] for verdict in verdicts if verdict["fit"]] == ["good", "fine"]
