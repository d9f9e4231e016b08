#!/usr/bin/env python3
"""Plants each bug of mutants/ in a temporary copy of the source, and runs the simulator until it is found."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
NOT_SOURCE = shutil.ignore_patterns(".git", "build", "build-*")
BROKEN = re.compile(r"^BROKEN --seed (\d+) --kind \S+ \[([\w ]+)\](?!.*\(known issue: )", re.MULTILINE)


@dataclass
class Mutant:
    name: str
    kind: str
    files: dict[str, str]  # The mutated text, by path.


def load(path: Path) -> Mutant:
    recipe = tomllib.loads(path.read_text())
    files: dict[str, str] = {}
    for edit in recipe["edit"]:
        text = files.get(edit["file"]) or (ROOT / edit["file"]).read_text()
        # Any run of white space matches any other, so that reformatting does not spoil a mutant.
        pattern = r"\s+".join(map(re.escape, edit["find"].split()))
        pieces = re.split(pattern, text)
        if len(pieces) != 2:
            sys.exit(f"{path.name}: {edit['file']} has {len(pieces) - 1} matches, not 1, for: {edit['find']}")
        files[edit["file"]] = edit["replace"].join(pieces)
    return Mutant(path.stem, recipe["kind"], files)


def build(copy: Path, jobs: int) -> Path:
    command = ["cmake", "--build", copy / "build", "--target", "simulate_alone", "--parallel", str(jobs)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    return copy / "build" / "tests" / "sim" / "simulate_alone"


def prepare(copy: Path, jobs: int) -> Path:
    """Builds the source as it is, and returns that program."""
    shutil.copytree(ROOT, copy, ignore=NOT_SOURCE, dirs_exist_ok=True)
    # A mutant may leave a variable unused.
    options = ["-GNinja", "-DCMAKE_BUILD_TYPE=Release", "-DCMAKE_CXX_FLAGS=-w"]
    subprocess.run(
        ["cmake", "-S", copy, "-B", copy / "build", *options], check=True, stdout=subprocess.DEVNULL
    )
    return Path(shutil.copy(build(copy, jobs), copy / "original"))


def first_failure(program: Path, kind: str, first: int, last: int, jobs: int) -> tuple[int, str] | None:
    options = [f"--kind={kind}", f"--seed={first}", f"--runs={last - first + 1}", f"--jobs={jobs}"]
    options.append("--allow-known-issues")  # The unchanged code has those too.
    result = subprocess.run(
        [program, "simulate", "--stop-at-first", *options], capture_output=True, text=True, check=False
    )
    if result.returncode == 0:
        return None
    found = BROKEN.search(result.stdout)
    if found is None:
        sys.exit(f"{program} ended with status {result.returncode}: {result.stderr}")
    return int(found[1]), found[2]


def hunt(mutant: Mutant, copy: Path, original: Path, seeds: int, jobs: int) -> bool:
    originals = {path: (copy / path).read_text() for path in mutant.files}
    for path, text in mutant.files.items():
        (copy / path).write_text(text)
    program = build(copy, jobs)
    failure = first_failure(program, mutant.kind, 1, seeds, jobs)
    while failure is not None and first_failure(original, mutant.kind, failure[0], failure[0], 1) is not None:
        print(f"{mutant.name}: {mutant.kind} seed {failure[0]} FAILS WITHOUT THE MUTANT too", flush=True)
        rest = failure[0] + 1
        failure = first_failure(program, mutant.kind, rest, seeds, jobs) if rest <= seeds else None
    for path, text in originals.items():
        (copy / path).write_text(text)
    if failure is None:
        print(f"{mutant.name}: NOT FOUND in {seeds} {mutant.kind} seeds", flush=True)
        return False
    seed, promise = failure
    print(f"{mutant.name}: found by {mutant.kind} seed {seed} [{promise}]", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mutants", nargs="*", type=Path, default=sorted((HERE / "mutants").glob("*.toml")))
    parser.add_argument("--seeds", type=int, default=20_000, help="give up after this many")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--check", action="store_true", help="only check that every mutant still applies")
    arguments = parser.parse_args()
    mutants = [load(path) for path in arguments.mutants]
    if arguments.check:
        return 0
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder)
        original = prepare(copy, arguments.jobs)
        found = [hunt(mutant, copy, original, arguments.seeds, arguments.jobs) for mutant in mutants]
    return 0 if all(found) else 1


if __name__ == "__main__":
    sys.exit(main())
