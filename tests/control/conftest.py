import subprocess
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import pytest
from loopback_fabric import Fabric


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    """A failure shows the end of each node's log, which goes with the folder."""
    report = (yield).get_result()
    if report.failed and isinstance(folder := item.funcargs.get("tmp_path"), Path):
        for log in sorted(folder.rglob("*.log")):
            report.sections.append((log.name, log.read_text(errors="replace")[-2000:]))


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """In memory, like the package's state_dir. So no test waits for a disk, or leaves etcd's 125 MB on it."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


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
