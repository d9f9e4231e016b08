"""scripts/check-known-issues, on small made-up projects."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts" / "check-known-issues"
XFAIL = "@pytest.mark.xfail(\n    strict=True, raises=TimeoutError\n)\n"
ISSUE = '[[known_issue]]\ntest = "KnownIssueA.B"\nmax = 9\n'
SOUND = {
    "README.md": "\n## Known issues\n`KnownIssueA.B`, `test_known_issue_c`, `drill.d`, `sim.e`\n\n## Next\n",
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
    done = subprocess.run([SCRIPT, root], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


def test_a_sound_project_passes(tmp_path: Path) -> None:
    assert check(tmp_path, {}) == (0, "")


@pytest.mark.parametrize(
    ("name", "text", "complaint"),
    [
        ("README.md", "", "has no section"),
        ("README.md", "\n## Known issues\n\n## Next\n`KnownIssueA.B`", "KnownIssueA.B is not under"),
        ("README.md", "\n## Known issues\n", "test_known_issue_c is not under"),
        ("README.md", "\n## Known issues\n", "drill.d is not under"),
        ("README.md", "\n## Known issues\n", "sim.e is not under"),
        ("tests/a.cc", "", "README.md names KnownIssueA.B, which does not exist"),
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
