import contextlib
from collections.abc import Iterator

import pytest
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
