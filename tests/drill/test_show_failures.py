"""scripts/show-failures, on what the real CTest and pytest print."""

import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "scripts" / "show-failures"
GOOGLETEST = "a.cc:3: Failure\nExpected: (age) <= (1), actual: 2 vs 1\n[  FAILED  ] A.B\n"


def show(folder: Path, commands: dict[str, str]) -> str:
    tests = "".join(f"add_test({name} sh -c [[{command}]])\n" for name, command in commands.items())
    (folder / "CTestTestfile.cmake").write_text(tests)
    with (folder / "stage").open("w") as log:
        subprocess.run(["ctest", "--output-on-failure", "-j4"], cwd=folder, stdout=log, check=False)
    return subprocess.check_output([SCRIPT, folder / "stage"], text=True)


def test_each_failure_has_its_name_and_reason_and_no_noise(tmp_path: Path) -> None:
    (tmp_path / "test_a.py").write_text("def test_sum():\n    print('noise')\n    assert 1 + 1 == 3\n")
    shown = show(
        tmp_path,
        {
            "python": f"{sys.executable} -B -m pytest -q test_a.py",
            "unit": f"echo noise; echo '{GOOGLETEST}'; false",
            "drill": "echo verdict: broken; false",
            "crash": "kill -SEGV $$",
            "sound": "echo noise",
        },
    )
    reports = {report.split()[0]: report for report in shown.split("== stage: ")[1:]}
    assert set(reports) == {"python", "unit", "drill", "crash"}
    assert "test_sum\n  > assert 1 + 1 == 3\n  E assert (1 + 1) == 3" in reports["python"]
    assert "actual: 2 vs 1" in reports["unit"]
    assert "verdict: broken" in reports["drill"]
    assert "SegFault" in reports["crash"]
    assert "noise" not in shown


def test_many_long_failures_share_the_room(tmp_path: Path) -> None:
    shown = show(tmp_path, {f"t{n}": "seq -f 'E   line %g' 1000; false" for n in range(30)})
    assert shown.count("E line 1\n") == 30
    assert len(shown) < 7100


def test_a_stage_with_no_tests_shows_its_errors(tmp_path: Path) -> None:
    (tmp_path / "lint").write_text("a.cc:1:2: error: no such thing\n" + "noise\n" * 50)
    shown = subprocess.check_output([SCRIPT, tmp_path / "lint"], text=True)
    assert shown == "== lint\n  a.cc:1:2: error: no such thing\n"
