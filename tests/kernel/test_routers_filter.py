"""BGP tells a forwarder nothing of what its router accepts."""

from pathlib import Path

import pytest
from harness import SMALLEST_TOPOLOGY, BgpLab, wait_until
from test_operation import forwarders, next_hops, site_command


class LastRouteDrainedError(Exception):
    """No route that the router accepts is left."""


@pytest.mark.xfail(strict=True, raises=LastRouteDrainedError)
def test_known_issue_no_drain_counts_on_a_route_that_the_router_drops(tmp_path: Path) -> None:
    with BgpLab(tmp_path, SMALLEST_TOPOLOGY) as lab:
        control = Path(lab.info["bird"])
        file = control.with_suffix(".conf")
        [dropped] = forwarders(lab, 0)
        lab.configure_bird(
            file, file.read_text().replace("import where ", f"import where from != {dropped} && ")
        )
        lab.ask_bird(control, "reload in all")
        wait_until(lambda: next_hops(lab) == forwarders(lab) - {dropped}, "the route has gone")
        wait_until(lambda: site_command(lab, "drain", "s1") == "", "a safe drain")
        if site_command(lab, "drain", "s2") == "":
            raise LastRouteDrainedError
