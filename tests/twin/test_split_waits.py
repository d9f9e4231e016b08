"""A new UDP flow may have to wait a split out, which the checker allows. Here their number is bounded."""

import json
import os
import subprocess
from pathlib import Path

import pytest

SCENARIOS = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize(
    ("name", "least", "most"),
    [("udp-opens-in-a-cut", 0, 5), ("udp-without-marks", 0, 15), ("udp-passes-a-split", 1, 70)],
)
def test_few_new_flows_wait_a_split_out(tmp_path: Path, name: str, least: int, most: int) -> None:
    report = tmp_path / "report.json"
    subprocess.run([os.environ["DRILL_TWIN"], SCENARIOS / f"{name}.toml", "--report", report], check=False)
    assert least <= json.loads(report.read_text())["connections"]["waited_out_split"] <= most
