"""`flowfabric drill --slow`: it agrees with real time, hides the machine's stalls, and hides no fault."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

PROGRAM = Path(os.environ["FLOWFABRIC"])
SCENARIOS = Path(__file__).parents[2] / "scenarios"
SITE_LOSS = """
duration_ms = 4000
topology = { sites = 3, forwarders_per_site = 1, backends_per_site = 1, convergence_ms = 200 }
traffic = [{ connections = 300, new_per_s = 50, packets_per_s = 2 }]
event = [{ at_ms = 1000, do = "site_down", site = 0 }]
"""
ONE_FORWARDER = "topology = { sites = 1, forwarders_per_site = 1, backends_per_site = 4 }\n"

Report = dict[str, Any]


def start(folder: Path, scenario: str, *options: str | Path, **environment: str) -> subprocess.Popen[str]:
    (folder / "scenario.toml").write_text(scenario)
    return subprocess.Popen(
        [PROGRAM, "drill", "scenario.toml", "--report", "report.json", *options],
        cwd=folder,
        env=os.environ | {"TMPDIR": str(folder)} | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def finish(folder: Path, drill: subprocess.Popen[str]) -> tuple[Report, str]:
    output, _ = drill.communicate()
    print(output)
    return json.loads((folder / "report.json").read_text()), output


def run(folder: Path, scenario: str, *options: str | Path) -> Report:
    return finish(folder, start(folder, scenario, *options))[0]


def write_script(path: Path, text: str) -> Path:
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def test_it_agrees_with_real_and_with_virtual_time(tmp_path: Path) -> None:
    real, output = finish(tmp_path, start(tmp_path, SITE_LOSS))
    assert real["slow_motion"]["factor"] == 1
    assert "slow motion" not in output
    slowed = run(tmp_path, SITE_LOSS, "--slow", "auto")
    assert slowed["verdict"] == "held"
    twin = [os.environ["DRILL_TWIN"], "scenario.toml", "--report", "twin.json"]
    subprocess.run(twin, cwd=tmp_path, check=True)
    virtual = json.loads((tmp_path / "twin.json").read_text())
    for figure, slack_ms in [("setup_ms", 20), ("fabric_delay_ms", 15), ("reset_ms", 100)]:
        assert slowed[figure]["p50"] == pytest.approx(virtual[figure]["p50"], abs=slack_ms), figure
    # A busy machine can lengthen the real run's waits by any amount.
    assert slowed["setup_ms"]["p50"] < real["setup_ms"]["p50"] + 20
    assert slowed["load"]["offered_pps"] == pytest.approx(virtual["load"]["offered_pps"], rel=0.15)


def test_a_fixed_factor_is_kept_and_told(tmp_path: Path) -> None:
    folder = tmp_path / "a space"
    folder.mkdir()
    scenario = f"duration_ms = 1000\n{ONE_FORWARDER}traffic = [{{ connections = 10 }}]"
    drill = start(folder, scenario, "--slow", "3.5", "--html", "page.html")
    began = time.monotonic()
    report, output = finish(folder, drill)
    assert time.monotonic() - began > 3.5 * (1 + report["machines"]["start_ms"] / 1000)
    assert report["slow_motion"]["factor"] == 3.5
    assert 0 < report["slow_motion"]["busiest_node_cores"] < 1
    assert "slow motion: the clock ran 3.5 times slower" in output
    assert "</h1>\n<p>slow motion: " in (folder / "page.html").read_text()


def test_a_stall_of_the_machine_makes_nobody_late(tmp_path: Path) -> None:
    drill = start(tmp_path, SITE_LOSS, "--slow", "auto")
    assert any("site_down" in line for line in drill.stdout)
    children = subprocess.check_output(["pgrep", "--parent", str(drill.pid)]).split()
    for number, pids in [(signal.SIGSTOP, [drill.pid, *children]), (signal.SIGCONT, [*children, drill.pid])]:
        subprocess.run(["kill", f"-{number.value}", *(str(int(pid)) for pid in pids)], check=False)
        time.sleep(4 if number == signal.SIGSTOP else 0)
    report, _ = finish(tmp_path, drill)
    assert report["verdict"] == "held"
    assert report["connections"]["moved_survived"] > 0


def test_a_planted_fault_still_fails(tmp_path: Path) -> None:
    no_nudge = rf"""sed -i 's/^\[agent\]/&\nnudge = false/' "$3"; exec {PROGRAM} "$@" """
    scenario = (SCENARIOS / "slow-router-stock-tcp.toml").read_text()
    report = run(
        tmp_path, scenario, "--slow", "auto", "--node-program", write_script(tmp_path / "n", no_nudge)
    )
    assert report["verdict"] == "broken"
    assert report["missed"]["delay"] > 0


def test_a_full_node_still_fails(tmp_path: Path) -> None:
    scenario = f"""
    duration_ms = 1000
    {ONE_FORWARDER}
    traffic = [{{ new_per_s = 800000, lifetime_ms = 100 }}]
    expect = {{ "connections.refused" = {{ max = 0 }} }}
    """
    report = run(tmp_path, scenario, "--slow", "auto")
    assert report["verdict"] == "broken"
    assert 0.7 < report["slow_motion"]["busiest_node_cores"] < 1.05


def test_a_starved_node_gets_no_more_than_its_turns(tmp_path: Path) -> None:
    scenario = f"""
    duration_ms = 2000
    {ONE_FORWARDER}
    traffic = [{{ connections = 1000, packets_per_s = 200 }}]
    event = [{{ at_ms = 0, do = "starve", site = 0, forwarder = 0, wait_ms = 98, run_ms = 2, for_ms = 2000 }}]
    """
    report = run(tmp_path, scenario, "--slow", "auto")
    assert 0.01 < report["cost"]["forwarder_cpu_s"] < 0.2


def test_a_slowed_wall_clock_can_be_stepped(tmp_path: Path) -> None:
    step = '{ at_ms = 100, do = "clock_step", site = 1, by_ms = 3600000 }, '
    report = run(
        tmp_path, SITE_LOSS.replace("event = [", "event = [" + step), "--slow", "auto", "--keep-logs"
    )
    assert report["verdict"] == "held"

    def logged_minutes(name: str) -> int:
        (log,) = tmp_path.glob(f"*/{name}.log")
        times = [int(h) * 60 + int(m) for h, m in re.findall(r"(\d\d):(\d\d):\d\d\.", log.read_text())]
        return (times[-1] - times[0]) % (24 * 60)

    assert logged_minutes("s1-f0") in {60, 61}
    assert logged_minutes("s2-f0") in {0, 1}


def test_an_etcd_that_keeps_real_time_is_refused(tmp_path: Path) -> None:
    write_script(tmp_path / "etcd", f'exec env -u LD_PRELOAD {shutil.which("etcd")} "$@"')
    drill = start(tmp_path, SITE_LOSS, "--slow", "2", PATH=f"{tmp_path}:{os.environ['PATH']}")
    assert "etcd does not read the slowed clock" in drill.communicate()[0]
    assert drill.returncode == 1


@pytest.mark.parametrize("name", ["flowfabric", "flowfabric-lab"])
def test_the_programs_wait_only_in_ways_that_are_slowed(name: str) -> None:
    unslowed = {"alarm", "clock_nanosleep", "epoll_pwait", "ppoll", "pselect", "select", "setitimer", "sleep"}
    unslowed |= {"usleep", "timespec_get", "pthread_cond_timedwait", "sem_clockwait", "sem_timedwait"}
    unslowed |= {"pthread_mutex_clocklock", "pthread_mutex_timedlock"}
    listing = subprocess.check_output(["nm", "--dynamic", "-u", PROGRAM.with_name(name)], text=True)
    used = set(re.findall(r" U (\w+)", listing))
    assert "epoll_pwait2" in used
    assert not used & unslowed
