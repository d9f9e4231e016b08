"""`flowfabric drill` as a user runs it: exit statuses, outputs, and what it leaves behind."""

import collections
import csv
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

PROGRAM = os.environ["FLOWFABRIC"]
SCENARIOS = Path(__file__).parents[2] / "scenarios"
SMALL = """
duration_ms = {duration_ms}
topology = {{ sites = 3, forwarders_per_site = 1, backends_per_site = 1 }}
traffic = [{{ connections = 200, new_per_s = 40 }}]
"""


@pytest.fixture
def scratch(tmp_path):
    """The drill's TMPDIR. Every process that it starts names a path in it."""
    folder = tmp_path / "scratch"
    folder.mkdir()
    return folder


def start(scratch, text, *options):
    scenario = scratch.parent / "scenario.toml"
    scenario.write_text(text)
    return subprocess.Popen(
        [PROGRAM, "drill", scenario, *options],
        env={**os.environ, "TMPDIR": str(scratch)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )


def run(scratch, text, *options):
    drill = start(scratch, text, *options)
    output, _ = drill.communicate(timeout=600)
    return drill.returncode, output


def processes_naming(path):
    listing = subprocess.run(["pgrep", "-f", str(path)], capture_output=True, text=True, check=False)
    return [int(pid) for pid in listing.stdout.split()]


def read_until(drill, text):
    assert any(text in line for line in drill.stdout)


def rows_of(path):
    with path.open() as file:
        return list(csv.DictReader(file))


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("[topology]\nsitez = 3\n", [], "scenario.toml:2: topology.sitez: unknown key"),
        ("name = \n", [], "scenario.toml:1:"),
        ('[expect]\n"load.nothing" = { min = 1 }\n', [], "scenario.toml:2: expect.load.nothing"),
        ("seed = 1", ["--scale", "0"], "--scale"),
        ("seed = 1", ["--scale", "nan"], "--scale"),
        *(
            ("seed = 1", ["--slow", bad], "--slow: must be")
            for bad in ["0", "0.5", "-2", "nan", "1e9", "4x", ""]
        ),
        ("name = \n", ["--slow", "auto"], "scenario.toml:1:"),
        ("seed = 1", ["--seed", "-1"], "--seed"),
        ("seed = 1", ["--report", "/dev/null/report.json"], "cannot write /dev/null/report.json"),
    ],
)
def test_bad_input_is_refused_before_anything_starts(scratch, text, options, message):
    status, output = run(scratch, text, *options)
    assert status == 2
    assert message in output
    assert not list(scratch.iterdir())


@pytest.mark.parametrize("slow", ["1", "auto"])
@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_the_drill(scratch, stop, slow):
    pause = 'event = [{ at_ms = 100, do = "site_pause", site = 0, for_ms = 50000 }]'
    drill = start(scratch, SMALL.format(duration_ms=60000) + pause, "--slow", slow)
    read_until(drill, "site_pause")
    assert len(processes_naming(scratch)) >= 9
    os.killpg(drill.pid, stop)
    assert drill.wait(timeout=30) == (130 if stop == signal.SIGINT else -signal.SIGKILL)
    deadline = time.monotonic() + (0 if stop == signal.SIGINT else 20)
    while processes_naming(scratch) and time.monotonic() < deadline:
        time.sleep(0.05)
    assert not processes_naming(scratch)
    assert not list(scratch.iterdir())


def test_a_node_that_dies_by_itself_fails_the_drill(scratch):
    drill = start(scratch, SMALL.format(duration_ms=60000))
    read_until(drill, "standing connections are open")
    (folder,) = scratch.iterdir()
    (forwarder,) = processes_naming(folder / "s1-f0.toml")
    os.kill(forwarder, signal.SIGKILL)
    output, _ = drill.communicate(timeout=30)
    assert drill.returncode == 1
    assert "s1-f0 was ended by SIGKILL" in output
    assert (folder / "s1-f0.log").exists()
    assert not processes_naming(scratch)


def test_a_missed_expectation_gives_status_1(scratch, tmp_path):
    text = (
        'name = "<b>"' + SMALL.format(duration_ms=1500) + 'expect = { "connections.peak" = { min = 1000 } }'
    )
    outputs = ["--report", tmp_path / "r.json", "--html", tmp_path / "p.html"]
    status, output = run(scratch, text, "--slow", "auto", "--scale", "0.5", *outputs)
    report = json.loads((tmp_path / "r.json").read_text())
    assert (status, report["verdict"]) == (1, "broken"), output
    assert "expectation missed: connections.peak" in output
    assert report["wrong_refusals"] == report["stray_packets"] == 0
    assert not any(report["violations"].values())
    assert 100 <= report["connections"]["peak"] < 200
    assert report["expectations"][0]["min"] == 500
    assert 0 < report["cost"]["forwarder_cpu_s"] < report["cost"]["product_cpu_s"]
    assert report["cost"]["replication_bytes"] > 0
    page = (tmp_path / "p.html").read_text()
    assert page.count("<svg") == 4 + 9
    assert page.count("limit 2000 ms") == 2
    assert "&lt;b&gt;" in page
    assert "<b>" not in page


def test_shares_follow_weights(scratch, tmp_path):
    text = (SCENARIOS / "weights.toml").read_text()
    status, output = run(scratch, text, "--slow", "auto", "--history", tmp_path / "history")
    assert status == 0, output
    assert not list(scratch.iterdir())
    rows = rows_of(tmp_path / "history" / "servers.csv")
    taken = collections.Counter((row["site"], row["backend"]) for row in rows)
    assert 7 < taken["0", "0"] / taken["0", "1"] < 14
    assert taken["0", "2"] == 0
    in_site_1 = [int(row["first_us"]) for row in rows if row["site"] == "1"]
    assert max(in_site_1) < 4_500_000
    assert len(rows_of(tmp_path / "history" / "events.csv")) == 5


@pytest.mark.parametrize(
    ("options", "expected"), [([], 4), (["--allow-known-issues"], 4), (["--allow-excused"], 0)]
)
def test_a_run_whose_router_uses_up_the_deadline_is_not_held(
    scratch: Path, options: list[str], expected: int
) -> None:
    text = """
    duration_ms = 4000
    topology = { sites = 3, forwarders_per_site = 1, backends_per_site = 1, convergence_ms = 1200 }
    traffic = [{ connections = 60, packets_per_s = 10, retransmit_ms = 50 }]
    event = [{ at_ms = 1000, do = "site_down", site = 0 }]
    """
    status, output = run(scratch, text, *options, "--slow", "auto", "--report", scratch.parent / "r.json")
    report = json.loads((scratch.parent / "r.json").read_text())
    assert report["excused"]["router_convergence"] > 0
    assert (status, report["verdict"]) == (expected, "excused"), output
    assert "verdict: excused" in output
