"""scripts/check-known-issues, on small made-up projects."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts" / "check-known-issues"
WRITER = SCRIPT.with_name("write-known-issues")
XFAIL = "@pytest.mark.xfail(\n    strict=True, raises=TimeoutError\n)\n"
ISSUE = '[[known_issue]]\ntest = "KnownIssueA.B"\nmax = 9\n'
BUG = 'title = "T"\nkind = "late"\ntrigger = "A"\neffect = "B"\nway_round = "C"\n'
SOUND = {
    "docs/known-issues/a.toml": BUG + 'tests = ["KnownIssueA.B", "test_known_issue_c"]',
    "docs/concepts/guarantees.md": "`drill.d`, `sim.e`",
    "tests/a.cc": 'TEST(KnownIssueA, B) {\n  expect_known_issue("x", f);\n}\nTEST(Plain, One) {\n}\n',
    "tests/test_c.py": XFAIL + "def test_known_issue_c(): ...\ndef test_plain(): ...\n",
    "tests/CMakeLists.txt": 'add_test(NAME sim.e COMMAND simulate --expect "1:hang")\n',
    "scenarios/d.toml": ISSUE + "min = 1\n",
    "lab/rules/known_issues.h": '"KnownIssueA.B"',
}


def check(root: Path, changes: dict[str, str]) -> tuple[int, str]:
    for name, text in (SOUND | changes).items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    if "docs/known-issues.md" not in changes:
        (root / "docs/known-issues.md").write_bytes(subprocess.check_output([WRITER, root]))
    done = subprocess.run([SCRIPT, root], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


def test_a_sound_project_passes(tmp_path: Path) -> None:
    assert check(tmp_path, {}) == (0, "")


@pytest.mark.parametrize(
    ("name", "text", "complaint"),
    [
        ("docs/known-issues.md", "`KnownIssueA.B`, `test_known_issue_c`", "is out of date"),
        ("docs/known-issues/a.toml", BUG + "tests = []", "KnownIssueA.B is in neither"),
        ("docs/known-issues/a.toml", BUG + "tests = []", "test_known_issue_c is in neither"),
        ("docs/concepts/guarantees.md", "", "drill.d is in neither"),
        ("docs/concepts/guarantees.md", "", "sim.e is in neither"),
        ("docs/concepts/guarantees.md", "`sim.gone`", "guarantees.md names sim.gone, which does not exist"),
        ("tests/a.cc", "", "known-issues.md names KnownIssueA.B, which does not exist"),
        ("tests/a.cc", "TEST(KnownIssueA, B) {\n}\n", "is not strictly expected to fail"),
        ("tests/b.cc", 'TEST(Quiet, One) {\n  expect_known_issue("x", f);\n}\n', "Quiet.One is expected"),
        ("tests/test_c.py", "@pytest.mark.xfail\ndef test_known_issue_c(): ...\n", "is not strictly"),
        ("tests/test_d.py", XFAIL + "def test_quiet(): ...\n", "test_quiet is expected to fail"),
        ("scenarios/d.toml", ISSUE, "drill.d, which is not expected to fail"),
        ("scenarios/f.toml", ISSUE.replace("A.B", "A.Gone"), "f.toml names KnownIssueA.Gone"),
        ("lab/rules/known_issues.h", '"KnownIssueA.Gone"', "known_issues.h names KnownIssueA.Gone"),
    ],
)
def test_a_mismatch_is_named(tmp_path: Path, name: str, text: str, complaint: str) -> None:
    status, output = check(tmp_path, {name: text})
    assert status == 1
    assert complaint in output


def test_an_entry_with_no_way_round_is_refused(tmp_path: Path) -> None:
    (tmp_path / "docs/known-issues").mkdir(parents=True)
    (tmp_path / "docs/known-issues/a.toml").write_text(BUG.replace("way_round", "other") + "tests = []")
    done = subprocess.run([WRITER, tmp_path], capture_output=True, text=True, check=False)
    assert done.returncode == 1
    assert "a.toml: 'way_round'" in done.stderr
