from collections.abc import Iterator
from pathlib import Path

import pytest
from loopback_fabric import Fabric


@pytest.fixture
def files(tmp_path: Path) -> Iterator[Fabric]:
    """A fabric of which nothing runs yet."""
    fabric = Fabric(tmp_path)
    yield fabric
    fabric.close()


@pytest.fixture
def fabric(files: Fabric) -> Fabric:
    files.start_all()
    return files
