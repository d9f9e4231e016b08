import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Lab
from running_clock import Stopwatch, watching
from stalls import STRICT, watching_cores


@pytest.fixture(scope="session", autouse=True)
def running_clock() -> Iterator[None]:
    with watching():
        yield


@pytest.fixture(scope="module")
def watched_cores() -> Iterator[None]:
    """For a file whose deadlines are strict without STRICT=1 too."""
    with contextlib.nullcontext() if STRICT else watching_cores():
        yield


@pytest.fixture(autouse=True)
def standstill_report() -> Iterator[None]:
    """For whoever reads of a failure."""
    stopwatch = Stopwatch()
    yield
    print(f"the machine ran for {stopwatch.running_s:.2f} s, and stood for {stopwatch.stood_s:.2f} s")


def losses_in(lab: Lab) -> Iterator[str]:
    for node in lab.info["forwarders"] + lab.info["backends"]:
        with contextlib.suppress(subprocess.SubprocessError):
            counters = lab.status(node)["counters"]
            kinds = ("dropped_packets", "refused_connections", "reset_connections")
            counts = {f"{kind}.{why}": n for kind in kinds for why, n in counters[kind].items() if n}
            yield f"{Path(node['config']).stem}: {counts}"


def pytest_exception_interact(node: pytest.Item, report: pytest.TestReport) -> None:
    """A time-out does not show whether the fabric refused the player, or dropped its packet."""
    if isinstance(lab := getattr(node, "funcargs", {}).get("lab"), Lab):
        report.sections.append(("The nodes' losses", "\n".join(losses_in(lab))))
