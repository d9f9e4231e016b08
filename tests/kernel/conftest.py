from collections.abc import Iterator

import pytest
from running_clock import Stopwatch, watching


@pytest.fixture(scope="session", autouse=True)
def running_clock() -> Iterator[None]:
    with watching():
        yield


@pytest.fixture(autouse=True)
def standstill_report() -> Iterator[None]:
    """For whoever reads of a failure."""
    stopwatch = Stopwatch()
    yield
    print(f"the machine ran for {stopwatch.running_s:.2f} s, and stood for {stopwatch.stood_s:.2f} s")
