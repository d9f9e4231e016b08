"""A drill's verdict and exit status, from stored results, so that no timing has a say."""

import functools
import json
import operator
import os
import random
import subprocess
import time
from pathlib import Path

import pytest

PROGRAM = os.environ["FLOWFABRIC"]
SCENARIO = """
duration_ms = 500
topology = { sites = 3, forwarders_per_site = 1, backends_per_site = 1 }
traffic = [{ connections = 10 }]
"""
KNOWN_ISSUE = 'known_issue = [{ test = "KnownIssue.Any", symptom = "late", min = 0, max = 1 }]'
# Paths in a part. The positions are those of `Count` and `Reason`.
LATE = {("tally", "figures", "counts", 1): 1}
MISROUTED = {("tally", "figures", "counts", 2): 1}
EXCUSED = {("tally", "figures", "excused", 0): 1}
KNOWN = {("tally", "figures", "known"): [1]}
VOID = {("measurements", "void_reason"): "the load was not offered"}


@pytest.fixture(scope="module")
def flawless(tmp_path_factory: pytest.TempPathFactory) -> str:
    """A real part, without whatever befell its run."""
    folder = tmp_path_factory.mktemp("part")
    machine = f'address = "127.{random.randint(1, 254)}.{random.randint(0, 255)}.1"'
    (folder / "scenario.toml").write_text(SCENARIO)
    (folder / "hosts.toml").write_text(
        f'key_file = "key"\n[[machine]]\n{machine}\nclient_threads = 1\nsites = [0, 1, 2]'
    )
    drill = f"drill scenario.toml --hosts hosts.toml --machine 0 --part part --start {int(time.time())}"
    for words in ("key new key", drill):
        environment = os.environ | {"TMPDIR": str(folder)}
        subprocess.run([PROGRAM, *words.split()], cwd=folder, env=environment, check=True, timeout=120)
    part = json.loads((folder / "part").read_text())
    figures, relay = part["tally"]["figures"], part["measurements"]["relay"]
    for numbers in (figures["counts"], figures["excused"], figures["lab_lateness"][0], relay["late"]):
        numbers[:] = [0] * len(numbers)
    relay["overflowed"] = 0
    part["measurements"]["void_reason"] = ""
    return json.dumps(part)


@pytest.mark.parametrize(
    ("changes", "more", "options", "verdict", "status"),
    [
        ({}, "", [], "held", 0),
        ({}, 'expect = { "connections.peak" = { min = 1000 } }', [], "broken", 1),
        (LATE, "", ["--allow-known-issues", "--allow-excused"], "broken", 1),
        (LATE | KNOWN, KNOWN_ISSUE, [], "broken", 1),
        (LATE | KNOWN, KNOWN_ISSUE, ["--allow-known-issues"], "broken", 0),
        (EXCUSED, "", [], "excused", 4),
        (EXCUSED, "", ["--allow-known-issues"], "excused", 4),
        (EXCUSED, "", ["--allow-excused"], "excused", 0),
        (EXCUSED | LATE, "", ["--allow-excused"], "broken", 1),
        (VOID | LATE, "", ["--allow-known-issues", "--allow-excused"], "void", 3),
        (VOID | MISROUTED, "", [], "broken", 1),
    ],
)
def test_the_status_follows_from_the_results(
    flawless: str,
    tmp_path: Path,
    changes: dict[tuple[str | int, ...], object],
    more: str,
    options: list[str],
    verdict: str,
    status: int,
) -> None:
    part = json.loads(flawless)
    for (*path, last), value in changes.items():
        functools.reduce(operator.getitem, path, part)[last] = value
    (tmp_path / "part").write_text(json.dumps(part))
    (tmp_path / "scenario.toml").write_text(SCENARIO + more)
    command = [PROGRAM, "drill-merge", "scenario.toml", "part", *options]
    merged = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert f"verdict: {verdict}" in merged.stdout, merged.stderr
    assert merged.returncode == status
