"""A fabric's sites change under real sockets and BIRD. This needs root, and is too long for CI.

PYTHONPATH=tests/kernel pytest -s tests/upgrade/test_real_sockets.py
"""

import time
from pathlib import Path

from crowd import Crowd
from harness import PROGRAM, Lab

ONE_SITE_OF_SIX = """
[topology]
sites = 6
spare_sites = 5
forwarders_per_site = 1
backends_per_site = 1
site_rtt_ms = 20
client_rtt_ms = 10
"""


def test_one_site_grows_to_six_and_loses_three(tmp_path: Path) -> None:
    lost_at = {}
    with Lab(tmp_path, "--bgp", topology=ONE_SITE_OF_SIX) as lab:

        def operate(*words: object) -> None:
            lab.run("router", PROGRAM, *words, "--config", lab.info["config"])

        lab.serve_echo([(0, 0)])
        with Crowd(lab, new_per_s=25) as crowd:
            for site in range(1, 6):
                crowd.let_in(75)
                lab.do("site_add", site=site)
                lab.serve_echo([(site, 0)])
                operate("site", "add", f"s{site}", "--wait")
            for copies in (3, 5):
                operate("site", "copies", copies, "--wait")
                crowd.let_in(125)
            for site in range(3):
                lost_at[site] = time.monotonic()
                lab.do("site_down", site=site)
                crowd.let_in(75)
                lab.do("site_remove", site=site)
                crowd.let_in(200)
    orphans = [one for one in crowd.players if one.server and one.server[0] in lost_at]
    resets_s = [one.ended_at - lost_at[one.server[0]] for one in orphans if one.server]
    print(f"{crowd.summary()}, and the slowest reset was seen after {max(resets_s):.2f} s")
    assert {one.server for one in crowd.players} >= {(site, 0) for site in range(6)}
    assert {one.fate for one in orphans} == {"reset"}
    assert [one for one, after_s in zip(orphans, resets_s, strict=True) if after_s < 0] == []
    assert {one.fate for one in crowd.players if one not in orphans} <= {"went on", "refused"}
