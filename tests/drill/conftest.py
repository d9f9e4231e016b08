from collections.abc import Iterator

import pytest
from stalls import watching_if_strict


@pytest.fixture
def watched() -> Iterator[None]:
    with watching_if_strict():
        yield
